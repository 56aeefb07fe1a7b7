package catalog

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// code is what the words of a function's body reveal. It errs towards finding too much.
type code struct {
	mentions []mention
	// dynamic says that the body builds SQL at run time, or could not be read.
	dynamic, ddl, writes, clock bool
}

// mention is a name in a place where a table or a function can stand.
type mention struct {
	Name
	table, written, called bool
}

func (c *code) mayWrite(table string) bool {
	return c.dynamic || slices.ContainsFunc(c.mentions, func(m mention) bool { return m.written && m.Name.Name == table })
}

type word struct {
	text string
	// name is set for identifiers and keywords, and keyword for those that were not quoted.
	name, keyword bool
}

func scanWords(source string) ([]word, bool) {
	scan, err := pg.Scan(source)
	if err != nil {
		return nil, false
	}
	words := make([]word, 0, len(scan.Tokens))
	for _, t := range scan.Tokens {
		text := source[t.Start:max(t.Start, t.End)]
		switch {
		case t.Token == pg.Token_SQL_COMMENT || t.Token == pg.Token_C_COMMENT:
		case t.Token == pg.Token_UIDENT:
			return nil, false
		case t.Token == pg.Token_IDENT && strings.HasPrefix(text, `"`):
			words = append(words, word{text: strings.ReplaceAll(text[1:len(text)-1], `""`, `"`), name: true})
		case t.Token == pg.Token_IDENT || t.KeywordKind != pg.KeywordKind_NO_KEYWORD:
			words = append(words, word{text: foldCase(text), name: true, keyword: true})
		default:
			words = append(words, word{text: text, keyword: true})
		}
	}
	return words, true
}

var (
	ddlWords   = []string{"create", "alter", "drop", "grant", "revoke", "comment", "refresh", "reindex", "cluster", "security", "reassign"}
	clockWords = []string{"current_timestamp", "current_date", "current_time", "localtime", "localtimestamp"}
	// A statement starts after one of these.
	statementOpeners = []string{"", ";", "begin", "then", "else", "loop", "atomic"}
	stateWords       = []string{"set", "reset", "lock", "notify", "listen", "unlisten", "prepare", "deallocate", "discard", "open", "declare", "call", "load"}
	// A table's name follows one of the openers, or a comma or parenthesis in the list that one of them began.
	tableOpeners = []string{"from", "join", "using", "table", "only", "lock", "update", "truncate", "copy"}
	listClosers  = []string{"select", "where", "set", "values", "returning", "perform", ";", "loop"}
)

func scanCode(source string) *code {
	words, ok := scanWords(source)
	c := &code{dynamic: !ok}
	at := func(i int) string {
		if i < 0 || i >= len(words) || !words[i].keyword {
			return ""
		}
		return words[i].text
	}
	// listing says, for each open parenthesis, whether a list of tables is under way.
	listing := []bool{false}
	verb := ""
	for i, w := range words {
		top := len(listing) - 1
		switch text := at(i); {
		case text == "(":
			listing = append(listing, listing[top] && (at(i-1) == "," || at(i-1) == "(" || slices.Contains(tableOpeners, at(i-1))))
		case text == ")" && top > 0:
			listing = listing[:top]
		case slices.Contains(listClosers, text):
			listing[top] = false
		case slices.Contains(tableOpeners, text):
			listing[top] = true
		}
		if slices.Contains(statementOpeners, at(i-1)) && at(i+1) != ":=" && at(i+1) != "=" {
			c.noteStatement(at(i))
		}
		switch at(i) {
		case "insert", "update", "delete", "merge", "truncate", "copy", "share":
			c.writes, verb = true, at(i)
		case "execute":
			c.dynamic = c.dynamic || at(i+1) != "function" && at(i+1) != "procedure" && at(i+1) != "on"
		case ";":
			verb = ""
		}
		c.clock = c.clock || slices.Contains(clockWords, at(i))
		if !w.name || at(i+1) == "." {
			continue
		}
		m, start := mention{Name: Name{Name: w.text}, called: at(i+1) == "("}, i
		if at(i-1) == "." && i >= 2 {
			m.Schema = words[i-2].text
		}
		for at(start-1) == "." {
			start -= 2
		}
		before := start - 1
		for at(before) == "only" || at(before) == "(" && at(before-1) == "only" {
			before--
		}
		m.written = at(before) == "into" && (at(before-1) == "insert" || at(before-1) == "merge") ||
			at(before) == "from" && at(before-1) == "delete" || at(before) == "update" || verb == "truncate" || verb == "copy"
		m.table = m.written || slices.Contains(tableOpeners, at(before)) || listing[len(listing)-1] && (at(before) == "," || at(before) == "(")
		if m.table || m.called {
			c.mentions = append(c.mentions, m)
		}
	}
	return c
}

func (c *code) noteStatement(first string) {
	c.ddl = c.ddl || slices.Contains(ddlWords, first)
	c.dynamic = c.dynamic || first == "do"
	c.writes = c.writes || c.ddl || slices.Contains(stateWords, first) && first != "declare"
}
