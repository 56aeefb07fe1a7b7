package ddl

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// CURRENT_TIMESTAMP and its kin read a shard's own clock until they are wrapped in a call that gives the transaction's time.
// A shard wraps them in what a statement has stored. That is too late for the rows that the statement fills or checks.

var keywordTypes = map[string]uint32{
	"current_timestamp": pgtype.TimestamptzOID, "current_date": pgtype.DateOID, "current_time": pgtype.TimetzOID,
	"localtime": pgtype.TimeOID, "localtimestamp": pgtype.TimestampOID,
}

// bindFills writes that call out in an ALTER that fills or checks rows, or in those of a block. The shards then hide it as they do their own.
func (c *change) bindFills() error {
	text := c.SQL
	if do := c.Tree.GetDoStmt(); do != nil {
		source := tree.BlockSource(do)
		if bound := wrapKeywords(source); bound != source {
			text = "DO " + sqltext.Literal(bound)
		}
	} else if c.Tree.GetAlterTableStmt() != nil || c.Tree.GetAlterDomainStmt() != nil {
		text = wrapKeywords(text)
	}
	if text == c.SQL {
		return nil
	}
	parsed, err := sqltext.Parse(text)
	if err != nil {
		return err
	}
	c.SQL, c.Tree = text, parsed[0].Stmt
	return nil
}

// wrapKeywords wraps all of those in each ALTER TABLE or ALTER DOMAIN that fills or checks rows by any.
func wrapKeywords(source string) string {
	words, _ := routine.Words(source) // PostgreSQL will report what cannot be read
	at := func(i int) routine.Word { return routine.At(words, i) }
	var out strings.Builder
	done, fills := 0, false
	for i, w := range words {
		switch {
		case w.Is(";"):
			fills = false
		case w.Is("alter") && (at(i+1).Is("table") || at(i+1).Is("domain")):
			fills = fillsByClock(words[i:])
		case fills && w.Keyword && keywordTypes[w.Text] != 0 && !at(i-1).Is("as") && !at(i-1).Is("name"):
			digits, end, argument := -1, w.End, ""
			if n, err := strconv.Atoi(at(i + 2).Text); err == nil && at(i+1).Is("(") && at(i+3).Is(")") {
				const mostDigits = 6
				digits, end = min(n, mostDigits), at(i+3).End
				argument = ", " + strconv.Itoa(digits)
			}
			fmt.Fprintf(&out, `%s sluice."clock %d %d"(%s%s)`, source[done:w.Start], keywordTypes[w.Text], digits, source[w.Start:end], argument)
			done = end
		}
	}
	return out.String() + source[done:]
}

// bindBuilt does the same for the commands that a block builds, and for those of the functions that it may call.
// The functions get their own bodies back before the statement ends.
func (c *change) bindBuilt(source string, callsDDL bool) error {
	if bound := wrapExecutes(source); c.Tree.GetDoStmt() != nil && bound != source {
		c.SQL = "DO " + sqltext.Literal(bound)
	}
	var swaps []shardwire.Statement
	for _, f := range c.before.UserFunctions() {
		if !callsDDL || !f.ChangesSchema || f.BodyLength == 0 {
			continue
		}
		body := f.Source[:f.BodyLength]
		if bound := wrapExecutes(wrapKeywords(body)); bound != body {
			swaps, c.ownBodies = append(swaps, privileged("swap_body", body, bound)), append(c.ownBodies, privileged("swap_body", bound, body))
		}
	}
	return c.do(c.all(), swaps...)
}

var startsAlter = regexp.MustCompile(`(?i)^(e?'|\$\w*\$)(\s|\\[nrt]|--[^\n\r]*)*alter\b`)

// wrapExecutes has each EXECUTE that may build an ALTER TABLE pass its text through sluice.wrap_keywords.
func wrapExecutes(source string) string {
	words, _ := routine.Words(source) // PostgreSQL will report what cannot be read
	var out strings.Builder
	done := 0
	// A variable may carry such a string to any of them.
	if !slices.ContainsFunc(words, func(w routine.Word) bool { return startsAlter.MatchString(w.Text) }) {
		return source
	}
	for i, w := range words {
		if !w.Is("execute") || !slices.ContainsFunc([]string{";", "begin", "then", "else", "loop"}, routine.At(words, i-1).Is) {
			continue
		}
		text := words[i+1 : i+1+lengthOfText(words[i+1:])]
		if w.Start >= done && len(text) > 0 {
			end := text[len(text)-1].End
			fmt.Fprintf(&out, "%s sluice.wrap_keywords((SELECT %s)::pg_catalog.text)", source[done:w.End], source[w.End:end])
			done = end
		}
	}
	return out.String() + source[done:]
}

// lengthOfText returns how many of the words after EXECUTE compute its text, or 0 if they are no such thing.
func lengthOfText(words []routine.Word) int {
	depth := 0
	for i, w := range words {
		switch {
		case w.Is("(") || w.Is("["):
			depth++
		case w.Is(")") || w.Is("]"):
			depth--
		case depth == 0 && (w.Is(";") || w.Is("into") || w.Is("using")):
			return i
		}
		if depth < 0 {
			break
		}
	}
	return 0
}

// fillsByClock reports whether the ALTER that starts with these words has such a keyword in a check, in a new column's default, or after USING.
func fillsByClock(words []routine.Word) bool {
	computes := false
	for i, w := range words {
		switch {
		case w.Is(";"):
			return false
		case w.Is("default") || w.Is("using") || w.Is("check"):
			computes = !routine.At(words, i-1).Is("set")
		case computes && w.Keyword && keywordTypes[w.Text] != 0:
			return true
		}
	}
	return false
}

func isClockKeyword(n *pg.Node) bool {
	f := n.GetSqlvalueFunction()
	return f != nil && f.Op <= pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N
}

// isWrapped reports whether a node is a call that wrapKeywords wrote.
func isWrapped(n *pg.Node) bool {
	call := n.GetFuncCall()
	if len(call.GetArgs()) == 0 || !isClockKeyword(call.Args[0]) {
		return false
	}
	schema, name := tree.Name(call.Funcname)
	return schema == "sluice" && strings.HasPrefix(name, "clock ")
}

// readsOwnClock reports whether an expression has such a keyword that is not wrapped.
func readsOwnClock(expression *pg.Node) (found bool) {
	tree.Walk(expression, func(n *pg.Node) bool {
		found = found || isClockKeyword(n)
		return !isWrapped(n)
	})
	return found
}

// spellClock changes an expression to use now() for those keywords, wrapped or not, and reports whether it had any.
func spellClock(expression *pg.Node) (found bool) {
	tree.Walk(expression, func(n *pg.Node) bool {
		if isWrapped(n) {
			n.Node = n.GetFuncCall().Args[0].Node
		}
		if !isClockKeyword(n) {
			return true
		}
		keyword, _ := printed(n)
		// In a select list the keyword would stay, to give the column its name.
		n.Node, found = tree.Select(catalog.Rebind("SELECT WHERE "+keyword, "sql")).WhereClause.Node, true
		return false
	})
	return found
}

// spelledClock is spellClock for the text of an expression.
func spelledClock(expression string) string { return rewritten(expression, spellClock) }

// rewritten returns the text of an expression after an edit, which reports whether it has changed anything.
func rewritten(expression string, edit func(*pg.Node) bool) string {
	parsed, err := sqltext.Parse("SELECT WHERE " + expression)
	if err != nil {
		return expression
	}
	if where := parsed[0].Stmt.GetSelectStmt().WhereClause; edit(where) {
		if text, failed := printed(where); !failed {
			return text
		}
	}
	return expression
}
