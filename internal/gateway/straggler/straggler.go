// Package straggler finds the shards that are silent, or answer far later than the rest. It has no I/O and no clock.
//
// A shard is judged against the others, so neither a slow gateway nor an even overload makes a straggler. Nor
// does a statement that is slow or waits for a lock: the caller leaves those times out, and probes a quiet shard.
// See journal/bulkhead.md.
package straggler

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// Period is how often Judge must be called.
	Period = 100 * time.Millisecond
	// A period is bad if the shard's delay is over factor times the usual shard's, plus slack.
	factor, slack = 4, 20 * time.Millisecond
	// Each bad period adds one to a shard's score, up to worst, and each good one takes one off. It straggles from onset.
	onset, worst = 3, 6
	// memory is for how many periods a shard's delay counts toward the usual one.
	memory = 10
	// outage is after how many silent periods no failover explains the silence.
	outage = 30
)

// State is the verdict on a shard.
type State uint32

// The states. All but Sound are a straggler's.
const (
	Sound State = iota
	Slow
	Silent
	// Gone is Silent for longer than a failover takes.
	Gone
)

// Shard is what a gateway has lately heard from one. Its methods take no lock. The zero value is Sound.
type Shard struct {
	// asked is when the first request left since the last answer, or zero. heard says that an answer has come in this period.
	asked atomic.Int64
	heard atomic.Bool
	// suspect says that it has a score.
	suspect atomic.Bool
	// strained counts down the periods for which a lack of processors explains its delay.
	strained     atomic.Int32
	sum, samples atomic.Int64
	state        atomic.Uint32

	// The rest belongs to Judge. fresh counts down the periods for which delay counts.
	delay                time.Duration
	fresh, silent, score int
}

// Asked notes that the shard has been sent a request, or that one waits for its link.
// Now is on any one clock, and is never zero.
func (s *Shard) Asked(now time.Duration) {
	if s.asked.Load() == 0 {
		s.asked.Store(int64(now))
	}
}

// MayStraggle needs no verdict, and so is quick, and often wrong.
func (s *Shard) MayStraggle(now time.Duration) bool {
	asked := time.Duration(s.asked.Load())
	return asked != 0 && now-asked > slack || s.suspect.Load()
}

// Answered takes the part of an answer's time for which the shard is to blame, or zero if that is unknown.
func (s *Shard) Answered(delay time.Duration) {
	s.asked.Store(0)
	if !s.heard.Load() {
		s.heard.Store(true)
	}
	if delay > 0 {
		s.sum.Add(int64(delay))
		s.samples.Add(1)
	}
}

// Strained notes that an answer has told of a lack of processors.
func (s *Shard) Strained() {
	if s.strained.Load() != memory {
		s.strained.Store(memory)
	}
}

// Overloaded reports whether the shard is Slow for its load, and so has no fault.
func (s *Shard) Overloaded() bool { return s.State() == Slow && s.strained.Load() > 0 }

// State returns the verdict of the last period.
func (s *Shard) State() State { return State(s.state.Load()) }

// Findings are the outcome of a period.
type Findings struct {
	// Probe lists the shards that must be asked something that a sound one answers at once.
	Probe []int
	// Any says that some shard straggles, and New that one has just begun to.
	Any, New bool
}

// Judge ends a period. Calls must not overlap.
func Judge(shards []*Shard) (f Findings) {
	var delays []time.Duration
	for i, s := range shards {
		if s.endPeriod(); s.silent > 0 || s.score > 0 {
			f.Probe = append(f.Probe, i)
		}
		if s.fresh > 0 {
			delays = append(delays, s.delay)
		}
	}
	limit := slack
	if slices.Sort(delays); len(delays) > 0 {
		limit += factor * delays[(len(delays)-1)/2]
	}
	for _, s := range shards {
		was, is := s.State(), s.judge(limit)
		s.state.Store(uint32(is))
		s.suspect.Store(s.score > 0)
		f.Any, f.New = f.Any || is != Sound, f.New || is != Sound && was == Sound
	}
	return f
}

func (s *Shard) endPeriod() {
	s.fresh = max(s.fresh-1, 0)
	if s.strained.Load() > 0 {
		s.strained.Add(-1)
	}
	if sum, samples := s.sum.Swap(0), s.samples.Swap(0); samples > 0 {
		s.delay, s.fresh = time.Duration(sum/samples), memory
	}
	switch heard := s.heard.Swap(false); {
	case heard && s.silent >= onset:
		// These answers waited for a primary that is back, or has been replaced.
		s.silent, s.fresh, s.score = 0, 0, min(s.score, onset)
	case heard:
		s.silent = 0
	case s.asked.Load() != 0:
		s.silent++
	}
}

func (s *Shard) judge(limit time.Duration) State {
	switch {
	case time.Duration(s.silent)*Period > limit, s.fresh == memory && s.delay > limit:
		s.score = min(s.score+1, worst)
	case s.silent == 0:
		s.score = max(s.score-1, 0)
	}
	switch {
	case s.score < onset:
		return Sound
	case s.silent >= outage:
		return Gone
	case s.silent >= onset:
		return Silent
	}
	return Slow
}
