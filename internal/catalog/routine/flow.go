package routine

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// PL/pgSQL converts a value for its variable with the type's input function, if no cast fits. This file finds
// the places where it may. The parser gives no positions, so it goes through the words as PL/pgSQL's grammar does.

// FlowKind is the statement of a Flow.
type FlowKind byte

// The kinds of Flow. A Default is that of a declaration, or a cursor's argument, and a Loop is FOR or FOREACH.
const (
	Assignment FlowKind = iota
	Return
	Default
	Into
	Loop
)

// Flow is a place where variables, or the function's result, are given values.
type Flow struct {
	Kind FlowKind
	// Targets has one without a name for Return.
	Targets []Target
	// Source is the statement whose columns they get. It is nil if that is only known at run time.
	Source *pg.Node

	// The statement goes from start to end, less its semicolon. Its expression, or a loop's body, starts at inner.
	start, inner, end int
	// The array of FOREACH goes from array to arrayEnd.
	array, arrayEnd int
	// keyword is RETURN, RETURN NEXT, FOR or FOREACH, and sliced says that FOREACH has SLICE.
	keyword string
	sliced  bool
}

// Target is a variable or a part of one.
type Target struct {
	// Path has the names before any subscript.
	Path []string
	// Declaration is the type of the variable that Path begins with, if a block around the place declares it.
	Declaration *TypeRef
	start, end  int
}

// TypeRef is a type as code names it.
type TypeRef struct {
	Name  string
	Array bool
	// Like, if set, is the column or variable whose type it is.
	Like []string
	// arguments are those of a cursor.
	arguments []Target
}

func typeRef(t *pg.TypeName) TypeRef {
	return TypeRef{Name: nameOf(t.Names).Name, Array: t.ArrayBounds != nil}
}

type flowReader struct {
	*Code
	words []Word
	// blocks has the variables of each block that is open, from the outermost.
	blocks []map[string]*TypeRef
}

func (r flowReader) at(i int) Word { return At(r.words, i) }

func (r flowReader) is(i int, keywords ...string) bool {
	return slices.ContainsFunc(keywords, r.at(i).Is)
}

// find returns the first of these keywords from word i on, outside parentheses and brackets, or the end of the words.
func (r flowReader) find(i int, keywords ...string) int {
	for depth := 0; i < len(r.words) && (depth > 0 || !r.is(i, keywords...)); i++ {
		if r.is(i, "(", "[") {
			depth++
		} else if r.is(i, ")", "]") {
			depth--
		}
	}
	return i
}

// text returns the source of the words from i up to end.
func (r flowReader) text(i, end int) string {
	if end = min(end, len(r.words)); i >= end {
		return ""
	}
	return r.body[r.words[i].Start:r.words[end-1].End]
}

func (c *Code) findFlows() {
	words, _ := Words(c.body)
	r := flowReader{Code: c, words: words}
	declaring := false
	for i := 0; i < len(words) && !c.Abandoned(); {
		target, after := r.target(i)
		switch end := r.find(i, ";"); {
		case r.is(i, "#", "<<"):
			i += 3
		case r.is(i, "declare", "begin"):
			if !declaring {
				r.blocks = append(r.blocks, map[string]*TypeRef{})
			}
			declaring = r.is(i, "declare")
			i++
		case r.is(i, "end") && !r.is(i+1, "if", "loop", "case") && len(r.blocks) > 0:
			r.blocks = r.blocks[:len(r.blocks)-1]
			i = end + 1
		case declaring:
			r.declaration(i, end)
			i = end + 1
		case r.is(after, ":=", "="):
			r.expression(Flow{Kind: Assignment, Targets: []Target{target}}, i, after+1, end)
			i = end + 1
		case r.is(i, "else", "loop", "exception"):
			i++
		case r.is(i, "if", "elsif", "elseif", "when"):
			i = r.find(i, "then") + 1
		case r.is(i, "case"):
			i = r.find(i, "when")
		case r.is(i, "while"):
			i = r.find(i, "loop") + 1
		case r.is(i, "for", "foreach"):
			i = r.loop(i) + 1
		default:
			r.statement(i, end)
			i = end + 1
		}
	}
}

