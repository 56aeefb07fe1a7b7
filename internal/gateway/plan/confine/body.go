package confine

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
)

// body is a function's code, reduced to the SQL that it runs and the variables that receive the results.
type body struct {
	source string
	words  []catalog.Word
	steps  []step
	// declared has the first word of the type of each declared variable.
	declared map[string][]string
	labels   []string
	// types has the whole type of each.
	types   map[string][]span
	cursors map[string][]cursor
	// columnsWin says that a name which is both a column and a variable means the column, and is no error.
	columnsWin bool
}

// step is a statement, or an expression as a SELECT.
type step struct {
	// sql is empty if the targets get values that cannot be known.
	sql     string
	words   []catalog.Word
	targets []variable
}

// cursor is one that is bound to its query.
type cursor struct {
	parameters []variable
	query      span
}

// variable is a variable, or a field of one.
type variable struct{ name, field string }

// span is the words from one index up to another.
type span struct{ from, to int }

func (b *body) at(i int) string {
	if i < 0 || i >= len(b.words) || !b.words[i].Keyword {
		return ""
	}
	return b.words[i].Text
}

// until returns the first of the stops that is in no parentheses or CASE, or the end of s.
func (b *body) until(s span, stops ...string) int {
	depth := 0
	for i := s.from; i < s.to; i++ {
		switch text := b.at(i); {
		case depth <= 0 && slices.Contains(stops, text), text == ";":
			return i
		case b.at(i-1) == "as" && b.words[i].Name: // a column's label
		case text == "(" || text == "[" || text == "case":
			depth++
		case text == ")" || text == "]" || text == "end":
			depth--
		}
	}
	return s.to
}

func (b *body) text(s span) string {
	if s.from >= s.to {
		return ""
	}
	return b.source[b.words[s.from].Start:b.words[s.to-1].End]
}

func (b *body) add(prefix string, s span, targets ...variable) {
	b.steps = append(b.steps, step{prefix + b.text(s), b.words[min(s.from, s.to):s.to], targets})
}

func (b *body) spoil(targets ...variable) { b.steps = append(b.steps, step{targets: targets}) }

func readBody(f *catalog.Function) *body {
	b := &body{
		source: f.Source, words: f.Words(), declared: map[string][]string{}, types: map[string][]span{}, cursors: map[string][]cursor{},
		labels: []string{f.Name}, columnsWin: f.Language != "plpgsql",
	}
	declaring := false
	for i := 0; i < len(b.words); i++ {
		rest := span{i + 1, len(b.words)}
		switch first := b.at(i); {
		case first == "#" && rest.to-i > 2:
			b.columnsWin, i = b.columnsWin || b.words[i+2].Text == "use_column", i+2
		case first == "<<" && rest.to-i > 2:
			b.labels, i = append(b.labels, b.words[i+1].Text), i+2
		case first == "declare" || first == "begin":
			declaring = first == "declare"
		case declaring:
			i = b.declaration(span{i, b.until(rest)})
		case slices.Contains([]string{"atomic", "exception", "else", "loop", ";"}, first) && !b.assigns(i):
		case slices.Contains([]string{"if", "elsif", "elseif", "when", "while"}, first):
			i = b.until(rest, "then", "loop")
			b.add("SELECT ", span{rest.from, i})
		case first == "case":
			i = b.until(rest, "when") - 1
			b.add("SELECT ", span{rest.from, i + 1})
		case first == "for" || first == "foreach":
			i = b.loop(first, span{rest.from, b.until(rest, "loop")})
		default:
			s := span{i, b.until(rest)}
			b.statement(s)
			i = s.to
		}
	}
	return b
}

// assigns reports whether the statement at i starts with a variable.
func (b *body) assigns(i int) bool {
	return slices.Contains([]string{":=", "=", ".", "["}, b.at(i+1))
}

func (b *body) declaration(s span) (end int) {
	name := b.words[s.from].Text
	if s.to-s.from < 2 {
		return s.to
	}
	value := b.until(s, ":=", "=", "default", "for", "is")
	b.declare(span{s.from, value})
	switch {
	case value+1 >= s.to:
	case b.at(s.from+1) == "alias":
		b.add("SELECT ", span{value + 1, s.to}, variable{name: name})
		b.steps = append(b.steps, step{"SELECT " + catalog.Quote(name), nil, []variable{{name: b.words[s.to-1].Text}}})
	case b.at(value) == "for" || b.at(value) == "is":
		c := cursor{query: span{value + 1, s.to}}
		list := span{slices.IndexFunc(b.words[s.from:value], func(w catalog.Word) bool { return w.Text == "(" }) + s.from + 1, value - 1}
		for list.from > s.from && list.from < list.to {
			end := b.until(list, ",")
			b.declare(span{list.from, end})
			c.parameters, list.from = append(c.parameters, variable{name: b.words[list.from].Text}), end+1
		}
		b.cursors[name] = append(b.cursors[name], c)
		b.add("", c.query)
	default:
		b.add("SELECT ", span{value + 1, s.to}, variable{name: name})
	}
	return s.to
}

// declare reads a name and its type.
func (b *body) declare(s span) {
	name, first := b.words[s.from].Text, s.from+1
	for b.at(first) == "constant" || b.at(first) == "pg_catalog" || b.at(first) == "." {
		first++
	}
	b.declared[name] = append(b.declared[name], b.words[min(first, len(b.words)-1)].Text)
	b.types[name] = append(b.types[name], span{first, s.to}.within(s))
}

