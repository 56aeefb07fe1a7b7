package simulation

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/gateway/txn/debt"
	"github.com/sluicedb/sluice/internal/gateway/txn/proof"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

// gateway is what a gateway's sessions share.
type gateway struct {
	process
	links    []*conn
	clock    timestamp.Timestamp
	beats    *beater
	schema   uint64
	sessions []*session
	hotRows  debt.HotRows
}

func (w *world) newGateway() *gateway {
	g := &gateway{links: make([]*conn, w.shape.shards), schema: 1, clock: timestamp.Timestamp{Tick: w.lastTick}}
	g.beats = w.newBeater(&g.process)
	g.beats.keeper = proof.NewKeeper(&fickleBeats{beater: g.beats}, func() time.Duration { return w.now })
	g.beats.askBeat()
	return g
}

// linked returns the link to a shard, or nil if there is none and the shard has no primary.
func (s *session) linked(shard int) *conn {
	g, n := s.gateway, s.primaries[shard]
	if c := g.links[shard]; c != nil && !c.near.down {
		return c
	}
	if !n.serving() {
		return nil
	}
	c := &conn{world: s.world, node: n, near: side{on: &g.process}, far: side{on: &n.process}}
	g.links[shard], n.conns = c, append(n.conns, c)
	return c
}

// reloadCatalog follows a stale schema. A deposed primary can say that without a lease, but cannot give the catalog.
func (s *session) reloadCatalog() {
	if slices.ContainsFunc(s.gateway.links, func(c *conn) bool { return c != nil && c.node.deposed && !c.near.down }) {
		s.sleep(callPatience)
	}
	s.sleep(s.about(s.shape.network))
	s.gateway.schema = s.primaries[0].db.schema(alterations)
}

// env is a session as its attempt.Attempt sees it.
type env struct{ *session }

func (e env) Now() time.Duration         { return e.now }
func (e env) Shards() int                { return e.shape.shards }
func (e env) Clock() timestamp.Timestamp { return e.gateway.clock }
func (e env) Oracle() (uint64, bool) {
	return e.gateway.beats.asker.Latest().Beat.Tick, e.holder.pauses > 0
}
func (e env) Replayable() bool         { return !e.exposed }
func (env) Serving(near int) int       { return near }
func (e env) HotRows() *debt.HotRows   { return &e.gateway.hotRows }
func (e env) Wake(bool)                { e.wake() }
func (env) Committed(int)              {}
func (e env) Unknown(why string) error { return shards.UnknownOutcome(e.core.ID().ID.String(), why) }

func (e env) AskTick(serial uint64) {
	e.gateway.beats.askTick(false, func(tick timestamp.Timestamp) {
		e.core.Ticked(serial, tick)
		e.stepped()
	})
}

func (e env) Open(s *attempt.Stream, _ bool) (attempt.Port, uint64, error) {
	c := e.linked(s.Shard)
	if c == nil {
		return nil, 0, link.ErrBroken
	}
	port := new(proof.Stream)
	return port, c.node.term, port.Open(e.gateway.beats.keeper, c, receiver{e.session, s})
}

// Open implements proof.Link.
func (c *conn) Open(h link.Handler) (proof.Port, error) {
	if c.near.down {
		return nil, link.ErrBroken
	}
	return c.open(h), nil
}

func (e env) Resolve(home int, term uint64, id txid.Attempt, patience time.Duration) {
	q, until := shardwire.Resolve{Attempt: id, Term: term, Clock: e.gateway.clock, Force: true}, e.now+patience
	e.spawn(e.on, func(t *task) {
		r, ok := resolve(t, home, q)
		for !ok && t.now < until {
			r, ok = resolve(t, home, q)
		}
		e.gateway.clock = timestamp.Max(e.gateway.clock, r.At)
		e.counts[settled]++
		e.core.Resolved(r)
		e.stepped()
	})
}

// stepped follows each of the attempt's events.
func (s *session) stepped() {
	if !s.core.Busy() {
		s.wake()
	}
	if at := s.core.Deadline(); at != 0 && (s.ringsAt == 0 || at < s.ringsAt) {
		s.ringsAt = at
		s.after(s.on, at-s.now, func() {
			if s.ringsAt == at {
				s.ringsAt = 0
				s.core.Expire()
				s.stepped()
			}
		})
	}
}

// receiver turns a stream's messages into the attempt's events.
type receiver struct {
	*session
	stream *attempt.Stream
}

// Receive implements link.Handler.
func (r receiver) Receive(kind link.Kind, payload []byte) {
	defer r.stepped()
	var err error
	switch c := r.stream.Running(); {
	case kind == shardwire.KindProbe:
		var p shardwire.Probe
		err = p.Decode(payload)
		r.core.Probed(r.stream, p)
	case c == nil:
	case kind == shardwire.KindRows:
		r.core.Heard(c)
		r.deliver(c, payload)
		r.wake()
	case kind == shardwire.KindReceipt:
		c.Port().Send(shardwire.Receipt{})
	case kind == shardwire.KindDone:
		var done shardwire.Done
		err = done.Decode(payload)
		r.gateway.clock = timestamp.Max(timestamp.Max(r.gateway.clock, done.Clock), timestamp.Max(done.At, done.Commit))
		r.deliver(c, done.Rows)
		r.core.Answered(r.stream, &done)
	default:
		err = shardwire.ErrMalformed
	}
	if err != nil {
		r.broke(protocol, "a message of kind %d: %v", kind, err)
	}
}

// Closed implements link.Handler.
func (r receiver) Closed(err error) {
	r.core.Closed(r.stream, cmp.Or(err, errors.New("its primary ended the stream")))
	r.stepped()
}

func (s *session) deliver(c *attempt.Call, rows shardwire.Rows) {
	for _, r := range s.readResults(rows) {
		if c.Completed < c.Prefix {
			c.Completed++
		} else if c.Run != nil {
			s.answers[c] = append(s.answers[c], r)
		}
	}
}

// lookUp is sluice.transaction_outcome. It asks until it has an answer.
func lookUp(t *task, txn *transaction) {
	for _, fence := range []bool{false, true} {
		var tally shards.Tally
		for _, shard := range t.Perm(t.shape.shards) {
			serve := func(server *task, n *node) (shardwire.Finding, bool) { return n.lookUp(server, txn.id, fence), true }
			finding, ok := call(t, shard, serve)
			for !ok {
				finding, ok = call(t, shard, serve)
			}
			tally.Add(finding)
			if outcome := tally.Outcome(t.shape.shards); outcome != "" {
				t.noteLookup(txn, outcome)
				return
			}
		}
	}
	t.broke(lookups, "a lookup of %v has no answer", txn)
}
