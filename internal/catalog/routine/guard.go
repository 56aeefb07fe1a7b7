package routine

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// Guards put a check before a conversion that may read the shard's clock. They depend on the types in the
// schema, so each is marked with the text that it replaces, and they are all made anew after any DDL.
// In a statement, Sluice's function is behind an IF, so that any PostgreSQL can run the code on other values.

// Guards collects the changes to one body.
type Guards struct {
	code  *Code
	edits []edit
	// inHandlers counts those of Handlers.
	inHandlers int
}

type edit struct {
	start, end int
	text       string
}

var (
	guardMarks = regexp.MustCompile(`(?s)/\*sluice ([^*]*)\*/.*?/\*sluice\*/`)
	toComment  = strings.NewReplacer("%", "%25", "*", "%2A")
	ofComment  = strings.NewReplacer("%25", "%", "%2A", "*")
)

// Unguarded returns a body as it was before it got guards.
func Unguarded(body string) string {
	return guardMarks.ReplaceAllStringFunc(body, func(guard string) string {
		return ofComment.Replace(strings.TrimSuffix(guardMarks.FindStringSubmatch(guard)[1], " "))
	})
}

// NewGuards starts on the code's body.
func (c *Code) NewGuards() *Guards { return &Guards{code: c} }

// Any reports whether there is a guard that may need the clock.
func (g *Guards) Any() bool { return len(g.edits) > g.inHandlers }

// Body returns the body with its guards. Each line keeps its number.
func (g *Guards) Body() string {
	slices.SortStableFunc(g.edits, func(a, b edit) int { return a.start - b.start })
	var out strings.Builder
	done := 0
	for _, e := range g.edits {
		if e.start < done { // it is inside a target that has been moved
			continue
		}
		fmt.Fprintf(&out, "%s/*sluice %s */%s/*sluice*/", g.code.body[done:e.start], toComment.Replace(g.code.body[e.start:e.end]), e.text)
		done = e.end
	}
	return out.String() + g.code.body[done:]
}

func (g *Guards) insert(at int, text string) { g.edits = append(g.edits, edit{at, at, text}) }

// insertFirst is insert for the end of something inside what has a guard already.
func (g *Guards) insertFirst(at int, text string) {
	g.edits = slices.Insert(g.edits, 0, edit{at, at, text})
}

const (
	// MayBeClockSQL follows a value, and is false if that has no word of the clock.
	MayBeClockSQL = `::pg_catalog.text COLLATE pg_catalog."C" ~* 'now|tod|tom|yes|[a-z][\\"]+[a-z]'`
	// mayBeInterval is true of the intervals that cannot be read as a time of day.
	mayBeInterval = ` COLLATE pg_catalog."C" ~ '^(-?\d+ (year|mon|day)|(-\d+|2[4-9]|[3-9]\d|\d{3,}):\d\d:\d\d)'`
)

// choice gives value to a statement such as "v :=" or "RETURN", through a function if the condition holds.
func choice(condition, statement, function, value, targetType string) string {
	return fmt.Sprintf("IF %s THEN %s sluice.%s(%s, %s); ELSE %[2]s %[4]s; END IF", condition, statement, function, value, targetType)
}

// typeOf returns SQL for the type of a target, or of the variable's field in which it lies.
func (g *Guards) typeOf(t Target) string {
	parts := 2
	if slices.Contains(g.code.Labels, t.Path[0]) {
		parts = 3
	}
	var names []string
	for _, name := range t.Path[:min(parts, len(t.Path))] {
		if !strings.HasPrefix(name, "$") {
			name = sqltext.Quote(name)
		}
		names = append(names, name)
	}
	return "pg_catalog.pg_typeof(" + strings.Join(names, ".") + ")"
}

// parentheses returns what makes a flow's expression, which may have FROM and other clauses, into one value.
func parentheses(f Flow) (open, shut string) {
	if soleExpression(f.Source) == nil {
		return "(SELECT ", ")"
	}
	return "", ""
}

