package postgres

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"strconv"

	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/wal"
)

// A primary that loses power forgets which of its last commits it has acknowledged. If it is then called
// damaged, the others fetch those before they elect. The guard has seen to it that no bad page went into them.

// settledMark names the last timeline of which nothing beyond the sharedMark is to be fetched.
const settledMark = "settled"

// LastCommit returns the end of the last commit that a damaged member may have acknowledged unawares, or zero.
func (s *soundness) LastCommit() wal.Position {
	if at := s.offered.Load(); at != nil {
		return *at
	}
	return wal.Position{}
}

// findLastCommit follows a Fence that has found the data unfit.
func (s *Server) findLastCommit(ctx context.Context) {
	if s.offered.Load() != nil {
		return
	}
	at, err := s.lastCommitOnDisk(ctx)
	if err != nil {
		slog.Warn("cannot tell which commits this member may have acknowledged last", "error", err)
	}
	if ctx.Err() == nil {
		s.offered.Store(&at)
	}
}

func (s *Server) lastCommitOnDisk(ctx context.Context) (last wal.Position, err error) {
	files, err := s.listWAL()
	if guard, _ := s.Guard(); err != nil || guard != GuardOn || !s.Replicated {
		return last, err
	}
	timeline, known := strconv.FormatUint(files.written, 10), s.floor.Record()
	var mark wal.Position
	text, _ := s.root.ReadFile(sharedMark)
	hasFollowed := damage.Unseal(text, &mark) && mark.LSN == wholeTimeline && mark.Timeline >= files.written
	if settled, _ := s.root.ReadFile(settledMark); hasFollowed || string(settled) == timeline {
		return last, nil
	}
	// It knows what it has acknowledged, or that the end of its log may be spoilt. A reboot must not take that away.
	if known.Trusted || s.search != nil && s.search.tracker != nil && s.search.tracker.SuspectsLog(ctx) {
		shared, err := seal(known.Shared)
		return last, errors.Join(err, s.write(sharedMark, shared, true), s.write(settledMark, timeline, true))
	}
	c, err := s.readControl(ctx)
	if err != nil {
		return last, err
	}
	end := wal.Position{Timeline: files.written, LSN: math.MaxUint64}
	if end.System, err = strconv.ParseUint(c["Database system identifier"], 10, 64); err != nil {
		return last, err
	}
	from, err := s.redo()
	if err != nil {
		return last, err
	}
	// A checkpoint does not wait for the standbys, but WAL from before it may be gone.
	for _, start := range []wal.LSN{known.Shared.LSN, from} {
		if start == 0 || !last.Empty() {
			continue
		}
		err = s.scanWAL(end, start, func(r *wal.Record) {
			if r.Commits() || r.Prepares() {
				last = wal.Position{System: end.System, Timeline: end.Timeline, LSN: r.End}
			}
		})
	}
	if wal.IsFault(err) { // as at the log's end
		err = nil
	}
	return last, err
}
