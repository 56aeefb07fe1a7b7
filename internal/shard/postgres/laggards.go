package postgres

import (
	"context"

	"github.com/sluicedb/sluice/internal/wal"
)

// laggardSlot keeps the WAL that another member lacks, through restarts and promotions. Any member may be
// the next primary, which commits nothing until a standby has its whole log, and a new copy takes as long as the data is large.
const laggardSlot = "laggards"

// keepStep is the least by which that slot moves, since each move costs a standby a login.
func (s *Server) keepStep() wal.LSN { return wal.LSN(s.maxWALMB()) << 20 / 8 }

// KeepForOthers has a standby keep its WAL from a position on. It takes one caller at a time.
func (s *Server) KeepForOthers(ctx context.Context, from wal.LSN) error {
	p := s.running.Load()
	if p == nil {
		return errNotRunning
	}
	if p.keptFrom != nil && from < *p.keptFrom+s.keepStep() {
		return nil
	}
	err := p.keepWAL(ctx, laggardSlot, from)
	if err == nil {
		p.keptFrom = &from
	}
	return err
}

// Keep implements replicate.Primary.
func (l *termLog) Keep(ctx context.Context, from wal.LSN) error {
	_, err := l.tender.position(ctx, l.term, keepFrom(laggardSlot, from))
	return err
}
