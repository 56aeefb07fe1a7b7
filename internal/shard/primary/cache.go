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
// It stands in for PostgreSQL only: the core still waits, rechecks and holds the answer as for any other read.
const (
	cacheSlots = 8192
	// maxCached bounds a slot's text, parameters and rows together.
	maxCached = 4 << 10
)

// cache needs t.mu.
type cache struct {
	seed maphash.Seed
	// asked has the hash of the last read that missed each slot. Only one that comes twice is kept, as most never do.
	asked [cacheSlots]uint32
	slots [cacheSlots]*cached
	hits  uint64
}

type cached struct {
	hash       uint64
	profile    *pool.Profile
	schema     uint64
	sql        string
	options    shardwire.Options
	types      []uint32
	bind, rows []byte
	stamp      commit.Stamp
}

func (c *cache) hash(s *shardwire.Statement) uint64 {
	return maphash.String(c.seed, s.SQL) ^ maphash.Bytes(c.seed, s.Bind)
}

func (c *cached) answers(b *branch, hash uint64) bool {
	s := &b.Job.Statements[0]
	return c != nil && c.hash == hash && c.profile == b.profile && c.schema == b.Request.Schema && c.options == s.Options &&
		c.sql == s.SQL && bytes.Equal(c.bind, s.Bind) && slices.Equal(c.types, s.ParamTypes)
}

// recall gives b the result of its read, and reports whether the cache has it.
func (t *term) recall(b *branch) bool {
	s := &b.Job.Statements[0]
	if !s.Access.Repeatable || !b.Job.MayRecall {
		return false
	}
	hash := t.cache.hash(s)
	c := t.cache.slots[hash%cacheSlots]
	if !c.answers(b, hash) || !t.core.Ledger.Untouched(&s.Access, c.stamp) {
		return false
	}
	t.cache.hits++
	b.rows.bytes, b.Result.Outputs = c.rows, 1
	return true
}

// remember offers the cache the rows of b's read. Those that it keeps never change, since answers in the outbox share them.
func (t *term) remember(b *branch, rows []byte) {
	s := &b.Job.Statements[0]
	if !s.Access.Repeatable || len(s.SQL)+len(s.Bind)+len(rows) > maxCached || !t.core.Ledger.Untouched(&s.Access, b.Job.Stamp) {
		return
	}
	hash := t.cache.hash(s)
	slot, asked := &t.cache.slots[hash%cacheSlots], &t.cache.asked[hash%cacheSlots]
	switch {
	case (*slot).answers(b, hash):
	case *asked != uint32(hash>>32):
		*asked = uint32(hash >> 32)
		return
	default:
		*slot = &cached{
			hash: hash, profile: b.profile, schema: b.Request.Schema, sql: strings.Clone(s.SQL),
			options: s.Options, types: slices.Clone(s.ParamTypes), bind: bytes.Clone(s.Bind),
		}
	}
	(*slot).rows, (*slot).stamp = slices.Clip(bytes.Clone(rows)), b.Job.Stamp
}
