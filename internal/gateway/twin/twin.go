// Package twin moves a table's rows to where a new placement puts them, while the table stays in use.
//
//  1. Each shard gets a twin: a hidden, empty table whose files could be the table's. So does each of its future global keys.
//     From then on, hidden triggers log the table's changes.
//  2. Each shard's rows are copied to the twins in the order of their places, a piece at a time. A piece's snapshot
//     also clears the log of what it shows in those places. The twins are then indexed.
//  3. The logs are applied until little is left. The twins must then hold what the table does, apart from its log.
//  4. The transaction that changes the placement locks the table, applies the rest, and swaps the files.
//
// A twin is a multiset of rows. Whatever a log removes from a place, that place has added before. So neither shards
// nor pieces need a common order or snapshot, and a table needs no key.
//
// How far a move has got is stored on the shards, by the transaction that gets it there. So after a failure, or a commit
// whose outcome is unknown, the same Step is simply taken again.
//
// The shards' part is in catalog/sql/5_twins.sql and 5_twin_rows.sql, and package ddl has the transactions. This package does no I/O of its own.
package twin

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/globalkey"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// Move is that of one table with rows of its own.
type Move struct {
	// Table is as it will be, and From as it is.
	Table, From *catalog.Relation
	// sources is how many shards, from 0 on, have its rows now.
	sources, shards int
	ranges          *shardkey.Ranges
	// twins has the name of the table's, and then those of its keys'.
	twins []string
	keys  []catalog.TableKey
	// spelling is SQL for the text of a row called stored. Line is the same with further fields
	// in front: the canonical text of its new shard key, and each key's globalkey.EntryFields.
	spelling, line string
	// path is the client's search path, and functions are those from which the keys' entries are computed.
	path      string
	functions []*catalog.Function
	brake     brake
	balance   *balance
}

// Plan returns the move of a table that a later catalog places differently.
func Plan(old *catalog.Relation, after *catalog.Catalog, path catalog.Path) (*Move, error) {
	r := after.RelationByOID(old.OID)
	m := &Move{Table: r, From: old, sources: 1, shards: after.Shards, ranges: after.Ranges, path: path.Setting(), twins: []string{fmt.Sprintf("twin_%016x", rand.Uint64())}}
	if old.Kind == catalog.Distributed {
		m.sources = m.shards
	}
	front := []string{"NULL"}
	if r.Kind == catalog.Distributed {
		front[0] = "sluice.key_text(" + r.KeyColumn().Base.Hashable("stored."+sqltext.Quote(r.KeyColumn().Name)) + ")"
	}
	for _, listed := range r.GlobalKeys {
		k := after.TableKeys()[listed.ID]
		if k.GlobalKey == nil || m.HasKey(k.ID) {
			continue
		}
		value, ranges, err := globalkey.EntryFields(k, "stored")
		if err != nil {
			return nil, err
		}
		front, m.keys, m.twins = append(front, value, ranges), append(m.keys, k), append(m.twins, m.keyTwin(k.ID))
		m.functions = append(m.functions, after.KeyFunctions(k.GlobalKey)...)
	}
	var values []string
	for _, c := range r.Columns {
		values = append(values, after.Exactly("stored."+sqltext.Quote(c.Name), c.Type))
	}
	m.spelling, m.line = textOf(values...), textOf(append(front, values...)...)
	return m, nil
}

func textOf(fields ...string) string {
	return "pg_catalog.concat(ROW(" + strings.Join(fields, ", ") + "))"
}

func (m *Move) keyTwin(id string) string { return m.twins[0] + "_" + id }

// HasKey reports whether m makes the entries of a global key.
func (m *Move) HasKey(id string) bool {
	return slices.ContainsFunc(m.keys, func(k catalog.TableKey) bool { return k.ID == id })
}

// Fits reports whether a catalog has the table as it was when m was planned.
func (m *Move) Fits(cat *catalog.Catalog) bool {
	now := cat.RelationByOID(m.From.OID)
	return now != nil && now.Fingerprint == m.From.Fingerprint && cat.Shards == m.shards
}

// Same reports whether two moves fill their twins alike.
func (m *Move) Same(other *Move) bool {
	return m.Table.OID == other.Table.OID && m.Table.Kind == other.Table.Kind && m.sources == other.sources && m.shards == other.shards && m.line == other.line &&
		slices.EqualFunc(m.keys, other.keys, func(a, b catalog.TableKey) bool { return a.ID == b.ID }) && slices.EqualFunc(m.functions, other.functions, (*catalog.Function).ComputesAs)
}

// Make returns the statement that makes the twins on a shard.
func (m *Move) Make() shardwire.Statement {
	columns := map[string]string{}
	for _, k := range m.keys {
		columns[k.ID] = globalkey.EntryColumns(k)
	}
	described, _ := json.Marshal(columns) // cannot fail for this type
	return catalog.Privileged("make_twins", m.Table.QualifiedName(), fmt.Sprint(m.Table.OID), m.twins[0], string(described))
}

// StartLog returns what a shard must commit before its rows are copied, unless the table stays locked. It keeps the table's writers there out.
func (m *Move) StartLog(shard int) []txn.Statement {
	if shard >= m.sources {
		return nil
	}
	return calls([]int{shard}, catalog.Privileged("start_log", m.twins[0]))
}

// SwapRows returns the statement that gives the table its twin's files.
func (m *Move) SwapRows() shardwire.Statement { return m.swap(m.twins[0]) }

// SwapEntries does so for a key, once that has its table of entries.
func (m *Move) SwapEntries(id string) shardwire.Statement { return m.swap(m.keyTwin(id)) }

func (m *Move) swap(twin string) shardwire.Statement {
	return catalog.Privileged("swap_twin", twin, fmt.Sprint(m.sources))
}

// Drop returns the statement that drops a table's twins and stops its log, whichever move has made them.
func Drop(table uint32) shardwire.Statement {
	return catalog.Privileged("drop_twins", fmt.Sprint(table))
}

// Exist returns the statement that tells whether there are any.
func Exist(table uint32) shardwire.Statement {
	return catalog.Privileged("has_twins", fmt.Sprint(table))
}
