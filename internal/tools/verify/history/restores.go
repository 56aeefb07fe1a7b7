package history

import (
	"maps"
	"slices"
)

// Restore is what a new cluster held after a restore from the archive.
type Restore struct {
	// Moment was asked for, and Point is what the restore said that it gave.
	Moment Time `json:"moment"`
	Point  Time `json:"point"`
	// Lists and Copies are like a History's Final and Copies.
	Lists  map[int64][]int64   `json:"-"`
	Copies []map[int64][]int64 `json:"-"`
}

// checkRestore does not put a restore into the order of snapshots: of two commits that
// were under way at its point it may hold either, whichever the old cluster's readers saw first.
func (c *checker) checkRestore(r Restore) {
	broke := func(check Check, t *Txn, format string, args ...any) {
		c.broke(check, t, "the restore to %s "+format, append([]any{seconds(r.Point)}, args...)...)
	}
	if r.Point > r.Moment {
		broke(RealTime, nil, "was asked for %s", seconds(r.Moment))
	}
	for key, list := range r.Lists {
		c.Examined[DirtyRead]++
		if final := c.Final[key]; len(list) > len(final) || !slices.Equal(list, final[:len(list)]) {
			broke(DirtyRead, nil, "has %v in cell %d, which ended as %v", list, key, final)
		}
	}
	for shard, lists := range r.Copies {
		c.Examined[Copies]++
		if !maps.EqualFunc(lists, r.Copies[0], slices.Equal) {
			broke(Copies, nil, "has another reference table on shard %d than on shard 0", shard)
		}
	}
	for _, t := range c.Txns {
		has := func(key int64) bool { return slices.Contains(r.Lists[key], t.N) }
		held := slices.ContainsFunc(t.Keys, has)
		if len(t.Keys) > 0 {
			c.Examined[RealTime]++
		}
		switch {
		case held && slices.ContainsFunc(t.Keys, func(key int64) bool { return !has(key) }):
			broke(LostWrite, t, "has only part of %v", t)
		case held && t.LastSent > r.Point:
			broke(RealTime, t, "has %v", t)
		case !held && len(t.Keys) > 0 && c.knownCommitted(t) < r.Point:
			broke(RealTime, t, "lacks %v", t)
		}
		for _, s := range t.Statements {
			if !s.Write && (held || s.Answered < r.Point) {
				c.checkRestoredReads(r, t, s, broke)
			}
		}
	}
}

// checkRestoredReads looks for what a statement had read, which the restore must hold.
func (c *checker) checkRestoredReads(r Restore, t *Txn, s Statement, broke func(Check, *Txn, string, ...any)) {
	for _, cell := range s.Cells {
		c.Examined[Snapshot]++
		if int64(cell.Writer) != t.N && int(cell.Version) > len(r.Lists[cell.Key]) {
			broke(Snapshot, t, "lacks version %d of cell %d, which %v had read", cell.Version, cell.Key, t)
		}
	}
}
