package txn

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// A span is a READ COMMITTED statement with several steps that read tables. All must see one snapshot,
// but a branch takes a new one for each. So a shard where the statement needs its branch, to write or to
// see the transaction's writes, holds commits back until its last step has begun. The others import that snapshot.

// beginSpan closes the gates that a statement needs, given its first step's parts.
func (r *Run) beginSpan(first []Statement) error {
	t := r.txn
	t.spanning = true
	parts := slices.DeleteFunc(slices.Concat(first, r.batch.Later), func(s Statement) bool { return s.blind() })
	var gated []*call
	for i := range parts {
		shard := parts[i].Shard
		if t.imports(&parts[i]) || slices.ContainsFunc(gated, func(c *call) bool { return c.shard == shard }) {
			continue
		}
		c, err := r.gateCall(shard, parts)
		if err != nil {
			return err
		}
		gated = append(gated, c)
	}
	if gated == nil {
		return nil
	}
	at, err := t.holdCommits(gated)
	if err != nil {
		return err
	}
	t.snapshot = at
	t.pinned.Store(at.Tick)
	// A step on one shard may wait for a commit that belongs in the snapshot, and whose home is another.
	for i, c := range gated {
		c.stream.heldAt = at
		gated[i] = c.stream.ask(shardwire.Request{})
	}
	return completeAll(gated)
}

// gateCall returns what holdCommits needs for one shard.
func (r *Run) gateCall(shard int, parts []Statement) (c *call, err error) {
	t := r.txn
	c = &call{shard: shard, stream: t.branchOn(shard)}
	c.request.Flags = r.batch.Flags&shardwire.Bulk | shardwire.Lasting
	for _, s := range parts {
		if s.Shard == shard {
			c.request.Statements = append(c.request.Statements, s.Statement)
		}
	}
	if c.stream != nil {
		return c, t.vacate(c.stream.call)
	}
	c.stream, err = t.open(shard, r.batch.lane(), true)
	return c, err
}

// imports reports whether a part can run off its shard's branch, on an imported snapshot.
func (t *Txn) imports(s *Statement) bool {
	branch := t.branchOn(s.Shard)
	return s.Effect == shardwire.Reads && (branch == nil || !branch.holds && branch.idle())
}

func (t *Txn) gatedOn(shard int) bool {
	return t.spanning && slices.ContainsFunc(t.streams, func(s *stream) bool { return s.shard == shard && !s.heldAt.IsZero() })
}

// openGates ends the holds that no later part needs. One that a call runs under ends with that call.
func (t *Txn) openGates(calls []*call, later []Statement) error {
	var sent []*call
	for _, s := range t.streams {
		if s.heldAt.IsZero() || slices.ContainsFunc(later, func(part Statement) bool { return part.Shard == s.shard }) {
			continue
		}
		if i := slices.IndexFunc(calls, func(c *call) bool { return c.stream == s }); i >= 0 {
			calls[i].request.Flags |= shardwire.EndsHold
			calls[i].request.Snapshot = s.heldAt
		} else {
			sent = append(sent, &call{stream: s, request: shardwire.Request{Flags: shardwire.EndsHold}, at: -1})
		}
		s.heldAt = timestamp.Timestamp{}
	}
	if slices.ContainsFunc(t.streams, func(s *stream) bool { return !s.heldAt.IsZero() }) {
		for _, c := range calls {
			c.request.Flags |= shardwire.Lasting
		}
	}
	for _, c := range sent {
		if err := t.quiesce(c.stream); err != nil {
			return err
		}
		c.stream.send(c)
	}
	return completeAll(sent)
}

// endSpan follows a statement's end. Gates are still closed only if it failed.
func (t *Txn) endSpan() error {
	if !t.spanning {
		return nil
	}
	t.spanning = false
	return t.openGates(nil, nil)
}
