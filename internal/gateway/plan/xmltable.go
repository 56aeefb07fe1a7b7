package plan

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// guardXMLTable puts an XMLTABLE that reads times in a subquery, as routine.Guards.XMLTables does in a body.
// The casts that it adds are guarded like any other.
func (a *analysis) guardXMLTable(n *pg.Node) bool {
	table := n.GetRangeTableFunc()
	if table == nil || strings.HasPrefix(table.Columns[len(table.Columns)-1].GetRangeTableFuncCol().Colname, routine.TwinColumn) {
		return false
	}
	var outputs, twins []*pg.Node
	for _, item := range table.Columns {
		c := item.GetRangeTableFuncCol()
		value := tree.Ref(routine.TwinTable, c.Colname)
		if !c.ForOrdinality && a.timeFields("", c.TypeName) != nil {
			name := routine.TwinColumn + strconv.Itoa(len(twins)+1)
			twins = append(twins, &pg.Node{Node: &pg.Node_RangeTableFuncCol{RangeTableFuncCol: &pg.RangeTableFuncCol{
				Colname:  name,
				TypeName: &pg.TypeName{Names: tree.Names("pg_catalog", "text"), Typemod: -1},
				Colexpr:  tree.Clone(cmp.Or(c.Colexpr, pg.MakeAConstStrNode(c.Colname, 0))),
			}}})
			cast := &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: tree.Ref(routine.TwinTable, name), TypeName: tree.Clone(c.TypeName)}}}
			value = tree.Expr("CASE WHEN $1"+routine.MayBeClockSQL+" THEN $2 ELSE $3 END", tree.Ref(routine.TwinTable, name), cast, value)
		}
		outputs = append(outputs, tree.Target(c.Colname, value))
	}
	if twins == nil {
		return false
	}
	alias := cmp.Or(table.Alias, &pg.Alias{Aliasname: "xmltable"})
	table.Columns, table.Alias = slices.Concat(table.Columns, twins), &pg.Alias{Aliasname: routine.TwinTable}
	n.Node = tree.Subquery(tree.Query(outputs, tree.Detach(n)), alias.Aliasname, tree.Strings(alias.Colnames)...).Node
	n.GetRangeSubselect().Lateral = true
	return true
}
