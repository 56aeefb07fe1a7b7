package takeover

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/wal"
)

// The reasons why a statement cannot be cleared.
var (
	ErrLock      = errors.New("it has taken over a row's lock")
	ErrKey       = errors.New("it may have taken over a key")
	ErrForgotten = errors.New("some of what transactions did has been forgotten")
	ErrRewritten = errors.New("a table has been rewritten")
)

// Question is about the statements that one transaction has just run. The History must have had all their records.
type Question struct {
	// Since is a position before the first of those, and Until one after the last.
	Since, Until wal.LSN
	// Signature is the transaction's. MayOwn reports whether an xid that has not signed may be its own, or one of its subtransactions'.
	Signature uint64
	MayOwn    func(xid uint32) bool
	// Shows reports whether its snapshot shows a transaction that has committed. It shows all before Xmin.
	Shows func(xid uint32) bool
	Xmin  uint32
}

func (q *Question) concerns(t *transaction) bool {
	if t.signature != 0 {
		return t.signature == q.Signature
	}
	return q.MayOwn(t.xid)
}

var lockModes = [...]shardwire.LockMode{
	wal.KeyShare: shardwire.ForKeyShare, wal.Share: shardwire.ForShare, wal.NoKeyUpdate: shardwire.ForNoKeyUpdate, wal.Exclusive: shardwire.ForUpdate,
}

// taker is what the statements in question have done.
type taker struct {
	// awaited has, for each version that they locked and for those before it, the modes that would have kept them waiting.
	awaited map[wal.Tuple]shardwire.Modes
	// stored has, by file, the events that may have stored a key. Files has all that they used.
	stored map[uint32][]event
	files  map[uint32]bool
}

func (k *taker) add(t *transaction, q *Question) error {
	if t.lostEvents || t.lostInserts != 0 && t.lostInserts >= q.Since {
		return ErrForgotten
	}
	for _, events := range [...][]event{t.events, t.inserts} {
		// The inserts of one that has ended are not in order.
		for i := len(events) - 1; i >= 0 && (events[i].at >= q.Since || t.aborted); i-- {
			e := events[i]
			if e.at < q.Since || e.at >= q.Until {
				continue
			}
			k.files[max(e.Old.File, e.New.File)] = true
			if e.Action != wal.Insert {
				k.awaited[e.Old] |= lockModes[e.Lock].WaitsFor()
			}
			if e.Action == wal.Insert || e.Action == wal.Update {
				k.stored[e.New.File] = append(k.stored[e.New.File], e)
			}
		}
	}
	return nil
}

func (h *History) taker(q *Question) (*taker, error) {
	k := &taker{awaited: map[wal.Tuple]shardwire.Modes{}, stored: map[uint32][]event{}, files: map[uint32]bool{}}
	var err error
	unfinished := slices.Collect(maps.Values(h.open))
	for _, t := range h.open {
		if q.concerns(t) {
			err = errors.Join(err, k.add(t, q))
		}
	}
	for i := len(h.ended) - 1; i >= 0 && h.ended[i].ended >= q.Since; i-- {
		if t := h.ended[i]; t.aborted && q.concerns(t) {
			err = errors.Join(err, k.add(t, q))
			unfinished = append(unfinished, t)
		}
	}
	k.followBack(unfinished)
	return k, err
}

// followBack extends awaited through updates that have not committed. The taker's own earlier
// ones may have left another's weaker lock behind, and may be those of any subtransaction.
func (k *taker) followBack(unfinished []*transaction) {
	if len(k.awaited) == 0 {
		return
	}
	var updates []*event
	for _, t := range unfinished {
		for i := range t.events {
			if e := &t.events[i]; (e.Action == wal.Update || e.Action == wal.HeapOnlyUpdate) && k.files[e.Old.File] {
				updates = append(updates, e)
			}
		}
	}
	slices.SortFunc(updates, func(a, b *event) int { return cmp.Compare(b.at, a.at) })
	for _, e := range updates {
		if modes := k.awaited[e.New]; modes != 0 {
			k.awaited[e.Old] |= modes
		}
	}
}

// Ask answers as far as the WAL can: for rows' locks. It returns the tables whose keys are still to be compared.
func (h *History) Ask(q *Question) ([]*Comparison, error) {
	if !precedes(h.forgotten, q.Xmin) {
		return nil, ErrForgotten
	}
	k, err := h.taker(q)
	if err != nil || len(k.files) == 0 {
		return nil, err
	}
	var comparisons []*Comparison
	// replaced has the files whose rows have gone on to the taker's files, in other places.
	replaced := map[uint32]bool{}
	// Later commits come first, so that the taker's rows are known by their earlier versions in time.
	for _, t := range slices.Backward(h.ended) {
		if t.aborted {
			continue
		}
		if slices.ContainsFunc(t.made, func(file uint32) bool { return k.files[file] || replaced[file] }) {
			for _, file := range t.dropped {
				replaced[file] = true
			}
		}
		if q.Shows(t.xid) {
			continue
		}
		if t.lostEvents {
			return nil, ErrForgotten
		}
		for i := len(t.events) - 1; i >= 0; i-- {
			e := &t.events[i]
			if replaced[e.Old.File] {
				return nil, ErrRewritten
			}
			if !k.files[e.Old.File] {
				continue
			}
			if modes := k.awaited[e.New]; modes != 0 {
				k.awaited[e.Old] |= modes
			}
			if k.awaited[e.Old].Has(lockModes[e.Lock]) && !h.wasUndone(e) {
				return nil, ErrLock
			}
			if e.mayFree() && k.stored[e.Old.File] != nil {
				comparisons = withFreer(comparisons, k.stored[e.Old.File], t)
			}
		}
	}
	return comparisons, nil
}

// wasUndone reports whether e has locked a version whose update was then rolled back. Its place may be another row's by now.
func (h *History) wasUndone(e *event) bool {
	made := func(update event) bool { return update.New == e.Old && update.at <= e.at }
	for i := len(h.ended) - 1; i >= 0 && h.ended[i].ended > e.at && e.Action == wal.Lock; i-- {
		if t := h.ended[i]; t.aborted && slices.ContainsFunc(t.events, made) {
			return true
		}
	}
	return false
}

func (e *event) mayFree() bool { return e.Action == wal.Delete || e.Action == wal.Update }

func withFreer(comparisons []*Comparison, stored []event, t *transaction) []*Comparison {
	file := stored[0].New.File
	i := slices.IndexFunc(comparisons, func(c *Comparison) bool { return c.File == file })
	if i < 0 {
		return append(comparisons, &Comparison{File: file, stored: stored, freers: []*transaction{t}})
	}
	if c := comparisons[i]; c.freers[len(c.freers)-1] != t {
		c.freers = append(c.freers, t)
	}
	return comparisons
}
