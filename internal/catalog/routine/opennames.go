package routine

import (
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A name is open if it is a variable's, and also a column's under some search paths. Its parameter carries a mark until the call.
const openMark = "/*sluice or column "

var openNameMark = regexp.MustCompile(`^ ?` + regexp.QuoteMeta(openMark) + `((?:[0-9a-f]{2})+) (true|false)\*/`)

func openName(name string, columnWins bool) string {
	return fmt.Sprintf("%s%x %t*/", openMark, name, columnWins)
}

// ambiguity returns a statement that gets the error which PL/pgSQL gives for a name that is both a variable and a column.
func ambiguity(name string) string {
	return fmt.Sprintf("SELECT %s FROM (SELECT 1 AS %[1]s, 1 AS %[1]s) AS twice", sqltext.Quote(name))
}

// SettleNames returns a call's statement with the columns that its open names turn out to be.
func SettleNames(sql string, resolve Resolver) string {
	if !strings.Contains(sql, openMark) {
		return sql
	}
	var asNames []edit
	columnWins := false
	words, _ := Words(sql)
	for _, w := range words {
		if mark := openNameMark.FindStringSubmatch(sql[w.End:]); mark != nil && sql[w.Start] == '$' {
			name, _ := hex.DecodeString(mark[1])
			end := w.End + len(mark[0])
			quoted := sqltext.Quote(string(name))
			padding := strings.Repeat(" ", end-w.Start-len(quoted)) // so that all positions stay
			asNames, columnWins = append(asNames, edit{w.Start, end, quoted + padding}), mark[2] == "true"
		}
	}
	statement := Statement(applied(sql, asNames))
	if statement == nil {
		return sql
	}
	names := NamesByPosition(statement)
	meaning := resolve(statement)
	var columns []edit
	for _, e := range asNames {
		switch name := names[int32(e.start)]; {
		case meaning == nil || name == nil || meaning(name) != Column && (meaning(name) != MaybeColumn || !columnWins):
		case columnWins:
			columns = append(columns, e)
		default:
			return ambiguity(nameOf(name.GetColumnRef().Fields).Name)
		}
	}
	return applied(sql, columns)
}

// NamesByPosition returns the names in a statement that may be columns, by where they are in its text.
func NamesByPosition(statement *pg.Node) map[int32]*pg.Node {
	names := map[int32]*pg.Node{}
	tree.Walk(statement, func(n *pg.Node) bool {
		if ref := n.GetColumnRef(); ref != nil {
			names[ref.Location] = n
		}
		return true
	})
	return names
}
