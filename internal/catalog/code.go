package catalog

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// code is what the words of a function's body reveal. It errs towards finding too much.
type code struct {
	words    []Word
	mentions []mention
	// dynamic says that the body builds SQL at run time, or could not be read.
	dynamic, ddl, writes, locks bool
	// clockKeywords has the positions of CURRENT_TIMESTAMP and its kin. clockText says that a string may be read as the shard's own time.
	clockKeywords []int
	clockText     bool
	// notifies has the positions of NOTIFY statements.
	notifies []int
	sets     []Setting
	// keepsState completes "the function ..." if it leaves something on its backend for later transactions.
	keepsState string
}

// mention is a name in a place where a table or a function can stand.
type mention struct {
	Name
	table, written, called bool
	// field marks the name in x.name, which is a call if x is a row without that column.
	field bool
	// inserted marks the target of INSERT.
	inserted bool
	// position is the index of the name among the words.
	position int
}

// Word is a token of a function's code.
type Word struct {
	// Text is a name as PostgreSQL reads it, or else the token as written.
	Text string
	// Name is set for identifiers and keywords, and Keyword for all that is neither quoted nor after a dot, as in NEW.limit.
	Name, Keyword bool
	Start, End    int
}

func scanWords(source string) ([]Word, bool) {
	scan, err := pg.Scan(source)
	if err != nil {
		return nil, false
	}
	words := make([]Word, 0, len(scan.Tokens))
	for _, t := range scan.Tokens {
		text := source[t.Start:max(t.Start, t.End)]
		w := Word{Text: text, Keyword: true, Start: int(t.Start), End: int(t.End)}
		switch {
		case t.Token == pg.Token_SQL_COMMENT || t.Token == pg.Token_C_COMMENT:
			continue
		case t.Token == pg.Token_UIDENT:
			return nil, false
		case t.Token == pg.Token_IDENT && strings.HasPrefix(text, `"`):
			w.Text, w.Name, w.Keyword = strings.ReplaceAll(text[1:len(text)-1], `""`, `"`), true, false
		case t.Token == pg.Token_IDENT || t.KeywordKind != pg.KeywordKind_NO_KEYWORD:
			field := len(words) > 0 && words[len(words)-1].Text == "." && words[len(words)-1].Keyword
			w.Text, w.Name, w.Keyword = foldCase(text), true, !field
		}
		words = append(words, w)
	}
	return words, true
}

var (
	ddlWords = []string{"create", "alter", "drop", "grant", "revoke", "comment", "refresh", "reindex", "cluster", "security", "reassign"}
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
	statement string
}

// at returns word i if it can be a keyword or punctuation.
func (c *code) at(i int) string {
	if i < 0 || i >= len(c.words) || !c.words[i].Keyword {
		return ""
	}
	return c.words[i].Text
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
		s.noteState(i)
		if w.Name && s.at(i+1) != "." {
			s.noteName(i)
		}
	}
	s.noteLocks()
	return &s.code
}

func (s *scanner) trackStatement(i int) {
	if s.at(i) == ";" {
		s.statement = ""
	}
	opens := i == 0 || slices.Contains(statementOpeners, s.at(i-1))
	if !opens || slices.Contains(ddlWords, s.statement) || !s.words[i].Name {
		return
	}
	// In CASE ... THEN comment END, or in an assignment, the word is a name. DDL goes on with a keyword.
	first, next := s.at(i), s.at(i+1)
	if slices.Contains(ddlWords, first) && (next == "" || !s.words[i+1].Name || slices.Contains([]string{"end", "else", "when", "is"}, next)) {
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
		s.locks = s.locks || s.at(i-1) == "for" || s.at(i-1) == "key"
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
		if clockTypes[text] != "" && s.at(i-1) != "as" {
			s.clockKeywords = append(s.clockKeywords, i)
		}
		s.clockText = s.clockText || strings.HasSuffix(text, "'") && MentionsClock(text) && s.at(i-1) != "raise" && s.at(i-2) != "raise"
	}
}

func (s *scanner) noteName(i int) {
	m, start := mention{Name: Name{Name: s.words[i].Text}, called: s.at(i+1) == "("}, i
	if s.at(i-1) == "." && i >= 2 {
		m.Schema = s.words[i-2].Text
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
		opener == "update" && verb != "for" && verb != "key" || s.statement == "truncate" || s.statement == "copy"
	m.table = m.written || slices.Contains(tableOpeners, opener) || s.listing[len(s.listing)-1] && (opener == "," || opener == "(")
	m.inserted, m.position = opener == "into" && verb == "insert", i
	if m.field = !m.table && !m.called && s.at(i-1) == "."; m.field {
		m.called = true
	}
	if m.table || m.called {
		s.mentions = append(s.mentions, m)
	}
}
