package primary

import (
	"bytes"
	"hash/maphash"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/pool"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// The cache answers a quick read with the rows of the same read before it, if no commit has touched its keys since.
// It stands in for PostgreSQL only: the core still waits, rechecks and holds the answer as for any other read. See journal/epochs.md.
const (
	cacheSlots = 8192
	// maxCached bounds a slot's text, parameters and rows together.
	maxCached = 4 << 10
)

// cache needs t.mu.
type cache struct {
	seed maphash.Seed
	// tags has a part of the hash of what each slot holds, and of the last read that missed it.
	// Only one that comes twice is kept, as most never do.
	tags  [cacheSlots]struct{ kept, asked uint32 }
	slots [cacheSlots]*cached
	hits  uint64
}

type cached struct {
	profile    *pool.Profile
	schema     uint64
	sql        string
	options    shardwire.Options
	types      []uint32
	bind, rows []byte
	stamp      commit.Stamp
}

func (c *cached) answers(b *branch) bool {
	s := &b.Job.Statements[0]
	return c != nil && c.profile == b.profile && c.schema == b.Request.Schema && c.options == s.Options &&
		c.sql == s.SQL && bytes.Equal(c.bind, s.Bind) && slices.Equal(c.types, s.ParamTypes)
}

func (b *branch) cachePlace() (slot int, tag uint32) {
	return int(b.cacheHash % cacheSlots), uint32(b.cacheHash >> 32)
}

// recall gives b the result of its read, and reports whether the cache has it.
func (t *term) recall(b *branch) bool {
	c, s := &t.cache, &b.Job.Statements[0]
	if !s.Access.Repeatable {
		return false
	}
	b.cacheHash = maphash.String(c.seed, s.SQL) ^ maphash.Bytes(c.seed, s.Bind)
	slot, tag := b.cachePlace()
	if c.tags[slot].kept != tag || !b.Job.MayRecall {
		return false
	}
	kept := c.slots[slot]
	if !kept.answers(b) || !t.core.Ledger.Untouched(&s.Access, kept.stamp) {
		return false
	}
	c.hits++
	b.rows.bytes, b.Result.Outputs = kept.rows, 1
	return true
}

// remember offers the cache the rows of b's read. Those that it keeps never change, since answers in the outbox share them.
func (t *term) remember(b *branch, rows []byte) {
	c, s := &t.cache, &b.Job.Statements[0]
	if !s.Access.Repeatable || len(s.SQL)+len(s.Bind)+len(rows) > maxCached {
		return
	}
	slot, tag := b.cachePlace()
	if tags := &c.tags[slot]; tags.kept != tag && tags.asked != tag {
		tags.asked = tag
		return
	}
	if !c.slots[slot].answers(b) {
		c.tags[slot].kept = tag
		c.slots[slot] = &cached{
			profile: b.profile, schema: b.Request.Schema, sql: strings.Clone(s.SQL),
			options: s.Options, types: slices.Clone(s.ParamTypes), bind: bytes.Clone(s.Bind),
		}
	}
	c.slots[slot].rows, c.slots[slot].stamp = slices.Clip(bytes.Clone(rows)), b.Job.Stamp
}
