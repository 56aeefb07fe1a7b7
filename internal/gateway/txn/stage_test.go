package txn

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/admit"
	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/txid"
	"github.com/sluicedb/sluice/test/ports"
)

// These tests put a real meta node and real links around scripted shards, to reach the
// orders of events that a real cluster produces only by chance.

const shardCount = 3

var (
	manager *Manager
	script  struct {
		sync.Mutex
		*stage
	}
)

func TestMain(m *testing.M) {
	ctx, stop := context.WithCancel(context.Background())
	dir := must(os.MkdirTemp("", "txn"))
	port, release, err := ports.Reserve(2)
	must(0, err)
	key, addrs := secret.Generate(), []string{ports.Addr(port)}
	go func() {
		layout := topology.Layout{Shards: shardCount, Replicas: 1}
		must(0, meta.Run(ctx, meta.Config{Name: "meta", Addr: addrs[0], MetaAddrs: addrs, Dir: dir, Secret: key, Layout: layout}))
	}()
	topo, ticks := topology.NewClient(addrs, link.NewDialer(key)), oracle.NewClient(addrs, link.NewDialer(key))
	go func() { _ = topo.Run(ctx) }()
	go func() { _ = ticks.Run(ctx) }()
	must(topo.Await(ctx))
	for shard := range shardCount {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		go func() { _ = link.Serve(ctx, listener, key, scriptedShard(shard)) }()
		record := must(topo.Register(ctx, shard, topology.Member{Name: "a", Addr: listener.Addr().String(), PostgresAddr: "none"}))
		record.Term, record.Primary = 1, "a"
		_, _, err := topo.Swap(ctx, shard, record)
		must(0, err)
	}
	budget, cluster := must(boundary.NewBudget(boundary.Config{Memory: 4 << 20, Dir: dir})), shards.New(topo, key)
	go cluster.Run(ctx)
	manager = NewManager(Config{Shards: cluster, Oracle: ticks, Budget: budget, Gate: admit.NewGate(budget, shardCount, 0)})
	code := m.Run()
	stop()
	release()
	_ = os.RemoveAll(dir)
	os.Exit(code)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// stage is one test's script for the shards, and their record of it.
type stage struct {
	*Txn
	t *testing.T
	// on may answer a Request itself, and then returns true.
	on     func(*peer, *shardwire.Request) bool
	fate   shardwire.Fate
	stored shardwire.Rows
	log    [shardCount][]string
}

var lastSession uint64

func newStage(t *testing.T, level Level, out *boundary.Output) *stage {
	s := &stage{t: t, Txn: manager.NewTxn(out, nil)}
	lastSession++
	s.Begin(Options{ID: txid.ID{Key: txid.Key{Session: lastSession}}, Level: level, Role: "app"})
	script.Lock()
	defer script.Unlock()
	script.stage = s
	t.Cleanup(func() {
		s.Close()
		if u := manager.config.Budget.Usage(); u.Memory != 0 || u.Spilled != 0 {
			t.Errorf("the budget still holds %+v", u)
		}
	})
	return s
}

// peer is a shard's end of a stream.
type peer struct {
	*link.Stream
	stage  *stage
	shard  int
	hasXid bool
	events chan link.Message // Cancel and Credit
}

func scriptedShard(shard int) *link.Mux {
	mux := link.NewMux()
	mux.Name = topology.LinkName(shard, "a")
	mux.Handle(shardwire.KindRequest, func(s *link.Stream) link.Handler {
		script.Lock()
		defer script.Unlock()
		return &peer{Stream: s, stage: script.stage, shard: shard, events: make(chan link.Message, 1000)}
	})
	link.HandleCall(mux, shardwire.MethodResolve, func(context.Context, shardwire.Resolve) (shardwire.Resolution, error) {
		script.Lock()
		defer script.Unlock()
		script.log[shard] = append(script.log[shard], "resolve")
		return shardwire.Resolution{Fate: script.fate, Rows: script.stored}, nil
	})
	return mux
}

func (p *peer) note(event string) {
	script.Lock()
	defer script.Unlock()
	p.stage.log[p.shard] = append(p.stage.log[p.shard], event)
}

func (p *peer) Receive(kind link.Kind, payload []byte) {
	switch kind {
	case shardwire.KindRequest:
		var r shardwire.Request
		must(0, r.Decode(bytes.Clone(payload), p.Conn().Heard()))
		if r.Role == "" { // the gateway's own probe of a quiet shard
			p.succeed(&r)
			p.Close()
			return
		}
		p.note(describe(&r))
		script.Lock()
		on := p.stage.on
		script.Unlock()
		go func() {
			if on == nil || !on(p, &r) {
				p.succeed(&r)
			}
		}()
	case shardwire.KindDecision:
		var d shardwire.Decision
		must(0, d.Decode(payload))
		p.note(fmt.Sprint("committed=", d.Committed))
	case shardwire.KindRollback:
		p.Closed(nil)
		p.Close()
	case shardwire.KindCredit:
		var c shardwire.Credit
		must(0, c.Decode(payload))
		p.events <- c
	case shardwire.KindCopyData:
		if len(payload) == 0 {
			p.events <- shardwire.CopyData(nil)
		}
	case shardwire.KindCancel:
		p.events <- shardwire.Cancel{}
	}
}

func (*peer) Closed(error) {}

func describe(r *shardwire.Request) string {
	var words []string
	if len(r.Turns) > 0 {
		words = append(words, fmt.Sprint("turns", r.Turns))
	}
	switch {
	case r.Flags&shardwire.Hold != 0:
		return "hold"
	case len(r.Statements) > 0:
		words = append(words, []string{"latest", "given", "late", "at", "from", "bare"}[r.View.Mode])
	}
	if r.Flags&shardwire.NoWait != 0 {
		words = append(words, "nowait")
	}
	for _, s := range r.Statements {
		words = append(words, "["+s.SQL+"]")
	}
	return strings.Join(append(words, []string{"keep", "release", "settle", "propose", "prepare", "commit"}[r.Then]), " ")
}

// rowsOf answers each statement with one row that holds its text.
func rowsOf(r *shardwire.Request) (rows []byte) {
	for _, s := range r.Statements {
		rows = pgwire.Append(pgwire.Append(rows, 'D', []byte(s.SQL)), 'C', []byte("OK\x00"))
	}
	return rows
}

func (p *peer) succeed(r *shardwire.Request) {
	done := &shardwire.Done{At: r.View.At}
	if r.Flags&shardwire.Hold == 0 {
		done.Rows = rowsOf(r)
		p.hasXid = p.hasXid || slices.ContainsFunc(r.Statements, func(s shardwire.Statement) bool { return s.SQL == "write" })
	}
	done.HasXid, done.Joins = p.hasXid, p.hasXid
	p.Send(done)
}

func (p *peer) fail(failure shardwire.Failure, code string, rows []byte) bool {
	p.Send(&shardwire.Done{Rows: rows, Failure: failure, Error: pgwire.Message(sqlerr.Append(nil, sqlerr.New(code, "scripted"))).Body()})
	return true
}

func (p *peer) die() bool {
	p.Conn().Close()
	return true
}

func (s *stage) answer(on func(*peer, *shardwire.Request) bool) {
	script.Lock()
	defer script.Unlock()
	s.on = on
}

func read(shard int) Statement {
	return Statement{Shard: shard, Statement: shardwire.Statement{SQL: "read"}}
}

func write(shard int) Statement {
	return Statement{Shard: shard, Statement: shardwire.Statement{SQL: "write", Effect: shardwire.Writes, Access: shardwire.Access{Proof: shardwire.Shares}}}
}

// insert is not proved to be plain, so it goes out with others and does not fuse with their commit.
func insert(shard int) Statement {
	s := write(shard)
	s.Access.Sight = shardwire.Blind
	return s
}

func joined(s Statement) Statement {
	s.Joined = true
	return s
}

// run sends a batch, checks each statement's row, and commits if the batch says so.
func (s *stage) run(b Batch) error {
	r, err := s.Send(b)
	if err != nil {
		return err
	}
	defer r.Close()
	for i, statement := range b.Statements {
		rows, err := all(r, i)
		if err != nil {
			return err
		}
		if want := pgwire.Append(nil, 'D', []byte(statement.SQL)); !bytes.Equal(rows, want) || r.Tag(i) == nil {
			s.t.Errorf("statement %d gave %q and the tag %q", i, rows, r.Tag(i))
		}
	}
	if b.Commit {
		return s.Commit()
	}
	return nil
}

func all(r *Run, i int) (rows []byte, err error) {
	for {
		more, err := r.Next(i)
		if more == nil {
			return rows, err
		}
		rows = append(rows, more...)
	}
}

func batch(statements ...Statement) Batch { return Batch{Statements: statements} }
func final(statements ...Statement) Batch { return Batch{Statements: statements, Commit: true} }

// want checks an error's SQLSTATE. The empty one is success.
func (s *stage) want(code string, err error) {
	s.t.Helper()
	if (err == nil) != (code == "") || err != nil && sqlerr.From(err).Code != code {
		s.t.Fatalf("got %v, want SQLSTATE %q", err, code)
	}
}

// saw checks what each shard has received. A Decision may still be on its way.
func (s *stage) saw(want ...string) {
	s.t.Helper()
	var got []string
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		got = nil
		script.Lock()
		for _, events := range s.log[:len(want)] {
			got = append(got, strings.Join(events, "; "))
		}
		script.Unlock()
		if slices.Equal(got, want) {
			return
		}
	}
	s.t.Errorf("the shards saw\n%s\nwant\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
}
