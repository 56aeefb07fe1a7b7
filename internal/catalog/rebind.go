package catalog

import (
	"fmt"
	"slices"
	"strings"
)

// clockTypes has the type of CURRENT_TIMESTAMP and each of its kin.
var clockTypes = map[string]string{
	"current_timestamp": "timestamptz", "current_date": "date", "current_time": "timetz", "localtime": "time", "localtimestamp": "timestamp",
}

// An item of a select list may start after one of these.
var itemOpeners = []string{"select", "returning", "distinct", "all", ",", "(", ")", "else"}

// Rebind rewrites the parts of code that would get past the functions which shards replace: CURRENT_TIMESTAMP and its kin
// to use now(), and NOTIFY to use pg_notify. The result means the same to any PostgreSQL, and a second call leaves it alone.
func Rebind(source, language string) string {
	c := scanCode(source)
	var out strings.Builder
	done := 0
	for _, i := range slices.Sorted(slices.Values(slices.Concat(c.clockKeywords, c.notifies))) {
		text, last := c.replacement(i, source, language)
		if start := c.words[i].Start; start >= done {
			out.WriteString(source[done:start] + text)
			done = c.words[last].End
		}
	}
	return out.String() + source[done:]
}

// replacement returns what takes the place of the words from i to last.
func (c *code) replacement(i int, source, language string) (text string, last int) {
	if c.at(i) == "notify" {
		return c.notifyCall(i, language)
	}
	return c.clockCall(i, source)
}

func (c *code) notifyCall(i int, language string) (text string, last int) {
	verb, payload, last := "PERFORM", "''", i+1
	if language == "sql" {
		verb = "SELECT"
	}
	if c.at(i+2) == "," && c.at(i+3) != "" {
		payload, last = c.at(i+3), i+3
	}
	return fmt.Sprintf("%s pg_catalog.pg_notify(%s, %s)", verb, Literal(c.words[i+1].Text), payload), last
}

func (c *code) clockCall(i int, source string) (text string, last int) {
	text, last, to := "pg_catalog.now()", i, clockTypes[c.at(i)]
	if c.at(i+1) == "(" && c.at(i+3) == ")" {
		last, to = i+3, to+"("+c.at(i+2)+")"
	}
	if to != "timestamptz" {
		text = fmt.Sprintf("CAST(%s AS pg_catalog.%s)", text, to)
	}
	if !slices.Contains(itemOpeners, c.at(i-1)) {
		return text, last
	}
	// A column takes its name from ELSE.
	head, keyword := "(CASE WHEN true THEN "+text+" ELSE ", source[c.words[i].Start:c.words[last].End]
	if strings.HasSuffix(source[:c.words[i].Start], head) {
		return keyword, last
	}
	return head + keyword + " END)", last
}

// Rebound returns the function's body, and what Rebind makes of it.
func (f *Function) Rebound() (body, rebound string) {
	if f.code == nil || f.code.clockKeywords == nil && f.code.notifies == nil || f.Language != "sql" && f.Language != "plpgsql" {
		return "", ""
	}
	body = f.Source[:f.BodyLength]
	return body, Rebind(body, f.Language)
}
