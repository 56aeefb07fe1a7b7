package routine

import (
	"fmt"
	"slices"
	"strings"
)

// A cursor that is declared with its query has no place for a call. So a body's
// Layout is that of an equal one, in which the query stands wherever the cursor is opened.

// boundCursor is such a declaration.
type boundCursor struct {
	scroll, query string
	names, types  []string
	// edits replace it and its uses. Kept says that they would change its meaning.
	edits []edit
	kept  bool
}

// declareCursor takes the words of a declaration, and that of its keyword.
func (r siteReader) declareCursor(first, keyword, end int) {
	c := &boundCursor{scroll: oneLine(r.text(first+1, keyword))}
	i := keyword + 1
	for r.is(i, "(", ",") {
		next := r.find(i+1, ",", ")")
		c.names, c.types, i = append(c.names, r.text(i+1, i+2)), append(c.types, oneLine(r.text(i+2, next))), next
	}
	if r.is(i, ")") {
		i++
	}
	c.query = oneLine(r.text(i+1, end))
	// Where it is opened, a name must not mean a variable that is declared later.
	declaredLater := func(w Word) bool {
		declared := len(r.Variables[w.Text])
		return w.Name && !slices.Contains(r.CursorArguments, w.Text) && (declared > 1 || declared == 1 && !slices.Contains(r.names, w.Text))
	}
	name := r.at(first).Text
	c.kept = len(r.Variables[name]) > 1 || slices.ContainsFunc(r.words[i+1:end], declaredLater)
	for n, w := range r.words {
		c.kept = c.kept || w.Name && w.Text == name && r.is(n-1, "of", "for", ".") // CURRENT OF, an alias or a label
	}
	at := r.spanOf(first+1, end)
	c.edits = []edit{{at.start, at.end, "refcursor" + strings.Repeat("\n", strings.Count(r.body[at.start:at.end], "\n"))}}
	r.cursors[name] = c
}

// useCursor takes the words from a cursor's name to the end of its arguments, within a statement. A loop declares its variable.
func (r siteReader) useCursor(i, end int, statement span, loopVariable string) {
	c := r.cursors[r.at(i).Text]
	if c == nil {
		return
	}
	var values, arguments string
	for n, last := 0, i+1; last < end-1 && n < len(c.names); n++ {
		first, position := last+1, n
		if last = r.find(first, ",", ")"); r.is(first+1, ":=", "=>") {
			position, first = slices.IndexFunc(c.names, func(name string) bool { return strings.EqualFold(name, r.text(first, first+1)) }), first+2
		}
		if c.kept = c.kept || position < 0; position >= 0 {
			values += fmt.Sprintf("sluice_argument%d %s := %s; ", n, c.types[position], oneLine(r.text(first, last)))
			arguments += fmt.Sprintf("%s %s := sluice_argument%d; ", c.names[position], c.types[position], n)
		}
	}
	opening := r.text(i, i+1) + " " + c.scroll + " FOR " + c.query
	if loopVariable != "" {
		opening, arguments = c.query, arguments+loopVariable+" record; "
	}
	at := r.spanOf(i, end)
	c.edits = append(c.edits, edit{statement.start, statement.start, " DECLARE " + values + arguments + "BEGIN "},
		edit{at.start, at.end, opening + " "}, edit{statement.end, statement.end, "; END"})
}

// unbound returns the edits that do away with the cursors.
func (r siteReader) unbound() (edits []edit) {
	for _, c := range r.cursors {
		if !c.kept {
			edits = append(edits, c.edits...)
		}
	}
	return edits
}
