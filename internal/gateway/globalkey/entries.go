package globalkey

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// digestType is that of the column by which entries are spread.
var digestType = shardkey.Type{OID: pgtype.UUIDOID, Modifier: -1}

// change names the entries of one key that a shard is to insert, or to delete.
type change struct {
	shard  int
	key    catalog.TableKey
	claims bool
}

// compare puts releases first, and a table's keys in their order.
func (c change) compare(other change) int {
	place := func(c change) []int {
		if !c.claims {
			return nil
		}
		return []int{int(c.key.Table.OID), slices.IndexFunc(c.key.Table.GlobalKeys, func(k catalog.GlobalKey) bool { return k.ID == c.key.ID })}
	}
	return slices.Compare(place(c), place(other))
}

type entries struct {
	digests, owners []string
	keys            shardwire.Keys
}

// write changes the entries of some notes.
func (c *Checker) write(notes []note) error {
	var changes []change
	byChange := map[change]*entries{}
	for _, n := range notes {
		hash, ok := digestType.Hash(shardkey.Value{Data: []byte(n.digest)})
		if !ok {
			return errMalformed
		}
		to := change{c.Catalog.Ranges.Shard(hash), n.key, n.claims}
		e := byChange[to]
		if e == nil {
			e = new(entries)
			byChange[to], changes = e, append(changes, to)
		}
		e.digests, e.owners = append(e.digests, n.digest), append(e.owners, n.owner)
		e.keys.Add(shardwire.Keys{Hashes: []uint64{hash}})
	}
	slices.SortStableFunc(changes, change.compare)
	var parts []txn.Statement
	for i, to := range changes {
		parts = append(parts, c.part(to, byChange[to]))
		// One key is claimed after another, or two writers of the same values could each get one, and deadlock.
		if i+1 < len(changes) && (!to.claims || changes[i+1].key == to.key) {
			continue
		}
		if _, err := c.Run(parts); err != nil {
			return c.explain(err, notes)
		}
		parts = nil
	}
	return nil
}

// part tells the shard's ledger of entries as if they were rows of the user's table, with their digests as shard keys.
func (c *Checker) part(to change, e *entries) (s txn.Statement) {
	table := c.Catalog.Roots(to.key.Table.OID)
	// As locks they go by a table of their own, or a DELETE that asks every shard would seem to have freed them all.
	locks := shardwire.Table(to.key.Table.OID + 1)
	if to.claims {
		s = call(to.shard, "claim_keys", to.key.ID, arrayOf(e.digests), arrayOf(e.owners))
		s.Access.Seizes = locks
	} else {
		s = call(to.shard, "release_keys", to.key.ID, arrayOf(e.digests))
		// Like the check of a foreign key, it has to wait for the commit that adds what it looks for.
		s.Access.Removes, s.Access.Refers = locks, table
	}
	s.Access.Writes, s.Access.Keys = table|locks, e.keys
	return s
}

func arrayOf(elements []string) string { return "{" + strings.Join(elements, ",") + "}" }
