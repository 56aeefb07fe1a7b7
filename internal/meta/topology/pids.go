package topology

import (
	"context"
	"fmt"
	"slices"

	"github.com/sluicedb/sluice/internal/meta/store"
	"github.com/sluicedb/sluice/internal/txid"
)

// Each run of a gateway has a range of pids to itself. The ranges are given out in turn, so one
// comes round again only after all others, and then only if no listed gateway still has it.
const (
	// RangePIDs is how many pids a range has.
	RangePIDs = 1 << 19
	pidRanges = (1<<31 - txid.FirstClientPID) / RangePIDs
)

// keyRuns counts the numbers that gateways have drawn. Nobody watches it.
const keyRuns = "gateway-runs"

// FirstPID returns the start of the gateway's range.
func (g Gateway) FirstPID() uint32 { return txid.FirstClientPID + uint32(g.Run%pidRanges)*RangePIDs }

// SharesPIDs reports whether another run of a gateway is listed with the range of g.
func (m *Map) SharesPIDs(g Gateway) bool {
	return slices.ContainsFunc(m.Gateways, func(other Gateway) bool {
		return other.Run != 0 && other.FirstPID() == g.FirstPID() && (other.Run != g.Run || other.Name != g.Name)
	})
}

// NumberRun returns g with a Run that no gateway has had, and whose range is free in known.
func (c *Client) NumberRun(ctx context.Context, known *Map, g Gateway) (_ Gateway, err error) {
	for range pidRanges {
		if g.Run, err = call[uint64](ctx, c, callRun, struct{}{}); err != nil || !known.SharesPIDs(g) {
			return g, err
		}
	}
	return g, fmt.Errorf("no pids are left beside the %d listed gateways: remove those that are gone with sluice forget", len(known.Gateways))
}

// drawRun may be repeated, since a number that nobody hears of is merely unused.
func (s *Server) drawRun(ctx context.Context, _ struct{}) (run uint64, err error) {
	_, err = store.Update(ctx, s.store, keyRuns, func(stored *uint64, _ int64) (bool, error) {
		*stored++
		run = *stored
		return true, nil
	})
	return run, err
}
