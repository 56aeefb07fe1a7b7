package oracle

import (
	"context"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/store"
)

const callAdvance = "oracle.advance"

// Advance asks the meta node at addr that all ticks lie above floor, once the meta nodes have been restarted.
func Advance(ctx context.Context, dialer *link.Dialer, addr string, floor uint64) error {
	return dialer.Call(ctx, addr, callAdvance, floor, &struct{}{})
}

func (s *Server) advance(ctx context.Context, floor uint64) (struct{}, error) {
	_, err := store.Update(ctx, s.store, key, func(r *record, _ int64) (bool, error) {
		r.Ceiling = max(r.Ceiling, floor)
		return true, nil
	})
	return struct{}{}, err
}
