package primary

import (
	"sync"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// fences writes the fences of all lookups that wait in one commit. Each gateway
// has one lookup in flight, so with a commit each they would wait for all the others.
type fences struct {
	// writing is held by the lookup that writes for the rest.
	writing sync.Mutex

	mu      sync.Mutex
	waiting []*fence
}

type fence struct {
	shardwire.Lookup
	// The rest is guarded by fences.writing.
	done     bool
	findings shardwire.Findings
	err      error
}

// write returns q's findings, once some call of lookup has covered it.
func (f *fences) write(q shardwire.Lookup, lookup func(shardwire.Lookup) (shardwire.Findings, error)) (shardwire.Findings, error) {
	own := &fence{Lookup: q}
	f.mu.Lock()
	f.waiting = append(f.waiting, own)
	f.mu.Unlock()

	f.writing.Lock()
	defer f.writing.Unlock()
	for !own.done {
		group, merged := f.take()
		findings, err := lookup(merged)
		for _, member := range group {
			member.done, member.err = true, err
			if err == nil {
				member.findings, findings = findings[:len(member.IDs)], findings[len(member.IDs):]
			}
		}
	}
	return own.findings, own.err
}

// take returns the oldest lookups that fit into one.
func (f *fences) take() (group []*fence, merged shardwire.Lookup) {
	f.mu.Lock()
	defer f.mu.Unlock()
	merged.Fence = true
	for len(f.waiting) > 0 && (group == nil || len(merged.IDs)+len(f.waiting[0].IDs) <= shardwire.MaxLookup) {
		group = append(group, f.waiting[0])
		merged.IDs = append(merged.IDs, f.waiting[0].IDs...)
		f.waiting = f.waiting[1:]
	}
	return group, merged
}
