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

// place names the entries of one key that a shard is to insert, delete or hold.
type place struct {
	shard int
	key   catalog.TableKey
	event event
}

func (p place) claims() bool { return p.event == claimed }

// rank puts releases first, and a table's keys in their order.
func (p place) rank() []int {
	if !p.claims() {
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
		to := place{c.Catalog.Ranges.Shard(n.Digest.hash()), n.Key, n.event}
		if byPlace[to] == nil {
			byPlace[to] = &change{place: to}
			changes = append(changes, byPlace[to])
		}
		byPlace[to].notes = append(byPlace[to].notes, n)
	}
	slices.SortStableFunc(changes, func(a, b *change) int { return slices.Compare(a.rank(), b.rank()) })
	for len(changes) > 0 {
		n := 1
		for n < len(changes) && (!changes[n-1].claims() || changes[n].key == changes[n-1].key) {
			n++
		}
		batches, changes = append(batches, changes[:n]), changes[n:]
	}
	return batches
}

// keepEntries deals with notes of global keys, which include all those of earlier events.
func (c *Checker) keepEntries(notes []note) error {
	byEvent := map[event][]note{}
	var filling []note
	for _, n := range notes {
		if n.event == released {
			delete(c.met, n.Value)
		} else if _, met := c.met[n.Value]; met {
			c.raced = true
		}
		switch {
		case n.event == claimed && n.Key.Filling:
			filling = append(filling, n)
		case n.event != passed || !n.Key.Filling && !n.Key.Deferrable && !c.hasLeft(n):
			byEvent[n.event] = append(byEvent[n.event], n)
		}
	}
	due := byEvent[released]
	// A value that was given up again must have been free, and keeps other writers out all the same.
	for passing := byEvent[passed]; len(passing) > 0; {
		var claims []note
		seen := map[Value]bool{}
		passing = slices.DeleteFunc(passing, func(n note) bool {
			if seen[n.Value] {
				return n.subject == nil
			}
			n.event = claimed
			seen[n.Value], claims = true, append(claims, n)
			return true
		})
		if err := c.write(append(due, claims...)); err != nil {
			return err
		}
		due = claims
		for i := range due {
			due[i].event = released
		}
	}
	if err := c.write(slices.Concat(due, byEvent[claimed], byEvent[doomed])); err != nil {
		return err
	}
	return c.claimAgain(filling)
}

// hasLeft reports whether a note's row has gone to another shard, where it is noted again.
func (c *Checker) hasLeft(n note) bool {
	owner, err := parseOwner([]byte(n.owner))
	return err == nil && c.Catalog.Ranges.Shard(owner) != n.shard
}

// write changes the entries of some notes.
func (c *Checker) write(notes []note) error {
	for _, batch := range c.batches(notes) {
		parts := make([]txn.Statement, len(batch))
		for i, ch := range batch {
			parts[i] = c.part(ch, ch.statement())
		}
		if _, err := c.Run(parts); err != nil {
			return c.explain(err, notes)
		}
	}
	return nil
}

// statement makes the change.
func (ch *change) statement() txn.Statement {
	if ch.notes[0].subject != nil {
		var entries []map[string]string
		for _, n := range ch.notes {
			entry := map[string]string{"digest": string(n.Digest), "owner": n.owner, "address": n.Digest.address().String()}
			for i, text := range n.subject {
				entry[fmt.Sprint("range", i+1)] = *text
			}
			entries = append(entries, entry)
		}
		return call(ch.shard, "change_ranges", ch.key.ID, strconv.FormatBool(ch.claims()), asJSON(entries))
	}
	digests, owners := ch.arrays()
	switch ch.event {
	case doomed:
		return call(ch.shard, "hold_keys", ch.key.ID, digests, owners)
	case claimed:
		return call(ch.shard, functionOf(ch.key, "claim"), digests, owners)
	}
	return call(ch.shard, functionOf(ch.key, "release"), digests, owners)
}

func (ch *change) arrays() (digests, owners string) {
	var d, o []string
	for _, n := range ch.notes {
		d, o = append(d, string(n.Digest)), append(o, n.owner)
	}
	return arrayOf(d), arrayOf(o)
}

// functionOf names one of those that pg_sluice.make_key_functions gives a key.
func functionOf(k catalog.TableKey, verb string) string {
	return "entries_" + k.ID + "_" + verb
}

// part tells the shard's ledger of entries as if they were rows of the user's table, with their digests as shard keys.
func (c *Checker) part(ch *change, s txn.Statement) txn.Statement {
	var keys shardwire.Keys
	for _, n := range ch.notes {
		keys.Add(shardwire.Keys{Hashes: []uint64{n.Digest.hash()}})
	}
	table := c.Catalog.Roots(ch.key.Table.OID)
	// As locks they go by a table of their own, or a DELETE that asks every shard would seem to have freed them all.
	locks := shardwire.Table(ch.key.Table.OID + 1)
	if ch.claims() {
		s.Access.Seizes = locks
	} else {
		// Like the check of a foreign key, it has to wait for the commit that adds what it looks for.
		s.Access.Removes, s.Access.Refers = locks, table
	}
	s.Access.Writes, s.Access.Keys = table.With(locks), keys
	return s
}

func arrayOf(elements []string) string { return "{" + strings.Join(elements, ",") + "}" }
