package execute

import (
	"cmp"
	"crypto/rand"

	"github.com/sluicedb/sluice/internal/gateway/execute/merge"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqltext"
)

const (
	// guideRows is how many keys a guide fetches from a shard at once, and guidedRows how many rows it picks at once.
	guideRows  = 500
	guidedRows = 10_000
)

// guide tells from which shards the next rows of a sorted cursor come. A merge of the rows themselves would have
// to compute one from each shard ahead of time. So a second cursor on each has their keys alone, and is read ahead.
type guide struct {
	name   string
	merged *merge.Stream
	// drained says which shards have no more keys, and ended that the merge has none.
	drained []bool
	ended   bool
	// next has the shard of each of the next rows. Like drained, it goes by the position in declared.left.
	next []int
	// The running FETCH is for so many of those. It has given taken, unless it has strayed from them.
	picked, taken int
	strayed       bool
}

// addGuide follows the parts that declare the cursor.
func (c *declared) addGuide() (err error) {
	g := &guide{name: sqltext.Quote(rand.Text()), drained: make([]bool, len(c.left))}
	keys := *c.last
	keys.SQL, keys.Args, keys.Verbatim = keys.Guide.SQL, keys.Guide.Args, false
	if g.merged, err = merge.New(c.fetchKeys, 0, len(c.left), keys.Guide, pgwire.AppendFormat(nil, true), 0); err != nil {
		return err
	}
	c.guide, g.merged.Took = g, func(shard int) { g.next = append(g.next, shard) }
	return c.addCursor(g.name, &keys)
}

// fetchKeys is the guide's merge.Source.
func (c *declared) fetchKeys(shard int) (rows []byte, err error) {
	r, g := c.run, c.guide
	if g.drained[shard] {
		return nil, nil
	}
	defer r.release(r.gathered)
	parts := c.newParts(nil)
	c.addFetch(parts, shard, g.name, guideRows, pgwire.AppendFormat(nil, true))
	if err := r.send(txn.Batch{}); err != nil {
		return nil, err
	}
	notices := c.notices
	err = c.each(parts.rows(true), func(row [][]byte) { rows = pgwire.AppendRow(rows, row...) })
	c.notices = notices // the rows raise them again
	if err := cmp.Or(err, r.endBatch()); err != nil {
		return nil, err
	}
	g.drained[shard] = parts.count < guideRows
	return rows, nil
}

// addGuided appends a FETCH for each shard that has some of the rows that are asked for.
func (c *declared) addGuided(parts *partSet) (err error) {
	g, wanted := c.guide, int(min(c.asked, guidedRows))
	for !g.ended && len(g.next) < wanted {
		keys, err := g.merged.Next()
		if err != nil {
			return err
		}
		g.ended = keys == nil
	}
	g.picked, g.taken = min(wanted, len(g.next)), 0
	counts := make([]int64, len(c.left))
	for _, shard := range g.next[:g.picked] {
		counts[shard]++
	}
	step := &plan.Step{Order: c.last.Order, Hidden: c.last.Hidden}
	var shards []int
	for shard, count := range counts {
		if g.atEnd() {
			count++ // which shows that no row is left
		}
		if count > 0 {
			c.addFetch(parts, shard, c.name, count, c.resultFormats(step))
			shards = append(shards, shard)
		}
	}
	if c.fetch, err = c.finish(step, parts); err != nil {
		return err
	}
	merged := c.fetch.rows.(*merge.Stream)
	merged.Took = func(part int) {
		g.strayed = g.strayed || g.taken == g.picked || g.next[g.taken] != shards[part]
		g.taken++
	}
	c.fetch.rows = streamFunc(func() ([]byte, error) {
		messages, err := merged.Next()
		if err == nil && (g.strayed || messages == nil && g.taken < g.picked) {
			return nil, txn.Restart("the rows of a cursor have changed while it was read")
		}
		return messages, err
	})
	return nil
}

func (g *guide) atEnd() bool { return g.ended && g.picked == len(g.next) }

// endGuided follows such a FETCH.
func (c *declared) endGuided() error {
	g := c.guide
	if g.atEnd() {
		return c.closeFirst(len(c.left))
	}
	g.next = g.next[g.picked:]
	return nil
}
