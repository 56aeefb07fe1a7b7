package routine

import (
	"fmt"
	"regexp"
	"slices"
)

// A handler's rollback gives up a table's lock before the node can list it. So where the body does not show what
// EXECUTE runs, the code looks at the text, and sends the node a notice before and after a LOCK. On another server it sends none.
const (
	beforeLockSQL = `); %[2]s := %[1]s COLLATE pg_catalog."C" ~* E'(^|[;\\n]|[*]/|\\mdo\\M.*)\\s*\\m(lock|truncate)\\M' ` +
		`AND pg_catalog.to_regnamespace('pg_sluice') IS NOT NULL; IF %[2]s THEN RAISE INFO 'locking' USING ERRCODE = 'SL0CK'; END IF; EXECUTE %[1]s `
	afterLockSQL = ` IF %s THEN IF sluice.tell_table_locks() THEN END IF; END IF; END;`
)

// otherCommand matches an expression that starts with a constant, in which some other statement begins and does not end.
var otherCommand = regexp.MustCompile(`(?i)^((pg_catalog\.)?(format|concat)\s*\(\s*)?(e?'|\$\w*\$)\s*` +
	`(select|insert|update|delete|merge|with|values|table|call|explain|alter|create|drop|grant|revoke|comment|set|reset|show|analyze|refresh)\b[^;]*(;\s*['$][^;|%]*)?$`)

// Locks puts that check before each EXECUTE that needs it. It comes after the other guards.
func (g *Guards) Locks() {
	if g.code.Dynamic == "" || g.code.garbled || g.code.language != "plpgsql" {
		return
	}
	words, _ := Words(g.code.body)
	r, command, locks := flowReader{Code: g.code, words: words}, g.code.unusedName("command"), g.code.unusedName("locks")
	for i, w := range slices.Backward(words) { // so that one block ends before the next begins
		if !w.Is("execute") || !startsStatement(words, i) || (siteReader{flowReader: r}).assigns(i) {
			continue
		}
		end := r.find(i, "into", "using", ";")
		text := r.text(i+1, end)
		if otherCommand.MatchString(text) {
			continue
		}
		open := command + " := ("
		if soleExpression(Statement("SELECT "+text)) == nil {
			open += "SELECT "
		}
		g.insertFirst(w.Start, "DECLARE "+command+" pg_catalog.text; "+locks+" pg_catalog.bool; BEGIN ")
		g.edits = append(g.edits, edit{w.Start, w.End, open})
		g.insert(r.at(end-1).End, fmt.Sprintf(beforeLockSQL, command, locks))
		g.insertFirst(r.at(r.find(i, ";")).End, fmt.Sprintf(afterLockSQL, locks))
	}
}

// TellLocks returns a DO block's body with those checks.
func TellLocks(body string) string {
	g := Read(body).NewGuards()
	g.Locks()
	return g.Body()
}
