// Package sequence gives every shard its sequence values from shard 0, so that they are in order.
//
// A backend on another shard asks its own node in mid-statement, through dblink (desk.go). That node
// asks shard 0's, which draws from the real sequence and answers once the draw is durable (source.go).
// Both gather the requests that come while one is under way (batcher.go).
package sequence

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/confirm"
	"github.com/sluicedb/sluice/internal/draw"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	// patience outlasts a failover of shard 0. It also ends a deadlock with DDL that holds the sequence there.
	patience   = draw.Patience
	retryPause = 20 * time.Millisecond
)

// Log is a primary's WAL.
type Log interface {
	// Sync waits until all that PostgreSQL has logged is durable.
	Sync(context.Context) error
	Durable() wal.LSN
}

// Term is what a primary lends to the Service.
type Term struct {
	DataDir string
	// Dial reaches the local PostgreSQL.
	Dial func(context.Context) (net.Conn, error)
	Log  Log
	// Leased reports that no later term can have begun, if clocks run. Rounds proves that none had when a draw began.
	Leased func() bool
	Rounds *confirm.Asker
	// MayDraw fails while no value may be given.
	MayDraw func() error
	// BeginDraw gives draw.Answer.At.
	BeginDraw func(session uint64) (timestamp.Timestamp, error)
	// Short reports whether the shard is short of backends.
	Short func() bool
}

// Service is one node's part.
type Service struct {
	Shard    int
	Topology *topology.Client
	Dialer   *link.Dialer

	source atomic.Pointer[source]

	mu     sync.Mutex
	tenure *topology.Tenure
}

// Register makes mux deliver other nodes' questions to s.
func (s *Service) Register(mux *link.Mux) {
	draw.Handle(mux, func(q draw.Question, reply func(draw.Answer)) {
		if source := s.source.Load(); source != nil {
			source.ask(q, reply)
		} else {
			reply(draw.Answer{Err: errors.New("this node is not the primary of shard 0")})
		}
	})
}

// Start serves until ctx ends, which is with the term.
func (s *Service) Start(ctx context.Context, term Term) error {
	if s.Shard != 0 {
		return openDesk(ctx, term.DataDir, newBatcher(ctx, s.askShardZero), &lateness{short: term.Short})
	}
	source, err := openSource(ctx, term)
	if err != nil {
		return err
	}
	s.source.Store(source)
	context.AfterFunc(ctx, func() { s.source.CompareAndSwap(source, nil) })
	return nil
}

func (s *Service) askShardZero(ctx context.Context, from supply, count int) ([]int64, error) {
	for deadline := time.Now().Add(patience); ; time.Sleep(retryPause) {
		got := s.call(ctx, draw.Question{Name: from.name, Count: count})
		if _, final := errors.AsType[*sqlerr.Error](got.Err); final || got.Err == nil {
			return got.Values, got.Err
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			return nil, sqlerr.New(sqlerr.CodeRestart, "shard 0 gave no value of sequence %s: %v", from.name, got.Err)
		}
	}
}

func (s *Service) call(ctx context.Context, q draw.Question) draw.Answer {
	tenure, err := s.shardZero(ctx)
	if err != nil {
		return draw.Answer{Err: err}
	}
	conn, err := s.Dialer.Conn(tenure, tenure.Addr)
	if err != nil {
		return draw.Answer{Err: err}
	}
	return draw.Ask(tenure, conn, q)
}

// shardZero returns the tenure of shard 0's primary. One serves all draws, until it or ctx ends.
func (s *Service) shardZero(ctx context.Context) (_ *topology.Tenure, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tenure == nil || s.tenure.Err() != nil {
		s.tenure, err = s.Topology.Tenure(ctx, 0)
	}
	return s.tenure, err
}