// target reads a variable with its fields and subscripts, and returns the word after it.
func (r flowReader) target(i int) (t Target, after int) {
	t = Target{Path: []string{r.at(i).Text}, start: r.at(i).Start}
	for _, variables := range r.blocks {
		t.Declaration = cmp.Or(variables[t.Path[0]], t.Declaration)
	}
	for after = i + 1; r.is(after, "."); after += 2 {
		t.Path = append(t.Path, r.at(after+1).Text)
	}
	for r.is(after, "[", ".") {
		if r.is(after, "[") {
			after = r.find(after+1, "]") + 1
		} else {
			after += 2
		}
	}
	t.end = r.at(after - 1).End
	return t, after
}

func (r flowReader) targets(i int) (all []Target, after int) {
	for {
		t, after := r.target(i)
		if all = append(all, t); !r.is(after, ",") {
			return all, after
		}
		i = after + 1
	}
}

// expression adds a flow whose statement starts at word i, and whose expression goes from inner up to end.
func (r flowReader) expression(f Flow, i, inner, end int) {
	if inner < end {
		f.Source = Statement("SELECT " + r.text(inner, end))
		f.start, f.inner, f.end = r.at(i).Start, r.at(inner).Start, r.at(end-1).End
		r.Flows = append(r.Flows, f)
	}
}

func (r flowReader) declaration(i, end int) {
	name := r.at(i).Text
	if r.is(i+1, "alias") {
		original, _ := r.target(i + 3)
		r.declare(name, TypeRef{Like: original.Path})
		return
	}
	if cursor := r.find(i+1, "cursor", ";", ":=", "=", "default"); r.is(cursor, "cursor") {
		var arguments []Target
		for last := cursor + 1; r.is(last, "(", ","); {
			first := last + 1
			last = r.find(first, ",", ")")
			argument, declared := r.at(first).Text, r.typeOf(first+1, last)
			r.Declared[argument] = append(r.Declared[argument], declared)
			r.CursorArguments = append(r.CursorArguments, argument)
			arguments = append(arguments, Target{Path: []string{argument}, Declaration: &declared})
		}
		if arguments != nil {
			r.blocks[len(r.blocks)-1][name] = &TypeRef{arguments: arguments}
		}
		return
	}
	first, value := i+1, r.find(i+1, ":=", "=", "default", ";")
	if r.is(first, "constant") {
		first++
	}
	declared := r.typeOf(first, min(value, r.find(first, "collate", "not", ";")))
	if collate := r.find(first, "collate", ";"); collate < value && !r.is(collate+2, ".") {
		r.SearchesCollation = r.SearchesCollation || !slices.Contains([]string{"C", "POSIX", "default"}, r.at(collate+1).Text)
	}
	r.declare(name, declared)
	r.expression(Flow{Kind: Default, Targets: []Target{{Path: []string{name}, Declaration: &declared}}}, i, value+1, end)
}

// open reads the arguments of a cursor whose name may be word i. They are converted as the defaults of declarations are.
func (r flowReader) open(i int) {
	cursor, last := r.target(i)
	if !r.is(last, "(") {
		return
	}
	if len(cursor.Path) > 1 || cursor.Declaration == nil || cursor.Declaration.arguments == nil {
		r.OpensBlindly = r.OpensBlindly || len(cursor.Path) > 1 || cursor.Declaration != nil
		return
	}
	arguments := cursor.Declaration.arguments
	for n := 0; r.is(last, "(", ","); n++ {
		first, position := last+1, n
		last = r.find(first, ",", ")")
		if r.is(first+1, ":=", "=>") {
			position = slices.IndexFunc(arguments, func(t Target) bool { return t.Path[0] == r.at(first).Text })
			first += 2
		}
		// A constant has no type for a guard.
		if constant := soleExpression(Statement("SELECT " + r.text(first, last))).GetAConst(); constant != nil {
			r.OpensBlindly = r.OpensBlindly || sqltext.MentionsClock(constant.GetSval().GetSval())
		} else if position >= 0 && position < len(arguments) {
			r.expression(Flow{Kind: Default, Targets: arguments[position : position+1]}, first, first, last)
		}
	}
}

func (r flowReader) declare(name string, t TypeRef) {
	r.Declared[name] = append(r.Declared[name], t)
	r.blocks[len(r.blocks)-1][name] = &t
}

