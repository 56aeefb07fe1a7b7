package plan

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/sluicedb/sluice/internal/catalog"
)

const (
	// generationBytes bounds the weight of each of a Cache's two generations.
	generationBytes = 16 << 20
	// maxCachedText is the longest statement whose plan is kept.
	maxCachedText = 256 << 10
	// maxPaths is how many search paths one statement keeps plans for.
	maxPaths = 256
)

// Cache holds recent plans. When the young generation is full it replaces the old one, so
// a plan stays for as long as it is used. The zero value is ready for concurrent use.
type Cache struct {
	// MaxTokens, unless zero, is the most that a statement may have.
	MaxTokens  int
	young, old atomic.Pointer[generation]
}

type generation struct {
	plans  sync.Map // from the statement's text to []cached
	weight atomic.Int64
	// version is the schema's. A newer one ends the generation, whose plans keep old catalogs in memory.
	version uint64
}

type cached struct {
	catalog *catalog.Catalog
	path    catalog.Path
	plan    *Plan
}

// Plan is New through the cache. It keeps no reference to sql. Errors are not cached. A new text waits for room until ctx ends.
func (c *Cache) Plan(ctx context.Context, cat *catalog.Catalog, path catalog.Path, sql string) (*Plan, error) {
	if p := c.young.Load().find(cat, path, sql); p != nil {
		return p, nil
	}
	p := c.old.Load().find(cat, path, sql)
	if p == nil {
		turn := &seat{ctx: ctx, limit: c.MaxTokens}
		defer turn.leave()
		var err error
		if p, err = (source{catalog: cat, path: path, sql: strings.Clone(sql)}).planIn(turn); err != nil {
			return nil, err
		}
	}
	if len(sql) <= maxCachedText && !cat.Private {
		c.keep(cached{cat, slices.Clone(path), p})
	}
	return p, nil
}

func (g *generation) entries(sql string) []cached {
	if g == nil {
		return nil
	}
	value, _ := g.plans.Load(sql)
	entries, _ := value.([]cached)
	return entries
}

func (g *generation) find(cat *catalog.Catalog, path catalog.Path, sql string) *Plan {
	for _, e := range g.entries(sql) {
		if e.catalog == cat && slices.Equal(e.path, path) {
			return e.plan
		}
	}
	return nil
}

// keep may lose an entry to a concurrent call, which only costs planning it again.
func (c *Cache) keep(e cached) {
	g := c.young.Load()
	if g == nil || g.weight.Load() > generationBytes || g.version < e.catalog.Version {
		if c.young.CompareAndSwap(g, &generation{version: e.catalog.Version}) {
			c.old.Store(g)
		}
		g = c.young.Load()
	}
	entries := []cached{e}
	for _, other := range g.entries(e.plan.SQL) {
		if other.catalog == e.catalog && len(entries) < maxPaths {
			entries = append(entries, other)
		}
	}
	g.plans.Store(e.plan.SQL, entries)
	g.weight.Add(int64(weight(e.plan)))
}

// weight estimates the bytes that a plan holds.
func weight(p *Plan) int {
	bytes := 1024 + 4*len(p.SQL)
	if q, ok := p.Statement.(*Query); ok {
		bytes += 256 * len(q.Whole.Route.Keys)
	}
	if _, ok := p.Statement.(*DDL); ok {
		bytes += 64 * len(p.SQL) // its tree
	}
	return bytes
}