// Expression guards an Assignment or a Return. The latter needs SQL for the result's type.
func (g *Guards) Expression(f Flow, resultType string) {
	statement, targetType := oneLine(f.keyword), resultType
	if t := f.Targets[0]; f.Kind == Assignment {
		statement, targetType = oneLine(g.code.body[t.start:t.end])+" :=", g.typeOf(t)
	}
	open, shut := parentheses(f)
	g.edits = append(g.edits, edit{f.start, f.inner, "DECLARE sluice_value record; BEGIN sluice_value := ROW(" + open})
	g.insert(f.end, shut+"); "+choice("sluice_value"+MayBeClockSQL, statement, "timely", "sluice_value.f1", targetType)+"; END")
}

// Default guards the value in a declaration, given SQL for the variable's type.
func (g *Guards) Default(f Flow, targetType string) {
	open, shut := parentheses(f)
	g.insert(f.inner, "sluice.timely("+open)
	g.insert(f.end, shut+", "+targetType+")")
}

// Cast is Default for a value that is surely text, and a type to which shards cast that with the transaction's time.
func (g *Guards) Cast(f Flow, typeName string) {
	open, shut := parentheses(f)
	g.insert(f.inner, "CAST("+open)
	g.insert(f.end, shut+" AS pg_catalog."+typeName+")")
}

// Columns guards some targets of Into or a Loop, by position. Each gets its value by way of text, or of a record if it is the whole row.
func (g *Guards) Columns(f Flow, positions []int, row bool) {
	if row && f.array < f.arrayEnd {
		g.rowsOfArray(f)
		return
	}
	var declarations, assignments string
	for _, i := range positions {
		t, value := f.Targets[i], fmt.Sprintf("sluice_value%d", i+1)
		declared, function, condition := "pg_catalog.text", "relayed", value+MayBeClockSQL+" OR "+value+mayBeInterval+" OR pg_catalog.current_setting('datestyle') NOT LIKE 'ISO%'"
		if row {
			declared, function, condition = "record", "timely", value+MayBeClockSQL
		} else if f.sliced {
			declared, function, condition = "pg_catalog.text[]", "timely", value+MayBeClockSQL
		}
		declarations += value + " " + declared + "; "
		assignments += choice(condition, oneLine(g.code.body[t.start:t.end])+" :=", function, value, g.typeOf(t)) + "; "
	}
	g.insert(f.start, "DECLARE "+declarations+"BEGIN ")
	for _, i := range positions {
		g.edits = append(g.edits, edit{f.Targets[i].start, f.Targets[i].end, fmt.Sprintf("sluice_value%d", i+1)})
	}
	switch {
	case f.Kind == Into:
		g.insert(f.end, "; "+assignments+"END")
	case f.keyword == "for": // without rows it makes its targets NULL
		g.insert(f.inner, " "+assignments)
		g.insert(f.end, "; IF NOT FOUND THEN "+assignments+"END IF; END")
	default:
		g.insert(f.inner, " "+assignments)
		g.insert(f.end, "; END")
	}
}

// rowsOfArray guards FOREACH over rows, before the loop. A record could not hold them in turn, since NULL leaves it without a type.
func (g *Guards) rowsOfArray(f Flow) {
	open, shut := parentheses(f)
	g.edits = append(g.edits, edit{f.start, f.array, "DECLARE sluice_value record; BEGIN sluice_value := ROW(" + open})
	g.insert(f.arrayEnd, fmt.Sprintf("%s); IF sluice_value%s THEN sluice_value.f1 := ARRAY(SELECT sluice.timely(pg_catalog.unnest(sluice_value.f1), %s)); END IF; %s sluice_value.f1",
		shut, MayBeClockSQL, g.typeOf(f.Targets[0]), oneLine(g.code.body[f.start:f.array])))
	g.insert(f.end, "; END")
}

// RecordFunction matches the names of json_to_record and its kin, hstore's too.
var RecordFunction = regexp.MustCompile(`^(?:(jsonb?)_)?(to|populate)_record(set)?$`)

// RecordOperator is hstore's operator for populate_record.
const RecordOperator = "#="

// RecordGuard returns the name of the function that guards the documents of a match of RecordFunction.
func RecordGuard(form []string) string { return strings.TrimSuffix("timeless_"+form[1], "_") }

