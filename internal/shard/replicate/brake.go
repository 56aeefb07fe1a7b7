package replicate

import (
	"math"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/wal"
)

// All commits share one log. Whatever a bulk write puts there ahead of the standbys, each later commit waits for,
// and so does a failover. So bulk writers are held while the log's end is too far ahead. See journal/lag.md.
const (
	// What is not durable may be leastBacklog, and what becomes durable in two round trips and queueTime.
	// That speed is measured over backlogTime, which also bounds their sum.
	leastBacklog = 2 << 20
	queueTime    = 40 * time.Millisecond
	backlogTime  = 200 * time.Millisecond
	// replayLag is how far a standby's replay may fall behind. The part beyond freeLag is drawn from the writers' credit.
	replayLag  = 64 << 20
	mostCredit = 32 << 20
	freeLag    = replayLag - mostCredit
	// A standby that has got nowhere for stallTime holds nobody back.
	stallTime = time.Second
	// Nor does one that falls further behind for so many seconds in a row, as when short transactions alone outrun it.
	losingSeconds = 3
	// firmExcess is the lag beyond the slack at which holds should have stopped that.
	firmExcess = 4 * leastBacklog
	// A hold lasts leastHold, and that again for each leastBacklog too much, up to mostHold.
	leastHold = 10 * time.Millisecond
	mostHold  = 250 * time.Millisecond
)

// brake decides when bulk writers wait, without I/O or a clock.
type brake struct {
	// recent has the durable position over the last backlogTime, oldest first.
	recent   []sample
	standbys [members]follower
}

// sample is a position, and when it was reached.
type sample struct {
	at  time.Duration
	lsn wal.LSN
}

type follower struct {
	Progress
	awaited bool
	movedAt time.Duration
	// slack is the lag that it is allowed. One that comes from far behind must only gain on the log.
	slack wal.LSN
	// spent is what bulk writers have drawn from their credit, by writing beyond the slack. Half of the standby's
	// progress pays it back, so that is their share even when short transactions alone use the slack up.
	spent wal.LSN
	// checked is the log's end at the last whole second, and replayed this standby's. losing counts those in a row in which it lost ground.
	checked  sample
	replayed wal.LSN
	losing   int
	// added is what bulk writers have been charged with since then.
	added wal.LSN
}

// limit returns how far the log may reach now. It ends at end, and bulk writers have added so much since the last call.
func (b *brake) limit(now time.Duration, s *schedule, end, added wal.LSN) wal.LSN {
	if s.durable == 0 {
		return math.MaxUint64 // the term serves nobody yet
	}
	for len(b.recent) > 1 && b.recent[0].at < now-backlogTime {
		b.recent = b.recent[1:]
	}
	b.recent = append(b.recent, sample{now, s.durable})
	share := min(1, float64(2*s.standbys[s.eager].trip.least+queueTime)/float64(backlogTime))
	limit := s.durable + leastBacklog + wal.LSN(share*float64(s.durable-b.recent[0].lsn))
	for i, k := range s.standbys {
		f := &b.standbys[i]
		f.added += added
		if f.awaited = f.follows(now, k, s.flushed); f.awaited {
			limit = min(limit, f.limit(end, added))
		}
	}
	return limit
}

// usesCredit reports whether a standby is so far behind that bulk writers must be looked for, to count what they write.
func (b *brake) usesCredit(end wal.LSN) bool {
	return slices.ContainsFunc(b.standbys[:], func(f follower) bool { return f.awaited && end > f.Replayed+f.slack })
}

// isInDebt reports whether writers wait for credit. What the log grows by during such holds is not theirs.
func (b *brake) isInDebt() bool {
	return slices.ContainsFunc(b.standbys[:], func(f follower) bool { return f.awaited && f.spent >= mostCredit })
}

// follows takes a standby's progress, and reports whether writers should wait for it.
func (f *follower) follows(now time.Duration, k standby, flushed wal.LSN) bool {
	before := f.Progress
	if f.Progress = k.Progress; k.Progress != before {
		f.movedAt = now
	}
	if isNew := before.Replayed == 0 || k.Replayed < before.Replayed; isNew || !k.attached || now > f.movedAt+stallTime {
		f.slack = max(freeLag, flushed-k.Replayed)
		return false
	}
	f.slack -= min((k.Replayed-before.Replayed)/2, f.slack-freeLag)
	f.spent -= min((k.Replayed-before.Replayed)/2, f.spent)
	return !f.isOutrun(now, flushed)
}

func (f *follower) limit(end, added wal.LSN) wal.LSN {
	free := f.Replayed + f.slack
	if end > free {
		f.spent = min(f.spent+min(added, end-free), 2*mostCredit)
	}
	if f.spent < mostCredit {
		return max(free, end) + mostCredit - f.spent
	}
	return max(free, min(end-1, free+mostCredit/2)) // holds grow longer only beyond that
}

// isOutrun reports whether the standby's lag would grow without bulk writers too. Holds would then only starve
// the writers, for as long as the load lasts. That verdict stands until it has caught up.
func (f *follower) isOutrun(now time.Duration, flushed wal.LSN) bool {
	lag := flushed - f.Replayed
	if lag <= replayLag {
		f.losing = 0
	}
	if now >= f.checked.at+time.Second {
		gained := f.Replayed - min(f.replayed, f.Replayed)
		if isLosing := lag > f.slack+mostCredit+firmExcess && flushed-f.checked.lsn > f.added+gained+gained/8; isLosing {
			f.losing++
		} else if f.losing < losingSeconds {
			f.losing = 0
		}
		f.checked, f.replayed, f.added = sample{now, flushed}, f.Replayed, 0
	}
	return f.losing >= losingSeconds
}

// holdFor returns how long bulk writers wait when the log ends at end.
func holdFor(end, limit wal.LSN) time.Duration {
	if end <= limit {
		return 0
	}
	return min(leastHold*time.Duration(1+(end-limit)/leastBacklog), mostHold)
}
