package plan

import (
	_ "embed"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// builtinTypeList has the OID and name of each of PostgreSQL's own types that can be read back from text.
//
//go:embed types.txt
var builtinTypeList string

var builtinTypes = sync.OnceValue(func() map[uint32]string {
	names := map[uint32]string{}
	for line := range strings.Lines(builtinTypeList) {
		oid, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		n, _ := strconv.ParseUint(oid, 10, 32)
		names[uint32(n)] = name
	}
	return names
})

// castTo casts to a type without its modifier or domain, which an assignment then applies with its stricter rules.
func (s source) castTo(expr *pg.Node, oid uint32) (*pg.Node, error) {
	oid = s.catalog.BaseType(oid)
	name := catalog.Name{Schema: "pg_catalog", Name: builtinTypes()[oid]}
	if t := s.catalog.TypeByOID(oid); t != nil {
		name = catalog.Name{Schema: t.Schema, Name: t.Name}
	}
	if name.Name == "" {
		return nil, sqlerr.Unsupported("Select the fields of an anonymous row one by one, or cast the value to text or jsonb.",
			"values of the type with OID %d cannot be passed between shards", oid)
	}
	return tree.Cast(expr, name.Schema, name.Name), nil
}

// castFor is castTo for a column's new value. An interval's fields stay, since they say how a literal is read: '3' may be three days.
func (s source) castFor(expr *pg.Node, c *catalog.Column) (*pg.Node, error) {
	const allFields = 0x7FFF
	if expr.GetRowExpr() != nil {
		return s.castRow(expr, c.Type)
	}
	cast, err := s.castTo(expr, c.Type)
	if fields := c.Base.Modifier >> 16; err == nil && c.Base.OID == pgtype.IntervalOID && fields > 0 && fields != allFields {
		cast.GetTypeCast().TypeName.Typmods = []*pg.Node{pg.MakeAConstIntNode(int64(fields), 0)}
	}
	return cast, err
}

// castRow is castTo for ROW(...). A cast would cut the strings that are too long for their fields, where the type's input function rejects them.
func (s source) castRow(expr *pg.Node, oid uint32) (*pg.Node, error) {
	row, t := expr.GetRowExpr(), s.catalog.TypeByOID(s.catalog.BaseType(oid))
	hasLengths := s.catalog.Holds(oid, pgtype.VarcharOID, pgtype.BPCharOID, pgtype.BitOID, pgtype.VarbitOID, pgtype.VarcharArrayOID, pgtype.BPCharArrayOID)
	if row == nil || t == nil || !hasLengths || len(row.Args) != len(t.Fields) || slices.ContainsFunc(row.Args, tree.IsStar) {
		return s.castTo(expr, oid)
	}
	typed := tree.Expr("ROW()")
	for i, field := range row.Args {
		if !tree.IsUntyped(field) {
			var err error
			if field, err = s.castRow(field, t.Fields[i]); err != nil {
				return nil, err
			}
		}
		typed.GetRowExpr().Args = append(typed.GetRowExpr().Args, field)
	}
	return s.castTo(tree.Cast(typed, "pg_catalog", "text"), oid)
}
