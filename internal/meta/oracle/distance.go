package oracle

import (
	"context"
	"log/slog"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/placement"
)

// Every transaction waits for a tick, so an oracle in a slow zone slows them all.
// It makes way when the other two meta nodes are much nearer to each other than to it.
const (
	callPace = "oracle.pace"

	paceInterval = time.Second
	// asideTime is how long a node that made way leaves the post to the others.
	asideTime = time.Second
)

// watchDistance returns true when this node should make way, or false when ctx ends.
func (s *Server) watchDistance(ctx context.Context) bool {
	for rounds := 0; rounds < placement.SlowRounds; {
		if !alarm.Sleep(ctx, paceInterval) {
			return false
		}
		rounds++
		if !s.isFar(ctx) {
			rounds = 0
		}
	}
	slog.Warn("making way for a meta node that is nearer to the others")
	return true
}

func (s *Server) isFar(ctx context.Context) bool {
	if len(s.nodes()) == 1 {
		return false
	}
	own, _ := s.answerPace(ctx, struct{}{})
	if !own.MaybeSlow() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, 2*placement.MeasureTime)
	defer cancel()
	for _, node := range s.nodes() {
		var theirs placement.Pace
		if node != s.addr && s.dialer.Call(ctx, node, callPace, struct{}{}, &theirs) == nil && own.MuchSlowerThan(theirs) {
			return true
		}
	}
	return false
}

func (s *Server) answerPace(ctx context.Context, _ struct{}) (placement.Pace, error) {
	return placement.MeasureNetwork(ctx, s.addr, s.nodes(), func(ctx context.Context, node string) error {
		return s.dialer.Call(ctx, node, callLease, leaseRequest{}, &leaseReply{})
	}), nil
}
