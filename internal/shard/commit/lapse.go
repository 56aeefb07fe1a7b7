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
	// at is the clock when it last claimed them. The gateway does that once all shards have granted them,
	// so a read that arrived later has waited, or was of another table that claims do not tell apart.
	at timestamp.Timestamp
	// since is the clock at its first statement here, and so earlier than at on every shard.
	since timestamp.Timestamp
}

// passings has, by locked table and then by table read, the latest bars.at of a commit.
type passings [64]byTable

func (p *passings) raise(b bars) {
	for rest := uint64(b.tables); rest != 0; rest &= rest - 1 {
		p[bits.TrailingZeros64(rest)].raise(b.reads, b.at)
	}
}

// AddBars notes what a statement that is about to run bars, or reads under earlier bars.
func (l *Ledger) AddBars(f *Footprint, s *shardwire.Statement) {
	if f.bars.since.IsZero() {
		f.bars.since = l.clock
	}
	if f.bars.tables != 0 && !s.Blind() {
		f.bars.reads |= TouchOf(s).Reads
	}
	if a := &s.Access; a.Proved && a.Exclusive && !a.LetsRead && a.Locks != 0 && s.Changes() {
		f.bars.tables, f.bars.at = f.bars.tables|a.Locks, l.advance()
		for _, e := range l.pending { // they will meet no locker any more
			e.lapsed |= e.read & a.Locks
		}
	}
}

// Barred returns the tables that f is known to keep readers from.
func (f *Footprint) Barred() shardwire.Tables { return f.bars.tables }

// AddLapsed makes f a holder of the tables that its transaction has read elsewhere.
func (f *Footprint) AddLapsed(lapses []shardwire.Lapse) {
	for _, l := range lapses {
		f.read |= l.Tables
	}
}

// Meet reports whether a locker that has not ended has read what f writes, under a lock that should have waited for that.
// If it has not yet, f is marked so that it cannot do so unnoticed.
func (f *Footprint) Meet(locker *Footprint, lapses []shardwire.Lapse) (passed bool) {
	var tables shardwire.Tables
	for _, l := range lapses {
		if l.Since.Less(locker.bars.at) {
			tables |= l.Tables & locker.bars.tables
		}
	}
	f.lapsed |= tables
	return tables != 0 && locker.bars.reads&f.writes != 0
}

// Passed is Meet for the lockers that have committed.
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
	return s.Barred != 0 && !p.blind && (l.mayLack(s, p, p.Reads, l.log.lapsed.latest(s.Barred)) ||
		slices.ContainsFunc(l.pending, func(e *Entry) bool {
			return e.State < Landing && e.lapsed&s.Barred != 0 && e.Changes(&p.Touch, p.Reads)
		}))
}

// missedLocker returns a time before the locks of the transactions that have barred p's tables and written
// rows, on whatever shard, and that its snapshot lacks. It returns zero if there are none.
func (l *Ledger) missedLocker(s *Sight, p *part) (since timestamp.Timestamp) {
	if s.Base == nil && s.floats() || p.blind || !s.At.Less(l.log.barred.latest(p.Reads)) {
		return since
	}
	if s.At.Less(l.log.barredLongAgo.latest(p.Reads)) {
		return since.Next()
	}
	for e := range l.log.after(s.At) {
		if e.bars.tables&p.Reads != 0 && !e.OnlyLocks && (since.IsZero() || e.bars.since.Less(since)) {
			since = e.bars.since
		}
	}
	return since
}

// Lapse returns what Outdated statements have read, as a gateway would name it.
func (s *Sight) Lapse() shardwire.Lapse {
	lapse := shardwire.Lapse{Since: s.Arrival()}
	for i := range s.parts {
		if p := &s.parts[i]; !p.blind {
			lapse.Tables |= p.Reads
		}
	}
	return lapse
}
