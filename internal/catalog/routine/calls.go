package routine

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// A call hands a statement and its variables to the gateway, which answers with a SELECT of constants. The code
// runs that with EXECUTE, so assignments, STRICT and loops stay PostgreSQL's own. See catalog/sql/6_callbacks.sql.

// Want says what code does with a statement's rows.
type Want string

const (
	// WantNothing is for a statement that must return none, and WantCount for one whose rows are dropped.
	WantNothing Want = "nothing"
	WantCount   Want = "count"
	// WantFirst takes one row. So does WantInto, for which a write must not return more. WantStrict must know if there are more.
	WantFirst  Want = "first"
	WantInto   Want = "into"
	WantStrict Want = "strict"
	// WantValue is for an expression. Its one column is named "value".
	WantValue Want = "value"
	// WantRows takes them all. So do WantReturned, for RETURN QUERY, and WantExecuted, for EXECUTE with INTO, which counts them.
	WantRows     Want = "rows"
	WantReturned Want = "returned"
	WantExecuted Want = "executed"
	// The rest take them bit by bit, in code that could tell if the query's functions ran ahead. WantEach is for an SQL function.
	WantLoop   Want = "loop"
	WantCursor Want = "cursor"
	WantEach   Want = "each"
	// WantLocks is for code that could tell only by the rows' locks, or by what they draw from sequences.
	WantLocks Want = "locks"
	// WantHandedOn is for a cursor that other code fetches from, perhaps with other rights.
	WantHandedOn Want = "handed on"
	// WantUnfetched is for a loop that fetches ahead where PostgreSQL's would not. Only volatile code can be given its Pace.
	WantUnfetched Want = "unfetched"
	// WantSpelling is for no statement. The answer is a query that prints the call's values exactly, or nothing if they do so anyway.
	WantSpelling Want = "spelling"
)

// Calling says how a body is to call.
type Calling struct {
	// AtHome, if set, is a condition under which the code runs as it is. The copy with calls follows it, with later lines.
	AtHome string
	// Sites has the statement of each site that calls, by its index.
	Sites map[int]Bound
	// Posted are those that need not wait, if their statement allows it, in order. Each InsertsOneRow.
	Posted []int
	// Paced has those that take their rows bit by bit.
	Paced map[int]Want
	// Steady says that the code is not volatile, and so reads by its caller's snapshot.
	Steady bool
	// OnCopies says that it is a trigger of a reference table, which must act only once.
	OnCopies bool
	// PerStatement says that it is a statement-level trigger, which must act on only one of its statement's shards.
	PerStatement bool
	// Spellings is then SQL for the last argument of sluice.transition_query.
	Spellings string
	// Spell, unless all values print exactly, gives an expression that does so for a variable, or "" if its type is not known.
	Spell func(variable string) string
	// firing is a statement trigger's variable with the value of FiringSetting.
	firing string
	// Settings are those, besides the search path, that may not be the session's when it calls.
	Settings []string
	// fixed, unless nil, has names and values in turn, which stand in for all those.
	fixed []string
	// Announced are those of them that only this code changes. It must tell the functions that it calls.
	Announced []string
	// Results has the SQL of the types that an SQL function's last statement must give, and Set says that it gives all its rows.
	Results []string
	Set     bool
	// Whole is the SQL of its result's type, if that is a row of one field.
	Whole string
}

// Without returns the code that is left to the shard when some sites call. What they give is not known to it.
func (l *Layout) Without(sites map[int]Bound, further string) *Code {
	var edits []edit
	for i, bound := range sites {
		s := &l.Sites[i]
		text := "SELECT * " + s.into + " FROM sluice_answer"
		switch {
		case s.want == WantValue:
			text = "sluice_answer"
		case bound.outputs != nil:
			text = "BEGIN " + strings.Join(bound.outputs, " := sluice_answer; ") + " := sluice_answer; END"
		case s.dynamic:
			text += " WHERE ROW((" + s.sql + "), ROW(" + s.using + ")) IS NULL"
		}
		edits = append(edits, edit{s.span.start, s.span.end, " " + text + " "})
	}
	return l.variant(applied(l.code.body, edits), further)
}

// FiringSetting stands among the settings of a statement trigger's calls, with the secret of its firing.
const FiringSetting = "sluice.firing"

