package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/sluicedb/sluice/internal/wal"
)

// The members of a shard that is split off this one follow PostgreSQL's own sender, so their
// acknowledgements never count. They may get WAL that a failover then discards.

// firstChildSlot numbers their slots after those of the shard's own members.
const firstChildSlot = 10

// ChildSlot returns the slot of the child's member at index, in a term of its parent.
func ChildSlot(index int, term uint64) Slot { return Slot{Member: firstChildSlot + index, Term: term} }

// Trail attaches a fenced standby to the primary of its parent, calls attached, and returns when it cannot
// go on. PostgreSQL stays attached until the next Fence.
func (s *Server) Trail(ctx context.Context, upstream Upstream, attached func()) error {
	p := s.running.Load()
	p.reserveWAL(ctx)
	if err := s.reload(ctx, p, s.streaming(upstream, "split")); err != nil {
		return err
	}
	ctx, cancel := p.streams(ctx)
	defer cancel(nil)
	attached()
	<-ctx.Done()
	return context.Cause(ctx)
}

// AwaitOwnReplay returns once this standby has replayed the log of upstream up to target.
func (s *Server) AwaitOwnReplay(ctx context.Context, upstream Upstream, target wal.LSN) error {
	p := s.running.Load()
	if p == nil {
		return errNotRunning
	}
	// A new standby takes no connections while a transaction has over 64 subtransactions, but its receiver reports.
	if state, _ := p.log.current(); !state.readable {
		return poll(ctx, func() (bool, error) {
			row, err := s.queryOn(ctx, upstream.Addr, fmt.Sprintf(`SELECT replay_lsn >= '%s' FROM pg_stat_replication
				JOIN pg_replication_slots ON pid = active_pid WHERE slot_name = '%s'`, target, upstream.Slot))
			if err == nil && row == nil {
				err = errors.New("it does not stream from the parent")
			}
			return err == nil && row[0] == "t", err
		})
	}
	conn, err := s.connect(ctx, "")
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return poll(ctx, func() (bool, error) {
		replayed, err := p.askReplayed(ctx, conn)
		return replayed >= target, err
	})
}

// ReleaseChildren keeps no more WAL for a child's members: for all, or else for those that are away and far behind.
func (s *Server) ReleaseChildren(ctx context.Context, term uint64, all bool) error {
	if !all && s.vouching.Load() > 0 {
		return nil
	}
	_, err := s.onSlots(ctx, Slot{Term: term}, fmt.Sprintf(`
		PERFORM pg_terminate_backend(active_pid, 1000) FROM pg_replication_slots WHERE slot_name ~ '^member\d\d_' AND active AND %[1]t;
		PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name ~ '^member\d\d_'
			AND (%[1]t OR NOT active AND (pg_current_wal_lsn() - restart_lsn <= %[2]d) IS NOT TRUE);`, all, s.maxWALMB()<<20))
	return err
}

// CopiedBytes returns the size of the copy that is being taken.
func (s *Server) CopiedBytes() (size int64) {
	_ = fs.WalkDir(s.root.FS(), partialDir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() == "pg_wal" {
			return fs.SkipDir // files come and go meanwhile
		}
		if info, err := entry.Info(); err == nil {
			size += info.Size()
		}
		return nil
	})
	return size
}
