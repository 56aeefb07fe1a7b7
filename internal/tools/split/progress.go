package split

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/shard"
	steps "github.com/sluicedb/sluice/internal/split"
)

const (
	// maxLag is how far behind the members may be when the parent is sealed, which adds to the pause.
	// Each look that finds them further behind adds lagStep, since distance and slow disks count too.
	maxLag, lagStep = 200 * time.Millisecond, 20 * time.Millisecond
	// quietTime is the least time between two lines about a step under way.
	quietTime = time.Second
)

// progress writes lines for the operator, and leaves out repeats.
type progress struct {
	out  io.Writer
	last string
	at   time.Time
}

func (p *progress) say(format string, args ...any) {
	if line := fmt.Sprintf(format, args...); line != p.last && p.out != nil {
		p.last, p.at = line, time.Now()
		fmt.Fprintln(p.out, line)
	}
}

func (p *progress) due() bool { return time.Since(p.at) >= quietTime }

// caughtUp reports whether the child's members follow the parent closely, and else says how far they are.
func (j *job) caughtUp(ctx context.Context, record topology.Shard) bool {
	if replicas := j.topology.Current().Replicas; len(record.Members) < replicas {
		if j.progress.due() {
			j.progress.say("Waiting for the nodes of shard %d: %d of %d have been started with `sluice shard --shard %[1]d`.", j.Child, len(record.Members), replicas)
		}
		return false
	}
	began := time.Now()
	_, err := j.replay(ctx, record)
	lag := time.Since(began)
	if err == nil && lag <= min(maxLag+time.Duration(j.lagging)*lagStep, steps.SealLimit/4) {
		return true
	}
	if err == nil {
		j.lagging++
	}
	switch {
	case !j.progress.due():
	case err == nil:
		j.progress.say("The new members are %.1f s behind.", lag.Seconds())
	default:
		j.describeMembers(ctx, record)
	}
	return false
}

func (j *job) describeMembers(ctx context.Context, record topology.Shard) {
	var parent steps.State
	if err := j.askPrimary(ctx, j.Shard, steps.MethodState, struct{}{}, &parent); err != nil {
		j.progress.say("Waiting: %v.", err)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, quietTime)
	defer cancel()
	var states []string
	for _, member := range record.Members {
		status, err := shard.AskStatus(ctx, j.dialer, member.Named(j.Child).Addr)
		if err != nil {
			status.State = "does not answer"
		} else if status.Copied > 0 {
			status.State += fmt.Sprintf(", %d of about %d MiB", min(status.Copied, parent.Bytes)>>20, parent.Bytes>>20)
		}
		states = append(states, member.Name+": "+status.State)
	}
	j.progress.say("%s.", strings.Join(states, "; "))
}

// swept reports whether both halves have deleted each other's rows, and else says how far they are.
func (j *job) swept(ctx context.Context) bool {
	var states []string
	var stalled time.Duration
	for _, half := range []int{j.Shard, j.Child} {
		var state steps.State
		if err := j.askPrimary(ctx, half, steps.MethodState, struct{}{}, &state); err != nil {
			states = append(states, err.Error())
		} else if state.Strays {
			states = append(states, fmt.Sprintf("shard %d is %d%% done", half, 100*state.Swept/max(state.Pages, 1)))
		}
		stalled = max(stalled, state.Stalled)
	}
	if states == nil && stalled > 0 {
		j.Pause = max(j.Pause, stalled)
		j.progress.say("Some writes could not skip those rows, and waited up to %.2f s for the deletion.", stalled.Seconds())
	}
	if states != nil && j.progress.due() {
		j.progress.say("Deleting each half's rows from the other: %s.", strings.Join(states, "; "))
	}
	return states == nil
}
