package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// WithLeadingColumns puts names at the front of the column list of a COPY FROM, which has its own columns.
func WithLeadingColumns(sql string, names, own []string) (string, error) {
	statements, err := sqltext.Parse(sql)
	if err != nil {
		return "", err
	}
	c := statements[0].Stmt.GetCopyStmt()
	head := &pg.CopyStmt{Relation: c.Relation, Attlist: tree.Names(slices.Concat(names, own)...), IsFrom: true}
	if sql, err = tree.Print(&pg.Node{Node: &pg.Node_CopyStmt{CopyStmt: head}}); err != nil {
		return "", err
	}
	if sql += spellOptions(c, own); c.WhereClause == nil {
		return sql, nil
	}
	filter := tree.Query(nil)
	filter.WhereClause = c.WhereClause
	where, err := tree.Print(tree.Node(filter))
	return sql + strings.TrimPrefix(where, "SELECT"), err
}

// emptyCopy returns a COPY TO of no rows, which PostgreSQL rejects if c's options do not fit each other or these columns. It is empty if there are none.
func emptyCopy(c *pg.CopyStmt, columns []Column) string {
	if c.Options == nil {
		return ""
	}
	var names, items []string
	for _, column := range columns {
		names, items = append(names, column.Name), append(items, "NULL AS "+sqltext.Quote(column.Name))
	}
	return "COPY (SELECT " + strings.Join(items, ", ") + " WHERE false) TO STDOUT" + spellOptions(c, names)
}

// spellOptions does without the printer, which mixes the old syntax and the new. They give the same options different trees.
func spellOptions(c *pg.CopyStmt, own []string) string {
	if c.Options == nil {
		return ""
	}
	var options []string
	for _, o := range c.Options {
		options = append(options, spellOption(o.GetDefElem(), own))
	}
	return " (" + strings.Join(options, ", ") + ")"
}

func spellOption(o *pg.DefElem, own []string) string {
	name, columns := sqltext.Quote(o.Defname), tree.Strings(o.Arg.GetList().GetItems())
	switch o.Arg.GetNode().(type) {
	case nil:
		return name
	case *pg.Node_Integer, *pg.Node_Float:
		return name + " " + optionText(o)
	case *pg.Node_String_, *pg.Node_Boolean:
		return name + " " + sqltext.Literal(optionText(o))
	case *pg.Node_AStar:
		if o.Defname != "force_null" && o.Defname != "force_not_null" {
			return name + " *"
		}
		columns = slices.Clone(own) // or it would cover the added columns too
	}
	for i, column := range columns {
		columns[i] = sqltext.Quote(column)
	}
	return name + " (" + strings.Join(columns, ", ") + ")"
}
