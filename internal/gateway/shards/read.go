package shards

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/txid"
)

const (
	// maxRead bounds the result of a Read, which is held in memory.
	maxRead = 256 << 20
	// headStart is how long ReadAny waits for shard 0 alone.
	headStart = 100 * time.Millisecond
)

// Read runs statements on one shard's latest state, outside any client's transaction, rolls
// back, and returns all their messages and the shard's schema version. It repeats them through
// a failover until ctx ends. The caller sets Statements and perhaps Role (empty is the
// node's superuser), Settings, Schema and the pid of the session that waits; attempt.ErrStaleSchema reports another version than Schema.
func (c *Cluster) Read(ctx context.Context, shard int, r shardwire.Request) (shardwire.Rows, uint64, error) {
	return c.read(ctx, ctx, shard, r)
}

// ReadWithin is Read that waits no longer than patience for a shard to serve. Its statements may take longer.
func (c *Cluster) ReadWithin(ctx context.Context, patience time.Duration, shard int, r shardwire.Request) (shardwire.Rows, uint64, error) {
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return c.read(ctx, waiting, shard, r)
}

// ReadAny is Read, as the superuser, of something that every shard has. It asks shard 0, and after
// ever longer waits one more shard, of those that show first that they serve. The first answer counts.
func (c *Cluster) ReadAny(ctx context.Context, s shardwire.Statement) (shardwire.Rows, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		rows shardwire.Rows
		err  error
	}
	count := c.Count()
	answers := make(chan answer, count)
	ask := func(shard int) {
		rows, _, err := c.Read(ctx, shard, shardwire.Request{Statements: []shardwire.Statement{s}})
		answers <- answer{rows, err}
	}
	go ask(0)
	var serving <-chan int
	for wait := headStart; ; wait = min(2*wait, time.Second) {
		select {
		case a := <-answers:
			return a.rows, a.err
		case <-time.After(wait):
		}
		if serving == nil {
			serving = c.othersServing(ctx, count)
		}
		select {
		case a := <-answers:
			return a.rows, a.err
		case shard := <-serving:
			go ask(shard)
		}
	}
}

// AnotherServes reports whether a shard other than the first shows that it serves before ctx ends. Unlike a read, that waits for no commit.
func (c *Cluster) AnotherServes(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	select {
	case <-c.othersServing(ctx, c.Count()):
		return true
	case <-ctx.Done():
		return false
	}
}

// othersServing gives shards other than the first, once they have shown that they serve. While nobody takes one, it calls no more.
// Otherwise it calls twice as many each time, since all gateways do this at once if shard 0 is slow.
func (c *Cluster) othersServing(ctx context.Context, count int) <-chan int {
	serving := make(chan int, count)
	call := func(shard int) {
		for !c.Serve(ctx, []int{shard}) {
			if !alarm.Sleep(ctx, headStart) {
				return
			}
		}
		serving <- shard
	}
	go func() {
		for rest, width := rand.Perm(count-1), 1; len(rest) > 0 && ctx.Err() == nil; alarm.Sleep(ctx, headStart) {
			if len(serving) > 0 {
				width = 1
				continue
			}
			called := min(width, len(rest))
			for _, other := range rest[:called] {
				go call(other + 1)
			}
			rest, width = rest[called:], 2*width
		}
	}()
	return serving
}

func (c *Cluster) read(ctx, waiting context.Context, shard int, r shardwire.Request) (shardwire.Rows, uint64, error) {
	r.Then, r.Attempt.Key = shardwire.Release, txid.Key{Session: rand.Uint64()}.WithPID(cmp.Or(r.Attempt.PID(), txid.NewSeries().PID()))
	var done shardwire.Done
	err := c.persist(waiting, shard, func(l *Link) (err error) {
		r.Term, r.Clock = l.Term, c.Clock()
		if done, err = readOnce(ctx, l, &r); err == nil && done.Failure > shardwire.StaleSchema {
			err = fmt.Errorf("shard %d is unavailable: %s", shard, strings.TrimPrefix(sqlerr.Decode(done.Error).Message, sqlerr.Restart("").Message))
		}
		return err
	})
	if cause, ok := errors.AsType[*sqlerr.Error](context.Cause(ctx)); ok && err != nil {
		return nil, 0, cause
	} else if err != nil {
		return nil, 0, sqlerr.Restart(err.Error())
	}
	c.Observe(done.Clock)
	switch done.Failure {
	case shardwire.Failed:
		return nil, done.Schema, sqlerr.Decode(done.Error)
	case shardwire.StaleSchema:
		return nil, done.Schema, attempt.ErrStaleSchema
	}
	return done.Rows, done.Schema, nil
}

func readOnce(ctx context.Context, l *Link, r *shardwire.Request) (shardwire.Done, error) {
	rd := &reader{ended: make(chan error, 1)}
	s, err := l.Open(rd)
	if err != nil {
		return shardwire.Done{}, err
	}
	defer s.Close()
	s.Send(r)
	s.Send(shardwire.Credit(maxRead))
	select {
	case err := <-rd.ended:
		return rd.done, err
	case <-ctx.Done():
		return shardwire.Done{}, ctx.Err()
	}
}

// reader gathers the whole answer to one Request.
type reader struct {
	rows  []byte
	done  shardwire.Done
	over  bool
	ended chan error
}

func (r *reader) Receive(kind link.Kind, payload []byte) {
	switch {
	case r.over:
	case kind == shardwire.KindRows:
		if r.rows = append(r.rows, payload...); len(r.rows) > maxRead {
			tooLarge := sqlerr.New(sqlerr.CodeLimit, "an internal read returned over %d MiB", maxRead>>20)
			r.done = shardwire.Done{Failure: shardwire.Failed, Error: sqlerr.Append(nil, tooLarge)[5:]}
			r.end(nil)
		}
	case kind == shardwire.KindDone:
		err := r.done.Decode(payload)
		r.done.Rows, r.done.Error = append(r.rows, r.done.Rows...), append([]byte(nil), r.done.Error...)
		r.end(err)
	}
}

func (r *reader) Closed(err error) { r.end(cmp.Or(err, link.ErrBroken)) }

func (r *reader) end(err error) {
	if !r.over {
		r.over = true
		r.ended <- err
	}
}
