package routine

import (
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// A variable's name is doubtful if only PostgreSQL knows the columns of some source beside it, such as an overloaded function.
// Its parameter carries a mark, and a shard is asked once the call has told the parameters' types.
const doubtMark = "/*sluice if no column "

var (
	doubtfulParameter = regexp.MustCompile(`(\$[0-9]+)` + regexp.QuoteMeta(doubtMark) + `((?:[0-9a-f]{2})+)\*/`)
	doubtField        = regexp.MustCompile(`sluice_doubt([0-9]+)`)
)

func doubtfulName(name string) string { return fmt.Sprintf("%s%x*/", doubtMark, name) }

// Doubts asks about the doubtful names of a call's statement.
type Doubts struct {
	// Probe is that statement in a form which cannot be described if one of them is a column. It is empty if there are none.
	Probe string
	names []string
}

// DoubtsOf gives each parameter as the field of a row that has the variable's name. PostgreSQL looks for a column of that name first.
func DoubtsOf(sql string) (d Doubts) {
	if !strings.Contains(sql, doubtMark) {
		return d
	}
	d.Probe = doubtfulParameter.ReplaceAllStringFunc(sql, func(marked string) string {
		parts := doubtfulParameter.FindStringSubmatch(marked)
		name, _ := hex.DecodeString(parts[2]) // the pattern has checked it
		i := slices.Index(d.names, string(name))
		if i < 0 {
			i, d.names = len(d.names), append(d.names, string(name))
		}
		// A bare subquery would change the meaning of ANY.
		return fmt.Sprintf("(COALESCE((SELECT (%s).sluice_doubt%d FROM (SELECT %s AS sluice_doubt%[2]d) AS %[1]s)))", sqltext.Quote(string(name)), i, parts[1])
	})
	return d
}

// Ambiguity returns PL/pgSQL's error for that of describing the Probe, or nil if that is about something else.
func (d Doubts) Ambiguity(err error) error {
	field := doubtField.FindStringSubmatch(sqlerr.From(err).Message)
	if field == nil {
		return nil
	}
	i, _ := strconv.Atoi(field[1])
	if i >= len(d.names) {
		return nil
	}
	e := sqlerr.New("42702", `column reference "%s" is ambiguous`, d.names[i])
	e.Detail = "It could refer to either a PL/pgSQL variable or a table column."
	return e
}
