package catalog

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/shardkey"
)

var sizeFunctions = []string{"pg_relation_size", "pg_table_size", "pg_indexes_size", "pg_total_relation_size", "pg_database_size"}

// Sizes is the view sluice.sizes, as a table with a row on each shard. For each size function
// it has a column of that name, with the shard's answers for all that is distributed.
var Sizes = func() *Relation {
	column := func(name, typeName string, oid uint32) Column {
		return Column{Name: name, TypeName: typeName, Type: oid, Base: shardkey.Type{OID: oid, Modifier: -1}}
	}
	r := &Relation{OID: FirstUserOID - 1, Schema: "sluice", Name: "sizes", Kind: Distributed, Columns: []Column{column("shard", "integer", pgtype.Int4OID)}}
	r.Columns[0].Base.OID = 0 // it is no hash's input, so conditions on it name no shard
	for _, name := range sizeFunctions {
		r.Columns = append(r.Columns, column(name, "jsonb", pgtype.JSONBOID))
	}
	r.read()
	return r
}()

// SumsSize reports whether a built-in function gives a size that may have to be summed over the shards.
func (c *Catalog) SumsSize(function string) bool {
	return slices.Contains(sizeFunctions, function) && c.Shards > 1 && slices.ContainsFunc(c.relations, func(r *Relation) bool { return r.Kind == Distributed })
}
