package catalog

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// code is what the words of a function's body reveal. It errs towards finding too much.
type code struct {
	words    []word
	mentions []mention
	// equalities are the comparisons with =, each once in either direction.
	equalities []equality
	// dynamic says that the body builds SQL at run time, or could not be read.
	dynamic, ddl, writes, clock bool
}

// mention is a name in a place where a table or a function can stand.
type mention struct {
	Name
	table, written, called bool
	// inserted marks the target of INSERT, and statement counts the semicolons before the name.
	inserted  bool
	statement int
	// position is the index of the name among the words.
	position int
}

type word struct {
	text string
	// name is set for identifiers and keywords, and keyword for those that are neither quoted nor after a dot, as in NEW.limit.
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
			field := len(words) > 0 && words[len(words)-1] == word{text: ".", keyword: true}
			words = append(words, word{text: foldCase(text), name: true, keyword: !field})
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
	statementOpeners = []string{";", "begin", "then", "else", "loop", "atomic"}
	stateWords       = []string{"set", "reset", "lock", "notify", "listen", "unlisten", "prepare", "deallocate", "discard", "open", "call", "load"}
	// A table's name follows one of the openers, or a comma or parenthesis in the list that one of them began.
	tableOpeners = []string{"from", "join", "using", "table", "only", "lock", "update", "truncate", "copy"}
	listClosers  = []string{"select", "where", "set", "values", "returning", "perform", ";", "loop"}
)

// scanner walks through the words of a body.
type scanner struct {
	code
	// listing says, for each open parenthesis, whether a list of tables is under way.
	listing []bool
	// statement is the first word of the current statement.
	statement  string
	semicolons int
}

// at returns word i if it can be a keyword or punctuation.
func (c *code) at(i int) string {
	if i < 0 || i >= len(c.words) || !c.words[i].keyword {
		return ""
	}
	return c.words[i].text
}

func scanCode(source string) *code {
	words, ok := scanWords(source)
	s := scanner{code: code{words: words, dynamic: !ok}, listing: []bool{false}}
	for i, w := range words {
		s.trackStatement(i)
		// The names in DDL are those of objects, not of rows that it uses.
		if slices.Contains(ddlWords, s.statement) {
			continue
		}
		s.trackLists(i)
		s.noteKeyword(i)
		s.noteEquality(i)
		if w.name && s.at(i+1) != "." {
			s.noteName(i)
		}
	}
	return &s.code
}

func (s *scanner) trackStatement(i int) {
	if s.at(i) == ";" {
		s.statement = ""
		s.semicolons++
	}
	opens := i == 0 || slices.Contains(statementOpeners, s.at(i-1))
	if !opens || slices.Contains(ddlWords, s.statement) || !s.words[i].name {
		return
	}
	// In CASE ... THEN comment END, or in an assignment, the word is a name. DDL goes on with a keyword.
	first, next := s.at(i), s.at(i+1)
	if slices.Contains(ddlWords, first) && (next == "" || !s.words[i+1].name || slices.Contains([]string{"end", "else", "when", "is"}, next)) {
		return
	}
	s.statement = first
	s.ddl = s.ddl || slices.Contains(ddlWords, first)
	s.dynamic = s.dynamic || first == "do"
	s.writes = s.writes || s.ddl || slices.Contains(stateWords, first)
}

func (s *scanner) trackLists(i int) {
	top := len(s.listing) - 1
	switch text, before := s.at(i), s.at(i-1); {
	case text == "(":
		s.listing = append(s.listing, s.listing[top] && (before == "," || before == "(" || slices.Contains(tableOpeners, before)))
	case text == ")" && top > 0:
		s.listing = s.listing[:top]
	case slices.Contains(listClosers, text):
		s.listing[top] = false
	case slices.Contains(tableOpeners, text):
		s.listing[top] = true
	}
}

// ddlLiteral matches the start of a string that holds DDL.
var ddlLiteral = regexp.MustCompile(`(?i)^(e?'|\$\w*\$)\s*(alter|create|drop|grant|revoke|comment)\s[^;]*;?\s*('|\$\w*\$)$`)

func (s *scanner) noteKeyword(i int) {
	switch text := s.at(i); text {
	case "insert", "update", "delete", "merge", "truncate", "copy", "share":
		s.writes = true
	case "execute":
		if s.at(i+1) == "format" && s.at(i+2) == "(" {
			i += 2
		}
		if ddlLiteral.MatchString(s.at(i + 1)) {
			s.ddl, s.writes = true, true
		} else {
			s.dynamic = true
		}
	default:
		// A literal such as 'now' is read as the time of the shard that runs it.
		s.clock = s.clock || slices.Contains(clockWords, strings.ToLower(text)) ||
			strings.HasSuffix(text, "'") && MentionsClock(text) && s.at(i-1) != "raise" && s.at(i-2) != "raise"
	}
}

func (s *scanner) noteName(i int) {
	m, start := mention{Name: Name{Name: s.words[i].text}, called: s.at(i+1) == "("}, i
	if s.at(i-1) == "." && i >= 2 {
		m.Schema = s.words[i-2].text
	}
	for s.at(start-1) == "." {
		start -= 2
	}
	before := start - 1
	for s.at(before) == "only" || s.at(before) == "(" && s.at(before-1) == "only" {
		before--
	}
	opener, verb := s.at(before), s.at(before-1)
	m.written = opener == "into" && (verb == "insert" || verb == "merge") || opener == "from" && verb == "delete" ||
		opener == "update" || s.statement == "truncate" || s.statement == "copy"
	m.table = m.written || slices.Contains(tableOpeners, opener) || s.listing[len(s.listing)-1] && (opener == "," || opener == "(")
	m.inserted, m.statement, m.position = opener == "into" && verb == "insert", s.semicolons, i
	if m.table || m.called {
		s.mentions = append(s.mentions, m)
	}
}
