package settings

import (
	"slices"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

// maxDoubts bounds the doubts of one transaction.
const maxDoubts = 10_000

// A doubt is a value that a setting may have after the commit: code that may have given it to the session ran while it
// was in force anyway. Doubts form a list, latest first, which is never changed in place.
type doubt struct {
	name string
	// values has the value, and shown is how a backend spells it.
	values *Values
	shown  string
	// shards ran the code. There are none for the value that the session had before any doubt.
	shards []int
	// lost says that the commit has passed without an answer.
	lost    bool
	earlier *doubt
	count   int
}

func (s *State) push(d doubt) {
	if d.earlier, d.count = s.doubts, 1; s.doubts != nil {
		d.count += s.doubts.count
	}
	s.doubts = &d
}

// doubtsOf returns a setting's doubts, latest first.
func (s *State) doubtsOf(name string) (list []*doubt) {
	for d := s.doubts; d != nil; d = d.earlier {
		if d.name == name {
			list = append(list, d)
		}
	}
	return list
}

// forget drops the doubts of the settings that have been given a lasting value.
func (s *State) forget(given func(name string) bool) {
	var kept []doubt
	for d := s.doubts; d != nil; d = d.earlier {
		if !given(d.name) {
			kept = append(kept, *d)
		}
	}
	s.doubts = nil
	for _, d := range slices.Backward(kept) {
		s.push(d)
	}
}

// Lasting returns the values that are in force after a commit, as far as that is known.
func (s *State) Lasting() *Values { return s.session }

// InDoubt reports whether Watch has been called for a setting, and it has got no lasting value since.
func (s *State) InDoubt(name string) bool { return s.doubtsOf(name) != nil }

// Watch notes that every backend has the setting's lasting value under the current one, and how they spell it.
func (s *State) Watch(name, shown string) { s.push(doubt{name: name, values: s.session, shown: shown}) }

// Doubt notes that code on these shards may have made the current value of a watched setting last.
func (s *State) Doubt(name, shown string, shards []int) error {
	if d := s.doubtsOf(name)[0]; d.shown == shown && !slices.ContainsFunc(shards, func(shard int) bool { return !slices.Contains(d.shards, shard) }) {
		return nil
	}
	if s.doubts.count >= maxDoubts {
		return sqlerr.New(sqlerr.CodeLimit, "a transaction may run code that sets %s under at most %d local values of it", name, maxDoubts)
	}
	s.push(doubt{name: name, values: s.Current, shown: shown, shards: shards})
	return nil
}

// settle ends the doubts, given what each shard's backend showed after its commit.
func (s *State) settle(after func(shard int, name string) (string, bool)) {
	var lost []string
	for s.doubts != nil {
		name := s.doubts.name
		if winner := winner(s.doubtsOf(name), after); winner == nil {
			lost = append(lost, name)
		} else {
			s.session = s.session.As(name, winner.values)
		}
		s.forget(func(other string) bool { return other == name })
	}
	for _, name := range lost {
		s.push(doubt{name: name, lost: true})
	}
}

// winner returns the doubt whose value was set last, or nil if the backends' values do not tell.
func winner(doubts []*doubt, after func(shard int, name string) (string, bool)) *doubt {
	shown := map[string]bool{}
	for _, d := range doubts {
		if d.lost {
			return nil
		}
		for _, shard := range d.shards {
			value, ok := after(shard, d.name)
			if !ok {
				return nil
			}
			shown[value] = true
		}
	}
	first := doubts[len(doubts)-1]
	doubts = slices.DeleteFunc(doubts, func(d *doubt) bool { return !shown[d.shown] })
	doubts = slices.CompactFunc(doubts, func(a, b *doubt) bool { return a.shown == b.shown })
	switch {
	case len(doubts) == 0:
		return first
	case slices.ContainsFunc(doubts[1:], func(d *doubt) bool { return d.shown == doubts[0].shown }):
		return nil // shards differ, and either may have set its value last
	}
	return doubts[0]
}

// Check fails while the value of a setting is not known.
func (s *State) Check() error {
	for d := s.doubts; d != nil; d = d.earlier {
		if d.lost {
			e := sqlerr.New("55000", "it is not known whether code in an earlier transaction has changed %s for this session", d.name)
			e.Hint = "SET or RESET it. Until then the session runs no statement."
			return e
		}
	}
	return nil
}
