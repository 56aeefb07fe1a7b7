package oracle

import (
	"context"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/store"
	"github.com/sluicedb/sluice/internal/timestamp"
)

const callAdvance = "oracle.advance"

// Advance asks the meta node at addr that all ticks lie above floor, from the next holder on.
func Advance(ctx context.Context, dialer *link.Dialer, addr string, floor uint64) error {
	return dialer.Call(ctx, addr, callAdvance, floor, &struct{}{})
}

// StartAbove is Start, but first has the ticks leap over floor.
func (c *Client) StartAbove(ctx context.Context, floor uint64) (timestamp.Timestamp, error) {
	const askTime, pause = 2 * time.Second, 200 * time.Millisecond
	for try := 0; ; try++ {
		start, err := c.Start(ctx)
		if err != nil || start.Tick > floor {
			return start, err
		}
		c.mu.Lock()
		addr := c.nodes[try%len(c.nodes)].addr
		c.mu.Unlock()
		asking, cancel := context.WithTimeout(ctx, askTime)
		_ = Advance(asking, c.dialer, addr, floor) // the next try asks another node
		cancel()
		alarm.Sleep(ctx, pause)
	}
}

// advance ends the holder's tenure, since only a new one begins at the ceiling.
func (s *Server) advance(ctx context.Context, floor uint64) (struct{}, error) {
	_, err := store.Update(ctx, s.store, key, func(r *record, _ int64) (bool, error) {
		if r.Ceiling >= floor {
			return false, nil
		}
		r.Epoch, r.Ceiling = r.Epoch+1, floor
		return true, nil
	})
	return struct{}{}, err
}
