package relocate

import (
	"encoding/binary"
	"encoding/json"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// arrival returns the parts that store rows on their new shard.
func (c Carrier) arrival(shard int, rows []row) (parts []txn.Statement, err error) {
	var keys shardwire.Keys
	lines := map[*catalog.Relation][]string{}
	for _, r := range rows {
		keys.Add(shardwire.Keys{Hashes: []uint64{r.to}})
		lines[r.table] = append(lines[r.table], r.text)
	}
	var names []string
	var writes, refers shardwire.Tables
	for i, table := range tablesOf(rows) {
		offer, err := c.offer(shard, i+1, table, lines[table])
		if err != nil {
			return nil, err
		}
		parts, names = append(parts, part(shard, offer)), append(names, table.QualifiedName())
		writes.Add(c.Catalog.Roots(table.OID))
		for _, k := range table.ForeignKeys {
			refers.Add(c.Catalog.Roots(k.Parent))
		}
	}
	store := part(shard, catalog.Privileged("store_evicted", string(asJSON(names))))
	store.Access.Keys, store.Access.Writes, store.Access.Seizes, store.Access.Refers = keys, writes, writes, refers
	store.Access.Waits = shardwire.Nests
	return append(parts, store), nil
}

// offer returns the statement that reads a table's rows from their texts.
func (c Carrier) offer(shard, number int, table *catalog.Relation, lines []string) (shardwire.Statement, error) {
	step, err := plan.OfferRows(c.Catalog, c.rowType(table))
	if err != nil {
		return shardwire.Statement{}, err
	}
	s := shardwire.Statement{SQL: step.SQL, Options: shardwire.Privileged}
	given := [][]byte{[]byte(strconv.Itoa(number)), asJSON(lines)}
	args := step.Args[:len(step.Args)-1] // the node adds the token
	s.Bind = binary.BigEndian.AppendUint16(pgwire.AppendFormats(nil, nil), uint16(len(args)))
	for _, arg := range args {
		var value []byte // a Sample is NULL
		if arg.Source == physical.FromClient {
			value = given[arg.Index]
		}
		s.Bind, s.ParamTypes = pgwire.AppendValue(s.Bind, value), append(s.ParamTypes, c.Catalog.TypeOn(shard, arg.Type))
	}
	s.Bind = pgwire.AppendFormats(s.Bind, nil)
	return s, nil
}

func asJSON(texts []string) []byte {
	encoded, _ := json.Marshal(texts) // cannot fail for this type
	return encoded
}
