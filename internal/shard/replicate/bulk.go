package replicate

import (
	"context"
	"encoding/binary"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	// probeTime is the time between two looks for a bulk write, and lookTime that between two looks at one.
	probeTime = 50 * time.Millisecond
	lookTime  = 10 * time.Millisecond
	// calmLooks end the watch over a bulk write.
	calmLooks = 10
	// bulkBytes of WAL in one look are a sign of one.
	bulkBytes = 256 << 10
)

// paceWriters has a bulk write's WAL leave as it comes, and holds its writers to the brake's limit.
func (s *Stream) paceWriters(timer *alarm.Alarm) {
	files := &Segments{Dir: s.config.Dir, History: s.config.History}
	defer files.Close()
	var b brake
	var connect sync.Once
	for timer.Set(alarm.Now() + probeTime); timer.Wait(); timer.Set(alarm.Now() + probeTime) {
		// On a busy machine a bulk write could be over before a first look had its backend. A failure here leaves it to that look.
		connect.Do(func() { _, _, _ = s.config.Primary.FindWriters(s.ctx) })
		// No commit tells of a bulk write's WAL, and a look at the files costs less than a query.
		if limit, flushed := s.limit(&b, 0, 0); flushed > limit || b.usesCredit(flushed) || isWritten(files, flushed+leastBacklog/2) {
			s.watchBulk(&b)
		}
	}
}

func (s *Stream) limit(b *brake, end, added wal.LSN) (limit, flushed wal.LSN) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return b.limit(alarm.Now(), &s.schedule, max(end, s.schedule.flushed), added), s.schedule.flushed
}

// isWritten reports whether the page that holds a position is in its file. A recycled file has an earlier address there.
func isWritten(files *Segments, at wal.LSN) bool {
	const addressAt = 8
	var address [8]byte
	page := at - at%wal.PageSize
	return files.ReadAt(address[:], page+addressAt) == nil && binary.NativeEndian.Uint64(address[:]) == uint64(page)
}

// watchBulk returns when the log grows slowly again. A look can take long, and writers must not run free meanwhile.
func (s *Stream) watchBulk(b *brake) {
	ctx, cancel := context.WithCancel(s.ctx)
	var seen sighting
	var looking sync.WaitGroup
	defer looking.Wait()
	defer cancel()
	looking.Go(func() {
		defer cancel()
		s.lookAtWriters(ctx, &seen)
	})
	var before wal.LSN
	for calm := 0; calm < calmLooks && ctx.Err() == nil; calm++ {
		end := wal.LSN(seen.end.Load())
		limit, flushed := s.limit(b, end, seen.take(b.isInDebt()))
		end = max(end, flushed)
		// Each flush costs every member a sync, so it waits until the writer has used half of its room.
		if end >= flushed+max(bulkBytes, (limit-min(limit, flushed))/2) {
			s.change(func() { s.flushesAsked++ })
		}
		hold := holdFor(end, limit)
		if hold > 0 {
			s.brakedAt.Store(int64(alarm.Now()))
		}
		held := hold > 0 && s.config.Primary.HoldWriters(ctx, hold)
		if held || end >= before+bulkBytes {
			calm = 0
		}
		if before = end; !held {
			alarm.Sleep(ctx, lookTime)
		}
	}
}

// IsCrowded reports whether WAL has lately been written faster than the standbys took it. It then fills their links or the disk.
func (s *Stream) IsCrowded() bool {
	const lately = 2 * time.Second
	at := time.Duration(s.brakedAt.Load())
	return at != 0 && alarm.Now() < at+lately
}

// Writers is what bulk writers have done between two looks.
type Writers byte

// They are Waiting if they have had a processor for no more than a moment.
const (
	NoWriters Writers = iota
	WritersWaiting
	WritersRunning
)

// sighting is what the looks at the writers have found.
type sighting struct {
	// end is the log's. grown has its growth, by what they did meanwhile.
	end   atomic.Uint64
	grown [WritersRunning + 1]atomic.Uint64
}

// take returns the growth that bulk writers are charged with. While they wait for credit, that of others must not add to their debt.
func (s *sighting) take(inDebt bool) wal.LSN {
	running, waiting := s.grown[WritersRunning].Swap(0), s.grown[WritersWaiting].Swap(0)
	if inDebt {
		return wal.LSN(running)
	}
	return wal.LSN(running + waiting)
}

// lookAtWriters keeps seen current until ctx ends or a look fails.
func (s *Stream) lookAtWriters(ctx context.Context, seen *sighting) {
	for again := true; again; again = alarm.Sleep(ctx, lookTime) {
		// A query that was cut short would cost the connection.
		end, writers, err := s.config.Primary.FindWriters(s.ctx)
		if err != nil {
			slog.Debug("cannot look for bulk writers", "error", err)
			return
		}
		if before := seen.end.Swap(uint64(end)); before != 0 {
			seen.grown[writers].Add(uint64(end) - before)
		}
	}
}
