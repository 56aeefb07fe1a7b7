package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// lockedPatience is how long a replayable attempt keeps its locks while it waits for another shard.
const lockedPatience = 250 * time.Millisecond

var errHungUp = errors.New("its primary ended the stream")

// stream is one shardwire stream: a branch, or a single Request that holds nothing.
type stream struct {
	txn    *Txn
	link   *link.Stream
	shard  int
	term   uint64
	branch bool
	// begun says that statements ran, and holds that one may have taken locks.
	begun, holds      bool
	hasXid, unsettled bool
	failed            bool
	// heldAt is the snapshot for which the shard holds commits back between Requests, or zero.
	heldAt timestamp.Timestamp
	// savepoints are the serials of those set on the backend, outermost first.
	savepoints []uint64

	// Guarded by txn.mu.
	call *call // the latest
	lost error
}

// open starts a stream on a link that connect has made.
func (t *Txn) open(shard int, lane shards.Lane, branch bool) (*stream, error) {
	l := t.manager.config.Shards.Linked(shard, lane)
	if l == nil {
		return nil, shardLost(shard, link.ErrBroken)
	}
	s := &stream{txn: t, shard: shard, term: l.Term, branch: branch}
	var err error
	if s.link, err = l.Open(s); err != nil {
		return nil, shardLost(shard, err)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.streams = append(t.streams, s)
	return s, nil
}

// connect makes sure of links to the given shards, holding the work through a failover.
func (t *Txn) connect(lane shards.Lane, missing ...int) error {
	limit, locked := t.patience(), len(t.streams) > 0 && t.replayable()
	if locked {
		limit = lockedPatience
	}
	return t.block(limit, func(ctx context.Context) error {
		var dialing errgroup.Group
		for _, shard := range missing {
			dialing.Go(func() error {
				_, err := t.manager.config.Shards.Link(ctx, shard, lane)
				if err == nil && lane == shards.Short {
					t.manager.config.Gate.Excuse()
				}
				if err != nil && locked {
					return shardLost(shard, "no primary answers")
				} else if err != nil {
					return finalRestart(err.Error())
				}
				return nil
			})
		}
		return dialing.Wait()
	})
}

// branchOn returns the attempt's branch on a shard, or nil. One that only read and has been
// lost is dropped, since another can take its place.
func (t *Txn) branchOn(shard int) *stream {
	for _, s := range t.streams {
		if s.branch && s.shard == shard {
			if !s.holds && s.idle() && s.broken() != nil {
				s.close()
				return nil
			}
			return s
		}
	}
	return nil
}

func (s *stream) idle() bool { return s.call == nil || s.call.over }

func (s *stream) broken() error {
	s.txn.mu.Lock()
	defer s.txn.mu.Unlock()
	if s.lost == nil {
		return nil
	}
	return shardLost(s.shard, s.lost)
}

// close ends the stream, which rolls back a branch that has not prepared.
func (s *stream) close() {
	s.link.Close()
	s.txn.mu.Lock()
	defer s.txn.mu.Unlock()
	s.dropLocked()
}

func (s *stream) dropLocked() {
	s.loseLocked(errEnded)
	s.txn.streams = slices.DeleteFunc(s.txn.streams, func(other *stream) bool { return other == s })
}

// rollBack is close for a branch whose locks awaitRollbacks will wait for.
func (s *stream) rollBack() {
	if !s.holds && (s.call == nil || !s.call.writes) {
		s.close()
		return
	}
	t := s.txn
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.lost == nil {
		t.ending = append(t.ending, s)
		s.link.Send(shardwire.Rollback{})
	} else {
		s.link.Close()
	}
	s.dropLocked()
}

// awaitRollbacks keeps the client from hearing that a transaction has ended while NOWAIT
// or SKIP LOCKED could still meet its locks. It gives up on a shard that seems to have failed.
func (t *Txn) awaitRollbacks() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for since := time.Now(); len(t.ending) > 0 && time.Since(since) < minPatience; {
		t.mu.Unlock()
		t.nap(minPatience-time.Since(since), nil)
		t.mu.Lock()
	}
	for _, s := range t.ending {
		s.link.Close()
	}
	t.ending = nil
}

// send starts c, whose Request gets what every Request of the attempt carries.
func (s *stream) send(c *call) {
	t, r := s.txn, &c.request
	r.Term, r.Attempt, r.Age = s.term, t.id, t.age
	r.Role, r.Settings = t.options.Role, t.options.Settings
	r.Clock = timestamp.Max(r.Clock, t.manager.config.Shards.Clock())
	if r.Flags |= t.flags; t.options.ReadOnly && (len(r.Statements) > 0 || r.Then == shardwire.Keep) {
		r.Flags |= shardwire.ReadOnly
	}
	if !s.heldAt.IsZero() {
		r.Snapshot = s.heldAt
	}
	if t.postponed != notPostponed {
		t.markPostponed(r)
	}
	c.stream, c.window, c.copyCredit = s, shardwire.Window, shardwire.CopyWindow
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.call = c; s.lost != nil {
		c.lost = s.lost
		c.finishLocked(shardwire.Done{Failure: shardwire.Unavailable})
		return
	}
	s.link.Send(r)
}

// ask sends a Request whose rows, if any, are of no interest.
func (s *stream) ask(r shardwire.Request) *call {
	c := &call{request: r, at: -1}
	s.send(c)
	return c
}

// Receive implements link.Handler.
func (s *stream) Receive(kind link.Kind, payload []byte) {
	var rows *buffer
	if kind == shardwire.KindRows {
		rows = copyRows(payload) // outside the lock, which all of a transaction's links share
	}
	t := s.txn
	t.mu.Lock()
	defer t.mu.Unlock()
	c := s.call
	var err error
	switch {
	case s.lost != nil:
	case kind == shardwire.KindProbe:
		var p shardwire.Probe
		if err = p.Decode(payload); err == nil {
			t.probeLocked(p)
		}
	case c == nil || c.finished:
	case kind == shardwire.KindRows:
		c.inbox.push(rows)
		t.signal()
	case kind == shardwire.KindReceipt:
		s.link.Send(shardwire.Receipt{})
	case kind == shardwire.KindCredit:
		var credit shardwire.Credit
		err = credit.Decode(payload)
		c.copyCredit += int(credit)
		t.signal()
	case kind == shardwire.KindDone:
		var done shardwire.Done
		if err = done.Decode(payload); err == nil {
			t.manager.config.Shards.Observe(timestamp.Max(done.Clock, done.At))
			t.manager.report(c, &done)
			c.inbox.push(copyRows(done.Rows))
			done.Rows, done.Error = nil, bytes.Clone(done.Error)
			c.finishLocked(done)
		}
	}
	if err != nil {
		s.loseLocked(err)
	}
}

// Closed implements link.Handler.
func (s *stream) Closed(err error) {
	t := s.txn
	t.mu.Lock()
	defer t.mu.Unlock()
	s.loseLocked(cmp.Or(err, errHungUp))
	if i := slices.Index(t.ending, s); i >= 0 {
		t.ending = slices.Delete(t.ending, i, i+1)
		t.signal()
	}
}

func (s *stream) loseLocked(why error) {
	if s.lost != nil {
		return
	}
	if s.lost = why; s.call != nil && !s.call.finished {
		s.call.lost = why
		s.call.finishLocked(shardwire.Done{Failure: shardwire.Unknown})
	}
}
