package oracle

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/meta/oracle/beat"
	"github.com/sluicedb/sluice/internal/meta/store"
)

const (
	key       = "oracle"
	callLease = "oracle.lease"

	renewInterval = 100 * time.Millisecond
	raiseInterval = time.Second
	pollInterval  = 20 * time.Millisecond
)

var errDeposed = errors.New("another node is the oracle")

// record is the oracle's state in etcd.
type record struct {
	Epoch uint64 `json:"epoch"`
	// Ceiling is no lower than any tick handed out.
	Ceiling uint64 `json:"ceiling"`
	// Claim tells a node whether a write whose answer it missed was its own.
	Claim string `json:"claim"`
}

// leaseRequest asks for a lease for Epoch. With Epoch zero it only asks whether the post is vacant.
type leaseRequest struct {
	Epoch uint64 `json:"epoch"`
	// Release gives Epoch's lease back instead.
	Release bool `json:"release,omitempty"`
}

type leaseReply struct {
	Yes      bool   `json:"yes"`
	Promised uint64 `json:"promised"`
}

func (s *Server) answerLease(_ context.Context, r leaseRequest) (leaseReply, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.Release {
		s.post.Grantor.Release(r.Epoch, alarm.Now())
	}
	if r.Epoch == 0 || r.Release {
		return leaseReply{Yes: s.post.Grantor.Vacant(alarm.Now())}, nil
	}
	yes := s.post.Grantor.Grant(r.Epoch, alarm.Now())
	return leaseReply{yes, s.post.Grantor.Promised()}, nil
}

// Run takes the oracle's post whenever it is vacant, until ctx ends, and returns nil.
func (s *Server) Run(ctx context.Context) error {
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		s.mu.Lock()
		g := s.post.Grantor
		s.mu.Unlock()
		if g.Occupied(alarm.Now()) {
			continue
		}
		if t := s.claim(ctx); t != nil {
			holding, resign := context.WithCancel(ctx)
			far := make(chan bool, 1)
			go func() {
				far <- s.watchDistance(holding)
				resign()
			}()
			s.hold(holding, t)
			resign()
			s.release(context.WithoutCancel(ctx), t.Epoch())
			if <-far {
				time.Sleep(asideTime)
			}
		}
	}
	return nil
}

// claim takes the next epoch if a majority has not heard from the holder. One
// node's opinion is not enough: it may itself have been starved or cut off.
func (s *Server) claim(ctx context.Context) *beat.Tenure {
	stored, err := s.store.Get(ctx, key)
	if err != nil {
		return nil
	}
	old, err := store.Decode[record](stored)
	if err != nil {
		slog.Error("unreadable oracle record", "error", err)
		return nil
	}
	s.mu.Lock()
	s.post.Grantor.Learn(old.Epoch, alarm.Now())
	vacant := s.post.Grantor.Vacant(alarm.Now())
	s.mu.Unlock()
	if !vacant || !s.majorityVacant(ctx) {
		return nil
	}
	next := record{old.Epoch + 1, old.Ceiling + uint64(beat.Reserve.Microseconds()), rand.Text()}
	if stored, _, err = s.store.Swap(ctx, stored.With(next)); err != nil {
		stored, _ = s.store.Get(ctx, key)
	}
	if current, _ := store.Decode[record](stored); current != next {
		return nil
	}
	return beat.NewTenure(next.Epoch, old.Ceiling, next.Ceiling, alarm.Now())
}

func (s *Server) majorityVacant(ctx context.Context) bool {
	nodes := s.nodes()
	votes := make(chan bool, len(nodes))
	for _, node := range nodes {
		go func() { votes <- s.askLease(ctx, node, leaseRequest{}, renewInterval*2).Yes }()
	}
	yes := 0
	for range nodes {
		if <-votes {
			if yes++; yes > len(nodes)/2 {
				return true
			}
		}
	}
	return false
}

// askLease counts no answer as a no.
func (s *Server) askLease(ctx context.Context, node string, request leaseRequest, limit time.Duration) (reply leaseReply) {
	if node == s.addr {
		reply, _ = s.answerLease(ctx, request)
		return reply
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_ = s.dialer.Call(ctx, node, callLease, request, &reply)
	return reply
}

// hold renews the lease until the tenure is over. Renewals touch no disk, so a slow one cannot depose the holder.
func (s *Server) hold(ctx context.Context, t *beat.Tenure) {
	ctx, resign := context.WithCancel(ctx)
	defer resign()
	s.setTenure(t)
	defer s.setTenure(nil)
	epochsTotal.Inc()
	slog.Info("this node is the oracle", "epoch", t.Epoch())
	defer slog.Info("this node is no longer the oracle", "epoch", t.Epoch())

	go s.raiseCeiling(ctx, t, resign)
	for pause := time.Duration(0); ; pause = renewInterval {
		if !alarm.Sleep(ctx, pause) {
			return
		}
		s.mu.Lock()
		asked := alarm.Now()
		spent := t.Spent(asked)
		s.mu.Unlock()
		nodes := s.nodes()
		if spent || !slices.Contains(nodes, s.addr) {
			return
		}
		for _, node := range nodes {
			go func() {
				reply := s.askLease(ctx, node, leaseRequest{Epoch: t.Epoch()}, beat.LeaseUse)
				s.mu.Lock()
				defer s.mu.Unlock()
				if reply.Yes {
					t.Granted(node, asked, nodes)
					s.serveParked()
				} else if reply.Promised > t.Epoch() {
					resign()
				}
			}()
		}
	}
}

// release spares the next holder the wait for this one's lease.
func (s *Server) release(ctx context.Context, epoch uint64) {
	var releasing sync.WaitGroup
	for _, node := range s.nodes() {
		releasing.Go(func() { s.askLease(ctx, node, leaseRequest{epoch, true}, renewInterval) })
	}
	releasing.Wait()
}

func (s *Server) setTenure(t *beat.Tenure) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.post.Tenure, s.settled = t, 0
}

func (s *Server) raiseCeiling(ctx context.Context, t *beat.Tenure, resign func()) {
	for pause := raiseInterval; ctx.Err() == nil; {
		time.Sleep(pause)
		s.mu.Lock()
		ceiling := t.Reading(alarm.Now()) + uint64(beat.Reserve.Microseconds())
		s.mu.Unlock()
		_, err := store.Update(ctx, s.store, key, func(r *record, _ int64) (bool, error) {
			if r.Epoch != t.Epoch() {
				return false, errDeposed
			}
			r.Ceiling = max(r.Ceiling, ceiling)
			return true, nil
		})
		switch pause = renewInterval; {
		case errors.Is(err, errDeposed):
			resign()
		case err == nil:
			s.mu.Lock()
			t.Raise(ceiling)
			pause = raiseInterval
			s.mu.Unlock()
		}
	}
}
