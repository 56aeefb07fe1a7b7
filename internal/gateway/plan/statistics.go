package plan

import (
	"cmp"
	"regexp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

var tableStatistics = regexp.MustCompile(`^pg_stat(io)?_(user|all)_(tables|indexes)$`)

// IsTableStatistics reports whether a view of PostgreSQL's is one that the session sums over the shards.
func IsTableStatistics(name string) bool { return tableStatistics.MatchString(name) }

func namesTableStatistics(v *pg.RangeVar) bool {
	return (v.Schemaname == "" || v.Schemaname == "pg_catalog") && IsTableStatistics(v.Relname)
}

// summedStatistics stands for such a view. Its own row type gives the columns, which differ between PostgreSQL's versions.
func (a *analysis) summedStatistics(v *pg.RangeVar) *pg.Node {
	a.foreign = true
	rows := tree.Select("SELECT * FROM pg_catalog.jsonb_populate_recordset(NULL::pg_catalog."+v.Relname+", $1::jsonb)", a.param(physical.Arg{Source: physical.FromView, View: v.Relname}))
	return tree.Subquery(rows, cmp.Or(v.Alias.GetAliasname(), v.Relname), tree.Strings(v.Alias.GetColnames())...)
}
