package relocate

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/handover"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// All rows have left before any arrives, so no shard's index sees that two have swapped their values.

// ownKeys returns the unique keys that shards check themselves after each row, and whose values can be spelled.
func ownKeys(r *catalog.Relation) []catalog.Unique {
	return slices.DeleteFunc(slices.Clone(r.Unique), func(u catalog.Unique) bool { return !u.Exact && u.Entry == "" || r.GlobalKey(u.Name) != nil })
}

// uniqueSpelling returns SQL for a row r's values in those, as a word for each.
func (c Carrier) uniqueSpelling(r *catalog.Relation) string {
	var words []string
	for _, u := range ownKeys(r) {
		var columns []string
		for _, name := range u.Columns {
			columns = append(columns, "(r)."+sqltext.Quote(name))
		}
		entry := cmp.Or(u.Entry, fmt.Sprintf("CASE WHEN num_nulls(%s) = 0 THEN concat(ROW(%[1]s)) END", strings.Join(columns, ", ")))
		words = append(words, "encode(sha256(convert_to("+entry+", 'UTF8')), 'hex')")
	}
	if c.Follows {
		return ""
	}
	return strings.Join(words, ", ' ', ")
}

var seed = maphash.MakeSeed()

func hashes(words []byte) (all []uint64) {
	if len(words) == 0 {
		return nil
	}
	for word := range bytes.SplitSeq(words, []byte(" ")) {
		if all = append(all, 0); len(word) > 0 {
			all[len(all)-1] = maphash.Bytes(seed, word)
		}
	}
	return all
}

// checkSwaps takes each shard's rows in their order.
func (c Carrier) checkSwaps(rows []row) error {
	for _, table := range tablesOf(rows) {
		values := handover.Values[int]{Published: table.Published}
		each := func(list func(row) []uint64, do func(uint64, handover.Turn, int)) {
			for i, r := range rows {
				for key, hash := range list(r) {
					if r.table == table && hash != 0 {
						do(hash+uint64(key), handover.Turn{Shard: uint32(c.Catalog.Ranges.Shard(r.from)), At: uint32(i)}, key)
					}
				}
			}
		}
		each(func(r row) []uint64 { return r.frees }, func(hash uint64, by handover.Turn, _ int) { values.Free(hash, by) })
		each(func(r row) []uint64 { return r.takes }, func(hash uint64, by handover.Turn, key int) { values.Take(hash, by, key) })
		if key, stuck := values.Stuck(); stuck {
			name := ownKeys(table)[key].Name
			e := sqlerr.New("23505", `duplicate key value violates unique constraint "%s"`, name)
			if ownKeys(table)[key].Excludes {
				e = sqlerr.New("23P01", `conflicting key value violates exclusion constraint "%s"`, name)
			}
			e.SchemaName, e.TableName, e.ConstraintName = table.Schema, table.Name, name
			return e
		}
	}
	return nil
}
