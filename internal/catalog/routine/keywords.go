package routine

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

// maxTrials is how often one body is read again to find the places where such a word is a name. Past that, all are taken for the clock.
const maxTrials = 200

// keyword is a place that has CURRENT_TIMESTAMP or its kin, or a name that is spelled so.
type keyword struct {
	start, end int
	// bare may take its place, and so may named, which also keeps a column's name.
	bare, named string
	// opens says that it may start an item of a select list. statement counts the semicolons before it.
	opens     bool
	statement int
}

// keyword reports false unless word i is one that has not been bound.
func (r rebinder) keyword(i int) (k keyword, ok bool) {
	w := r.at(i)
	to := clockTypes[w.Text]
	if to == "" || !w.Keyword || r.at(i-1).Is("as") || r.at(i+1).Is("%") && r.at(i+2).Is("type") {
		return k, false
	}
	k = keyword{start: w.Start, end: w.End, bare: "pg_catalog.now()", opens: slices.ContainsFunc(itemOpeners, r.at(i-1).Is)}
	if r.at(i+1).Is("(") && r.at(i+3).Is(")") {
		k.end, to = r.at(i+3).End, to+"("+r.at(i+2).Text+")"
	}
	if to != "timestamptz" {
		k.bare = fmt.Sprintf("CAST(%s AS pg_catalog.%s)", k.bare, to)
	}
	// A column takes its name from ELSE.
	head := "(CASE WHEN true THEN " + k.bare + " ELSE "
	k.named = head + r.source[k.start:k.end] + " END)"
	return k, !strings.HasSuffix(r.source[:k.start], head)
}

// bindKeywords returns the edits for the keywords that are expressions. The parsers give no positions, so it asks them what they take.
func (c *Code) bindKeywords(source, language string, keywords []keyword) (edits []edit) {
	trials, before := maxTrials, strings.TrimSuffix(c.body, source)
	reads := func(text string) bool { return !Function(c.header, language, before+text, "").garbled }
	if keywords != nil && !reads(source) {
		trials = 0
	}
	// fitting returns those of the keywords in whose place the parsers take a text.
	var fitting func(keywords []keyword, text string) []keyword
	fitting = func(keywords []keyword, text string) []keyword {
		var probes []edit
		for _, k := range keywords {
			probes = append(probes, edit{k.start, k.end, text})
		}
		if trials--; trials < 0 || probes == nil || reads(applied(source, probes)) {
			return keywords
		}
		if half := len(keywords) / 2; half > 0 {
			return slices.Concat(fitting(keywords[:half], text), fitting(keywords[half:], text))
		}
		return nil
	}
	keywords = fitting(keywords, "pg_catalog.now()")
	// GROUP BY and DISTINCT match expressions by their form, so a statement's keywords all get the same.
	opened, named := map[int]bool{}, map[int]bool{}
	for _, k := range keywords {
		opened[k.statement] = opened[k.statement] || k.opens
	}
	for _, k := range fitting(slices.DeleteFunc(slices.Clone(keywords), func(k keyword) bool { return !opened[k.statement] }), "(NULL)") {
		named[k.start] = true
	}
	for _, k := range keywords {
		if named[k.start] {
			k.bare = k.named
		}
		edits = append(edits, edit{k.start, k.end, k.bare})
	}
	return edits
}
