package plan

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/sluicedb/sluice/internal/gateway/sqltext"
)

// minLongList is the number of items from which an IN list is abridged.
const minLongList = 32

// abridgement is a statement in which each long IN list is cut to its first item and a parameter for the
// others, since trees of thousands of constants take far longer than the query. The planner knows
// nothing of a parameter's value, so whatever it proves of one holds for each of the items.
type abridgement struct {
	sql string
	// lists[i] is the parameter that comes i+1 after the client's last.
	lists []longList
}

type longList struct {
	text   string
	values []Value
}

// longListQuery plans a statement from its abridgement. It returns nil if it has none, or cannot be planned.
func (s source) longListQuery() *Query {
	if len(s.sql) < 2*minLongList || len(s.sql) > sqltext.MaxStatement || !utf8.ValidString(s.sql) || strings.IndexByte(s.sql, 0) >= 0 {
		return nil
	}
	if first := s.first(); !s.is(first, "select") && !s.is(first, "update") && !s.is(first, "delete") && !s.is(first, "with") {
		return nil
	}
	if s.abridged = s.abridge(); s.abridged.lists == nil {
		return nil
	}
	s.params += len(s.abridged.lists)
	statements, err := sqltext.Parse(s.abridged.sql)
	if err != nil || len(statements) != 1 {
		return nil
	}
	statement, _ := s.classify(statements[0].Stmt) // planning it in full gives the error its position
	q, _ := statement.(*Query)
	return q
}

func (s source) abridge() (a abridgement) {
	var sql strings.Builder
	copied := 0
	for t := s.first(); t.Kind != sqltext.End; t = s.next(t) {
		if !s.is(t, "in") || !s.is(s.next(t), "(") {
			continue
		}
		values, comma, end := s.listValues(s.next(t))
		if len(values) < minLongList {
			continue
		}
		// GROUP BY must still match an expression that is repeated.
		text := s.sql[comma.End:end.Start]
		i := slices.IndexFunc(a.lists, func(l longList) bool { return l.text == text })
		if i < 0 {
			i, a.lists = len(a.lists), append(a.lists, longList{text, values[1:]})
		}
		sql.WriteString(s.sql[copied:comma.End] + "$" + strconv.Itoa(s.params+1+i))
		copied, t = end.Start, end
	}
	if a.lists != nil {
		a.sql = sql.String() + s.sql[copied:]
	}
	return a
}

// listValues reads a list of constants and parameters, and finds its first comma and its end. It returns no values for any other list.
func (s source) listValues(open sqltext.Token) (values []Value, comma, end sqltext.Token) {
	for end = open; !s.is(end, ")"); {
		item, after, ok := s.bulkItem(s.next(end))
		v, known := valueOf(item.node())
		if !ok || !known {
			return nil, comma, end
		}
		if values == nil {
			comma = after
		}
		values, end = append(values, v), after
	}
	return values, comma, end
}

// clientParams is the highest parameter number in the client's own text.
func (s source) clientParams() int { return s.params - len(s.abridged.lists) }

// listOf returns the list that a parameter stands for, or nil.
func (s source) listOf(param int) *longList {
	if param <= s.clientParams() || param > s.params {
		return nil
	}
	return &s.abridged.lists[param-s.clientParams()-1]
}

// unabridge puts the lists back into a printed statement.
func (s source) unabridge(sql string) string {
	if s.abridged.lists == nil {
		return sql
	}
	var whole strings.Builder
	copied := 0
	for t := sqltext.Scan(sql, 0); t.Kind != sqltext.End; t = sqltext.Scan(sql, t.End) {
		if t.Kind != sqltext.Param {
			continue
		}
		if list := s.listOf(t.ParamNumber(sql)); list != nil {
			whole.WriteString(sql[copied:t.Start] + list.text)
			copied = t.End
		}
	}
	return whole.String() + sql[copied:]
}