// askToAct uses catalog/sql/6_statement_triggers.sql. It sets the variable that has that secret.
func (l *Layout) askToAct(how *Calling) string {
	return fmt.Sprintf("IF pg_catalog.texteq(tg_level, 'STATEMENT') THEN DECLARE sluice_rows pg_catalog.json; BEGIN "+
		"EXECUTE sluice.transition_query(tg_relid, tg_name, %s) INTO sluice_rows; %s := sluice.begin_firing(tg_relid, tg_name, tg_op, sluice_rows); "+
		"IF %[2]s IS NULL THEN RETURN NULL; END IF; END; END IF; ", how.Spellings, how.firing)
}

// With returns the body with its calls, and with the guards that it then needs. Each line keeps its number.
// It reports false if that body is too long to be searched for them.
func (l *Layout) With(how Calling, guards func(*Code) *Guards) (body string, ok bool) {
	var edits []edit
	opening, first := "BEGIN ", "IF sluice.await_turn() THEN END IF; "
	if len(how.Announced) > 0 {
		list := sqltext.Literal("{" + strings.Join(how.Announced, ",") + "}")
		first += "IF pg_catalog.set_config('sluice.carried', " + list + ", true) IS NULL THEN END IF; "
	}
	if how.PerStatement {
		how.firing = l.code.unusedName("firing")
		opening, first = "DECLARE "+how.firing+" pg_catalog.text := ''; BEGIN ", l.askToAct(&how)+first
	}
	if how.OnCopies {
		first = "IF sluice.is_further_copy(tg_relid) THEN RETURN NULL; END IF; " + first
	}
	if l.code.language == "sql" {
		edits = append(edits, edit{0, 0, "SELECT sluice.await_turn(); "})
	} else if how.AtHome != "" {
		first += "IF " + how.AtHome + " THEN " + l.code.body[l.whole.start:l.whole.end] + "; ELSE "
		edits = append(edits, edit{l.whole.start, l.whole.start, opening + first}, edit{l.whole.end, l.whole.end, "; END IF; END"})
	} else {
		edits = append(edits, edit{l.whole.start, l.whole.start, opening + first}, edit{l.whole.end, l.whole.end, "; END"})
	}
	for _, b := range l.blocks {
		edits = append(edits, edit{b.at, b.at, fmt.Sprintf(" IF sluice.enter_block(%d) THEN END IF; ", b.depth)})
	}
	// A call that assigns nothing needs no guard, and is many times as long as its statement. It goes in once the rest has been read.
	placeholder := " NULL/*" + l.code.unusedName("call") + " "
	var unread []string
	for i := range l.Sites {
		bound, calls := how.Sites[i]
		if !calls {
			continue
		}
		edits = append(edits, l.edits(i, bound, &how)...)
		if s, last := &l.Sites[i], &edits[len(edits)-1]; s.kind == statementSite && !s.dynamic && !bound.isCall && s.into == "" {
			unread = append(unread, last.text)
			last.text = fmt.Sprint(placeholder, len(unread)-1, "*/")
		}
	}
	// What is put before a statement or after an expression comes before what replaces the text there.
	slices.SortStableFunc(edits, func(a, b edit) int { return cmp.Or(a.start-b.start, a.end-b.end) })
	if body = inOrder(l.code.body, edits); len(body) > maxBody {
		return "", false
	}
	parts := strings.Split(guards(l.variant(body, "")).Body(), placeholder)
	for i := 1; i < len(parts); i++ {
		number, rest, _ := strings.Cut(parts[i], "*/")
		n, _ := strconv.Atoi(number)
		parts[i] = unread[n] + rest
	}
	return strings.Join(parts, ""), true
}

// maxVariants is how many a Layout keeps.
const maxVariants = 8

// variant returns the function with another body. Each catalog asks for much the same ones, and reading one takes milliseconds.
func (l *Layout) variant(body, further string) *Code {
	l.mu.Lock()
	defer l.mu.Unlock()
	key := [2]string{body, further}
	if l.variants[key] == nil {
		if len(l.variants)%maxVariants == 0 {
			l.variants = map[[2]string]*Code{}
		}
		l.variants[key] = Function(l.code.header, l.code.language, body, further)
	}
	return l.variants[key]
}

