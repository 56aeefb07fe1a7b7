// Package globalkey enforces the constraints that no shard can check alone: unique keys and exclusion
// constraints that leave out the shard key, and foreign keys whose rows may be on other shards than their parents.
//
// Each value in a unique key has an entry: a digest of the value, in a hidden table that is spread by that digest. So equal
// values meet on one shard, where an index rejects the second. Entries change in their rows' own transaction, and so are exact.
//
//  1. Hidden triggers note each value that a row gets or loses, on the row's shard (capture.go, references.go).
//     For a deferred constraint they do so when PostgreSQL would check it.
//  2. When the statement has run, a Checker takes the notes. It deletes and inserts
//     the entries (entries.go), if the rows could have changed one after another (handover.go).
//     It runs the checks and actions of foreign keys (enforce.go) in PostgreSQL's order (agenda.go, overtaken.go).
//  3. A shard refuses to commit a transaction that still has a note.
//
// Entries also tell where a row is (lookup.go, upsert.go).
//
// The shards' part is catalog/sql/4_global_keys.sql and 4_references.sql. The package does no I/O of its own.
package globalkey

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/relocate"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// MaxHeld is how many bytes of notes a statement may have to keep for the actions of foreign keys, and again for unique values that change hands.
const MaxHeld = 64 << 20

// Checker ends the statements that may have changed such keys.
type Checker struct {
	Catalog *catalog.Catalog
	// Run runs parts in the statement's transaction, those for one shard in order, and returns the messages of each.
	Run func([]txn.Statement) ([][]byte, error)
	// Plan returns the Effect and Access of a write, but for its keys. Only actions need it.
	Plan func(sql string) (shardwire.Statement, error)
	// Written returns the shards that actions have written on since it was last called.
	Written func() []int
	// Targets, if known, are the statement's own writes, in PostgreSQL's order.
	Targets []catalog.Change
	// Stepped says that they are the steps of one write, and that shards have noted which of them changed each row.
	Stepped bool
	// Carrier is for the actions that change shard keys.
	Carrier relocate.Carrier
	// Strays, unless nil, reports whether a shard may have rows that a split has given to another.
	Strays func(shard int) bool
	// Building says that the notes are of rows that were there before the key.
	Building bool
	// Taken has the messages of the parts of TakeNotes that have gone with the statement, by shard.
	Taken map[int][]byte
	// Notices gets those that the triggers of actions raise.
	Notices []byte

	// sources are the shards whose notes are being checked.
	sources []int
	// met has the values for which ON CONFLICT was sent to a row, and raced says that one was stored all the same.
	met   map[Value]Entry
	raced bool
}

// event is what a note tells. Shards give notes in this order, and know the numbers from claimed on.
type event int

const (
	// A row has given up a value of a global key, had one for a while, or got one.
	released event = iota - 1
	passed
	claimed
	// A parent has been deleted, or given other values, under an action that changes its children.
	deleted
	updated
	// A parent has lost its values under RESTRICT, or under NO ACTION.
	restricted
	lost
	// A child has got values.
	refers
	// A row has given up a value of a deferrable key, which is released only when that is checked.
	doomed
	// A parent of a catalog.Link has been deleted.
	unlinked
	// A cascade within a shard has deleted a child.
	removed
)

type note struct {
	event event
	// Value is set for a global key, and else crossing.
	Value
	crossing *catalog.Crossing
	// owner is the hash of the row's shard key, as a bigint. For a foreign key, shards give the step in its place.
	owner string
	// shown is nil if the role may not see the value.
	shown []byte
	// subject has a foreign key's values, or an exclusion constraint's ranges.
	subject subject
	// turn orders the rows of its shard, among the notes of global keys or among those of foreign keys.
	shard int
	turn  int64
	// step is the one that has changed the row of a foreign key, from 1 on; see Checker.Stepped.
	step int
	// child is set for a check that must count a deleted one.
	child *removal
	// twin, if set, is another key's note of the same parent, by whose values the row is ordered.
	twin *note
}

func (n note) size() int {
	size := 200 + len(n.shown)
	for _, text := range n.subject {
		if text != nil {
			size += len(*text)
		}
	}
	return size
}

// source is a shard that may have more notes, none of them with an earlier event than next.
type source struct {
	shard int
	begun bool
	next  event
}

// Check deals with the notes on some shards and with all that they set off, or returns the violation of a key.
func (c *Checker) Check(shards []int) error {
	a := agenda{Checker: c}
	if err := a.collect(shards, c.statementOrigin()); err != nil {
		return err
	}
	return a.run()
}

