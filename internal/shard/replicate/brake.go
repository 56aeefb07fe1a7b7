package replicate

import (
	"math"
	"time"

	"github.com/sluicedb/sluice/internal/wal"
)

// All commits share one log. Whatever a bulk write puts there ahead of the standbys, each later commit waits for,
// and so does a failover. So bulk writers are held while the log's end is too far ahead. See journal/lag.md.
const (
	// What is not durable may be leastBacklog, and as much as became durable in the last backlogTime.
	leastBacklog = 2 << 20
	backlogTime  = 200 * time.Millisecond
	// replayLag is how far a standby's replay may fall behind.
	replayLag = 64 << 20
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
	movedAt time.Duration
	// slack is the lag that it is allowed. One that comes from far behind must only gain on the log.
	slack wal.LSN
	// checked is the log's end at the last whole second, and replayed this standby's. losing counts those in a row in which it lost ground.
	checked  sample
	replayed wal.LSN
	losing   int
}

// limit returns how far the log may reach now.
func (b *brake) limit(now time.Duration, s *schedule) wal.LSN {
	if s.durable == 0 {
		return math.MaxUint64 // the term serves nobody yet
	}
	for len(b.recent) > 1 && b.recent[0].at < now-backlogTime {
		b.recent = b.recent[1:]
	}
	b.recent = append(b.recent, sample{now, s.durable})
	limit := s.durable + leastBacklog + (s.durable - b.recent[0].lsn)
	for i, k := range s.standbys {
		if f := &b.standbys[i]; f.follows(now, k, s.flushed) {
			limit = min(limit, k.Replayed+f.slack)
		}
	}
	return limit
}

// follows takes a standby's progress, and reports whether writers should wait for it.
func (f *follower) follows(now time.Duration, k standby, flushed wal.LSN) bool {
	before := f.Progress
	if f.Progress = k.Progress; k.Progress != before {
		f.movedAt = now
	}
	if isNew := before.Replayed == 0 || k.Replayed < before.Replayed; isNew || !k.attached || now > f.movedAt+stallTime {
		f.slack = max(replayLag, flushed-k.Replayed)
		return false
	}
	f.slack -= min((k.Replayed-before.Replayed)/2, f.slack-replayLag)
	return !f.isOutrun(now, flushed)
}

// isOutrun reports whether holds have failed to stop the standby's lag from growing. They would then only starve
// the writers, for as long as the load lasts. That verdict stands until it has caught up.
func (f *follower) isOutrun(now time.Duration, flushed wal.LSN) bool {
	lag := flushed - f.Replayed
	if lag <= replayLag {
		f.losing = 0
	}
	if now >= f.checked.at+time.Second {
		gained := f.Replayed - min(f.replayed, f.Replayed)
		if isLosing := lag > f.slack+firmExcess && flushed-f.checked.lsn > gained+gained/8; isLosing {
			f.losing++
		} else if f.losing < losingSeconds {
			f.losing = 0
		}
		f.checked, f.replayed = sample{now, flushed}, f.Replayed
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
