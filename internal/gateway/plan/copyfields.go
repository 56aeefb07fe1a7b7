package plan

import (
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
)

// Fields returns the table that the statement names under a catalog, and the columns that its input fills there, each with its EncodedAs.
func (in *CopyIn) Fields(cat *catalog.Catalog) (table uint32, fields []Column) {
	r := cat.Relation(in.path, in.tree.Relation.Schemaname, in.tree.Relation.Relname)
	if r == nil {
		return 0, nil
	}
	for _, name := range (source{catalog: cat, path: in.path}).copiedColumns(in.tree) {
		field := Column{Name: name}
		if i := r.ColumnIndex(name); i >= 0 {
			field.Type = EncodedAs(cat, r.Columns[i].Type)
		}
		fields = append(fields, field)
	}
	return r.OID, fields
}

// EncodedAs returns one type for all those whose values a client encodes alike.
func EncodedAs(cat *catalog.Catalog, oid uint32) uint32 {
	switch oid = cat.BaseType(oid); oid {
	case pgtype.VarcharOID, pgtype.BPCharOID, pgtype.NameOID, pgtype.JSONOID:
		return pgtype.TextOID
	case pgtype.CIDROID:
		return pgtype.InetOID
	case pgtype.BitOID:
		return pgtype.VarbitOID
	}
	if t := cat.TypeByOID(oid); t != nil && t.Kind == catalog.Enum {
		return pgtype.TextOID
	}
	return oid
}
