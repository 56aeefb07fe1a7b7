package txn

import (
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/strain"
)

// afterPeriod has reads come evenly for a period from a time on, and returns what the next gets.
func (c *convoys) afterPeriod(from time.Duration, level strain.Level, every time.Duration) <-chan struct{} {
	for at := time.Duration(0); at < convoyPeriod; at += every {
		c.join(from + at)
		c.note(level)
	}
	return c.join(from + convoyPeriod)
}

func TestConvoysRunOnlyUnderStrainAndWithCompany(t *testing.T) {
	const often, seldom = convoyEvery / leastConvoy, convoyEvery
	var c convoys
	for i, period := range []struct {
		level strain.Level
		every time.Duration
		runs  bool
	}{{strain.Easy, often, false}, {strain.Busy, often, true}, {strain.Busy, seldom, false}, {strain.Saturated, often, true}, {strain.Easy, often, false}} {
		leaves := c.afterPeriod(time.Duration(i)*convoyPeriod, period.level, period.every)
		if runs := leaves != nil; runs != period.runs {
			t.Fatalf("after period %d, convoys run: %v", i, runs)
		} else if runs {
			<-leaves
		}
	}
	c.note(strain.Busy)
	c.batches = 2 * leastConvoy * int(convoyPeriod/convoyEvery)
	if c.join(time.Minute) != nil {
		t.Error("a read waits for the company of a minute ago")
	}
}

func TestOnlyPatientReadsThatHoldNothingJoinAConvoy(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Txn, *Statement)
		joins  bool
	}{
		"a read":                  {func(*Txn, *Statement) {}, true},
		"a write":                 {func(_ *Txn, s *Statement) { s.Effect = shardwire.Writes }, false},
		"a description":           {func(_ *Txn, s *Statement) { s.Options = shardwire.Describe }, false},
		"a later step":            {func(_ *Txn, s *Statement) { s.Joined = true }, false},
		"a write's first step":    {func(t *Txn, _ *Statement) { t.core.BeginWrite() }, false},
		"the gateway's own":       {func(t *Txn, _ *Statement) { t.options.Role = "" }, false},
		"a client in a hurry":     {func(t *Txn, _ *Statement) { t.chain.length = patientBatches + 1 }, false},
		"a read beside a running": {func(t *Txn, _ *Statement) { t.active = []*Run{nil} }, false},
	} {
		txn := &Txn{manager: new(Manager), options: attempt.Options{Role: "app"}}
		batch := Batch{Statements: make([]Statement, 1)}
		c.change(txn, &batch.Statements[0])
		if txn.awaitConvoy(&batch); (txn.manager.convoys.batches == 1) != c.joins {
			t.Errorf("%s: joins is %v", name, !c.joins)
		}
	}
}

func TestLinksAreSpacedOnlyWhileConvoysRun(t *testing.T) {
	var c convoys
	c.afterPeriod(0, strain.Busy, convoyEvery/leastConvoy)
	if busy, later := c.spacing(convoyPeriod), c.spacing(time.Minute); busy != convoyEvery || later != 0 {
		t.Errorf("writes are %v apart under strain, and %v a minute later", busy, later)
	}
}
