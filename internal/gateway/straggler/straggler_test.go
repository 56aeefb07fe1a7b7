package straggler

import (
	"slices"
	"testing"
	"time"
)

// These stand for a period's delay.
const (
	unused time.Duration = -iota
	silent
	// locked is silent but for probes, as when its only requests wait for locks.
	locked
)

const ms = time.Millisecond

type cluster struct {
	shards []*Shard
	found  Findings
	// raised counts the findings of a New straggler.
	raised int
}

// pass lets periods go by, with one delay for each shard.
func (c *cluster) pass(periods int, delays ...time.Duration) {
	for len(c.shards) < len(delays) {
		c.shards = append(c.shards, new(Shard))
	}
	for range periods {
		for i, delay := range delays {
			s := c.shards[i]
			if slices.Contains(c.found.Probe, i) && (delay == locked || delay == unused) {
				s.Answered(ms)
			}
			if delay != unused {
				s.Asked(1)
			}
			if delay > 0 {
				s.Answered(delay)
			}
		}
		if c.found = Judge(c.shards); c.found.New {
			c.raised++
		}
	}
}

func (c *cluster) want(t *testing.T, states ...State) {
	t.Helper()
	for i, s := range c.shards {
		if s.State() != states[i] {
			t.Errorf("shard %d has state %d, and not %d", i, s.State(), states[i])
		}
	}
	if c.found.Any != (slices.Max(states) != Sound) {
		t.Errorf("Any is %v", c.found.Any)
	}
}

func TestAnOutageIsFoundAndEndsWithTheFirstAnswer(t *testing.T) {
	var c cluster
	c.pass(onset-1, ms, silent, unused)
	c.want(t, Sound, Sound, Sound)
	c.pass(1, ms, silent, unused)
	c.want(t, Sound, Silent, Sound)
	c.pass(outage, ms, silent, unused)
	c.want(t, Sound, Gone, Sound)
	c.pass(1, ms, 3*time.Second, unused)
	c.want(t, Sound, Sound, Sound)
	if c.pass(worst, ms, ms, unused); c.raised != 1 || c.found.Probe != nil {
		t.Errorf("it was raised %d times, and %v are still probed", c.raised, c.found.Probe)
	}
}

func TestASlowShardStaysAStragglerThroughAGoodPeriod(t *testing.T) {
	var c cluster
	c.pass(worst, ms, 50*ms)
	for range 20 {
		c.pass(1, ms, ms)
		c.want(t, Sound, Slow)
		c.pass(2, ms, 50*ms)
	}
	c.pass(worst, ms, unused)
	c.want(t, Sound, Sound)
}

func TestAShardIsSuspectLongBeforeItsVerdict(t *testing.T) {
	var s Shard
	s.Asked(ms)
	s.Asked(slack)
	if s.MayStraggle(slack) || !s.MayStraggle(2*slack) {
		t.Error("the first request's wait does not decide")
	}
	if s.Answered(ms); s.MayStraggle(2 * slack) {
		t.Error("it is suspect after an answer")
	}
}

func TestWhatMakesNoStraggler(t *testing.T) {
	for name, play := range map[string]func(*cluster){
		"waits for locks":       func(c *cluster) { c.pass(100, ms, locked) },
		"an even overload":      func(c *cluster) { c.pass(100, 80*ms, 300*ms, 150*ms) },
		"a load on two of many": func(c *cluster) { c.pass(100, unused, 90*ms, unused, 60*ms, unused) },
		"a paused gateway":      func(c *cluster) { c.pass(5, ms, ms, ms); c.pass(1, ms, time.Minute, ms); c.pass(5, ms, unused, ms) },
		"a gateway far behind":  func(c *cluster) { c.pass(5, 400*ms, 400*ms); c.pass(memory, 400*ms, silent) },
	} {
		var c cluster
		if play(&c); c.raised > 0 {
			t.Errorf("%s made one", name)
		}
	}
}

func TestOnlyASlowShardThatLacksProcessorsIsOverloaded(t *testing.T) {
	var c cluster
	c.pass(worst, ms, 100*ms, ms)
	slow := c.shards[1]
	if slow.Overloaded() {
		t.Error("it is overloaded with processors to spare")
	}
	slow.Strained()
	if c.pass(onset, ms, 100*ms, ms); !slow.Overloaded() {
		t.Error("its load is taken for a fault")
	}
	if c.pass(onset, ms, silent, ms); slow.Overloaded() {
		t.Error("its silence is taken for load")
	}
}
