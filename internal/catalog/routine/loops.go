package routine

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// A loop over a query fetches ten rows ahead and then fifty, unless its code may commit or it reads a declared cursor. On a shard
// no code may commit, and code that calls has no declared cursors. So a loop whose query could tell does its own fetching.

// Pace says when a loop fetches rows ahead.
type Pace byte

// Always leaves a loop as it is. UnlessLone is for a procedure or DO block, which PostgreSQL lets commit outside a transaction block.
const (
	Always Pace = iota
	UnlessLone
	Never
)

// queryLoop has the words of such a loop: its first, which may begin a label, FOR, the query's first, LOOP and the semicolon.
type queryLoop struct {
	first, keyword, query, opens, end int
	// hidesFound says that a variable has the name of FOUND there.
	hidesFound bool
}

// HasLoops reports whether the code has FOR over anything but numbers.
func (c *Code) HasLoops() bool {
	return slices.ContainsFunc(c.Flows, func(f Flow) bool { return f.Kind == Loop && f.keyword == "for" })
}

// Fetches reports whether the code may take rows from a cursor.
func (c *Code) Fetches() bool {
	words, _ := Words(c.body)
	return slices.ContainsFunc(words, func(w Word) bool { return w.Is("fetch") || w.Is("move") })
}

// MayBeQuery is false for a write, which runs to its end however its rows are fetched.
func (s *Site) MayBeQuery() bool { return s.dynamic || s.statement().GetSelectStmt() != nil }

// PaceLoops takes a body with all its calls and guards, and the Pace of each site that Loops. Each line keeps its number.
func PaceLoops(body string, paces []Pace) string {
	if !slices.ContainsFunc(paces, func(p Pace) bool { return p != Always }) {
		return body
	}
	r := (&Code{body: body}).newSiteReader()
	if r.plpgsqlBody(false); len(r.layout.loops) != len(paces) {
		return body
	}
	var edits []edit
	for i, l := range r.layout.loops {
		if paces[i] != Always {
			cursor := r.unusedName(fmt.Sprint("loop", i))
			edits = slices.Concat(edits, r.fetching(l, cursor, paces[i]), r.closings(l, cursor))
		}
	}
	slices.SortStableFunc(edits, func(a, b edit) int { return cmp.Or(a.start-b.start, a.end-b.end) })
	return inOrder(body, edits)
}

// fetching turns a loop into one over a cursor. As in PostgreSQL, only its end sets FOUND, and the targets keep the last row.
func (r siteReader) fetching(l queryLoop, cursor string, pace Pace) []edit {
	ahead := "false"
	if pace == UnlessLone {
		ahead = "sluice.fetches_ahead()"
	}
	head, opens, end := span{r.at(l.first).Start, r.at(l.query).Start}, r.at(l.opens), r.at(l.end).Start
	assign := r.assignment(l, cursor)
	return []edit{
		{head.start, head.end, fmt.Sprintf("DECLARE %s pg_catalog.refcursor; %[1]s_began boolean := false; %[1]s_ahead boolean := %s; BEGIN OPEN %[1]s NO SCROLL FOR %[3]s",
			cursor, ahead, strings.Repeat("\n", strings.Count(r.body[head.start:head.end], "\n")))},
		{opens.Start, opens.End, fmt.Sprintf("; %s WHILE sluice.advance_loop(%s, %[2]s_began, %[2]s_ahead) LOOP %[2]s_began := true; %s ",
			oneLine(r.text(l.first, l.keyword)), cursor, assign)},
		{end, end, fmt.Sprintf("; IF NOT %s_began THEN %s END IF; IF sluice.close_loop(%[1]s) THEN END IF; FOR sluice_once IN 1 .. pg_catalog.int4(%[1]s_began) LOOP END LOOP; END",
			cursor, assign)},
	}
}

// assignment gives a loop's targets their row. EXECUTE sets ROW_COUNT, and a loop sets FOUND, which must be put back unless a variable hides it.
func (r siteReader) assignment(l queryLoop, cursor string) string {
	targets := oneLine(r.text(l.keyword+1, l.query-1))
	if !slices.ContainsFunc(r.words, func(w Word) bool { return w.Is("row_count") }) {
		return fmt.Sprintf("EXECUTE sluice.loop_row(%s) INTO %s;", cursor, targets)
	}
	if l.hidesFound {
		return fmt.Sprintf("FOR %s IN EXECUTE sluice.loop_row(%s) LOOP END LOOP;", targets, cursor)
	}
	return fmt.Sprintf("DECLARE %s_found boolean := found; BEGIN FOR %s IN EXECUTE sluice.loop_row(%[1]s) LOOP END LOOP; found := %[1]s_found; END;", cursor, targets)
}

// closings closes the cursor wherever the code jumps past its loop's end. An open one would keep DDL from its tables.
func (r siteReader) closings(l queryLoop, cursor string) (edits []edit) {
	var own []string
	closing := "sluice.close_loop(" + cursor + ")"
	for i := l.first; i < l.end; i++ {
		if r.is(i, "<<") && r.is(i+2, ">>") {
			own = append(own, r.at(i+1).Text)
		}
		jumps := r.is(i, "exit", "continue") && !r.is(i+1, "when", ";") && !slices.Contains(own, r.at(i+1).Text)
		if returns := r.is(i, "return") && !r.is(i+1, "next", "query"); !jumps && !returns || !startsStatement(r.words, i) || r.assigns(i) {
			continue
		}
		if !jumps || !r.is(i+2, "when") {
			edits = append(edits, edit{r.at(i).Start, r.at(i).Start, "IF " + closing + " THEN END IF; "})
			continue
		}
		condition := r.spanOf(i+3, r.find(i, ";"))
		// A subquery would set ROW_COUNT.
		open, shut := parentheses(Flow{Source: Statement("SELECT " + r.body[condition.start:condition.end])})
		edits = append(edits, edit{condition.start, condition.start, " CASE WHEN (" + open}, edit{condition.end, condition.end, shut + ")::boolean THEN " + closing + " END"})
	}
	return edits
}
