package txn

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/straggler"
	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/gateway/txn/debt"
	"github.com/sluicedb/sluice/internal/gateway/txn/proof"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/strain"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/trace"
	"github.com/sluicedb/sluice/internal/txid"
)

// oracleSilence is after how long without an answer from the oracle a gateway takes no new locks.
const oracleSilence = time.Second

var (
	errHungUp = errors.New("its primary ended the stream")
	epoch     = time.Now().Add(-time.Second)
)

// env is a Txn as its attempt sees it. The methods of attempt.Env run under Txn.mu.
type env Txn

func (*env) Now() time.Duration           { return time.Since(epoch) }
func (e *env) Shards() int                { return e.manager.config.Shards.Count() }
func (e *env) Serving(near int) int       { return e.manager.config.Shards.ServingFrom(near) }
func (e *env) Clock() timestamp.Timestamp { return e.manager.config.Shards.Clock() }
func (e *env) HotRows() *debt.HotRows     { return &e.manager.hotRows }
func (e *env) Replayable() bool           { return e.replayable }

func (e *env) AskTick(serial uint64) {
	e.askedAt = e.Now()
	(*Txn)(e).hurryBeat()
	e.manager.config.Oracle.Notify(e, serial)
}

func (e *env) Oracle() (last uint64, silent bool) {
	oracle := e.manager.config.Oracle
	return oracle.Last().Tick, oracle.Silence() >= oracleSilence
}

// Wake leaves the waking to Txn.unlock.
func (e *env) Wake(failed bool) {
	if failed {
		e.troubled.Store(true)
	}
}

func (e *env) Open(s *attempt.Stream, bulk bool) (attempt.Port, uint64, error) {
	l := e.manager.config.Shards.Linked(s.Shard, laneFor(bulk))
	if l == nil {
		return nil, 0, link.ErrBroken
	}
	r := &receiver{txn: (*Txn)(e), stream: s, conduct: e.manager.config.Shards.Conduct(s.Shard)}
	return r, l.Term, r.port.Open(e.manager.proofs, provedLink{l}, r)
}

// provedLink is a link as package proof sees it.
type provedLink struct{ *shards.Link }

func (l provedLink) Open(h link.Handler) (proof.Port, error) { return l.Link.Open(h) }

// Resolve heeds no Interrupt, because the home's answer is worth more to the client than 08007.
func (e *env) Resolve(home int, term uint64, id txid.Attempt, patience time.Duration) {
	t := (*Txn)(e)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		asked := time.Now()
		r := t.manager.config.Shards.Settle(ctx, home, term, id)
		t.waited(trace.Failover, home, asked)
		if r.Fate != shardwire.Undecided {
			settledCommit.Log(id.ID, "attempt", id.N, "home", home, "committed", r.Fate == shardwire.Committed)
		}
		t.mu.Lock()
		defer t.unlock()
		t.core.Resolved(r)
	}()
}

func (e *env) Committed(shards int) {
	e.manager.commits.Add(1)
	if shards > 1 {
		e.manager.multiShardCommits.Add(1)
	}
}

func (e *env) Unknown(why string) error {
	id := e.core.ID()
	e.manager.unknownCommits.Add(1)
	unknownCommit.Log(id.ID, "attempt", id.N, "why", why)
	return shards.UnknownOutcome(e.manager.config.Shards.IDs().Format(id.ID), why)
}

// Ticked implements oracle.Listener.
func (e *env) Ticked(serial uint64, tick timestamp.Timestamp) {
	t := (*Txn)(e)
	t.mu.Lock()
	t.path.Waited(trace.Tick, trace.NoShard, t.askedAt, e.Now())
	defer t.unlock()
	t.core.Ticked(serial, tick)
}

// receiver turns one stream's messages into rows for the session and events for the attempt. It is also the stream's attempt.Port.
type receiver struct {
	txn     *Txn
	stream  *attempt.Stream
	port    proof.Stream
	conduct *straggler.Shard
	// closed says that the attempt has ended the stream, so that the shard's end of it is no news.
	closed atomic.Bool
}

func (r *receiver) Send(m link.Message) {
	if request, asks := m.(*shardwire.Request); asks {
		r.conduct.Asked(shards.Now())
		if request.Flags &^= shardwire.Patient; r.txn.chain.bearsLongEpochs() {
			request.Flags |= shardwire.Patient
		}
		if request.Then < shardwire.Prepare && !request.Flags.Has(shardwire.Dated) {
			r.txn.hurryBeat()
		}
	}
	r.port.Send(m)
}

func (r *receiver) Close() {
	r.closed.Store(true)
	r.port.Close()
}

func (r *receiver) SendLast(m link.Message) { r.port.SendLast(m) }
func (r *receiver) Beaten() bool            { return r.port.Beaten() }

// Receive implements link.Handler.
func (r *receiver) Receive(kind link.Kind, payload []byte) {
	t, s := r.txn, r.stream
	var rows *buffer
	if kind == shardwire.KindRows {
		rows = copyRows(payload) // outside the lock, which all of a transaction's links share
	}
	t.mu.Lock()
	defer t.unlock()
	var err error
	switch c := s.Running(); {
	case kind == shardwire.KindProbe:
		var p shardwire.Probe
		if err = p.Decode(payload); err == nil {
			t.core.Probed(s, p)
			if t.onProbe != nil {
				t.onProbe(p)
			}
		}
	case c == nil:
	case kind == shardwire.KindRows:
		t.core.Heard(c)
		deliver(c, rows)
	case kind == shardwire.KindReceipt:
		c.Port().Send(shardwire.Receipt{})
	case kind == shardwire.KindCredit && c.Run != nil:
		var credit shardwire.Credit
		err = credit.Decode(payload)
		answerOf(c).copyCredit += int(credit)
	case kind == shardwire.KindDone:
		err = r.done(c, payload)
	}
	if err != nil {
		t.core.Closed(s, err)
	}
}

func (r *receiver) done(c *attempt.Call, payload []byte) error {
	var done shardwire.Done
	if err := done.Decode(payload); err != nil {
		return err
	}
	done.Stay.Add(trace.Confirmation, r.port.Waited())
	m := r.txn.manager
	m.config.Shards.Observe(timestamp.Max(done.Clock, timestamp.Max(done.At, done.Commit)))
	r.conduct.Answered(m.report(r.stream.Shard, c, &done))
	if done.Strain != strain.Easy {
		r.conduct.Strained()
	}
	m.pace(done.Strain)
	r.txn.path.Trip(r.stream.Shard, c.SentAt, time.Since(epoch), &done.Stay)
	r.txn.large = r.txn.large || c.Large()
	deliver(c, copyRows(done.Rows))
	r.txn.core.Answered(r.stream, &done)
	return nil
}

// deliver queues rows for their reader. Those of an errand have none, and are never many.
func deliver(c *attempt.Call, rows *buffer) {
	if c.Run == nil || rows == nil {
		rows.free()
		return
	}
	for m, rest := pgwire.Cut(rows.bytes); m != nil && c.Completed < c.Prefix; m, rest = pgwire.Cut(rest) {
		if m.Type() == 'C' {
			c.Completed++
		}
	}
	answerOf(c).inbox.push(rows)
}

// Closed implements link.Handler.
func (r *receiver) Closed(err error) {
	if r.closed.Load() {
		return
	}
	r.txn.mu.Lock()
	defer r.txn.unlock()
	if c := r.stream.Running(); c != nil {
		r.txn.path.Waited(trace.Failover, r.stream.Shard, c.SentAt, time.Since(epoch))
	}
	r.txn.core.Closed(r.stream, cmp.Or(err, errHungUp))
}
