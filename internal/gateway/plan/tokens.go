package plan

import (
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// The parse tree does not say where its parts end, so parts
// that must keep the client's own text are found by their tokens.

func (s source) first() sqltext.Token               { return sqltext.Scan(s.sql, 0) }
func (s source) next(t sqltext.Token) sqltext.Token { return sqltext.Scan(s.sql, t.End) }
func (s source) is(t sqltext.Token, w string) bool  { return t.Is(s.sql, w) }

// find returns the first of the words from t on that is outside any brackets opened there, or the end.
func (s source) find(t sqltext.Token, words ...string) sqltext.Token {
	for depth := 0; t.Kind != sqltext.End; t = s.next(t) {
		for _, word := range words {
			if depth == 0 && s.is(t, word) {
				return t
			}
		}
		switch s.sql[t.Start] {
		case '(', '[':
			depth++
		case ')', ']':
			depth--
		}
	}
	return t
}

func (s source) closing(open sqltext.Token) sqltext.Token { return s.find(s.next(open), ")") }

// list returns the items between a parenthesis and its partner.
func (s source) list(open sqltext.Token) []string {
	var items []string
	for t := open; t.Kind != sqltext.End && !s.is(t, ")"); {
		start := s.next(t)
		t = s.find(start, ",", ")")
		items = append(items, s.sql[start.Start:t.Start])
	}
	return items
}

// rest returns the statement from t on, without a final semicolon.
func (s source) rest(t sqltext.Token) string { return s.sql[t.Start:s.find(t, ";").Start] }

func optionText(o *pg.DefElem) string {
	switch arg := o.Arg.GetNode().(type) {
	case *pg.Node_String_:
		return arg.String_.Sval
	case *pg.Node_Integer:
		return strconv.Itoa(int(arg.Integer.Ival))
	case *pg.Node_Float:
		return arg.Float.Fval
	case *pg.Node_Boolean:
		return strconv.FormatBool(arg.Boolean.Boolval)
	}
	return ""
}

func optionIsOn(o *pg.DefElem) bool {
	text := strings.ToLower(optionText(o))
	return text != "false" && text != "off" && text != "0"
}
