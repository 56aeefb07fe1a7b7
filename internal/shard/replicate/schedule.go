package replicate

import (
	"cmp"
	"math"
	"time"

	"github.com/sluicedb/sluice/internal/shard/floor"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	// members is the most that a shard has. The primary's own place stays empty.
	members = 3
	// patience is how long a reply waits for the eager standby before the other gets the WAL too.
	// Slow trips make that up to mostPatience.
	patience, mostPatience = 10 * time.Millisecond, 40 * time.Millisecond
	// lazyTime and lazyBytes bound how far a standby falls behind while nobody waits for it.
	lazyTime  = 200 * time.Millisecond
	lazyBytes = 1 << 20
	// raceTime is early enough that, under load, a lazy standby is fed together
	// with the eager one. Whichever answers first is eager from then on.
	raceTime = lazyTime * 3 / 4

	never = time.Duration(math.MaxInt64)
)

// schedule decides which standby gets WAL, and when.
type schedule struct {
	// alone means that the shard has one member, whose own disk must do.
	alone bool
	gate  *floor.Gate

	flushed wal.LSN // on the primary's disk
	wanted  wal.LSN // somebody waits for it
	durable wal.LSN // on a standby's disk too

	standbys [members]standby
	eager    int
	// waiting says that flushed WAL is wanted, and since is when that last got anywhere.
	waiting bool
	since   time.Duration
}

type standby struct {
	attached bool
	// offered is how far its connection may send.
	offered wal.LSN
	fedAt   time.Duration
	trip    trip
	Progress
}

// trip times one offer after another, until its acknowledgement.
type trip struct {
	timed        sample
	least, usual time.Duration
}

func (t *trip) offer(now time.Duration, upTo wal.LSN) {
	if t.timed.lsn == 0 {
		t.timed = sample{now, upTo}
	}
}

func (t *trip) acknowledge(now time.Duration, upTo wal.LSN) {
	if took := now - t.timed.at; t.timed.lsn != 0 && upTo >= t.timed.lsn {
		*t = trip{least: min(took, cmp.Or(t.least, took)), usual: t.usual + (min(took, mostPatience)-t.usual)/8}
	}
}

// patience outlasts the usual trip. On a full machine both standbys are slow, and feeding both makes each slower.
func (t *trip) patience() time.Duration {
	return min(max(patience, 3*t.usual), mostPatience)
}

// Progress is how much of the log a standby has on its disk, and has replayed.
type Progress struct{ Flushed, Replayed wal.LSN }

func (s *schedule) noteFlushed(upTo wal.LSN) {
	s.flushed = max(s.flushed, upTo)
	if s.alone {
		s.durable = s.flushed
	}
}

// attach begins a connection, on which the standby asks for the log from start on.
func (s *schedule) attach(member int, start wal.LSN) {
	s.standbys[member] = standby{attached: true, offered: start, fedAt: -lazyTime}
}

func (s *schedule) detach(member int) { s.standbys[member].attached = false }

// acknowledge takes a standby's report. A receiver that has just connected
// reports where its replay stands, which is more than this connection vouches for.
func (s *schedule) acknowledge(now time.Duration, member int, report Progress) {
	k := &s.standbys[member]
	vouched := min(k.offered, s.flushed)
	k.Flushed = max(k.Flushed, min(report.Flushed, vouched))
	k.Replayed = max(k.Replayed, min(report.Replayed, vouched))
	k.trip.acknowledge(now, k.Flushed)
	if k.Flushed > s.durable && s.gate.Pass(k.Flushed) {
		s.durable, s.eager, s.since = k.Flushed, member, now
	}
}

// feed offers the flushed log to the standbys whose time has come. It returns
// those, and when to call it again if nothing else happens.
func (s *schedule) feed(now time.Duration) (fed [members]bool, next time.Duration) {
	needed := min(s.wanted, s.flushed)
	if !s.waiting {
		s.since = now
	}
	s.waiting = needed > s.durable
	eager := s.standbys[s.eager]
	racing := s.waiting && eager.offered < needed

	next = never
	for i := range s.standbys {
		k := &s.standbys[i]
		if !k.attached || k.offered >= s.flushed {
			continue
		}
		due := k.fedAt + lazyTime
		switch {
		case s.flushed-k.offered >= lazyBytes:
			due = now
		case !s.waiting || k.offered >= needed:
		case i == s.eager || !eager.attached:
			due = now
		case racing:
			due = min(k.fedAt+raceTime, s.since+eager.trip.patience())
		default:
			due = min(due, s.since+eager.trip.patience())
		}
		if due > now {
			next = min(next, due)
			continue
		}
		k.offered, k.fedAt = s.flushed, now
		k.trip.offer(now, k.offered)
		fed[i] = true
	}
	return fed, next
}
