package calls

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// load makes transfers between few accounts at both levels, and checks every snapshot that it takes of the books.
type load struct {
	// made counts the transfers that were confirmed, and doubtful those whose outcome is not known.
	made, doubtful atomic.Int64
	stop           func()
}

func startLoad(t *testing.T, c *testcluster.Cluster) *load {
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	l := &load{stop: func() { cancel(); clients.Wait() }}
	t.Cleanup(l.stop)
	for i := range 4 {
		s := join(t, c, i%2)
		s.Run("SET default_transaction_isolation = '%s'", []string{"repeatable read", "read committed"}[i/2])
		clients.Go(func() {
			for ctx.Err() == nil && !t.Failed() {
				l.step(t, s)
			}
		})
	}
	return l
}

func (l *load) step(t *testing.T, s testcluster.Session) {
	check := func(got string, err error, want ...string) {
		if code := testcluster.SQLState(err); code != "40001" && code != "08007" && (err != nil || !slices.Contains(want, got)) && t.Context().Err() == nil {
			t.Errorf("got %q and %v, want %q", got, err, want)
		}
	}
	got, err := s.Try("SELECT transfer(%d, %d, %d)", rand.IntN(accounts), rand.IntN(accounts), rand.IntN(80))
	if check(got, err, "t", "f"); err == nil && got == "t" {
		l.made.Add(1)
	} else if testcluster.SQLState(err) == "08007" {
		l.doubtful.Add(1)
	}
	got, err = s.Try(audit)
	check(got, err, "800|0|0")
	got, err = s.Try("SELECT total()")
	check(got, err, "800")
}

func (l *load) awaitMore(t *testing.T, n int64) {
	goal := l.made.Load() + n
	testcluster.Eventually(t, "transfers go on", func() bool { return l.made.Load() >= goal || t.Failed() })
}

func (l *load) finish(t *testing.T, s testcluster.Session) {
	l.stop()
	s.Want("800|0|0", audit)
	if n := int64(s.Int("SELECT count(*) / 2 FROM legs")); n < l.made.Load() || n > l.made.Load()+l.doubtful.Load() {
		t.Errorf("the books have %d transfers; %d were confirmed, and %d in doubt", n, l.made.Load(), l.doubtful.Load())
	}
}

func TestOppositeTransfersFinish(t *testing.T) {
	s := openBank(t, cluster)
	l := startLoad(t, cluster)
	l.awaitMore(t, 60)
	l.finish(t, s)
}

//test:load
func TestTheBooksBalanceThroughFailoversAndASplit(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Splits: 1})
	s := openBank(t, c)
	l := startLoad(t, c)
	for shard := range 2 {
		l.awaitMore(t, 10)
		testcluster.Check(t, c.Kill(c.Primary(t, shard).Name))
		l.awaitMore(t, 10)
		c.Heal(t)
	}
	c.SplitAndHold(t, 1)()
	l.awaitMore(t, 10)
	l.finish(t, s)
}
