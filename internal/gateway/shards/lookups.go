package shards

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/txid"
)

// lookupRetry is the pause after a batch that got no answer.
const lookupRetry = 50 * time.Millisecond

// gather returns the pause after a batch of so many questions. A batch costs each shard about a millisecond whatever
// its size, so a dead gateway's clients would otherwise keep a processor busy on every one. See journal/kills.md.
func gather(questions int) time.Duration {
	const each, most = 2 * time.Millisecond, 5 * time.Millisecond
	return min(time.Duration(questions-1)*each, most)
}

// question is one id on its way to every shard.
type question struct {
	ctx   context.Context
	id    txid.ID
	fence bool
	// shards is how many are asked.
	shards int
	// findings has room for one from each shard.
	findings chan shardwire.Finding
}

// lookupQueue keeps one batch of questions in flight to one shard. A slow shard
// thus gets larger batches instead of more, and holds up no other shard's.
type lookupQueue struct {
	send func(shardwire.Lookup) (shardwire.Findings, error)

	mu sync.Mutex
	// waiting has at most one live question for each session. Those given up are dropped before each batch.
	waiting []*question
	serving bool
}

func (l *lookupQueue) add(q *question) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, q)
	if !l.serving {
		l.serving = true
		go l.serve()
	}
}

func (l *lookupQueue) serve() {
	for batch := l.take(); batch != nil; batch = l.take() {
		if unanswered := l.ask(batch); unanswered != nil {
			l.putBack(unanswered)
			time.Sleep(lookupRetry)
		}
		time.Sleep(gather(len(batch)))
	}
}

// take returns the oldest question and those like it, or nil, which ends the serving.
func (l *lookupQueue) take() (batch []*question) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var rest []*question
	for _, q := range l.waiting {
		switch {
		case q.ctx.Err() != nil:
		case batch == nil || q.fence == batch[0].fence && q.shards == batch[0].shards && len(batch) < shardwire.MaxLookup:
			batch = append(batch, q)
		default:
			rest = append(rest, q)
		}
	}
	l.waiting = rest
	l.serving = batch != nil
	return batch
}

// ask answers the whole batch, or returns it.
func (l *lookupQueue) ask(batch []*question) (unanswered []*question) {
	lookup := shardwire.Lookup{Fence: batch[0].fence, Shards: batch[0].shards}
	for _, q := range batch {
		lookup.IDs = append(lookup.IDs, q.id)
	}
	findings, err := l.send(lookup)
	if err != nil || len(findings) != len(batch) {
		return batch
	}
	for i, q := range batch {
		q.findings <- findings[i]
	}
	return nil
}

// putBack puts questions last, so that failing fences do not keep reads out.
func (l *lookupQueue) putBack(unanswered []*question) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = slices.Concat(l.waiting, unanswered)
}