// Documents guards what json_to_record, JSON_TABLE and their kin read. It comes after the guards of flows. Fields is as for
// sluice.timeless, given the function's name and, if the call shows it, the name of its row's type. It is empty where no time is read.
func (g *Guards) Documents(fields func(function, rowType string) string) {
	words, _ := Words(g.code.body)
	r := flowReader{Code: g.code, words: words}
	for i, w := range words {
		if w.Is(RecordOperator) {
			g.document(r, i+1, r.operandEnd(i+1), "timeless", fields("populate_record", ""))
		}
		form := RecordFunction.FindStringSubmatch(w.Text)
		if r.is(i+1, "(") && r.is(i, "json_table", "json_value", "json_query") && fields(w.Text, "") != "" {
			g.jsonPaths(r, i+2)
		}
		if !r.is(i+1, "(") || form == nil {
			continue
		}
		first, rowType := i+2, ""
		if form[2] == "populate" {
			if first = r.find(first, ",", ")") + 1; r.is(first-3, "::") || r.is(first-3, ".") && r.is(first-5, "::") {
				rowType = r.at(first - 2).Text
			}
		}
		if r.is(first+1, "=>", ":=") {
			first += 2
		}
		g.document(r, first, r.find(first, ",", ")")-1, RecordGuard(form), fields(w.Text, rowType))
	}
}

// jsonPaths guards the document at word first of JSON_TABLE or its kin, with copies of the paths and their variables.
func (g *Guards) jsonPaths(r flowReader, first int) {
	comma, end := r.find(first, ",", ")"), r.find(first, ")")
	if comma == end {
		return
	}
	i := r.expressionEnd(comma+1, "as", "passing", "columns", "returning", "with", "without", "omit", "keep", "default", "null", "error", "empty")
	paths := []string{"CAST(" + oneLine(r.text(comma+1, i)) + " AS pg_catalog.jsonpath)"}
	if r.is(i, "as") {
		i += 2
	}
	var values []string
	for more := r.is(i, "passing"); more; more = r.is(i, ",") {
		values = append(values, "COALESCE("+oneLine(r.text(i+1, r.expressionEnd(i+1, "format", "as")))+")")
		i = r.find(i+1, "as") + 2
	}
	for ; i < end; i++ {
		if r.is(i, "path") && strings.HasSuffix(r.at(i+1).Text, "'") {
			paths = append(paths, oneLine(r.text(i+1, i+2))+"::pg_catalog.jsonpath")
		}
	}
	last, cast := r.expressionEnd(first, "format")-1, ""
	if last == first && strings.HasSuffix(r.at(first).Text, "'") { // a constant has no type for a polymorphic guard
		cast = "::pg_catalog.jsonb"
	}
	g.insert(r.at(first).Start, "sluice.timeless_paths(")
	g.insertFirst(r.at(last).End, fmt.Sprintf("%s, %s(%[2]s(%s), %[2]s(%[4]s))::pg_catalog.text)",
		cast, "pg_catalog.json_build_array", strings.Join(paths, ", "), strings.Join(values, ", ")))
}

// document guards the words from first to last. A constant has no type for a polymorphic guard, and the catalog looks at it.
func (g *Guards) document(r flowReader, first, last int, guard, fields string) {
	if untyped := guard == "timeless" && last == first && strings.HasSuffix(r.at(first).Text, "'"); fields != "" && last >= first && !untyped {
		g.insert(r.at(first).Start, "sluice."+guard+"(")
		g.insertFirst(r.at(last).End, ", "+sqltext.Literal(fields)+")")
	}
}

// operandEnd returns the last word of an operand that is a name, a call or in parentheses, with any casts.
func (r flowReader) operandEnd(i int) int {
	for {
		switch {
		case r.is(i, "case"):
			i = r.find(i, "end")
		case r.is(i, "(", "["):
			i = r.find(i+1, ")", "]")
		}
		switch {
		case r.is(i+1, ".", "::"):
			i += 2
		case r.is(i+1, "(", "["):
			i++
		default:
			return i
		}
	}
}

// ReadsRecords reports whether the code has a RecordFunction or the RecordOperator.
func (c *Code) ReadsRecords() bool {
	return slices.ContainsFunc(c.Calls, func(call Call) bool { return RecordFunction.MatchString(call.Name.Name) }) ||
		slices.ContainsFunc(c.Operators, func(o Name) bool { return o.Name == RecordOperator })
}
