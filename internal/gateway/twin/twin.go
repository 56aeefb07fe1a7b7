// Package twin moves a table's rows to where a new placement puts them, while the table stays in use.
//
//  1. Each shard gets a twin: a hidden, empty table whose files could be the table's. So does each of its future global keys.
//     From then on, hidden triggers log the table's changes.
//  2. Each shard's rows are copied to the twins, at a snapshot that also clears its log. The twins are then indexed.
//  3. The logs are applied until little is left.
//  4. The transaction that changes the placement locks the table, applies the rest, and swaps the files.
//
// A twin is a multiset of rows, and a change removes one and adds one. Whatever a shard's log removes, that shard has added
// before. So shards need no common order or snapshot, and a table needs no key.
//
// The shards' part is catalog/sql/5_twins.sql, and package ddl has the transactions. This package does no I/O of its own.
package twin

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/globalkey"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// Move is that of one table with rows of its own.
type Move struct {
	// Table is as it will be.
	Table *catalog.Relation
	// sources is how many shards, from 0 on, have its rows now.
	sources, shards int
	// twins has the name of the table's, and then those of its keys'.
	twins []string
	keys  []catalog.TableKey
	// lines is SQL for an array with a text for each twin that a row is in: the twin's position, its shard, and the row there.
	lines string
}

const everyShard = -1

// Plan returns the move of a table that a later catalog places differently.
func Plan(old *catalog.Relation, after *catalog.Catalog) (*Move, error) {
	r := after.RelationByOID(old.OID)
	m := &Move{Table: r, sources: 1, shards: after.Shards, twins: []string{fmt.Sprintf("twin_%016x", rand.Uint64())}}
	if old.Kind == catalog.Distributed {
		m.sources = m.shards
	}
	var values []string
	for _, c := range r.Columns {
		values = append(values, after.Exactly("stored."+sqltext.Quote(c.Name), c.Type))
	}
	lines := []string{line(0, destination(r), "concat(ROW("+strings.Join(values, ", ")+"))")}
	for _, listed := range r.GlobalKeys {
		k := after.TableKeys()[listed.ID]
		if k.GlobalKey == nil || m.HasKey(k.ID) {
			continue
		}
		shard, entry, err := globalkey.EntryOf(k, "stored")
		if err != nil {
			return nil, err
		}
		lines = append(lines, line(len(m.twins), shard, entry))
		m.keys, m.twins = append(m.keys, k), append(m.twins, m.keyTwin(k.ID))
	}
	m.lines = "array_remove(ARRAY[" + strings.Join(lines, ", ") + "], NULL)"
	return m, nil
}

func destination(r *catalog.Relation) string {
	switch r.Kind {
	case catalog.Distributed:
		return "sluice.shard_of(" + r.KeyColumn().Base.Hashable("stored."+sqltext.Quote(r.KeyColumn().Name)) + ")"
	case catalog.Reference:
		return strconv.Itoa(everyShard)
	default:
		return "0"
	}
}

// line is NULL if the row is.
func line(twin int, shard, row string) string {
	return fmt.Sprintf(`concat('%d ', %s, ' ') || (%s) COLLATE "C"`, twin, shard, row)
}

func (m *Move) keyTwin(id string) string { return m.twins[0] + "_" + id }

// HasKey reports whether m makes the entries of a global key.
func (m *Move) HasKey(id string) bool {
	return slices.ContainsFunc(m.keys, func(k catalog.TableKey) bool { return k.ID == id })
}

// Same reports whether two moves fill their twins alike.
func (m *Move) Same(other *Move) bool {
	return m.Table.OID == other.Table.OID && m.sources == other.sources && m.shards == other.shards && m.lines == other.lines &&
		slices.EqualFunc(m.keys, other.keys, func(a, b catalog.TableKey) bool { return a.ID == b.ID })
}

// Make returns the statements that make the twins, on shard 0 and on the others.
func (m *Move) Make() (onFirst, onOthers shardwire.Statement) {
	columns := map[string]string{}
	for _, k := range m.keys {
		columns[k.ID] = globalkey.EntryColumns(k)
	}
	on := func(source bool) shardwire.Statement {
		return catalog.Privileged("make_twins", m.Table.QualifiedName(), fmt.Sprint(m.Table.OID), m.twins[0], asJSON(columns), strconv.FormatBool(source))
	}
	return on(true), on(m.sources > 1)
}

// SwapRows returns the statement that gives the table its twin's files.
func (m *Move) SwapRows() shardwire.Statement { return catalog.Privileged("swap_twin", m.twins[0]) }

// SwapEntries does so for a key, once that has its table of entries.
func (m *Move) SwapEntries(id string) shardwire.Statement {
	return catalog.Privileged("swap_twin", m.keyTwin(id))
}

// Drop returns the statement that drops a table's twins and stops its log, whichever move has made them.
func Drop(table uint32) shardwire.Statement {
	return catalog.Privileged("drop_twins", fmt.Sprint(table))
}

// Exist returns the statement that tells whether there are any.
func Exist(table uint32) shardwire.Statement {
	return catalog.Privileged("has_twins", fmt.Sprint(table))
}

func asJSON[T []string | map[string]string](value T) string {
	text, _ := json.Marshal(value) // cannot fail for these types
	return string(text)
}
