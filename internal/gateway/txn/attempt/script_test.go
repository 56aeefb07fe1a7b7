package attempt

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn/debt"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

// script plays the shards and the oracle for one Attempt, a message at a time, and logs its effects.
type script struct {
	Attempt
	t       *testing.T
	given   Options
	now     time.Duration
	silent  bool
	exposed bool
	clock   timestamp.Timestamp
	serial  uint64
	ports   []*port
	hot     debt.HotRows
	log     []string
	probes  []shardwire.Probe
}

func newScript(t *testing.T, level Level) *script {
	s := &script{t: t, now: time.Second, given: Options{ID: txid.ID{Key: txid.Key{Session: 7}}, Level: level, Role: "app"}}
	s.Init((*scriptEnv)(s))
	s.Begin(&s.given)
	return s
}

type scriptEnv script

func (e *scriptEnv) Now() time.Duration         { return e.now }
func (*scriptEnv) Shards() int                  { return 3 }
func (*scriptEnv) Serving(near int) int         { return near }
func (e *scriptEnv) Clock() timestamp.Timestamp { return e.clock }
func (e *scriptEnv) Oracle() (uint64, bool)     { return 1, e.silent }
func (e *scriptEnv) Replayable() bool           { return !e.exposed }
func (e *scriptEnv) HotRows() *debt.HotRows     { return &e.hot }
func (*scriptEnv) Wake(bool)                    {}
func (*scriptEnv) Committed(int)                {}
func (*scriptEnv) Unknown(why string) error     { return sqlerr.New(sqlerr.CodeUnknown, "%s", why) }

func (e *scriptEnv) AskTick(serial uint64) {
	e.serial = serial
	e.log = append(e.log, "tick")
}

func (e *scriptEnv) Resolve(home int, _ uint64, _ txid.Attempt, _ time.Duration) {
	e.log = append(e.log, fmt.Sprint(home, ": resolve"))
}

func (e *scriptEnv) Open(s *Stream, _ bool) (Port, uint64, error) {
	p := &port{script: (*script)(e), stream: s}
	e.ports = append(e.ports, p)
	return p, 1, nil
}

type port struct {
	script *script
	stream *Stream
	// request is the one that awaits its answer.
	request *shardwire.Request
	joins   bool
}

func (p *port) Close()                  { p.request = nil }
func (p *port) SendLast(m link.Message) { p.Send(m) }

func (p *port) Send(m link.Message) {
	text := strings.TrimPrefix(fmt.Sprintf("%T", m), "shardwire.")
	switch m := m.(type) {
	case *shardwire.Request:
		if p.request != nil {
			p.script.t.Errorf("shard %d got a Request while another was running", p.stream.Shard)
		}
		p.request, text = m, describe(m)
	case shardwire.Probe:
		p.script.probes = append(p.script.probes, m)
	case shardwire.Decision:
		text = fmt.Sprint("committed=", m.Committed)
	}
	p.script.log = append(p.script.log, fmt.Sprint(p.stream.Shard, ": ", text))
}

func describe(r *shardwire.Request) string {
	var words []string
	add := func(when bool, format string, args ...any) {
		if when {
			words = append(words, fmt.Sprintf(format, args...))
		}
	}
	holds := r.Flags.Has(shardwire.Hold)
	add(r.Turns != nil, "turns%v", r.Turns)
	add(holds, "hold")
	add(r.Flags.Has(shardwire.Confirm), "confirm")
	add(r.Statements != nil && !holds, "%s", []string{"latest", "given", "late", "exact", "movable", "bare", "certify"}[r.View.Mode])
	add(!r.View.At.IsZero(), "at=%d", r.View.At.Tick)
	add(!r.View.Floor.IsZero(), "floor=%d", r.View.Floor.Tick)
	add(r.View.Seen != nil, "seen=%d", len(r.View.Seen))
	add(r.Flags.Has(shardwire.KeepsHold), "keeps-hold")
	add(r.Flags.Has(shardwire.NoWait), "nowait")
	for _, s := range r.Statements {
		add(!holds, "[%s]", s.SQL)
	}
	add(r.Then != shardwire.Keep, "%s", []string{"", "release", "settle", "propose", "prepare", "commit"}[r.Then])
	add(words == nil, "empty")
	return strings.Join(words, " ")
}

// expect checks the effects since the last check.
func (s *script) expect(want ...string) {
	s.t.Helper()
	if !slices.Equal(s.log, want) {
		s.t.Fatalf("the attempt did\n\t%s\nwant\n\t%s", strings.Join(s.log, "\n\t"), strings.Join(want, "\n\t"))
	}
	s.log = nil
}

func at(tick uint64) timestamp.Timestamp { return timestamp.Timestamp{Tick: tick} }

func (s *script) ticked(tick uint64) { s.Ticked(s.serial, at(tick)) }

