package plan

import (
	"cmp"
	"strings"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/tree"
	"github.com/sluicedb/sluice/internal/gateway/sqltext"
)

// minBulkRows is the number of rows from which an INSERT is planned from a sample.
const minBulkRows = 8

// bulkRow is a row of VALUES in which each item is one constant or parameter, perhaps with a cast.
type bulkRow struct {
	// text is the row without its closing parenthesis.
	text  string
	items []bulkItem
}

type bulkItem struct {
	kind        sqltext.Kind
	value, cast string
}

// bulkInsert plans an INSERT of many simple rows from its first two, since parsing all of
// them takes far longer than inserting them. It returns nil for any other statement.
func (s source) bulkInsert() *Query {
	if !s.is(s.first(), "insert") || len(s.sql) > sqltext.MaxStatement || !utf8.ValidString(s.sql) || strings.IndexByte(s.sql, 0) >= 0 {
		return nil
	}
	values := s.find(s.first(), "values")
	rows, after := s.bulkRows(values)
	if len(rows) < minBulkRows {
		return nil
	}
	sample := s
	sample.sql = s.sql[:values.End] + rows[0].text + ")," + rows[1].text + ") " + s.sql[after.Start:]
	statements, err := sqltext.Parse(sample.sql)
	if err != nil || len(statements) != 1 {
		return nil
	}
	q, err := sample.query(statements[0].Stmt)
	if err != nil || q.Split == nil || q.Describe != sample.sql {
		return nil
	}
	if !q.Split.extend(rows, q.Whole) {
		return nil
	}
	q.spread.source, q.Whole.Route.Keys = s, q.Split.Keys
	if q.Sampled = s.params == 0; !q.Sampled {
		q.Describe = s.sql
	}
	if q.Whole.SQL = s.sql; !q.Whole.Verbatim {
		all := make([]int, len(rows))
		for i := range all {
			all[i] = i
		}
		q.Whole.SQL, q.Whole.Args = q.Split.Statement(all)
	}
	return q
}

// bulkRows reads the rows after VALUES and returns the token that follows them, or no rows if any is not simple.
func (s source) bulkRows(t sqltext.Token) ([]bulkRow, sqltext.Token) {
	var rows []bulkRow
	for more := true; more; more = s.is(t, ",") {
		open := s.next(t)
		if !s.is(open, "(") {
			return nil, t
		}
		var row bulkRow
		for t = open; !s.is(t, ")"); {
			item, end, ok := s.bulkItem(s.next(t))
			if !ok {
				return nil, end
			}
			row.items, t = append(row.items, item), end
		}
		if rows != nil && len(row.items) != len(rows[0].items) {
			return nil, t
		}
		row.text = s.sql[open.Start:t.Start]
		rows, t = append(rows, row), s.next(t)
	}
	return rows, t
}

// bulkItem reads one item, and returns the comma or parenthesis after it.
func (s source) bulkItem(first sqltext.Token) (item bulkItem, end sqltext.Token, ok bool) {
	t := first
	if s.is(t, "-") {
		t = s.next(t)
	}
	item.kind, item.value = t.Kind, s.sql[first.Start:t.End]
	switch t.Kind {
	case sqltext.Integer, sqltext.Decimal:
		ok = t.Start-first.Start <= 1
	case sqltext.String:
		ok = t == first && !sqltext.IsClockLiteral(item.value[1:len(item.value)-1])
	case sqltext.Param, sqltext.Word:
		ok = t == first && (t.Kind == sqltext.Param || s.is(t, "null") || s.is(t, "true") || s.is(t, "false"))
	}
	if end = s.next(t); s.is(end, ":") && s.is(s.next(end), ":") {
		name := s.next(s.next(end))
		item.cast, end, ok = s.sql[name.Start:name.End], s.next(name), ok && name.Kind == sqltext.Word && end.End+1 == name.Start
	}
	return item, end, ok && (s.is(end, ",") || s.is(end, ")"))
}

// extend gives the Split of a sample all of the rows. Whole is the sample's.
func (s *Split) extend(rows []bulkRow, whole *Step) bool {
	if s.keyItem >= len(rows[0].items) {
		return false
	}
	// Whatever follows the client's items in the sample's rows are defaults.
	text := source{sql: whole.SQL}
	added := text.list(text.next(text.find(text.first(), "values")))[len(rows[0].items):]
	closing := newTemplate(strings.Join(append([]string{""}, added...), ", ")+")", func(n int) Arg { return whole.Args[n-1] })
	column := s.Keys[0].Column
	s.Keys, s.rows = make([]Key, len(rows)), make([]template, len(rows))
	for i, row := range rows {
		value, ok := valueOf(row.items[s.keyItem].node())
		if !ok {
			return false
		}
		s.Keys[i] = Key{Value: value, Column: column}
		s.rows[i] = newTemplate(row.text, func(n int) Arg { return Arg{Source: FromClient, Index: n - 1} }).followedBy(closing)
	}
	return true
}

// typeSynonyms has the SQL names that the parser turns into other key types.
var typeSynonyms = map[string]string{"smallint": "int2", "int": "int4", "integer": "int4", "bigint": "int8", "boolean": "bool"}

// node returns what the parser would make of the item, or nil.
func (item bulkItem) node() *pg.Node {
	var n *pg.Node
	switch item.kind {
	case sqltext.Param:
		n = pg.MakeParamRefNode(int32(sqltext.Scan(item.value, 0).ParamNumber(item.value)), 0)
	case sqltext.String:
		n = pg.MakeAConstStrNode(strings.ReplaceAll(item.value[1:len(item.value)-1], "''", "'"), 0)
	case sqltext.Integer, sqltext.Decimal:
		n = &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Val: &pg.A_Const_Fval{Fval: &pg.Float{Fval: item.value}}}}}
	}
	if n == nil || item.cast == "" {
		return n
	}
	name := strings.ToLower(item.cast)
	return tree.Cast(n, "pg_catalog", cmp.Or(typeSynonyms[name], name))
}
