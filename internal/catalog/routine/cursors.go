package routine

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A cursor that is declared with its query has no place for a call. So a body's
// Layout is that of an equal one, in which the query stands wherever the cursor is opened.

// cursorMark comes before the query that a loop has in its cursor's place.
const cursorMark = "/*cursor*/"

// boundCursor is such a declaration.
type boundCursor struct {
	scroll, query string
	names, types  []string
	// scope and labels count the variables and labels that its query can see.
	scope, labels int
	// edits replace it and its uses. Kept says that they would change its meaning.
	edits []edit
	kept  bool
}

// declareCursor takes the words of a declaration, and that of its keyword. It returns a reader that knows the cursor.
func (r siteReader) declareCursor(first, keyword, end int) siteReader {
	c := &boundCursor{scroll: oneLine(r.text(first+1, keyword)), scope: len(r.names) + 1, labels: len(r.labels)}
	i := keyword + 1
	for r.is(i, "(", ",") {
		next := r.find(i+1, ",", ")")
		c.names, c.types, i = append(c.names, r.at(i+1).Text), append(c.types, oneLine(r.text(i+2, next))), next
	}
	if r.is(i, ")") {
		i++
	}
	c.query = oneLine(r.text(i+1, end))
	name := r.at(first).Text
	for n, w := range r.words {
		c.kept = c.kept || w.Name && w.Text == name && r.is(n-1, "of", "for", ".") // CURRENT OF, an alias or a label
	}
	at := r.spanOf(first+1, end)
	c.edits = []edit{{at.start, at.end, "refcursor" + strings.Repeat("\n", strings.Count(r.body[at.start:at.end], "\n"))}}
	*r.declared, r.cursors = append(*r.declared, c), maps.Clone(r.cursors)
	r.cursors[name] = c
	return r
}

// useCursor takes the words from a cursor's name to the end of its arguments, within a statement. A loop declares its variable.
func (r siteReader) useCursor(i, end int, statement span, loopVariable string) {
	c := r.cursors[r.at(i).Text]
	if c == nil {
		return
	}
	var values, arguments string
	query := c.query
	// A name in the query must not come to mean what was declared after it.
	c.kept = c.kept || c.readsAnyOf(slices.Concat(r.names[c.scope:], r.labels[c.labels:], []string{FoldCase(strings.Trim(loopVariable, `"`))}))
	for n, last := 0, i+1; last < end-1 && n < len(c.names); n++ {
		first, position := last+1, n
		if last = r.find(first, ",", ")"); r.is(first+1, ":=", "=>") {
			position, first = slices.Index(c.names, r.at(first).Text), first+2
		}
		if c.kept = c.kept || position < 0; position >= 0 {
			name, private := c.names[position], r.unusedName(fmt.Sprint("argument", n))
			values += fmt.Sprintf("%s %s := %s; ", private, c.types[position], oneLine(r.text(first, last)))
			if r.mentions(end, statement.end, name) { // the loop's body must not see the parameter
				query, c.kept = renamed(query, name, private, r.VariablesWin), c.kept || r.ColumnsWin
			} else {
				arguments += fmt.Sprintf("%s %s := %s; ", sqltext.Quote(name), c.types[position], private)
			}
		}
	}
	opening := r.text(i, i+1) + " " + c.scroll + " FOR " + query
	if loopVariable != "" {
		opening, arguments = cursorMark+query, arguments+loopVariable+" record; "
	}
	at := r.spanOf(i, end)
	c.edits = append(c.edits, edit{statement.start, statement.start, " DECLARE " + values + arguments + "BEGIN "},
		edit{at.start, at.end, opening + " "}, edit{statement.end, statement.end, "; END"})
}

// readsAnyOf reports whether the query has one of these names, other than for a parameter or a field.
func (c *boundCursor) readsAnyOf(names []string) (reads bool) {
	if query := Statement(c.query); query != nil {
		tree.Each(query, func(ref *pg.ColumnRef) {
			if first := ref.Fields[0].GetString_(); first != nil { // and no star
				reads = reads || slices.Contains(names, first.Sval) && !slices.Contains(c.names, first.Sval)
			}
		})
	}
	return reads
}

// mentions reports whether the text from word i up to a position may use a name, also through a cursor.
func (r siteReader) mentions(i, until int, name string) bool {
	for ; i < len(r.words) && r.words[i].Start < until; i++ {
		w := r.words[i]
		if c := r.cursors[w.Text]; w.Name && !r.is(i-1, ".") && (w.Text == name || c != nil && c.readsAnyOf([]string{name})) {
			return true
		}
	}
	return false
}

// renamed returns a query in which a variable has another name. Its columns keep theirs.
// Unless the variable wins, a call still fails if a column has its own name.
func renamed(sql, from, to string, wins bool) string {
	query := Statement(sql)
	if query == nil {
		return sql
	}
	isLabel := map[*pg.Node]bool{}
	tree.Each(query, func(q *pg.SelectStmt) {
		if slices.ContainsFunc(q.TargetList, func(t *pg.Node) bool { return tree.ColumnName(t.GetResTarget()) == from }) || tree.IsSetOperation(q) {
			for _, item := range slices.Concat(q.SortClause, q.GroupClause, q.DistinctClause) {
				isLabel[item], isLabel[item.GetSortBy().GetNode()] = true, true
			}
		}
	})
	b, isTable := newBinder(&Site{sql: sql, names: []string{from}}, query), slices.Contains(SQL(sql).Rows, from)
	for _, n := range b.candidates {
		if ref := n.GetColumnRef(); ref != nil && !isLabel[n] && (len(ref.Fields) == 1 || !isTable) {
			w := b.words[slices.IndexFunc(b.words, func(w Word) bool { return w.Start == int(ref.Location) })]
			mark := ""
			if len(ref.Fields) == 1 && !wins {
				mark = openName(from, false)
			}
			b.edits = append(append(b.edits, edit{w.Start, w.End, to + mark}), b.labels[n]...)
		}
	}
	return applied(sql, b.edits)
}

// unbound returns the edits that do away with the cursors.
func (r siteReader) unbound() (edits []edit) {
	for _, c := range *r.declared {
		if !c.kept {
			edits = append(edits, c.edits...)
		}
	}
	return edits
}
