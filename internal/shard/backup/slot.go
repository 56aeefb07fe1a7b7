package backup

import (
	"context"
	"log/slog"
	"time"

	"github.com/sluicedb/sluice/internal/wal"
)

const (
	// nearBytes is how far behind an archive may be and still count as caught up.
	nearBytes = 2 * wal.SegmentSize
	// lookInterval is the time between two looks at the disk while the archive is further behind.
	lookInterval = interval / 4
)

// room decides whether a disk can keep WAL for the archive. It goes by the
// free space and not by its own WAL, since other shards may share the disk.
type room struct {
	// free is what the disk had when the archive was last caught up.
	free    uint64
	cramped bool
}

// look reports whether half of that has gone, now or since the archive fell behind.
func (r *room) look(free uint64, behind bool) (cramped bool) {
	if !behind {
		*r = room{free: free}
	}
	r.free = max(r.free, free)
	r.cramped = r.cramped || free < r.free/2
	return r.cramped
}

// keepSlot has PostgreSQL keep the WAL that is yet to be shipped, while the archive
// works and the disk has room. It never calls the archive, which may hang.
func (s *Shipper) keepSlot(ctx context.Context) {
	var disk room
	var kept wal.LSN
	for ctx.Err() == nil {
		now, changed := s.current()
		behind := now.since != 0 && s.Log.Written() > now.shipped+nearBytes
		free, err := s.Postgres.FreeBytes()
		cramped := err == nil && disk.look(free, behind)
		wanted := now.shipped - now.shipped%wal.SegmentSize
		if cramped || now.failure != nil {
			wanted = 0
		}
		if wanted != kept && s.moveSlot(ctx, wanted, cramped) == nil { // or else the next look tries again
			kept = wanted
		}
		pause := interval
		if behind {
			pause = lookInterval
		}
		select {
		case <-changed:
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// moveSlot takes zero for no slot.
func (s *Shipper) moveSlot(ctx context.Context, to wal.LSN, cramped bool) error {
	if to != 0 {
		return s.Postgres.KeepForArchive(ctx, s.term.Timeline, to)
	}
	if err := s.Postgres.ReleaseFromArchive(ctx, s.term.Timeline); err != nil || !cramped {
		return err
	}
	slog.Warn("no more WAL is kept for the archive: half of the disk's free space has gone since it fell behind")
	return s.Postgres.Checkpoint(ctx) // only that removes WAL
}
