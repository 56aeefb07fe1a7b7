package catalog

import (
	"fmt"
	"slices"
	"strings"
)

// A trigger's function needs no declaration if its words prove that it stays with its row's key. It may insert into
// distributed tables, since each such row's shard is checked, and may read or change them only under the condition key = NEW.key.

// mayStayWithRow reports whether nothing but its use of distributed tables keeps f from running beside any row.
func (c *Catalog) mayStayWithRow(f *Function) bool {
	code := f.code
	if f.Language != "plpgsql" || code.dynamic || c.breaksDeclaration(code) != "" || code.at(0) == "#" {
		return false
	}
	return !slices.ContainsFunc(code.mentions, func(m mention) bool {
		if m.called && slices.ContainsFunc(c.calledAs(m.Name), func(g *Function) bool { return g.Reach != Anywhere && g.Name != "pg_notify" }) {
			return true
		}
		return m.table && (strings.HasPrefix(m.Name.Name, "pg_") || m.Schema == "information_schema" ||
			slices.ContainsFunc(c.bareNamed[m.Name.Name], func(r *Relation) bool { return r.Kind == View || r.Kind == Sequence }))
	})
}

// unproven says why f, as a trigger of r, may use another key than its row's, or returns "".
func (c *Catalog) unproven(r *Relation, f *Function) string {
	own := r.KeyColumn()
	for _, m := range f.code.mentions {
		for _, used := range c.bareNamed[m.Name.Name] {
			if !m.table || m.inserted || used.Kind != Distributed || m.Schema != "" && m.Schema != used.Schema {
				continue
			}
			key := used.KeyColumn()
			if key.Base.Family() != own.Base.Family() || f.code.assigns(own.Name) || !f.code.pins(m, key.Name, own.Name) {
				return fmt.Sprintf("uses %s without the plain condition %s = NEW.%s", used.Name, key.Name, own.Name)
			}
		}
	}
	return ""
}

// assigns reports whether the code may change this field of NEW or OLD, or gives those names to something else.
func (c *code) assigns(field string) bool {
	into, calling := false, false
	for i := range c.words {
		before := c.at(i - 1)
		calling = before == "call" || calling && before != ";" // a procedure may assign to its arguments
		if slices.Contains(targetOpeners, before) {
			into = true
		} else if before != "," && before != "." && before != "strict" && c.at(i) != "," && c.at(i) != "." {
			into = false
		}
		if name := c.words[i].text; name != "new" && name != "old" {
			continue
		}
		if c.at(i+1) == "." && i+2 < len(c.words) && c.words[i+2].text != field {
			continue
		}
		// A function's name qualifies its variables, as in f.NEW.k.
		qualified := before == "." && slices.Contains(statementOpeners, c.at(i-3))
		if into || calling || qualified || slices.Contains(statementOpeners, before) {
			return true
		}
	}
	return false
}

var (
	// A list of variables that get a value follows one of these.
	targetOpeners = []string{"into", "for", "foreach", "declare", "diagnostics"}
	// A query ends at one of these, and its WHERE clause also at one of the others.
	// PL/pgSQL takes the condition of IF and CASE for a query, so it may have a FROM.
	queryClosers = []string{";", "union", "intersect", "except", "loop", "then", "when"}
	whereClosers = []string{"returning", "into", "group", "having", "window", "order", "limit", "offset", "fetch", "for"}
)

// conditions returns the WHERE clause of the query that a table belongs to, cut at each AND, as ranges of words.
// It returns nil if there is none, or if AND may not be its outermost operator.
func (c *code) conditions(m mention) (parts [][2]int) {
	start, depth, i := -1, 0, m.position
	for ; i < len(c.words); i++ {
		text := c.at(i)
		switch text {
		case "(", "[", "case":
			depth++
		case ")", "]", "end":
			depth--
		}
		if (text == "case" || text == "end") && c.at(i-1) == "as" {
			return nil // a column's label, which throws the depth off
		}
		if depth < 0 || depth == 0 && (slices.Contains(queryClosers, text) || start >= 0 && slices.Contains(whereClosers, text)) {
			break
		}
		switch {
		case depth > 0:
		case text == "conflict" || text == "merge" || start >= 0 && (text == "or" || text == "between"):
			return nil
		case text == "where":
			start = i + 1
		case text == "and" && start >= 0:
			parts, start = append(parts, [2]int{start, i}), i+1
		}
	}
	if start < 0 {
		return nil
	}
	return append(parts, [2]int{start, i})
}

// pins reports whether the table's query has the condition key = NEW.own, or OLD.own, for all of its rows.
func (c *code) pins(m mention, key, own string) bool {
	alias := m.position + 1
	if c.at(alias) == "as" {
		alias++
	}
	if alias >= len(c.words) || c.at(alias+1) == "(" && c.at(alias) != "where" && c.at(alias) != "set" { // it may rename the columns
		return false
	}
	columns := [][]string{{key}, {c.words[alias].text, ".", key}}
	if c.at(alias) == "where" || c.at(alias) == "set" {
		columns[1][0] = m.Name.Name
	}
	return slices.ContainsFunc(c.conditions(m), func(part [2]int) bool {
		var texts []string
		for _, w := range c.words[part[0]:part[1]] {
			texts = append(texts, w.text)
		}
		equals := slices.Index(texts, "=")
		if equals < 0 {
			return false
		}
		matches := func(column, value []string) bool {
			return slices.ContainsFunc(columns, func(name []string) bool { return slices.Equal(name, column) }) &&
				(slices.Equal(value, []string{"new", ".", own}) || slices.Equal(value, []string{"old", ".", own}))
		}
		return matches(texts[:equals], texts[equals+1:]) || matches(texts[equals+1:], texts[:equals])
	})
}

// omitsColumn reports whether an INSERT may leave a column to its default.
func (c *code) omitsColumn(m mention, column string) bool {
	listed, listing := false, c.at(m.position+1) == "(" && !slices.Contains([]string{"select", "with", "("}, c.at(m.position+2))
	for i := m.position + 1; i < len(c.words) && c.at(i) != ";"; i++ {
		if c.at(i) == "default" {
			return true
		}
		listing = listing && c.at(i) != ")"
		listed = listed || listing && c.words[i].text == column
	}
	return !listed
}
