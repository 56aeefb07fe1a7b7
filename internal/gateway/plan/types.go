package plan

import (
	_ "embed"
	"strconv"
	"strings"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/tree"
	"github.com/sluicedb/sluice/internal/sqlerr"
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
