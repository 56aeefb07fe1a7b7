package outcome

import (
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// gather returns the pause after a batch of so many gateways' lookups. Every lookup asks every shard, and a dead
// gateway's clients all ask together, through all the other gateways. A few gateways gather their own clients' well enough.
func gather(gateways int) time.Duration {
	const each, most = 2 * time.Millisecond, 50 * time.Millisecond
	return min(time.Duration(gateways-1)*each, most)
}

// queue answers all the lookups of one kind that wait with one statement. Each gateway has one in flight,
// and each prepared branch one question, which bounds it.
type queue[Answers ~[]A, A any] struct {
	// eager makes no pause between two statements.
	eager bool
	// asking is held by the lookup that asks for the rest, and guards notBefore.
	asking    sync.Mutex
	notBefore time.Time
	mu        sync.Mutex
	waiting   []*queued[Answers]
}

type queued[Answers any] struct {
	shardwire.Lookup
	// The rest is guarded by queue.asking.
	done     bool
	findings Answers
	err      error
}

// ask returns q's findings, once some call of lookup has covered it.
func (f *queue[Answers, A]) ask(q shardwire.Lookup, lookup func(shardwire.Lookup) (Answers, error)) (Answers, error) {
	own := &queued[Answers]{Lookup: q}
	f.mu.Lock()
	f.waiting = append(f.waiting, own)
	f.mu.Unlock()

	f.asking.Lock()
	defer f.asking.Unlock()
	for !own.done {
		time.Sleep(time.Until(f.notBefore))
		group, merged := f.take()
		findings, err := lookup(merged)
		for _, member := range group {
			member.done, member.err = true, err
			if err == nil {
				member.findings, findings = findings[:len(member.IDs)], findings[len(member.IDs):]
			}
		}
		if !f.eager {
			f.notBefore = time.Now().Add(gather(len(group)))
		}
	}
	return own.findings, own.err
}

// take returns the oldest lookups that fit into one.
func (f *queue[Answers, A]) take() (group []*queued[Answers], merged shardwire.Lookup) {
	f.mu.Lock()
	defer f.mu.Unlock()
	merged.Fence = f.waiting[0].Fence
	for len(f.waiting) > 0 && (group == nil || len(merged.IDs)+len(f.waiting[0].IDs) <= shardwire.MaxLookup) {
		group = append(group, f.waiting[0])
		merged.IDs = append(merged.IDs, f.waiting[0].IDs...)
		f.waiting = f.waiting[1:]
	}
	return group, merged
}
