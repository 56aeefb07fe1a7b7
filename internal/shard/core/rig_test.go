package core

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/confirm"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/snapshot"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	accounts shardwire.Tables = "\x00\x00\x41\x01"
	tickets  shardwire.Tables = "\x00\x00\x41\x02"
)

// rig drives a Core by hand. Nothing happens unless the test says so.
type rig struct {
	*testing.T
	core   *Core
	now    time.Duration
	leased bool
	// round is the one that begins next.
	round  confirm.Round
	tick   uint64
	xid    uint64
	lsn    wal.LSN
	probes int
	wants  []wal.LSN
}

// client is one stream, with what the core has asked for it.
type client struct {
	Branch
	rig     *rig
	attempt txid.Attempt
	running bool
	closed  bool
	asked   bool
	done    *shardwire.Done
}

func newRig(t *testing.T, backends int) *rig {
	r := &rig{T: t, leased: true, tick: 1, xid: 100, now: time.Second}
	config := Config{Term: 1, Schema: 1, Backends: backends, Leased: func() bool { return r.leased }, AskRound: func() confirm.Round { return r.round }}
	r.core = New(config, commit.NewLedger(timestamp.Timestamp{Tick: 1}, r.mark(), 0))
	return r
}

func (r *rig) mark() *snapshot.Mark {
	m, _ := snapshot.DecodeMark(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 4), r.xid+1), r.xid+1))
	return m
}

// fresh returns a tick from the oracle.
func (r *rig) fresh() timestamp.Timestamp {
	r.tick++
	return timestamp.Timestamp{Tick: r.tick}
}

func (r *rig) step(e Event) {
	var effects Effects
	r.core.Step(r.now, &e, &effects)
	for _, effect := range effects {
		if effect.Kind == EndTerm {
			r.Fatalf("the term ended: %v", effect.Cause)
		}
		if effect.Kind == Want {
			r.wants = append(r.wants, effect.LSN)
		}
		if effect.Branch == nil {
			continue
		}
		switch c := effect.Branch.Owner.(*client); effect.Kind {
		case Run:
			c.running = true
		case Answer:
			c.done = new(c.Done)
		case Close:
			c.closed = true
		case Ask:
			c.asked = true
		case SendProbe:
			r.probes++
		}
	}
}

// pass lets time go by.
func (r *rig) pass(d time.Duration) {
	end := r.now + d
	for at, set := r.core.Deadline(); set && at <= end; at, set = r.core.Deadline() {
		r.now = max(r.now, at)
		r.step(Event{Kind: Tick})
	}
	r.now = end
}

func (r *rig) replicate() { r.step(Event{Kind: Durable, LSN: r.lsn}) }

func (r *rig) client() *client {
	c := &client{rig: r, attempt: txid.Attempt{ID: txid.ID{Key: txid.Key{Session: r.fresh().Tick}}}}
	c.Owner = c
	return c
}

func (c *client) event(kind EventKind) { c.rig.step(Event{Kind: kind, Branch: &c.Branch}) }

func (c *client) send(request shardwire.Request, statements ...shardwire.Statement) *client {
	request.Term, request.Schema, request.Attempt, request.Age = 1, 1, c.attempt, c.attempt.Session
	request.Role, request.Statements = "app", statements
	request.Clock = timestamp.Timestamp{Tick: c.rig.tick}
	c.done = nil
	c.rig.step(Event{Kind: Requested, Branch: &c.Branch, Request: &request})
	return c
}

// finishJob plays a PostgreSQL in which all goes well.
func (c *client) finishJob() {
	r, job, result := c.rig, &c.Job, &c.Result
	r.Helper()
	if !c.running {
		r.Fatal("no job is running")
	}
	c.running = false
	result.Outputs = len(job.Statements)
	result.Ended = job.End != Stay
	result.Open = job.End == Undo || job.End == Stay && job.Begin != BeginShared
	if job.WantsXid {
		r.xid++
		result.Xid = r.xid
	}
	if job.End == Prepare || job.End == Commit || job.End == CommitPrepared {
		r.lsn++
		result.LSN, result.Mark, result.Flushed = r.lsn, r.mark(), !job.Unflushed
	}
	c.event(Ran)
}

// run finishes the client's jobs, with a standby that keeps up.
func (c *client) run() *client {
	for c.running {
		c.finishJob()
	}
	c.rig.replicate()
	return c
}

func (c *client) expect(want shardwire.Failure) *shardwire.Done {
	c.rig.Helper()
	if c.done == nil {
		c.rig.Fatalf("there is no answer, in state %d", c.state)
	}
	if c.done.Failure != want {
		c.rig.Fatalf("the answer is failure %d (%q), want %d", c.done.Failure, c.done.Error, want)
	}
	return c.done
}

func (c *client) expectWaiting() {
	c.rig.Helper()
	if c.done != nil || c.running {
		c.rig.Fatalf("it does not wait: running %v, answer %+v", c.running, c.done)
	}
}

func access(tables shardwire.Tables, key uint64) shardwire.Access {
	return shardwire.Access{Proof: shardwire.Proved, Code: shardwire.NoCode, Keys: shardwire.Keys{Hashes: []uint64{key}}, Reads: tables}
}

func read(tables shardwire.Tables, key uint64) shardwire.Statement {
	return shardwire.Statement{Access: access(tables, key)}
}

// update changes an account by its key.
func update(key uint64) shardwire.Statement {
	a := access(accounts, key)
	a.Grip, a.Row, a.Writes = shardwire.Pinned, shardwire.RowOf(1, key), accounts
	return shardwire.Statement{Effect: shardwire.Writes, Access: a}
}

// lock locks an account without changing it.
func lock(key uint64) shardwire.Statement {
	s := update(key)
	s.Access.Writes, s.Access.Locks = "", accounts
	return s
}

func insertTicket(key uint64) shardwire.Statement {
	a := access("", key)
	a.Sight, a.Writes = shardwire.Blind, tickets
	return shardwire.Statement{Effect: shardwire.Writes, Access: a}
}

func view(mode shardwire.Mode, at timestamp.Timestamp) shardwire.Request {
	return shardwire.Request{View: shardwire.View{Mode: mode, At: at}}
}

var (
	committing = shardwire.Request{Then: shardwire.Commit}
	preparing  = shardwire.Request{Then: shardwire.Prepare, View: shardwire.View{Mode: shardwire.Late}}
	releasing  = shardwire.Request{Then: shardwire.Release}
)

// autocommit runs statements in a transaction of their own, and returns its commit timestamp.
func (r *rig) autocommit(statements ...shardwire.Statement) timestamp.Timestamp {
	r.Helper()
	return r.client().send(committing, statements...).run().expect(shardwire.None).Commit
}
