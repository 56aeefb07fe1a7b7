package session

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

type payer struct {
	name string
	do   driver
	balancer
}

// payment is what an application knows of one.
type payment struct {
	key   int
	block bool
	paid  bool
	// outcomes has the answers to its lookups. late is the id to ask about, if its deadline has passed.
	outcomes map[string]string
	late     string
}

// pay is the manual's retry loop. It also starts again when its driver reports that a statement must be prepared anew.
func (p *payer) pay(t *testing.T, m *payment, deadline time.Duration) {
	verb := map[bool]string{false: "single", true: "block"}[m.block]
	for try := range 20 {
		time.Sleep(time.Duration(try*try) * 5 * time.Millisecond)
		switch id, answer := p.do(fmt.Sprint(verb, " ", m.key, " ", int(deadline.Seconds()))); {
		case answer == "ok":
			m.paid = true
			return
		case answer == "deadline":
			m.late = id
			return
		case answer == "40001", answer == "53300", answer == "0A000", id == "-":
		case answer == "lost", strings.HasPrefix(answer, "08"):
			if p.ask(t, m, id); m.paid {
				return
			}
		default:
			t.Errorf("%s: payment %d got %s", p.name, m.key, answer)
			return
		}
	}
	t.Errorf("%s: payment %d ran out of tries", p.name, m.key)
}

func (p *payer) ask(t *testing.T, m *payment, id string) {
	_, answer := p.do("ask " + id)
	if m.outcomes[id], m.paid = answer, answer == "committed"; !m.paid && answer != "aborted" {
		t.Errorf("%s: the lookup of payment %d got %s", p.name, m.key, answer)
	}
}

// payFault is what all payers meet in one round.
type payFault struct {
	addsColumn bool
	// strikes says when: "before" the commit, while the table is locked, or "after" it, with its reply dropped.
	strikes string
	// kills says that the gateway dies then. Otherwise the deadline passes.
	kills bool
}

// till has five payers on one of a cluster's two gateways.
type till struct {
	*testcluster.Cluster
	serving  int
	dsn      atomic.Pointer[string]
	payers   []*payer
	payments []*payment
}

// The drivers have their default settings, and use TLS. The payers' commands are described in payers_test.go.
func TestFiveDriversPayExactlyOnce(t *testing.T) {
	payExactlyOnce(t, "ungreeted")
}

func TestFiveDriversPayExactlyOnceByTheGreetingsID(t *testing.T) {
	payExactlyOnce(t, "greeted", "--greeting-id=true")
}

func payExactlyOnce(t *testing.T, greeting string, gatewayFlags ...string) {
	shop := &till{Cluster: testcluster.Start(t, testcluster.Options{Shards: 2, GatewayFlags: gatewayFlags})}
	shop.dsn.Store(&shop.DSNs()[0])
	shop.Session(t, 0).Run("create table payments (k int); select create_distributed_table('payments', 'k')")
	for _, name := range []string{"pgx", "JDBC", "psycopg", "asyncpg", "node-postgres"} {
		p := &payer{name: name, balancer: balancer{gateway: &shop.dsn}}
		switch name {
		case "pgx":
			p.do = pgxDriver(t, p.start(t, "require"), greeting)
		case "JDBC":
			p.do = startDriver(t, jdbcJar, "java", "-cp", jdbcJar, drivers+"Payer.java", jdbcURL(t, p.start(t, "require")), greeting)
		case "node-postgres":
			p.do = startDriver(t, drivers+"node_modules/pg", "node", drivers+"payer.js", p.start(t, "no-verify"), greeting)
		default:
			p.do = startDriver(t, "/usr/lib/python3/dist-packages/"+name, python, drivers+"payer.py", name, p.start(t, "require"), greeting)
		}
		shop.payers = append(shop.payers, p)
	}
	for _, block := range []bool{false, true} {
		for _, f := range []payFault{{true, "", false}, {true, "after", true}, {true, "after", false}, {false, "before", true}, {false, "before", false}} {
			for range 6 { // until each driver that ever prepares its statement has
				shop.round(t, block, payFault{})
			}
			if shop.round(t, block, f); t.Failed() {
				t.Fatalf("in a block: %t; under %+v", block, f)
			}
		}
	}
	// Later requests must have changed neither the rows nor the answers.
	c := shop.Session(t, 0)
	for _, m := range shop.payments {
		want := map[bool]string{true: "1", false: "0"}
		c.Want(want[m.paid]+"|"+want[m.paid && m.block], "select count(*) filter (where k > 0), count(*) filter (where k < 0) from payments where k in (%d, -%[1]d)", m.key)
		for id, outcome := range m.outcomes {
			c.Want(outcome, "select sluice.transaction_outcome('%s')", id)
		}
	}
}

// round has each payer make one payment.
func (s *till) round(t *testing.T, block bool, f payFault) {
	var rival testcluster.Session
	if f != (payFault{}) {
		rival = s.Session(t, 1-s.serving)
	}
	if f.addsColumn {
		rival.Run("alter table payments add column c%d int", len(s.payments))
	}
	if f.strikes == "before" {
		rival.Run("begin; lock payments")
	}
	deadline := testcluster.Patience
	if f.strikes != "" && !f.kills {
		deadline = time.Second
	}
	var paying sync.WaitGroup
	var dropped atomic.Int32
	first := len(s.payments)
	for _, p := range s.payers {
		m := &payment{key: len(s.payments) + 1, block: block, outcomes: map[string]string{}}
		if s.payments = append(s.payments, m); f.strikes == "after" {
			s.dropReply(t, p, m, &dropped)
		}
		paying.Go(func() { p.pay(t, m, deadline) })
	}
	defer paying.Wait()
	if f.kills {
		if f.strikes == "after" {
			testcluster.Eventually(t, "all have committed", func() bool { return int(dropped.Load()) == len(s.payers) })
		} else {
			s.Session(t, s.serving).Await(fmt.Sprint(len(s.payers)), "select count(*) from sluice.sessions where state = 'active' and query like 'INSERT%'")
		}
		s.dsn.Store(&s.DSNs()[1-s.serving])
		testcluster.Check(t, s.Kill(fmt.Sprint("gateway-", s.serving)))
		s.serving = 1 - s.serving
		defer s.Heal(t)
	} else {
		paying.Wait()
	}
	if f.strikes == "before" {
		rival.Run("rollback")
	}
	paying.Wait()
	for i, p := range s.payers {
		m := s.payments[first+i]
		if p.drops.Store(nil); m.late != "" {
			p.ask(t, m, m.late)
		}
		if struck := len(m.outcomes) > 0; struck != (f.strikes != "") || m.late == "" && !m.paid {
			t.Errorf("%s: the payment ended as %+v", p.name, m)
		}
	}
}

// dropReply drops the first reply that a payer would get once its payment has committed.
func (s *till) dropReply(t *testing.T, p *payer, m *payment, dropped *atomic.Int32) {
	var mu sync.Mutex
	watcher, done := s.Session(t, 1-s.serving), false
	p.drops.Store(new(func() bool {
		mu.Lock()
		defer mu.Unlock()
		if done {
			return false
		}
		rows, _ := watcher.Try("select k from payments where k = %d", m.key)
		if done = rows != ""; done {
			dropped.Add(1)
		}
		return done
	}))
}
