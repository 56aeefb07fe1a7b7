package survey

import (
	"context"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

const (
	// A round earns a rest of restPerCommit for each shard and each commit that it found, up to restPerShard for each shard.
	restPerCommit, restPerShard = 250 * time.Microsecond, 2 * time.Millisecond
	// credit is how much rest may be taken in advance.
	credit = time.Second
	// fallback is the longest wait for a commit. A deposed primary tells of none.
	fallback = time.Second
)

// Round is what a survey of new commits came to. The zero value is one that failed.
type Round struct {
	Snapshot timestamp.Timestamp
	Commits  int
}

// Pacer says when to make the next round. A lone commit starts one at once, and a stream of them is gathered,
// since a round costs every shard a query whatever it finds. See journal/waking-readers.md.
type Pacer struct {
	Shards *shards.Cluster
	// Gather is the rest after a full round, unless there are so many shards that it must be longer.
	Gather time.Duration
	// rested is when all rest that has been earned is over.
	rested time.Time
}

// Wait returns once a commit after the last round may have written one of the tables, or ctx ends.
func (p *Pacer) Wait(ctx context.Context, last Round, tables shardwire.Tables) {
	if rest := p.rest(time.Now(), last, p.Shards.Count()); rest > 0 && !alarm.Sleep(ctx, rest) || last.Snapshot.IsZero() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, fallback)
	defer cancel()
	p.Shards.AwaitCommit(ctx, tables, last.Snapshot)
}

func (p *Pacer) rest(now time.Time, last Round, shards int) time.Duration {
	longest := max(p.Gather, restPerShard*time.Duration(shards))
	if last.Snapshot.IsZero() {
		return longest
	}
	earned := longest
	if last.Commits > 0 {
		earned = min(longest, restPerCommit*time.Duration(shards*last.Commits))
	}
	// A rest that was cut short is not owed any more.
	p.rested = now.Add(min(max(p.rested.Sub(now), -credit), 0) + earned)
	return max(p.rested.Sub(now), 0)
}
