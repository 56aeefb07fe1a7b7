package transactions

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestGatewayCrashAtEachStepOfACommit(t *testing.T) {
	spanning := "BEGIN; " + add(0, 1) + "; " + add(1, 1) + "; " + add(2, 1) + "; COMMIT"
	// A step at which the message to the home may or may not have left allows both outcomes.
	for _, c := range []struct{ step, batch, outcome, committed string }{
		{"begun", spanning, "aborted", ""},
		{"one-prepared", spanning, "aborted", ""},
		{"all-prepared", spanning, "aborted", ""},
		{"decided", spanning, "committed", "1 1 1"},
		{"told", spanning, "committed", "1 1 1"},
		{"carried", add(0, 1), "", "1 0 0"},
	} {
		t.Run(c.step, func(t *testing.T) {
			defer cluster.Heal(t)
			s := setUp(t, withTurns)
			survivor, id := s.another(1), s.ID()
			crashed := cluster.CrashAt(t, "gateway-commit-"+c.step)
			if _, code := s.send(c.batch); code == "" || !crashed() {
				t.Fatalf("the commit ended in %q", code)
			}
			outcome := survivor.do("SELECT sluice.transaction_outcome('" + id + "')")
			if c.outcome != "" && outcome != c.outcome {
				t.Errorf("the lookup says %s", outcome)
			}
			survivor.want(values, map[string]string{"aborted": "0 0 0", "committed": c.committed}[outcome], "")
			survivor.want(spanning, "", "") // nothing is left locked
		})
	}
}

func TestHomeCrashIsSettledBeforeTheClientHears(t *testing.T) {
	for _, step := range []string{"home-before-decide", "home-after-commit"} {
		for batch, want := range map[string]string{add(0, 1): "1 0 0", "UPDATE @t SET n = n + 1": "1 1 1"} {
			t.Run(step, func(t *testing.T) {
				s := setUp(t, withTurns)
				s.do("SET sluice.retry_timeout = '50s'")
				crashed := cluster.CrashAt(t, step)
				wait := start(func() { s.want(batch, "", "") })
				testcluster.Eventually(t, "the home had crashed", crashed)
				testcluster.Eventually(t, "it was down", func() bool {
					return min(cluster.PID("shard-0-a"), cluster.PID("shard-1-a"), cluster.PID("shard-2-a")) == 0
				})
				cluster.Heal(t)
				wait()
				s.want(values, want, "")
			})
		}
	}
}