// open reads a cursor's name and arguments, and reports whether it is a bound one.
func (b *body) open(s span) bool {
	if s.from >= s.to {
		return false
	}
	all := b.cursors[b.words[s.from].Text]
	for _, c := range all {
		b.add("SELECT ", span{s.from + 2, max(s.from+2, s.to-1)}.within(s), c.parameters...)
	}
	return all != nil
}

func (b *body) spoilParameters() {
	for _, all := range b.cursors {
		for _, c := range all {
			b.spoil(c.parameters...)
		}
	}
}

func (s span) within(outer span) span { return span{min(s.from, outer.to), min(s.to, outer.to)} }

// fetch gives the targets the rows of the cursor that word i names, and reports whether it is a bound one.
func (b *body) fetch(i int, targets []variable) bool {
	name := b.words[i].Text
	if len(b.cursors[name]) != len(b.declared[name]) {
		return false
	}
	for _, c := range b.cursors[name] {
		b.add("", c.query, targets...)
	}
	return b.cursors[name] != nil
}

// targets reads a list of variables, and returns where it ends.
func (b *body) targets(s span) (all []variable, end int) {
	for i := s.from; i < s.to; i++ {
		parts := []string{b.words[i].Text}
		for ; b.at(i+1) == "." && i+2 < s.to; i += 2 {
			parts = append(parts, b.words[i+2].Text)
		}
		if len(parts) > 1 && slices.Contains(b.labels, parts[0]) {
			b.spoil(variable{parts[0], parts[1]}) // a record may have the label's name
			parts = parts[1:]
		}
		all = append(all, variable{parts[0], append(parts, "")[1]})
		if i++; b.at(i) != "," {
			return all, i
		}
	}
	return all, s.to
}

func (b *body) loop(kind string, s span) (end int) {
	targets, in := b.targets(s)
	in = b.until(span{in, s.to}, "in")
	source := span{min(in+1, s.to), s.to}
	if b.at(source.from) == "reverse" || b.at(source.from) == "array" {
		source.from++
	}
	if dots := b.until(source, ".."); kind == "foreach" || dots < source.to {
		b.spoil(targets...)
		b.add("SELECT ", span{source.from, dots})
		b.add("SELECT ", span{min(dots+1, source.to), b.until(source, "by")})
		b.add("SELECT ", span{min(b.until(source, "by")+1, source.to), source.to})
	} else if b.open(source) && len(targets) == 1 && b.fetch(source.from, targets) {
		b.declared[targets[0].name] = append(b.declared[targets[0].name], "record")
	} else {
		if b.at(source.from+1) == "." {
			b.spoilParameters()
		}
		b.add("", source, targets...)
	}
	return s.to
}

func (b *body) statement(s span) {
	rest := span{s.from + 1, s.to}
	switch first := b.at(s.from); {
	case b.assigns(s.from):
		targets, end := b.targets(s)
		value := span{min(b.until(s, ":=", "=")+1, s.to), s.to}
		if b.at(end) == "[" {
			b.spoil(targets...)
			b.add("SELECT x", span{end, value.from - 1})
		}
		b.add("SELECT ", value, targets...)
	case first == "return" && b.at(rest.from) == "query":
		b.add("", span{rest.from + 1, s.to})
	case first == "return" && b.at(rest.from) == "next":
		b.add("SELECT ", span{rest.from + 1, s.to})
	case first == "return" || first == "perform" || first == "assert":
		b.add("SELECT ", rest)
	case first == "raise" || first == "exit" || first == "continue":
		// What follows the message or label is a list of expressions.
		list := span{min(b.until(rest, ",", "using", "when")+1, s.to), s.to}
		using := b.until(list, "using")
		b.add("SELECT ", span{list.from, using})
		b.add("SELECT ", span{min(using+1, s.to), s.to})
	case first == "open" && b.until(rest, "for") < s.to:
		b.add("", span{b.until(rest, "for") + 1, s.to})
	case first == "open":
		if !b.open(rest) { // under a label
			b.spoilParameters()
			b.add("", s)
		}
	case first == "get" || first == "call":
		b.spoil(b.bareNames(rest)...) // a procedure may assign to its arguments
		b.add("", s)
	default:
		b.query(s)
	}
}

// bareNames returns the variables in s that may be assigned to: those that are no field.
func (b *body) bareNames(s span) (all []variable) {
	for i := s.from; i < s.to; i++ {
		if b.at(i+1) != "." {
			all = append(all, variable{name: b.words[i].Text})
		} else if i+2 < s.to && b.at(s.from-1) == "get" {
			all = append(all, variable{b.words[i].Text, b.words[i+2].Text})
		}
	}
	return all
}

// query adds a statement of SQL, less PL/pgSQL's INTO, which may stand anywhere in it.
func (b *body) query(s span) {
	for i := s.from; i < s.to; i++ {
		if b.at(i) != "into" || b.at(i-1) == "insert" || b.at(i-1) == "merge" {
			continue
		}
		list := span{i + 1, s.to}
		if b.at(list.from) == "strict" {
			list.from++
		}
		targets, end := b.targets(list)
		if b.at(s.from) == "fetch" && b.at(i-2) != "." && b.fetch(i-1, targets) {
			return
		}
		sql := b.text(span{s.from, i}) + " " + b.text(span{end, s.to})
		b.steps = append(b.steps, step{sql, b.words[s.from:s.to], targets})
		return
	}
	b.add("", s)
}
