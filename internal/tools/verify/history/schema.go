package history

import (
	"cmp"
	"maps"
	"slices"
	"sort"
)

func (c *checker) checkCopies() {
	for shard, lists := range c.Copies {
		keys := slices.AppendSeq(slices.Collect(maps.Keys(lists)), maps.Keys(c.Copies[0]))
		slices.Sort(keys)
		for _, key := range slices.Compact(keys) {
			if c.Examined[Copies]++; !slices.Equal(lists[key], c.Copies[0][key]) {
				c.broke(Copies, nil, "cell %d was written by %v on shard 0, and by %v on shard %d", key, c.Copies[0][key], lists[key], shard)
			}
		}
	}
}

// checkSchema holds each read to one schema, which was committed and was not yet known to be replaced.
func (c *checker) checkSchema() {
	changes := slices.DeleteFunc(slices.Clone(c.Txns), func(t *Txn) bool { return !t.Alters || !c.tookEffect(t) })
	slices.SortFunc(changes, func(a, b *Txn) int { return cmp.Compare(a.N, b.N) })
	for _, t := range c.Txns {
		for _, s := range t.Statements {
			if len(s.Marks) == 0 {
				continue
			}
			c.Examined[Schema]++
			next := sort.Search(len(changes), func(i int) bool { return changes[i].N > s.Marks[0] })
			switch {
			case len(s.Marks) > 1:
				c.broke(Schema, t, "%v saw parts of the schema changes %v", t, s.Marks)
			case s.Marks[0] != 0 && (next == 0 || changes[next-1].N != s.Marks[0]):
				c.broke(Schema, t, "%v saw the schema of %v, which did not take effect", t, c.byNumber[s.Marks[0]])
			case next < len(changes) && c.knownCommitted(changes[next]) < t.Start:
				c.broke(Schema, t, "%v saw the schema from before %v", t, changes[next])
			}
		}
	}
}
