package ddl

import (
	"encoding/json"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// LIKE copies all of a table's indexes, valid or not, and names them in the order of their OIDs. While a REINDEX CONCURRENTLY
// runs, some shards have a second copy of an index. One that has failed on some leaves the order different for good.

// likeIndexes is the bit of INCLUDING INDEXES in a LIKE clause's options.
const likeIndexes = 1 << 6

func copiesIndexes(n *pg.Node) bool { return n.GetTableLikeClause().GetOptions()&likeIndexes != 0 }

// copiedIndex is an element of what sluice.index_shapes gives.
type copiedIndex struct{ Name, Definition, Constraint string }

func (i copiedIndex) isLike(other copiedIndex) bool {
	return i.Definition == other.Definition && i.Constraint == other.Constraint
}

// alignCopiedIndexes gives a table that LIKE has made the same indexes, under the same names, on all shards.
func (c *change) alignCopiedIndexes() error {
	if c.Tree == nil || !tree.Any(c.Tree, copiesIndexes) {
		return nil
	}
	for _, r := range c.after.Relations() {
		if c.before.RelationByOID(r.OID) != nil || r.Kind == catalog.Sequence {
			continue
		}
		if err := c.alignIndexes(r); err != nil {
			return err
		}
	}
	return nil
}

func (c *change) alignIndexes(table *catalog.Relation) error {
	replies, err := c.send(c.all(), privileged("index_shapes", table.QualifiedName()))
	if err != nil || alike(replies[0]) {
		return err
	}
	found := make([][]copiedIndex, len(replies[0]))
	for shard, r := range replies[0] {
		if err := json.Unmarshal([]byte(r.value()), &found[shard]); err != nil {
			return err
		}
	}
	names, ok := commonNames(found)
	if !ok {
		// An index that an earlier release has made may hold each shard's own time for 'now'.
		sameName := func(a, b copiedIndex) bool { return a.Name == b.Name }
		if slices.ContainsFunc(found, func(own []copiedIndex) bool { return !slices.EqualFunc(own, found[0], sameName) }) {
			return txn.Restart("an index of the table that " + table.Name + " copies is being built")
		}
		return nil
	}
	for shard := range found {
		if err := c.do([]int{shard}, privileged("align_indexes", table.QualifiedName(), asJSON(names[shard]))); err != nil {
			return err
		}
	}
	return c.describeAgain()
}

// commonNames maps each shard's indexes to shard 0's names for them, and to nil those that some shard lacks.
// It fails unless all of those only repeat an index that stays.
func commonNames(found [][]copiedIndex) (names []map[string]*string, ok bool) {
	for _, own := range found {
		names = append(names, map[string]*string{})
		for _, index := range own {
			names[len(names)-1][index.Name] = nil
		}
	}
	stays := map[string]bool{}
	for _, index := range found[0] {
		var matches []string
		for shard, own := range found {
			if at := slices.IndexFunc(own, func(i copiedIndex) bool { return i.isLike(index) && names[shard][i.Name] == nil }); at >= 0 {
				matches = append(matches, own[at].Name)
			}
		}
		if len(matches) == len(found) {
			stays[index.Definition] = true
			for shard, name := range matches {
				names[shard][name] = &index.Name
			}
		}
	}
	for shard, own := range found {
		if slices.ContainsFunc(own, func(i copiedIndex) bool {
			return names[shard][i.Name] == nil && (i.Constraint != "" || !stays[i.Definition])
		}) {
			return nil, false
		}
	}
	return names, true
}
