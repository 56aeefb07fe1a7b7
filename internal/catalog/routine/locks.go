package routine

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A handler's rollback gives up a table's lock before the node can list it. So code sends the node a notice after
// each LOCK. Where the body does not show what EXECUTE runs, it has sluice.begin_command look at the text first. On another server it does neither.
const (
	beforeLockSQL = `); %[2]s := %[1]s COLLATE pg_catalog."C" ~* E'\\m(lock|truncate|do|notify|(un)?listen|prepare|deallocate)\\M' ` +
		`AND pg_catalog.to_regnamespace('pg_sluice') IS NOT NULL; IF %[2]s THEN %[2]s := sluice.begin_command(%[1]s); %[1]s := sluice.passing_faults(%[1]s); END IF; EXECUTE %[1]s `
	afterLockSQL = ` IF %s THEN IF sluice.tell_table_locks() THEN END IF; END IF; END;`
	tellSQL      = `IF pg_catalog.to_regnamespace('pg_sluice') IS NOT NULL THEN IF sluice.tell_strong_locks() THEN END IF; END IF`
)

var (
	// otherCommand matches a text in which some other statement begins, and no further one.
	otherCommand = regexp.MustCompile(`(?i)^\s*(select|insert|update|delete|merge|with|values|table|call|explain|alter|create|drop|grant|revoke|comment|set|reset|show|analyze|refresh)\b[^;]*;?\s*$`)
	// schemaCommand matches an expression that starts as DDL does, by which the gateway knows it for that.
	schemaCommand = regexp.MustCompile(`(?i)^((pg_catalog\.)?(format|concat)\s*\(\s*)?(e?'|\$\w*\$)\s*(alter|create|drop|grant|revoke|comment)\b[^;]*(;\s*['$][^;|%]*)?$`)
	// unquotedArgument matches what format puts in as it is.
	unquotedArgument = regexp.MustCompile(`%[-0-9$*]*s`)
)

// isOtherCommand reports whether an expression surely gives such a text: it is made of constants, and of values that it quotes.
func isOtherCommand(expr *pg.Node) bool {
	text, known := quotedText(expr)
	return known && otherCommand.MatchString(text)
}

// quotedText returns such an expression's text, with something harmless for each value.
func quotedText(expr *pg.Node) (text string, known bool) {
	args := expr.GetFuncCall().GetArgs()
	switch name := tree.Builtin(expr); {
	case constantOf(expr).GetSval() != nil:
		return constantOf(expr).GetSval().Sval, true
	case strings.HasPrefix(name, "quote_"), nameOf(expr.GetTypeCast().GetTypeName().GetNames()).Name == "regclass":
		return "''", true
	case name == "format" && len(args) > 0:
		text, known = quotedText(args[0])
		return text, known && !unquotedArgument.MatchString(text)
	case nameOf(expr.GetAExpr().GetName()).Name == "||":
		left, leftKnown := quotedText(expr.GetAExpr().Lexpr)
		right, rightKnown := quotedText(expr.GetAExpr().Rexpr)
		return left + right, leftKnown && rightKnown
	}
	return "", false
}

// Locks adds those notices. It comes after the other guards.
func (g *Guards) Locks() {
	if g.code.garbled || !g.code.LocksTables && g.code.Dynamic == "" {
		return
	}
	words, _ := Words(g.code.body)
	if g.code.LocksTables {
		g.writtenLocks(words)
	}
	if g.code.Dynamic != "" && g.code.language == "plpgsql" {
		g.dynamicLocks(words)
	}
}

func (g *Guards) writtenLocks(words []Word) {
	r, tell := flowReader{Code: g.code, words: words}, tellSQL
	if g.code.language == "sql" {
		tell = "DO " + sqltext.Literal("BEGIN "+tellSQL+"; END")
	}
	declaring := false // a variable may be called lock
	for i, w := range words {
		if w.Is("begin") || w.Is("declare") && (i == 0 || startsStatement(words, i) || words[i-1].Is(">>")) {
			declaring = w.Is("declare")
		}
		starts := !declaring && startsStatement(words, i)
		if g.code.language == "sql" {
			starts = i == 0 || words[i-1].Is(";")
		}
		if !starts || !w.Is("lock") && !w.Is("truncate") {
			continue
		}
		end := r.find(i, ";")
		if s := Statement(r.text(i, end)); s.GetLockStmt() != nil || s.GetTruncateStmt() != nil {
			g.insert(r.at(end-1).End, "; "+tell)
		}
	}
}

func (g *Guards) dynamicLocks(words []Word) {
	r, command, locks := flowReader{Code: g.code, words: words}, g.code.unusedName("command"), g.code.unusedName("locks")
	for i, w := range slices.Backward(words) { // so that one block ends before the next begins
		if !w.Is("execute") || !startsStatement(words, i) || (siteReader{flowReader: r}).assigns(i) {
			continue
		}
		end := r.find(i, "into", "using", ";")
		text := r.text(i+1, end)
		expr := soleExpression(Statement("SELECT " + text))
		if isOtherCommand(expr) || schemaCommand.MatchString(text) {
			continue
		}
		open := command + " := ("
		if expr == nil {
			open += "SELECT "
		}
		g.insertFirst(w.Start, "DECLARE "+command+" pg_catalog.text; "+locks+" pg_catalog.bool; BEGIN ")
		g.edits = append(g.edits, edit{w.Start, w.End, open})
		g.insert(r.at(end-1).End, fmt.Sprintf(beforeLockSQL, command, locks))
		g.insertFirst(r.at(r.find(i, ";")).End, fmt.Sprintf(afterLockSQL, locks))
	}
}

// TellLocks returns a DO block's body with those notices.
func TellLocks(body string) string {
	g := Read(body).NewGuards()
	g.Locks()
	return g.Body()
}
