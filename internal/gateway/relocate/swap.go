package relocate

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/handover"
	"github.com/sluicedb/sluice/internal/gateway/span"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// All rows have left before any arrives, so no shard's index sees that two have swapped their values.

// ownKeys returns the unique keys that shards check themselves after each row, and whose values can be spelled.
func ownKeys(r *catalog.Relation) []catalog.Unique {
	return slices.DeleteFunc(slices.Clone(r.Unique), func(u catalog.Unique) bool { return !u.Exact && u.Entry == "" || r.GlobalKey(u.Name) != nil })
}

// maxText is how many characters of a value serve to order it.
const maxText = 48

// uniqueSpelling returns SQL for a row r's values in those, as a word for each.
func uniqueSpelling(r *catalog.Relation) string {
	var words []string
	for _, u := range ownKeys(r) {
		var columns []string
		for _, name := range u.Columns {
			columns = append(columns, "(r)."+sqltext.Quote(name))
		}
		entry := cmp.Or(u.Entry, fmt.Sprintf("CASE WHEN num_nulls(%s) = 0 THEN sha256(convert_to(concat(ROW(%[1]s)), 'UTF8')) END", strings.Join(columns, ", ")))
		word := "encode(" + entry + ", 'hex')"
		if u.Entry == "" {
			word += fmt.Sprintf(", ':', encode(convert_to(left(concat(ROW(%s)), %d), 'UTF8'), 'hex')", strings.Join(columns, ", "), maxText)
		}
		words = append(words, word)
	}
	return strings.Join(words, ", ' ', ")
}

// value is a row's in one key. Its hash is zero if it conflicts with none.
type value struct {
	hash  uint64
	spans []span.Span
	// text is how it begins, if it is of plain columns.
	text string
}

// readValues takes the words of uniqueSpelling.
func readValues(words []byte) (all []value) {
	if len(words) == 0 {
		return nil
	}
	for word := range bytes.SplitSeq(words, []byte(" ")) {
		word, text, _ := bytes.Cut(word, []byte(":"))
		text, _ = hex.AppendDecode(nil, text)
		v := value{text: string(text)}
		if entry, _ := hex.AppendDecode(nil, word); len(entry) >= sha256.Size { // a shard has encoded it
			v.hash = binary.BigEndian.Uint64(entry)
			for rest, ok := entry[sha256.Size:], true; ok && len(rest) > 0; {
				var s span.Span
				s, rest, ok = span.Cut(rest[1:], rest[0] != 0)
				v.spans = append(v.spans, s)
			}
		}
		all = append(all, v)
	}
	return all
}

// maxHandovers bounds the pairs of rows that are followed. Under two ranges, each row may overlap all others.
const maxHandovers = 4 << 20

// checkSwaps takes each shard's rows in their order.
func (c Carrier) checkSwaps(rows []row) error {
	for _, table := range tablesOf(rows) {
		if err := checkUnspelled(table, rows); err != nil {
			return err
		}
		values, pairs := handover.Values[int]{Published: table.Published, Unordered: c.Follows}, 0
		each := func(list func(row) []value, do func(value, handover.Turn, int)) {
			for i, r := range rows {
				for key, v := range list(r) {
					if r.table == table && !r.isNew() && v.hash != 0 && pairs < maxHandovers {
						v.hash += uint64(key)
						do(v, handover.Turn{Shard: uint32(c.Catalog.Ranges.Shard(r.from)), At: uint32(i)}, key)
					}
				}
			}
		}
		each(func(r row) []value { return r.frees }, func(v value, by handover.Turn, _ int) { values.Free(v.hash, by, v.spans...) })
		each(func(r row) []value { return r.takes }, func(v value, by handover.Turn, key int) {
			pairs += values.Take(v.hash, by, handover.Label[int]{Key: key, Text: v.text}, v.spans...)
		})
		if pairs >= maxHandovers {
			e := sqlerr.New(sqlerr.CodeLimit, "too many rows of %s that change shards take values or ranges from each other", table.Name)
			e.Hint = "Change fewer rows at a time."
			return e
		}
		if label, stuck := values.Stuck(); stuck {
			name := ownKeys(table)[label.Key].Name
			e := sqlerr.New("23505", `duplicate key value violates unique constraint "%s"`, name)
			if ownKeys(table)[label.Key].Excludes {
				e = sqlerr.New("23P01", `conflicting key value violates exclusion constraint "%s"`, name)
			}
			e.SchemaName, e.TableName, e.ConstraintName = table.Schema, table.Name, name
			return e
		}
	}
	return nil
}

// checkUnspelled covers the keys that ownKeys leaves out, since they have users' functions or types. Each has the
// shard key among its parts, so rows can swap their values only if their shard keys go round in a circle. That is refused.
func checkUnspelled(table *catalog.Relation, rows []row) error {
	i := slices.IndexFunc(table.Unique, func(u catalog.Unique) bool {
		mayDefer := table.Deferrable && (u.Excludes || len(u.Uses) == len(u.Columns))
		return !u.Exact && u.Entry == "" && !mayDefer && table.GlobalKey(u.Name) == nil
	})
	if i < 0 || !slices.ContainsFunc(rows, func(r row) bool { return r.table == table && !r.stays() }) {
		return nil
	}
	// Here a turn stands for all rows with one shard key.
	keys, turns := handover.Values[int]{Unordered: true}, map[uint64]handover.Turn{}
	for _, r := range rows {
		if _, known := turns[r.from]; r.table == table && !known {
			turns[r.from] = handover.Turn{At: uint32(len(turns))}
			keys.Free(r.from, turns[r.from])
		}
	}
	for _, r := range rows {
		if r.table == table {
			keys.Take(r.to, turns[r.from], handover.Label[int]{})
		}
	}
	if _, stuck := keys.Stuck(); stuck {
		return sqlerr.Unsupported("Move them by way of another shard key, in several statements.",
			"rows of %s cannot swap their shard keys across shards, since their values in %s cannot be compared", table.Name, table.Unique[i].Name)
	}
	return nil
}
