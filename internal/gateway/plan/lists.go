package plan

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// These are the numbers of items from which an IN list and an ARRAY[...] are abridged.
const minLongList, minLongArray = 32, 256

// maxRoutedList is the most items of one that are kept. So many keys are on every shard anyway.
const maxRoutedList = 1 << 16

// abridgement is a statement in which each long IN list or array is cut to its first item and a parameter for the
// others, and each long VALUES to its first row and a row of parameters. Trees of thousands of constants take
// far longer than the query. The planner knows nothing of a parameter's value, so whatever it proves of one
// holds for each of the items.
type abridgement struct {
	sql string
	// lists[i] is the parameter that comes i+1 after the client's last.
	lists []longList
	// sample is the statement with only the first two rows of its first long VALUES.
	sample string
	// cutTokens is what the items that were cut out count for.
	cutTokens int
}

// longList is the rest of an IN list or array, or of a column of VALUES, which has no text.
type longList struct {
	text  string
	items []bulkItem
}

// abridgedQuery plans a statement from its abridgement, and gives its bareNames. It returns nil if it has none, or cannot be planned.
func (s source) abridgedQuery(turn *seat) (_ *Query, names []string) {
	if len(s.sql) < 2*minLongList || len(s.sql) > sqltext.MaxStatement || !utf8.ValidString(s.sql) || strings.IndexByte(s.sql, 0) >= 0 {
		return nil, nil
	}
	if !s.isQuery() || turn.takeBytes(len(s.sql)/scanShare) != nil {
		return nil, nil
	}
	if s.abridged = s.abridge(turn.maxTokens()); s.abridged.lists == nil || turn.takeBeside(s.abridged.sql, s.abridged.cutTokens) != nil {
		return nil, nil
	}
	s.params += len(s.abridged.lists)
	statements, err := sqltext.Parse(s.abridged.sql)
	if err != nil || len(statements) != 1 {
		return nil, nil
	}
	names = bareNames(statements[0].Stmt)
	statement, _ := s.classify(statements[0].Stmt) // planning it in full gives the error its position
	q, _ := statement.(*Query)
	if q == nil || s.hidesClock(q) {
		return nil, nil
	}
	if q.Split != nil && s.abridged.sample != "" && s.clientParams() == 0 && q.Describe == s.sql {
		q.Describe, q.Sampled = s.abridged.sample, true
	}
	return q, names
}

func (s source) isQuery() bool {
	first := s.first()
	return slices.ContainsFunc([]string{"select", "insert", "update", "delete", "merge", "with"}, func(word string) bool { return s.is(first, word) })
}

// abridge cuts out no more than counts for limit tokens.
func (s source) abridge(limit int) (a abridgement) {
	var sql strings.Builder
	copied := 0
	for t := s.first(); t.Kind != sqltext.End && a.cutTokens <= limit; t = s.next(t) {
		if s.is(t, "values") {
			if rows, ok := s.bulkRows(t, limit-a.cutTokens); ok {
				a.cutTokens += rows.tokens
				if a.lists == nil {
					a.sample = s.sql[:rows.end] + s.sql[rows.last:]
				}
				sql.WriteString(s.sql[copied:rows.start] + a.addRows(rows, s.params))
				copied, t.End = rows.last, rows.last
			}
			continue
		}
		closing, shortest := ")", minLongList
		if s.is(t, "array") && s.is(s.next(t), "[") {
			closing, shortest = "]", minLongArray
		} else if !s.is(t, "in") || !s.is(s.next(t), "(") {
			continue
		}
		items, comma, end := s.listItems(s.next(t), closing)
		if len(items) < shortest {
			continue
		}
		// GROUP BY must still match an expression that is repeated.
		text := s.sql[comma.End:end.Start]
		i := slices.IndexFunc(a.lists, func(l longList) bool { return l.text == text })
		if i < 0 {
			i, a.lists = len(a.lists), append(a.lists, longList{text, items[1:]})
			a.cutTokens += len(items) / itemsPerToken
		}
		sql.WriteString(s.sql[copied:comma.End] + "$" + strconv.Itoa(s.params+1+i))
		copied, t = end.Start, end
	}
	if a.lists != nil {
		a.sql = sql.String() + s.sql[copied:]
	}
	return a
}

// listItems reads a list of constants and parameters, and finds its first comma and its end. It returns no items for any other list.
func (s source) listItems(open sqltext.Token, closing string) (items []bulkItem, comma, end sqltext.Token) {
	for end = open; !s.is(end, closing); {
		item, after, ok := s.bulkItem(s.next(end), closing)
		if !ok || item.kind == sqltext.Word && closing == ")" {
			return nil, comma, end
		}
		if items == nil {
			comma = after
		}
		if end = after; len(items) <= maxRoutedList {
			items = append(items, item)
		}
	}
	return items, comma, end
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

func (s source) listAt(sql string, t sqltext.Token) *longList {
	if t.Kind != sqltext.Param {
		return nil
	}
	return s.listOf(t.ParamNumber(sql))
}

// appendKeys appends a key or, if it stands for a list, one for each item. It reports false if some item's value is not known.
func (s source) appendKeys(keys []physical.Key, key physical.Key) (_ []physical.Key, ok bool) {
	list := s.listOf(key.Param)
	if list == nil {
		return append(keys, key), true
	}
	if key.Cast != 0 || list.text != "" && len(list.items) >= maxRoutedList {
		return keys, false
	}
	keys = slices.Grow(keys, len(list.items))
	for _, item := range list.items {
		if key.Value, ok = item.key(); !ok {
			return keys, false
		}
		keys = append(keys, key)
	}
	return keys, true
}

// unabridge puts the lists back into a printed statement.
func (s source) unabridge(sql string) string {
	if s.abridged.lists == nil {
		return sql
	}
	var whole strings.Builder
	text, copied := source{sql: sql}, 0
	type parenthesis struct {
		sqltext.Token
		startsRow bool
	}
	var open []parenthesis
	for t, rowNext := text.first(), false; t.Kind != sqltext.End; t = text.next(t) {
		list := s.listAt(sql, t)
		if list != nil && list.text == "" {
			for !open[len(open)-1].startsRow {
				open = open[:len(open)-1]
			}
			row := open[len(open)-1].Token
			t = text.closing(row)
			whole.WriteString(sql[copied:row.Start])
			s.repeatRow(&whole, sql[row.Start:t.End])
			copied = t.End
		} else if list != nil {
			whole.WriteString(sql[copied:t.Start] + list.text)
			copied = t.End
		}
		switch {
		case text.is(t, "("):
			open, rowNext = append(open, parenthesis{t, rowNext}), false
		case text.is(t, ")"):
			rowNext, open = open[len(open)-1].startsRow, open[:len(open)-1]
		case !text.is(t, ","):
			rowNext = text.is(t, "values")
		}
	}
	return whole.String() + sql[copied:]
}