// collect takes the notes that an origin has left.
//
// It goes event by event. Notes come in pages of 256 KiB, of which it holds one for each shard. Actions wait until the last
// page has come: new values must replace old ones all at once, and the actions' triggers must not find the shards' cursors open.
func (a *agenda) collect(shards []int, o *origin) error {
	sources := make([]source, len(shards))
	for i, shard := range shards {
		sources[i].shard = shard
	}
	a.sources = shards
	var held, kept []note
	var values handovers
	byAction := len(o.starts[0].path) > 1
	values.Unordered = byAction // an action changes children in no order of their parents'
	a.removals.begin(o)
	for len(sources) > 0 {
		notes, left, err := a.take(sources)
		if err != nil {
			return err
		}
		var entries, references []note
		sources = left
		held = slices.DeleteFunc(append(held, notes...), func(n note) bool {
			switch {
			case n.event > earliest(sources):
				return false
			case n.crossing == nil:
				entries = append(entries, n)
			default:
				references = append(references, n)
			}
			return true
		})
		if err := values.add(entries); err != nil {
			return err
		}
		if references, err = a.matchRemovals(references, o, len(a.tasks)+len(kept) > 0); err != nil {
			return err
		}
		if references, err = a.admit(entries, references, byAction || kept != nil); err != nil {
			return err
		}
		kept = append(kept, references...)
	}
	if v, stuck := values.Stuck(); stuck {
		n := note{Value: Value{Key: v.Key}}
		if v.Text != "" {
			n.shown = []byte(v.Text)
		}
		return a.violation(n, "")
	}
	kept, o.checks = append(kept, o.checks...), nil
	o.timed = !slices.ContainsFunc(kept, func(n note) bool { return n.shard != kept[0].shard })
	a.add(kept, o)
	return a.matchWaiting()
}

// earliest returns the first event that any of the sources may yet give.
func earliest(sources []source) event {
	first := removed
	for _, s := range sources {
		first = min(first, s.next)
	}
	return first
}

// take gets a page from each source that may have the earliest event. It also returns the sources that are left.
func (c *Checker) take(sources []source) (notes []note, left []source, err error) {
	var parts []txn.Statement
	var shards []int
	for _, s := range sources {
		if s.next > earliest(sources) {
			left = append(left, s)
			continue
		}
		if _, taken := c.Taken[s.shard]; !taken {
			parts = append(parts, takeNotes(s.shard, s.begun))
		}
		shards = append(shards, s.shard)
	}
	var pages [][]byte
	if parts != nil {
		if pages, err = c.Run(parts); err != nil {
			return nil, nil, withoutContext(err)
		}
	}
	for _, shard := range shards {
		messages, taken := c.Taken[shard]
		if delete(c.Taken, shard); !taken {
			messages, pages = pages[0], pages[1:]
		}
		page, more, err := c.readPage(shard, messages)
		if err != nil {
			return nil, nil, err
		}
		if notes = append(notes, page...); more {
			left = append(left, source{shard: shard, begun: true, next: page[len(page)-1].event})
		}
	}
	return notes, left, nil
}

// TakeNotes returns the part that asks a shard for its first notes, which can follow a write in its batch.
func TakeNotes(shard int) txn.Statement { return takeNotes(shard, false) }

func takeNotes(shard int, begun bool) txn.Statement {
	return call(shard, "take_key_notes", strconv.FormatBool(begun))
}

var errMalformed = sqlerr.New(sqlerr.CodeInternal, "a shard's notes of its keys are malformed")

// readPage reads the result of sluice.take_key_notes. If there is more, the page is not empty.
func (c *Checker) readPage(shard int, messages []byte) (page []note, more bool, err error) {
	rows, err := pgwire.Rows(messages)
	if err != nil {
		return nil, false, err
	}
	for i, row := range rows {
		if len(row) != 7 {
			return nil, false, errMalformed
		}
		if row[0] == nil && i > 0 && i == len(rows)-1 {
			return page, true, nil
		}
		n := note{Value: Value{c.Catalog.TableKeys()[string(row[0])], Digest(row[1])}, crossing: c.Catalog.Crossings()[string(row[0])], owner: string(row[2])}
		if n.Key.GlobalKey == nil && n.crossing == nil {
			return nil, false, txn.RestartOutdated()
		}
		number, err := strconv.Atoi(string(row[3]))
		if err != nil || row[5] != nil && json.Unmarshal(row[5], &n.subject) != nil {
			return nil, false, errMalformed
		}
		if n.turn, err = strconv.ParseInt(string(row[6]), 10, 64); err != nil {
			return nil, false, errMalformed
		}
		n.event, n.shown, n.shard = event(number), bytes.Clone(row[4]), shard
		if n.crossing != nil && c.Stepped {
			n.step, _ = strconv.Atoi(n.owner) // NULL outside the steps
		}
		page = append(page, n)
	}
	return page, false, nil
}

// plainAccess is that of a statement that runs no code, and keeps away from strays.
func plainAccess() shardwire.Access {
	return shardwire.Access{Proof: shardwire.Shallow, Code: shardwire.NoCode, Care: shardwire.Traceless | shardwire.Sifted}
}

// call returns a part that calls one of the shards' functions. It sees no row of a user's, and so needs no snapshot.
func call(shard int, function string, args ...string) txn.Statement {
	s := catalog.Privileged(function, args...)
	s.Effect, s.Access = shardwire.Writes, plainAccess()
	s.Access.Sight = shardwire.Blind
	return txn.Statement{Statement: s, Shard: shard, Joined: true}
}
