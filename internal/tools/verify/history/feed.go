package history

import (
	"maps"
	"slices"
)

// checkFeed holds the change feed to having each version of a cell once and in order, in whole transactions,
// and each snapshot to being a beginning of it.
func (c *checker) checkFeed() {
	if c.Feed == nil {
		return
	}
	places, versions := map[int64]int{}, map[int64]int32{}
	for place, cells := range c.Feed {
		c.Examined[Feed]++
		n := int64(cells[0].Writer)
		if _, again := places[n]; again {
			c.broke(Feed, c.byNumber[n], "T%d comes twice, or in parts", n)
		}
		places[n] = place
		for _, cell := range cells {
			if int64(cell.Writer) != n || c.writer(cell.Key, cell.Version) != n || cell.Version != versions[cell.Key]+1 {
				c.broke(Feed, c.byNumber[n], "T%d comes with %+v, after version %d of that cell", n, cell, versions[cell.Key])
			}
			versions[cell.Key] = cell.Version
		}
	}
	for _, key := range slices.Sorted(maps.Keys(c.Final)) {
		if key < c.FirstUnpublished && int(versions[key]) != len(c.Final[key]) {
			c.broke(Feed, nil, "the feed ends with version %d of cell %d, which has %d", versions[key], key, len(c.Final[key]))
		}
	}
	for _, t := range c.Txns {
		var shown []Cell
		for _, s := range t.Statements {
			if t.PerStatement {
				shown = nil
			}
			// A read of one shard is promised less; see order.go.
			if !s.Write && (!t.PerStatement || !s.OneShard) {
				shown = append(shown, s.Cells...)
				c.checkBeginning(t, shown, places)
			}
		}
	}
}

func (c *checker) checkBeginning(t *Txn, shown []Cell, places map[int64]int) {
	lastShown, firstLacked := -1, len(c.Feed)
	for _, cell := range shown {
		if int64(cell.Writer) == t.N {
			continue
		}
		if place, ok := places[c.writer(cell.Key, cell.Version)]; ok {
			lastShown = max(lastShown, place)
		}
		if place, ok := places[c.writer(cell.Key, cell.Version+1)]; ok {
			firstLacked = min(firstLacked, place)
		}
	}
	if c.Examined[Feed]++; lastShown >= firstLacked {
		c.broke(Feed, t, "%v saw T%d but not T%d, which the feed has first", t, c.Feed[lastShown][0].Writer, c.Feed[firstLacked][0].Writer)
	}
}