func (l *Layout) edits(i int, bound Bound, how *Calling) (edits []edit) {
	s := &l.Sites[i]
	var text string
	switch arguments := s.arguments(cmp.Or(how.Paced[i], s.want), bound, how); {
	case s.kind == statementSite && !s.dynamic && !bound.isCall:
		// An empty loop sets FOUND without its name, which a variable may have taken.
		text = fmt.Sprintf("DECLARE %s pg_catalog.int8; BEGIN EXECUTE sluice.call(%s) %s; GET DIAGNOSTICS %[1]s = ROW_COUNT; "+
			"FOR sluice_once IN 1 .. pg_catalog.int4(pg_catalog.int84gt(%[1]s, 0)) LOOP END LOOP; END", l.code.unusedName("count"), arguments, s.into)
		if _, posted := slices.BinarySearch(how.Posted, i); posted {
			text = l.posting(bound, how, text)
		}
	case s.kind == statementSite && bound.outputs != nil:
		row := l.code.unusedName("outputs")
		text = fmt.Sprintf("DECLARE %s record; BEGIN EXECUTE sluice.call(%s) INTO %[1]s; %[3]sEND", row, s.arguments(WantFirst, bound, how), bound.assignments(row))
	case s.kind == statementSite, s.kind == querySite:
		text = fmt.Sprintf("EXECUTE sluice.call(%s) %s", arguments, s.into)
	case s.kind == conditionSite:
		text = bound.standIn("sluice.call_for_truth(" + arguments + ")")
	case s.kind == valueSite, s.kind == defaultSite:
		row := l.code.unusedName(fmt.Sprint("row", i))
		text = row + ".value"
		declaration := fmt.Sprintf(" %s record := %s; ", row, bound.standIn("sluice.call_for_row("+arguments+")"))
		if s.kind == valueSite {
			declaration = " DECLARE" + declaration + "BEGIN "
			edits = append(edits, edit{s.around.end, s.around.end, "; END"})
		}
		edits = append(edits, edit{s.around.start, s.around.start, declaration})
	case s.kind == resultSite && how.Results != nil:
		text = s.result(bound, how, cmp.Or(how.Paced[i], WantRows))
	default:
		text = "SELECT FROM sluice.call(" + arguments + ")"
	}
	lost := strings.Count(l.code.body[s.span.start:s.span.end], "\n") - strings.Count(text, "\n")
	return append(edits, edit{s.span.start, s.span.end, " " + text + " " + strings.Repeat("\n", max(0, lost))})
}

// unusedName returns a name for a variable that hides none of the code's own.
func (c *Code) unusedName(purpose string) string {
	name := "sluice_" + purpose
	if c.lacksOurNames {
		return name
	}
	body := strings.ToLower(c.body)
	for n := 0; strings.Contains(body, name); n++ {
		name = fmt.Sprintf("sluice_%d_%s", n, purpose)
	}
	return name
}

// standIn returns an expression that sets ROW_COUNT just if the site's own would.
func (b Bound) standIn(call string) string {
	if b.isQuery {
		return "(SELECT " + call + ")"
	}
	return call
}

func (s *Site) result(bound Bound, how *Calling, ofSet Want) string {
	var types, columns []string
	for i, name := range how.Results {
		types, columns = append(types, "pg_catalog.pg_typeof(NULL::"+name+")"), append(columns, fmt.Sprintf("c%d %s", i, name))
	}
	want := WantFirst
	if how.Set {
		want = ofSet
	}
	whole := "NULL"
	if how.Whole != "" {
		whole = "pg_catalog.pg_typeof(NULL::" + how.Whole + ")"
	}
	arguments := fmt.Sprintf("%s, ARRAY[%s], %s", s.arguments(want, bound, how), strings.Join(types, ", "), whole)
	if want == WantEach {
		return fmt.Sprintf("SELECT sluice_answer.* FROM sluice.call_for_cursor(%s) AS sluice_cursor (name, remaining), "+
			"sluice.next_row(sluice_cursor.name, sluice_cursor.remaining) AS sluice_answer (%s)", arguments, strings.Join(columns, ", "))
	}
	return fmt.Sprintf("SELECT * FROM sluice.call_for_rows(%s) AS sluice_answer (%s)", arguments, strings.Join(columns, ", "))
}

