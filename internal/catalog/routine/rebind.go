package routine

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// clockTypes has the type of CURRENT_TIMESTAMP and each of its kin.
var clockTypes = map[string]string{
	"current_timestamp": "timestamptz", "current_date": "date", "current_time": "timetz", "localtime": "time", "localtimestamp": "timestamp",
}

// clockConstants has what each constant stands for when it is cast to a date or time.
var clockConstants = map[string]string{
	"'now'": "pg_catalog.now()", "'today'": "pg_catalog.date(pg_catalog.now())",
	"'tomorrow'": "(pg_catalog.date(pg_catalog.now()) + 1)", "'yesterday'": "(pg_catalog.date(pg_catalog.now()) - 1)",
}

// An item of a select list may start after one of these.
var itemOpeners = []string{"select", "returning", "distinct", "all", ",", "(", ")", "else"}

// NeedsRebinding reports whether Rebind may change the code's text.
func (c *Code) NeedsRebinding() bool {
	return c.ClockKeywords || c.notifies != nil || c.ClockTexts != nil
}

// Rebind rewrites the parts of the code's text that would get past the functions which shards replace: CURRENT_TIMESTAMP, its kin and
// casts of 'now' to use now(), and NOTIFY to use pg_notify. The result means the same to any PostgreSQL, and a second call leaves it alone.
func (c *Code) Rebind(source, language string) string {
	words, _ := Words(source)
	r := rebinder{source: source, words: words}
	ddl, notifies := allWords(c.ddl), allWords(c.notifies)
	var out strings.Builder
	done := 0
	for i := 0; i < len(words); i++ {
		text, last := r.clock(i)
		if n := r.startsWith(i, ddl); n > 0 {
			// What DDL stores is bound after the statement. That is too late for a function, which the same code may call.
			i, text, last = r.newBody(i, i+n-1)
		} else if n := r.startsWith(i, notifies); n > 0 {
			text, last = notifyCall(words[i:i+n], language), i+n-1
		}
		if text != "" {
			out.WriteString(source[done:words[i].Start] + text)
			done, i = words[last].End, last
		}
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
	verb, payload := "PERFORM", "''"
	if language == "sql" {
		verb = "SELECT"
	}
	if At(notify, 2).Is(",") {
		payload = At(notify, 3).Text
	}
	return fmt.Sprintf("%s pg_catalog.pg_notify(%s, %s)", verb, sqltext.Literal(At(notify, 1).Text), payload)
}

// clock returns what takes the place of the words from i to last, or "" if they do not read the clock.
func (r rebinder) clock(i int) (text string, last int) {
	w := r.at(i)
	switch value := clockConstants[strings.ToLower(w.Text)]; {
	case !w.Keyword:
	case clockTypes[w.Text] != "" && !r.at(i-1).Is("as"):
		return r.keyword(i)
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

func (r rebinder) keyword(i int) (text string, last int) {
	text, last, to := "pg_catalog.now()", i, clockTypes[r.at(i).Text]
	if r.at(i+1).Is("(") && r.at(i+3).Is(")") {
		last, to = i+3, to+"("+r.at(i+2).Text+")"
	}
	if to != "timestamptz" {
		text = fmt.Sprintf("CAST(%s AS pg_catalog.%s)", text, to)
	}
	if !slices.ContainsFunc(itemOpeners, r.at(i-1).Is) {
		return text, last
	}
	// A column takes its name from ELSE.
	head, keyword := "(CASE WHEN true THEN "+text+" ELSE ", r.source[r.words[i].Start:r.words[last].End]
	if strings.HasSuffix(r.source[:r.words[i].Start], head) {
		return keyword, last
	}
	return head + keyword + " END)", last
}
