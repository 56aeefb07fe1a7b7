// Package globalkey enforces the unique keys of distributed tables that leave out the shard key.
//
// Each value in such a key has an entry: a digest of the value, in a hidden table that is spread by that digest. So equal
// values meet on one shard, where an index rejects the second. Entries change in their rows' own transaction, and so are exact.
//
//  1. Hidden triggers note each value that a row gets or loses, on the row's shard (capture.go).
//  2. When the statement has run, a Checker takes the notes, and deletes and inserts the entries.
//  3. A shard refuses to commit a transaction that still has a note.
//
// The shards' part is catalog/sql/4_global_keys.sql. The package does no I/O of its own.
package globalkey

import (
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Checker ends the statements that may have changed global keys.
type Checker struct {
	Catalog *catalog.Catalog
	// Run runs parts in the statement's transaction, those for one shard in order, and returns the messages of each.
	Run func([]txn.Statement) ([][]byte, error)
	// Building says that the notes are of rows that were there before the key.
	Building bool

	// reserved has the entries that Meet has made ahead of their rows.
	reserved map[Value]note
	// met has the values for which ON CONFLICT was sent to a row. One is a duplicate only if it has changed hands since.
	met map[Value]uint64
}

// note is a value that a row has got, or has given up.
type note struct {
	Value
	// owner is the hash of the row's shard key, as a bigint.
	owner  string
	claims bool
	// shown is nil if the role may not see the value.
	shown []byte
}

// source is a shard that may have more notes. Releasing says that some of those may give values up.
type source struct {
	shard            int
	begun, releasing bool
}

// Check brings the entries up to date with the notes on some shards, or returns the violation of a key.
//
// All values are given up before any is claimed, so the order in which shards changed their rows does
// not matter. Notes come in pages of 256 KiB, of which it holds one for each shard.
func (c *Checker) Check(shards []int) error {
	sources := make([]source, len(shards))
	for i, shard := range shards {
		sources[i] = source{shard: shard, releasing: true}
	}
	var claims []note
	for len(sources) > 0 {
		notes, left, err := c.take(sources)
		if err != nil {
			return err
		}
		var due []note
		for _, n := range notes {
			if n.claims {
				claims = append(claims, n)
			} else {
				due = append(due, n)
			}
		}
		if sources = left; !anyReleasing(sources) {
			due, claims = append(due, claims...), nil
		}
		if err := c.write(c.redeem(due)); err != nil {
			return err
		}
	}
	return c.cancelReserved()
}

func anyReleasing(sources []source) bool {
	return slices.ContainsFunc(sources, func(s source) bool { return s.releasing })
}

// take gets a page from each source that is releasing or, if none is, from all. It also returns the sources that are left.
func (c *Checker) take(sources []source) (notes []note, left []source, err error) {
	var parts []txn.Statement
	waits := anyReleasing(sources)
	for _, s := range sources {
		if waits && !s.releasing {
			left = append(left, s)
		} else {
			parts = append(parts, call(s.shard, "take_key_notes", strconv.FormatBool(s.begun)))
		}
	}
	pages, err := c.Run(parts)
	if err != nil {
		return nil, nil, withoutContext(err)
	}
	for i, messages := range pages {
		page, more, err := c.readPage(messages)
		if err != nil {
			return nil, nil, err
		}
		if notes = append(notes, page...); more {
			left = append(left, source{shard: parts[i].Shard, begun: true, releasing: !page[len(page)-1].claims})
		}
	}
	return notes, left, nil
}

var errMalformed = sqlerr.New(sqlerr.CodeInternal, "a shard's notes of its keys are malformed")

// readPage reads the result of sluice.take_key_notes. If there is more, the page is not empty.
func (c *Checker) readPage(messages []byte) (page []note, more bool, err error) {
	rows, err := pgwire.Rows(messages)
	if err != nil {
		return nil, false, err
	}
	for i, row := range rows {
		if len(row) != 5 {
			return nil, false, errMalformed
		}
		if row[0] == nil && i > 0 && i == len(rows)-1 {
			return page, true, nil
		}
		key, known := c.Catalog.TableKeys()[string(row[0])]
		if !known {
			return nil, false, txn.RestartOutdated()
		}
		page = append(page, note{Value: Value{key, Digest(row[1])}, owner: string(row[2]), claims: string(row[3]) == "t", shown: row[4]})
	}
	return page, false, nil
}

// call returns a part that calls one of the shards' functions. It sees no row of a user's, and so needs no snapshot.
func call(shard int, function string, args ...string) txn.Statement {
	s := catalog.Privileged(function, args...)
	s.Effect = shardwire.Writes
	s.Access = shardwire.Access{Proof: shardwire.Shallow, Blind: true, Traceless: true, NoCode: true}
	return txn.Statement{Statement: s, Shard: shard}
}
