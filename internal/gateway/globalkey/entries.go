package globalkey

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// place names the entries of one key that a shard is to insert, or to delete.
type place struct {
	shard  int
	key    catalog.TableKey
	claims bool
}

// rank puts releases first, and a table's keys in their order.
func (p place) rank() []int {
	if !p.claims {
		return nil
	}
	return []int{int(p.key.Table.OID), slices.IndexFunc(p.key.Table.GlobalKeys, func(k catalog.GlobalKey) bool { return k.ID == p.key.ID })}
}

type change struct {
	place
	notes []note
}

// batches groups notes into the changes that can be sent together. One key
// is claimed after another, or two writers of the same values could each get one, and deadlock.
func (c *Checker) batches(notes []note) (batches [][]*change) {
	var changes []*change
	byPlace := map[place]*change{}
	for _, n := range notes {
		to := place{c.Catalog.Ranges.Shard(n.Digest.hash()), n.Key, n.event == claimed}
		if byPlace[to] == nil {
			byPlace[to] = &change{place: to}
			changes = append(changes, byPlace[to])
		}
		byPlace[to].notes = append(byPlace[to].notes, n)
	}
	slices.SortStableFunc(changes, func(a, b *change) int { return slices.Compare(a.rank(), b.rank()) })
	for len(changes) > 0 {
		n := 1
		for n < len(changes) && (!changes[n-1].claims || changes[n].key == changes[n-1].key) {
			n++
		}
		batches, changes = append(batches, changes[:n]), changes[n:]
	}
	return batches
}

// write changes the entries of some notes.
func (c *Checker) write(notes []note) error {
	for _, batch := range c.batches(notes) {
		parts := make([]txn.Statement, len(batch))
		for i, ch := range batch {
			parts[i] = c.part(ch, "")
		}
		if _, err := c.Run(parts); err != nil {
			return c.explain(err, notes)
		}
	}
	return nil
}

// statement calls a function with the entries, by default the one that makes the change.
func (ch *change) statement(function string) txn.Statement {
	if ch.notes[0].subject != nil {
		var entries []map[string]string
		for _, n := range ch.notes {
			entry := map[string]string{"digest": string(n.Digest), "owner": n.owner, "address": n.Digest.address().String()}
			for i, text := range n.subject {
				entry[fmt.Sprint("range", i+1)] = *text
			}
			entries = append(entries, entry)
		}
		return call(ch.shard, "change_ranges", ch.key.ID, strconv.FormatBool(ch.claims), asJSON(entries))
	}
	var digests, owners []string
	for _, n := range ch.notes {
		digests, owners = append(digests, string(n.Digest)), append(owners, n.owner)
	}
	switch {
	case function != "":
		return call(ch.shard, function, ch.key.ID, arrayOf(digests), arrayOf(owners))
	case ch.claims:
		return call(ch.shard, functionOf(ch.key, "claim"), arrayOf(digests), arrayOf(owners))
	}
	return call(ch.shard, functionOf(ch.key, "release"), arrayOf(digests), arrayOf(owners))
}

// functionOf names one of those that pg_sluice.make_key_functions gives a key.
func functionOf(k catalog.TableKey, verb string) string {
	return "entries_" + k.ID + "_" + verb
}

// part tells the shard's ledger of entries as if they were rows of the user's table, with their digests as shard keys.
func (c *Checker) part(ch *change, function string) txn.Statement {
	var keys shardwire.Keys
	for _, n := range ch.notes {
		keys.Add(shardwire.Keys{Hashes: []uint64{n.Digest.hash()}})
	}
	s := ch.statement(function)
	table := c.Catalog.Roots(ch.key.Table.OID)
	// As locks they go by a table of their own, or a DELETE that asks every shard would seem to have freed them all.
	locks := shardwire.Table(ch.key.Table.OID + 1)
	if ch.claims {
		s.Access.Seizes = locks
	} else {
		// Like the check of a foreign key, it has to wait for the commit that adds what it looks for.
		s.Access.Removes, s.Access.Refers = locks, table
	}
	s.Access.Writes, s.Access.Keys = table.With(locks), keys
	return s
}

func arrayOf(elements []string) string { return "{" + strings.Join(elements, ",") + "}" }