// arguments returns those of sluice.call.
func (s *Site) arguments(want Want, bound Bound, how *Calling) string {
	statement, values := bound.literal(), strings.Join(bound.variables, ", ")
	if s.dynamic {
		statement, values = "("+s.withClientID(s.sql)+")::pg_catalog.text", s.withClientID(s.using)
	}
	settings := SettingsSQL(how.Settings)
	if how.fixed != nil {
		var constants []string
		for _, text := range how.fixed {
			constants = append(constants, sqltext.Literal(text))
		}
		settings = "ARRAY[" + strings.Join(constants, ", ") + "]"
	}
	if how.firing != "" {
		settings = fmt.Sprintf("pg_catalog.array_cat(%s, ARRAY['%s', %s])", settings, FiringSetting, how.firing)
	}
	spelled, _ := bound.Spelled(how.Spell)
	pack := Packer(!slices.Equal(spelled, bound.variables) || s.using != "" && how.Spell != nil)
	return fmt.Sprintf("%s, '%s', %t, %s(ROW(%s), ARRAY[%s]::pg_catalog.text[]), %s", statement, want, how.Steady, pack, values, bound.declarations(want), settings)
}

// Packer names the function that makes a call's arguments of a row. Inexact says that a value may not read back as it prints.
func Packer(inexact bool) string {
	if inexact {
		return "sluice.pack_exactly"
	}
	return "sluice.pack"
}

// Spelled returns what Calling.Spell makes of the variables, and whether it knows them all.
func (b Bound) Spelled(spell func(variable string) string) (spelled []string, known bool) {
	if spell == nil {
		return b.variables, true
	}
	for _, v := range b.variables {
		spelled = append(spelled, spell(v))
	}
	return spelled, !slices.Contains(spelled, "")
}

// Arguments returns those of sluice.call for a volatile query whose parameters are some expressions. Inexact is as for Packer.
func Arguments(sql string, want Want, parameters, settings []string, inexact bool) string {
	how := &Calling{Settings: settings}
	if inexact {
		how.Spell = func(string) string { return "" }
	}
	return new(Site).arguments(want, Bound{sql: sql, variables: parameters}, how)
}

// ArgumentsUnder is Arguments for the rest of an earlier call's query, which must be read under that call's settings.
func ArgumentsUnder(sql string, want Want, parameters, namesAndValues []string) string {
	return new(Site).arguments(want, Bound{sql: sql, variables: parameters}, &Calling{fixed: namesAndValues})
}

// SettingsSQL returns the last argument of sluice.call, which has the search path and some other settings.
func SettingsSQL(names []string) string {
	var settings []string
	for _, name := range append([]string{"search_path"}, names...) {
		settings = append(settings, fmt.Sprintf("%s, sluice.backend_setting(%[1]s, true)", sqltext.Literal(name)))
	}
	return "ARRAY[" + strings.Join(settings, ", ") + "]"
}

// declarations returns an expression for what each variable has besides its type, where that can matter.
func (b Bound) declarations(want Want) string {
	var list []string
	for _, v := range b.variables {
		// The dead branch has the collation, whatever the type.
		collation := fmt.Sprintf("pg_catalog.pg_collation_for(CASE WHEN false THEN pg_catalog.concat(%s) END)", v)
		declaration := fmt.Sprintf("sluice.declaration(ROW(%s), pg_catalog.pg_typeof(%[1]s), %s)", v, collation)
		if want == WantNothing || want == WantCount || !slices.Contains(b.shown, v) {
			declaration = fmt.Sprintf(`CASE WHEN pg_catalog.textne(%s, '"default"') THEN %s END`, collation, declaration)
		}
		list = append(list, declaration+` COLLATE pg_catalog."default"`)
	}
	return strings.Join(list, ", ")
}

// ownTextMark starts a comment at the end of a body that has calls. It holds the body as its user wrote it, in hexadecimal.
const ownTextMark = "\n--sluice:"

// WithOwnText returns a body from which OwnText, and sluice.own_text on the shards, give own.
func WithOwnText(body, own string) string {
	return body + ownTextMark + hex.EncodeToString([]byte(own))
}

// OwnText returns a stored body without its calls and guards.
func OwnText(body string) string {
	if at := strings.LastIndex(body, ownTextMark); at >= 0 {
		if own, err := hex.DecodeString(body[at+len(ownTextMark):]); err == nil && len(own) > 0 {
			return string(own)
		}
	}
	return Unguarded(body)
}

// Text returns the body that was read.
func (c *Code) Text() string { return c.body }
