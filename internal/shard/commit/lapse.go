package commit

import (
	"math/bits"
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// A read off its branch keeps no lock, so one that bars readers from the table does not wait for the reader's
// commit. That matters only if the locker goes on to read what the reader writes. The locker has a branch
// on every shard, so the two meet where those writes are, and whichever comes second there fails.

// bars is what a transaction has done under the ACCESS EXCLUSIVE locks that its claims name.
type bars struct {
	// tables are locked so, and reads were read afterwards.
	tables, reads shardwire.Tables
}

// passings has, by locked table and then by table read, the last commit with such bars.
type passings [64]byTable

func (p *passings) raise(b bars, at timestamp.Timestamp) {
	for rest := uint64(b.tables); rest != 0; rest &= rest - 1 {
		p[bits.TrailingZeros64(rest)].raise(b.reads, at)
	}
}

// AddBarredRead notes what a statement is about to read, under the locks that f has so far.
func (f *Footprint) AddBarredRead(s *shardwire.Statement) {
	if f.bars.tables != 0 && !s.Blind() {
		f.bars.reads |= TouchOf(s).Reads
	}
}

// Barred returns the tables that f is known to keep readers from.
func (f *Footprint) Barred() shardwire.Tables { return f.bars.tables }

// AddLapsed makes f a holder of the tables that its transaction has read elsewhere.
func (f *Footprint) AddLapsed(lapses []shardwire.Lapse) {
	for _, l := range lapses {
		f.lapsed |= l.Tables
	}
	f.read |= f.lapsed
}

// Passed reports whether f, which has not ended, has read what reader writes under a lock that should have waited for that.
func (f *Footprint) Passed(reader *Footprint) bool {
	return f.bars.tables&reader.lapsed != 0 && f.bars.reads&reader.writes != 0
}

// Passed is Footprint.Passed for the commits that have followed the reads.
func (l *Ledger) Passed(reader *Footprint, lapses []shardwire.Lapse) bool {
	return slices.ContainsFunc(lapses, func(lapse shardwire.Lapse) bool {
		for rest := uint64(lapse.Tables); rest != 0; rest &= rest - 1 {
			if lapse.Since.Less(l.log.passings[bits.TrailingZeros64(rest)].latest(reader.writes)) {
				return true
			}
		}
		return false
	})
}

// missesReader reports whether p may lack the writes of a reader that its transaction's locks have not waited for.
func (l *Ledger) missesReader(s *Sight, p *part) bool {
	return s.Barred != 0 && !p.blind && (l.mayLack(s, p, l.log.lapsed.latest(s.Barred)) ||
		slices.ContainsFunc(l.pending, func(e *Entry) bool {
			return e.State < Landing && e.lapsed&s.Barred != 0 && e.Changes(&p.Touch, p.Reads)
		}))
}
