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
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/shard/wal"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	method = "sequence.draw"
	// patience outlasts a failover of shard 0. It also ends a deadlock with DDL that holds the sequence there.
	patience   = 3 * time.Second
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
	// Leased reports that no later term can have begun.
	Leased func() bool
}

// Service is one node's part.
type Service struct {
	Shard    int
	Topology *topology.Client

	source atomic.Pointer[batcher]
}

type question struct {
	Name  string
	Count int
}

// answer has values, or an error that asking again would not mend.
type answer struct {
	Values []int64
	Error  *sqlerr.Error
}

// Register makes mux deliver other shards' questions to s.
func (s *Service) Register(mux *link.Mux) {
	link.HandleCall(mux, method, func(ctx context.Context, q question) (answer, error) {
		source := s.source.Load()
		if source == nil {
			return answer{}, errors.New("this node is not the primary of shard 0")
		}
		select {
		case got := <-source.ask(q.Name, q.Count):
			if e, ok := errors.AsType[*sqlerr.Error](got.err); ok {
				return answer{Error: e}, nil
			}
			return answer{Values: got.values}, got.err
		case <-ctx.Done():
			return answer{}, ctx.Err()
		}
	})
}

// Start serves until ctx ends, which is with the term.
func (s *Service) Start(ctx context.Context, term Term) error {
	if s.Shard != 0 {
		return openDesk(ctx, term.DataDir, &batcher{ctx: ctx, fetch: s.askShardZero, waiting: map[string][]request{}})
	}
	source, err := openSource(ctx, term)
	if err != nil {
		return err
	}
	b := &batcher{ctx: ctx, fetch: source.draw, waiting: map[string][]request{}}
	s.source.Store(b)
	context.AfterFunc(ctx, func() { s.source.CompareAndSwap(b, nil) })
	return nil
}

func (s *Service) askShardZero(ctx context.Context, name string, count int) ([]int64, error) {
	for deadline := time.Now().Add(patience); ; time.Sleep(retryPause) {
		a, err := s.call(ctx, question{name, count})
		switch {
		case err == nil && a.Error != nil:
			return nil, a.Error
		case err == nil:
			return a.Values, nil
		case ctx.Err() != nil || time.Now().After(deadline):
			return nil, sqlerr.New(sqlerr.CodeRestart, "shard 0 gave no value of sequence %s: %v", name, err)
		}
	}
}

func (s *Service) call(ctx context.Context, q question) (a answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err = s.Topology.CallPrimary(ctx, 0, method, q, &a)
	return a, err
}
