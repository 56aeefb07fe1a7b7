package globalkey

import (
	"maps"
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
)

// ON CONFLICT is left to PostgreSQL: each row goes to the shard of the row that it conflicts with, if there is one.
// To learn that, its values are reserved first: their entries are made and deleted again. That makes other
// writers of them wait, and leaves nothing to clear up, whatever becomes of the rows. An entry that
// exists is not locked, since a DELETE takes the row before the entry. If the row has gone by the time that the
// new one arrives, pg_sluice.note rejects that as misplaced.

// Value is a value of a global key.
type Value struct {
	Key    catalog.TableKey
	Digest Digest
}

// Proposed is a row of an INSERT.
type Proposed struct {
	// Owner is the hash of its shard key.
	Owner uint64
	// Values are those that it has in the keys that ON CONFLICT watches.
	Values []Value
}

// Meeting says where proposed rows go.
type Meeting struct {
	// Owners has for each the hash of the shard key under which it may conflict, or else its own.
	Owners []uint64
	// Stored says that some row meets one that is stored, and Chained that some follows an earlier one of these to another key.
	Stored, Chained bool
	// Repeated says that two of them have the same value.
	Repeated bool
	// others has the entries met that other transactions can change.
	others []sighting
}

type sighting struct {
	Value
	Entry
}

// Meet reserves the values that no row has, and finds the owners of the others. Rekeys says that the statement may give stored rows other values.
func (c *Checker) Meet(rows []Proposed, rekeys bool) (m Meeting, err error) {
	wanted := map[Value]bool{}
	var notes []note
	for _, row := range rows {
		for _, v := range row.Values {
			if m.Repeated = m.Repeated || wanted[v]; !wanted[v] {
				wanted[v], notes = true, append(notes, note{Value: v, owner: formatOwner(row.Owner), event: claimed})
			}
		}
	}
	stored, err := c.insertMissing(notes, false)
	if err != nil {
		return m, err
	}
	added := map[Value]Entry{}
	for _, row := range rows {
		owner, exists := firstOwner(stored, row.Values)
		if !exists {
			owner, exists = firstOwner(added, row.Values)
			m.Chained = m.Chained || exists && owner != row.Owner
		}
		if !exists {
			owner = row.Owner
			for _, v := range row.Values {
				added[v] = Entry{Owner: owner}
			}
		}
		m.Owners = append(m.Owners, owner)
	}
	for v, entry := range stored {
		if entry.version != "" {
			m.others = append(m.others, sighting{v, entry})
		}
	}
	if m.Stored = len(stored) > 0; !rekeys || len(rows) == 1 {
		c.met, c.raced = stored, false
	}
	return m, nil
}

// Outdated reports whether another transaction has changed an entry since the Meeting, and so may have taken the row in
// conflict away. A duplicate that the upsert has met then proves nothing. Read runs parts on the latest commits.
func (m Meeting) Outdated(cat *catalog.Catalog, read func([]txn.Statement) ([][]byte, error)) (bool, error) {
	digests := map[place][]Digest{}
	for _, s := range m.others {
		at := place{shard: cat.Ranges.Shard(s.Digest.hash()), key: s.Key}
		digests[at] = append(digests[at], s.Digest)
	}
	places := slices.Collect(maps.Keys(digests))
	if places == nil {
		return false, nil
	}
	parts := make([]txn.Statement, len(places))
	for i, at := range places {
		parts[i] = Find(cat, at.key, digests[at]...)
		parts[i].Joined = i > 0
	}
	answers, err := read(parts)
	now := map[Value]Entry{}
	for i := 0; i < len(answers) && err == nil; i++ {
		err = readEntries(answers[i], places[i].key, now)
	}
	return slices.ContainsFunc(m.others, func(s sighting) bool { return now[s.Value] != s.Entry }), err
}

func firstOwner(entries map[Value]Entry, values []Value) (uint64, bool) {
	for _, v := range values {
		if entry, ok := entries[v]; ok {
			return entry.Owner, true
		}
	}
	return 0, false
}

// insertMissing makes the entries that do not exist, and returns the others. Unless they are kept, it only reserves them.
func (c *Checker) insertMissing(notes []note, kept bool) (map[Value]Entry, error) {
	stored := map[Value]Entry{}
	for _, batch := range c.batches(notes) {
		parts := make([]txn.Statement, len(batch))
		for i, ch := range batch {
			digests, owners := ch.arrays()
			parts[i] = c.part(ch, call(ch.shard, "reserve_keys", ch.key.ID, digests, owners, strconv.FormatBool(kept)))
			parts[i].Access.Refers = c.Catalog.Roots(ch.key.Table.OID)
		}
		answers, err := c.Run(parts)
		if err != nil {
			return nil, withoutContext(err)
		}
		for i, messages := range answers {
			if err := readEntries(messages, batch[i].key, stored); err != nil {
				return nil, err
			}
		}
	}
	return stored, nil
}

// readEntries reads rows of a digest, its owner and its version.
func readEntries(messages []byte, k catalog.TableKey, into map[Value]Entry) error {
	rows, err := pgwire.Rows(messages)
	for _, row := range rows {
		if len(row) != 3 {
			return errMalformed
		}
		owner, err := parseOwner(row[1])
		if err != nil {
			return err
		}
		into[Value{k, Digest(row[0])}] = Entry{true, owner, string(row[2])}
	}
	return err
}
