package routine

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// clockConstants has what each constant stands for when it is cast to a date or time. None is a call, after which the column would be named.
var clockConstants = map[string]string{
	"'now'": "(CASE WHEN true THEN pg_catalog.now() END)", "'today'": "(pg_catalog.date(pg_catalog.now()) + 0)",
	"'tomorrow'": "(pg_catalog.date(pg_catalog.now()) + 1)", "'yesterday'": "(pg_catalog.date(pg_catalog.now()) - 1)",
}

// NeedsRebinding reports whether Rebind may change the code's text.
func (c *Code) NeedsRebinding() bool {
	return c.ClockKeywords || c.notifies != nil || c.ClockTexts != nil || strings.Contains(c.body, formerNotify)
}

// Rebind rewrites the parts of the code's text that would get past the functions which shards replace: CURRENT_TIMESTAMP, its kin and
// casts of 'now' to use now(), and NOTIFY to use pg_notify. The result means the same to any PostgreSQL, and a second call leaves it alone.
func (c *Code) Rebind(source, language string) string {
	words, _ := Words(source)
	r := rebinder{source: source, words: words}
	ddl, notifies := allWords(c.ddl), allWords(c.notifies)
	var edits []edit
	var keywords []keyword
	for i, statement := 0, 0; i < len(words); i++ {
		text, last := r.clock(i)
		if n := r.startsWith(i, ddl); n > 0 {
			// What DDL stores is bound after the statement. That is too late for a function, which the same code may call.
			i, text, last = r.newBody(i, i+n-1)
		} else if n := r.startsWith(i, notifies); n > 0 {
			text, last = notifyCall(words[i:i+n], language), i+n-1
		} else if r.isFormerNotify(i) {
			text, last = callNotify(source[words[i+5].Start:words[i+7].End], language), i+8
		} else if k, ok := r.keyword(i); ok {
			k.statement = statement
			keywords = append(keywords, k)
		} else if words[i].Is(";") {
			statement++
		}
		if text != "" {
			edits, i = append(edits, edit{words[i].Start, words[last].End, text}), last
		}
	}
	return applied(source, append(edits, c.bindKeywords(source, language, keywords)...))
}

// applied returns the source with edits that do not overlap.
func applied(source string, edits []edit) string {
	return inOrder(source, slices.SortedFunc(slices.Values(edits), func(a, b edit) int { return a.start - b.start }))
}

func inOrder(source string, edits []edit) string {
	var out strings.Builder
	done := 0
	for _, e := range edits {
		out.WriteString(source[done:e.start] + e.text)
		done = e.end
	}
	return out.String() + source[done:]
}

// newBody looks at the DDL from word first to last. If that creates a function whose body needs rebinding, it returns
// the body's words and what takes their place. Otherwise it returns the last word and no text.
func (r rebinder) newBody(first, last int) (from int, text string, to int) {
	function := Statement(r.source[r.words[first].Start:r.words[last].End]).GetCreateFunctionStmt()
	var body, language string
	for _, n := range function.GetOptions() {
		switch option := n.GetDefElem(); option.Defname {
		case "as":
			body = option.Arg.GetList().GetItems()[0].GetString_().GetSval()
		case "language":
			language = option.Arg.GetString_().GetSval()
		}
	}
	for i := first; i < last && function != nil; i++ {
		switch {
		case r.at(i).Is("return") && function.SqlBody != nil:
			body = r.source[r.words[i+1].Start:r.words[last].End]
			if bound := new(Code).Rebind(body, "sql"); bound != body {
				return i + 1, bound, last
			}
		case r.at(i).Is("as") && !r.at(i+1).Name && (language == "sql" || language == "plpgsql"):
			if bound := Function(Header{}, language, body, "").Rebind(body, language); bound != body {
				return i + 1, sqltext.Literal(bound), i + 1
			}
		}
	}
	return last, "", last
}

func allWords(statements []string) (all [][]Word) {
	for _, sql := range statements {
		words, _ := Words(sql)
		all = append(all, words)
	}
	return all
}

type rebinder struct {
	source string
	words  []Word
}

func (r rebinder) at(i int) Word { return At(r.words, i) }

// startsWith returns the length of the statement that starts at word i, or zero. The parser gives no positions.
func (r rebinder) startsWith(i int, statements [][]Word) int {
	for _, s := range statements {
		end := i + len(s)
		if end <= len(r.words) && (end == len(r.words) || r.words[end].Is(";")) &&
			slices.EqualFunc(r.words[i:end], s, func(a, b Word) bool { return a.Text == b.Text }) {
			return len(s)
		}
	}
	return 0
}

func notifyCall(notify []Word, language string) string {
	payload := "''"
	if At(notify, 2).Is(",") {
		payload = At(notify, 3).Text
	}
	return callNotify(sqltext.Literal(At(notify, 1).Text)+", "+payload, language)
}

// callNotify returns a statement that, like NOTIFY, has no row and leaves FOUND alone.
func callNotify(arguments, language string) string {
	if language == "sql" {
		return "SELECT WHERE pg_catalog.pg_notify(" + arguments + ") IS NULL"
	}
	return "IF true WHERE pg_catalog.pg_notify(" + arguments + ") IS NULL THEN END IF"
}

// formerNotify starts what earlier releases stored for NOTIFY, which sets FOUND. Two constants follow it.
const formerNotify = "PERFORM pg_catalog.pg_notify(E'"

func (r rebinder) isFormerNotify(i int) bool {
	return strings.HasPrefix(r.source[r.words[i].Start:], formerNotify) && r.at(i+6).Is(",") && r.at(i+8).Is(")") && r.at(i+9).Is(";") &&
		!r.at(i+7).Name && strings.ContainsAny(r.at(i + 7).Text[len(r.at(i+7).Text)-1:], "'$")
}

// clock returns what takes the place of the words from i to last, or "" if they are no constant that reads the clock.
func (r rebinder) clock(i int) (text string, last int) {
	w := r.at(i)
	switch value := clockConstants[strings.ToLower(w.Text)]; {
	case !w.Keyword:
	case value != "" && r.at(i+1).Is("::") && r.at(i+2).Is("text") && r.at(i+3).Is("::") && r.isTimeType(i+4):
		return value, i + 2
	case value != "" && (r.at(i+1).Is("::") || r.at(i+1).Is("as") && r.at(i-2).Is("cast")) && r.isTimeType(i+2):
		return value, i
	case r.isTimeType(i) && clockConstants[strings.ToLower(r.at(i+1).Text)] != "" && r.at(i+1).Keyword:
		return fmt.Sprintf("CAST(%s AS %s)", clockConstants[strings.ToLower(r.at(i+1).Text)], w.Text), i + 1
	}
	return "", i
}

func (r rebinder) isTimeType(i int) bool {
	return slices.ContainsFunc([]string{"date", "time", "timetz", "timestamp", "timestamptz"}, r.at(i).Is)
}
