package simulation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/txid"
)

// traffic counts what has been sent: on streams, to meta nodes, and as calls on primaries.
type traffic struct{ messages, beats, calls int }

// TestATransactionCostsNoMoreInALargerCluster gives each shard, and each gateway, the same load at every size.
func TestATransactionCostsNoMoreInALargerCluster(t *testing.T) {
	var small map[string]float64
	for _, size := range []struct{ shards, gateways int }{{8, 3}, {64, 23}, {280, 100}} {
		costs := costsAt(t, size.shards, size.gateways)
		t.Logf("%3d shards, %3d gateways: %v", size.shards, size.gateways, costs)
		if small == nil {
			small = costs
		}
		for name, cost := range costs {
			// Keys share a shard less often in a large cluster. Whatever grew with its size would be 35 times as much.
			uncounted := small[name] == 0 || cost == 0 && name != "calls" // one failover may leave nothing to ask about
			if uncounted || cost > 1.5*small[name] {
				t.Errorf("a transaction takes %.3f %s on %d shards, and %.3f on 8", cost, name, size.shards, small[name])
			}
		}
	}
}

// costsAt returns the means for a transaction in a run with one failover. Small clusters run more often.
func costsAt(t *testing.T, shards, gateways int) map[string]float64 {
	const clientsPerShard, transactions = 3, 12
	costs, runs := map[string]float64{}, max(128/shards, 1)
	add := func(name string, n int) {
		costs[name] += float64(n) / float64(runs*shards*clientsPerShard*transactions)
	}
	for seed := range runs {
		w := newCluster(uint64(seed), shards, gateways)
		for range shards * clientsPerShard {
			w.addClient(transactions, keyedScript)
		}
		w.after(&w.outside, 20*time.Millisecond, func() {
			n := w.primaries[shards-1]
			w.depose(n, lapsed, int(n.db.lsn()), 10*time.Millisecond)
			n.die()
		})
		w.runOut()
		for _, task := range w.tasks {
			task.stop()
		}
		add("messages", w.sent.messages)
		add("questions to meta nodes", w.sent.beats)
		add("calls", w.sent.calls)
		add("steps", w.steps)
		for _, n := range w.primaries {
			w.checkIdle(n)
			add("probes", int(n.core.Counts.Probes))
			add("rounds", int(n.rounds.Confirmed()))
		}
		for c, what := range w.violations {
			t.Errorf("%d shards break %s: %s", shards, c, what)
		}
	}
	return costs
}

// newCluster is a world whose history is too long to be checked.
func newCluster(seed uint64, shards, gateways int) *world {
	const us = time.Microsecond
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), now: time.Second}
	w.tries, w.violations = map[txid.Attempt]*try{}, map[check]string{}
	w.startOracle()
	w.shape = shape{shards: shards, keys: 8 * shards, backends: 64, network: 500 * us, work: 50 * us, disk: 500 * us, wakeUp: us, thinking: 2000 * us}
	w.faults.over = true
	for shard := range shards {
		w.load(shard, func(int) bool { return true })
	}
	w.settle()
	for range gateways {
		w.gateways = append(w.gateways, w.newGateway())
	}
	w.settle()
	return w
}

// keyedScript reads an account, or changes some in any order. Those are of one group, so deadlocks are as likely at every size.
func keyedScript(w *world) script {
	const group = 8
	if w.chance(0.6) {
		return script{level: attempt.Autocommit, trips: []trip{{batches: [][]*op{w.do(read, account(w.key()))}, commits: true}}}
	}
	s, first := script{level: oneOf(w, attempt.RepeatableRead, attempt.ReadCommitted)}, w.key()/group*group
	for _, i := range w.Perm(group)[:2+w.IntN(2)] {
		s.trips = append(s.trips, trip{batches: [][]*op{w.do(update, account(first+i))}})
	}
	return s
}
