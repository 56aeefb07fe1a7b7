// Package stall keeps a node's last seconds in memory, and logs them when its answers suddenly come late.
//
// A record is made of counters that the node and the kernel keep anyway, read once a pulse while there is work.
// So it is always on. See journal/stalls.md.
package stall

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/trace"
)

const (
	// A node logs a burst of stalls, and then one in each logEvery.
	logBurst, logEvery = 10, time.Minute
	// lookTime bounds a Look, which may stall too.
	lookTime = 2 * time.Second
)

// Cause is what a late answer waited longest for.
type Cause struct {
	Wait trace.Wait
	// Shard is trace.NoShard unless a gateway knows of one.
	Shard int
}

// Work counts a node's answers since its start.
type Work struct {
	Answers int64
	// Late has those that took over trace.LateAfter.
	Late map[Cause]int64
}

// Subject is the node whose stalls are recorded.
type Subject struct {
	Work func() Work
	// Look, if set, says what is going on now. It is called when answers have nearly stopped, and returns nothing if none are due.
	Look func(context.Context) string
	// Dir, if set, is on the disk that matters.
	Dir string
}

// Watch logs the stalls of s until ctx ends.
func Watch(ctx context.Context, s Subject) {
	machine := openMachine(s.Dir)
	defer machine.close()
	var h history
	allowance := rate.NewLimiter(rate.Every(logEvery), logBurst)
	sights, looking := make(chan string, 1), false
	last := sample{at: alarm.Now(), work: s.Work()}
	for {
		select {
		case <-alarm.Pulse():
		case sight := <-sights:
			h.see(sight)
			looking = false
			continue
		case <-ctx.Done():
			return
		}
		now := sample{at: alarm.Now(), work: s.Work()}
		if now.work.Answers != last.work.Answers || h.isBusy() {
			now.usage = machine.read()
		}
		ended := h.add(now.since(last))
		if last = now; ended != nil && allowance.Allow() {
			ended.log(slog.Default())
		}
		if h.wantsLook() && s.Look != nil && !looking {
			looking = true
			go func() {
				ctx, cancel := context.WithTimeout(ctx, lookTime)
				defer cancel()
				sights <- s.Look(ctx)
			}()
		}
	}
}

// sample holds totals. Its usage is zero if the node was idle.
type sample struct {
	at    time.Duration
	work  Work
	usage usage
}

func (s sample) since(before sample) period {
	p := period{end: time.Now(), length: s.at - before.at, answers: s.work.Answers - before.work.Answers}
	if before.usage != (usage{}) && s.usage != (usage{}) {
		p.usage = s.usage.plus(before.usage, -1)
	}
	for cause, total := range s.work.Late {
		p.addLate(cause, total-before.work.Late[cause])
	}
	return p
}