// typeOf reads the type in the words from i up to end. One that it cannot read has no name.
func (r flowReader) typeOf(i, end int) TypeRef {
	named, after := r.target(i)
	switch {
	case r.is(after, "%") && r.is(after+1, "rowtype"):
		return TypeRef{Name: named.Path[len(named.Path)-1], Array: after+2 < end}
	case r.is(after, "%"):
		return TypeRef{Like: named.Path}
	}
	if t := soleExpression(Statement("SELECT NULL::" + r.text(i, end))).GetTypeCast(); t != nil {
		return typeRef(t.TypeName)
	}
	return TypeRef{}
}

// statement reads RETURN, OPEN, GET STACKED DIAGNOSTICS, or one that may have INTO.
func (r flowReader) statement(i, end int) {
	if r.is(i, "return") {
		inner := i + 1
		if r.is(inner, "next") {
			inner++
		}
		if !r.is(i+1, "query") {
			r.expression(Flow{Kind: Return, Targets: []Target{{}}, keyword: r.text(i, inner)}, i, inner, end)
		}
		return
	}
	if r.is(i, "open") {
		r.open(i + 1)
	}
	if r.is(i, "get") && r.is(i+1, "stacked") {
		f := Flow{Kind: Into, start: r.at(i).Start, end: r.at(end - 1).End}
		for item := i + 3; item < end; item = r.find(item, ",", ";") + 1 {
			target, _ := r.target(item)
			f.Targets = append(f.Targets, target)
		}
		r.Flows = append(r.Flows, f)
		return
	}
	for into := i + 1; into < end && !r.is(i, "import"); into++ {
		if !r.is(into, "into") || r.is(into-1, "insert", "merge") {
			continue
		}
		first := into + 1
		if r.is(first, "strict") {
			first++
		}
		targets, after := r.targets(first)
		f := Flow{Kind: Into, Targets: targets, start: r.at(i).Start, end: r.at(end - 1).End}
		f.Source = Statement(r.text(i, into) + " " + r.text(after, end))
		r.Flows = append(r.Flows, f)
		return
	}
}

// loop reads the head of FOR or FOREACH, and returns its word LOOP.
func (r flowReader) loop(i int) (opens int) {
	targets, after := r.targets(i + 1)
	in := r.find(after, "in")
	if opens = r.find(in, "loop"); r.find(in, "..", "loop") < opens {
		return opens
	}
	r.open(in + 1)
	f := Flow{Kind: Loop, Targets: targets, keyword: r.at(i).Text, sliced: r.is(after, "slice"), start: r.at(i).Start, inner: r.at(opens).End}
	if r.is(i-1, ">>") {
		f.start = r.at(i - 3).Start
	}
	if f.Source = Statement(r.text(in+1, opens)); f.keyword == "foreach" && len(targets) == 1 {
		f.Source = Statement("SELECT " + r.text(in+2, opens))
		f.array, f.arrayEnd = r.at(in+2).Start, r.at(opens-1).End
	}
	closes := opens
	for depth := 1; depth > 0 && closes < len(r.words); {
		if closes = r.find(closes+1, "loop"); r.is(closes-1, "end") {
			depth--
		} else {
			depth++
		}
	}
	f.end = r.at(r.find(closes, ";") - 1).End
	r.Flows = append(r.Flows, f)
	return opens
}

// soleExpression returns x if the statement is SELECT x and nothing else.
func soleExpression(statement *pg.Node) *pg.Node {
	s := statement.GetSelectStmt()
	if len(s.GetTargetList()) != 1 || s.FromClause != nil || s.WhereClause != nil || s.HavingClause != nil || s.GroupClause != nil ||
		s.SortClause != nil || s.DistinctClause != nil || s.LimitCount != nil || s.LimitOffset != nil || s.TargetList[0].GetResTarget().Name != "" {
		return nil
	}
	return s.TargetList[0].GetResTarget().Val
}

// oneLine returns the words of some text without its comments and line breaks.
func oneLine(text string) string {
	words, _ := Words(text)
	var out strings.Builder
	for i, w := range words {
		if i > 0 && words[i-1].End < w.Start {
			out.WriteByte(' ')
		}
		out.WriteString(text[w.Start:w.End])
	}
	return out.String()
}