func (s *script) waiting(shard int) *port {
	s.t.Helper()
	for _, p := range slices.Backward(s.ports) {
		if p.stream.Shard == shard && p.request != nil {
			return p
		}
	}
	s.t.Fatalf("shard %d has no Request to answer", shard)
	return nil
}

// answer ends a shard's latest Request. A branch joins the commit once it has changed anything.
func (s *script) answer(shard int, done shardwire.Done) {
	s.t.Helper()
	p := s.waiting(shard)
	p.joins = p.joins || done.Failure == shardwire.None && p.request.Changes() && !p.request.Flags.Has(shardwire.Hold)
	done.HasXid = p.joins && !done.Joins
	done.Joins = done.Joins || p.joins
	if done.Failure != shardwire.None && done.Error == nil {
		done.Error = sqlerr.Append(nil, sqlerr.New("23505", "scripted"))[5:]
	}
	p.request = nil
	s.clock = timestamp.Max(s.clock, timestamp.Max(done.Clock, done.At))
	s.Answered(p.stream, &done)
}

func (s *script) succeed(shards ...int) {
	s.t.Helper()
	for _, shard := range shards {
		s.answer(shard, shardwire.Done{})
	}
}

// leave ends the streams that have been rolled back.
func (s *script) leave() {
	for _, stream := range slices.Clone(s.leavers) {
		s.Closed(stream, errors.New("ended"))
	}
}

func (s *script) start(r *Run) *Run {
	s.t.Helper()
	if s.Busy() {
		s.t.Fatal("the attempt is still busy")
	}
	r.Alone = true
	if err := s.Send(r); err != nil {
		s.t.Fatal(err)
	}
	return r
}

func (s *script) batch(statements ...Statement) *Run {
	s.t.Helper()
	return s.start(&Run{Batch: Batch{Statements: statements}})
}

// pipeline sends a whole transaction that is thought to need no snapshot.
func (s *script) pipeline(statements ...Statement) *Run {
	s.t.Helper()
	return s.start(&Run{Batch: Batch{Statements: statements, Commit: true}, Late: true})
}

// ran runs one statement that succeeds, with 10 as any tick, and forgets its effects.
func (s *script) ran(statement Statement) {
	s.t.Helper()
	s.batch(statement)
	s.ticked(10)
	s.succeed(statement.Shard)
	s.log = nil
}

// wantCode checks an error's SQLSTATE. The empty one is success.
func (s *script) wantCode(code string, err error) {
	s.t.Helper()
	if (err == nil) != (code == "") || err != nil && sqlerr.From(err).Code != code {
		s.t.Fatalf("got %v, want SQLSTATE %q", err, code)
	}
}

func (s *script) wantReleased(r *Run, want int, code string) {
	s.t.Helper()
	released, err := r.Released()
	if s.wantCode(code, err); released != want {
		s.t.Fatalf("%d statements are released, want %d", released, want)
	}
}

// retry follows a failure as a session would, and begins the next attempt.
func (s *script) retry(cause error) {
	s.t.Helper()
	s.Abort(cause)
	s.leave()
	restart, _ := errors.AsType[*RestartError](cause)
	if _, _, ok := s.Backoff(restart); !ok {
		s.t.Fatalf("no retry follows %v", cause)
	}
	s.Again(&s.given, restart)
	s.log = nil
}

var tableA, tableB = shardwire.Table(101), shardwire.Table(102)

func statement(sql string, shard int, effect shardwire.Effect, access shardwire.Access) Statement {
	access.Proof = shardwire.Proved
	access.Care |= shardwire.Traceless
	access.Keys.Hashes = []uint64{uint64(shard)}
	return Statement{Shard: shard, Statement: shardwire.Statement{SQL: sql, Effect: effect, Access: access}}
}

func read(shard int, table shardwire.Tables) Statement {
	return statement("read", shard, shardwire.Reads, shardwire.Access{Reads: table})
}

// update names its row, and sweep does not.
func update(shard int, row shardwire.Row) Statement {
	return statement("update", shard, shardwire.Writes, shardwire.Access{Reads: tableA, Writes: tableA, Grip: shardwire.Pinned, Row: row})
}

func sweep(shard int) Statement {
	return statement("sweep", shard, shardwire.Writes, shardwire.Access{Reads: tableA, Writes: tableA})
}

func insert(shard int) Statement {
	return statement("insert", shard, shardwire.Writes, shardwire.Access{Writes: tableA, Sight: shardwire.Blind})
}

func lock(shard int) Statement {
	return Statement{Shard: shard, Statement: shardwire.Statement{SQL: "lock", Effect: shardwire.Writes, Access: shardwire.Access{Sight: shardwire.Blind}}}
}

func joined(s Statement) Statement {
	s.Joined = true
	return s
}
