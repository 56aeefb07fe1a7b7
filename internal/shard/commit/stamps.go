package commit

import (
	"math/bits"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// Stamp is a moment in the order in which commits may have become visible.
type Stamp uint64

// stamps has an upper bound of the last Stamp at which each table, and each key in it, was written. Keys share slots.
type stamps struct {
	// anyKey is by table, and so is everyKey, for writes to all keys.
	anyKey, everyKey [64]Stamp
	keys             [1 << 15]Stamp
}

func (s *stamps) slot(table int, key uint64) *Stamp {
	return &s.keys[(key+uint64(table)*0x9e37)%uint64(len(s.keys))]
}

func (s *stamps) raise(t *Touch, to Stamp) {
	for rest := uint64(t.Writes); rest != 0; rest &= rest - 1 {
		table := bits.TrailingZeros64(rest)
		s.anyKey[table] = to
		if t.Keys.All || t.filter != nil {
			s.everyKey[table] = to
		}
		for _, key := range t.Keys.Hashes {
			*s.slot(table, key) = to
		}
	}
}

func (s *stamps) of(keys shardwire.Keys, tables shardwire.Tables) (last Stamp) {
	for rest := uint64(tables); rest != 0; rest &= rest - 1 {
		table := bits.TrailingZeros64(rest)
		if keys.All {
			last = max(last, s.anyKey[table])
		}
		last = max(last, s.everyKey[table])
		for _, key := range keys.Hashes {
			last = max(last, *s.slot(table, key))
		}
	}
	return last
}

// Stamp returns the moment at which See let s's statements go. Every commit on what they read was visible by then, or not yet released.
func (s *Sight) Stamp() Stamp { return Stamp(s.released) }

// Untouched reports whether a read that was let go at a Stamp would find the same rows now.
func (l *Ledger) Untouched(a *shardwire.Access, since Stamp) bool {
	t := touchOf(a)
	return l.log.written.of(t.Keys, t.Reads) <= since
}
