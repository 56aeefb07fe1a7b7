package routine

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext"
	"google.golang.org/protobuf/proto"
)

// IsClockWord reports whether text is one of those words and nothing else.
func IsClockWord(text string) bool {
	return slices.Contains([]string{"now", "today", "tomorrow", "yesterday"}, strings.ToLower(strings.TrimSpace(text)))
}

// MayBeClock is MentionsClock less prose. Any array, range, row or document counts.
func MayBeClock(text string) bool {
	return sqltext.MentionsClock(text) && (sqltext.HasParts(text) || sqltext.SpellsClock(text))
}

// TimeTypes are the built-in types, other than arrays and multiranges, whose input may read the clock.
var TimeTypes = []string{"date", "time", "timetz", "timestamp", "timestamptz", "daterange", "tsrange", "tstzrange"}

// ClockText is a constant that MayBeClock, with what the code shows of its type.
type ClockText struct {
	Text string
	// Type is the name of the type to which it is cast, or is empty.
	Type string
	// Beside is the variable or column to which it is assigned, or with which it is compared, or is empty.
	Beside Variable
	// Result says that it is a column of a query's result that goes to no variable.
	Result bool
}

// textFunctions take any constant as text.
var textFunctions = []string{
	"format", "concat", "concat_ws", "json_build_object", "jsonb_build_object", "json_build_array", "jsonb_build_array",
	"pg_notify", "set_config", "lower", "upper", "replace",
}

// clockReader finds the ClockTexts of a step. It meets each constant after the expression that it is in.
type clockReader struct {
	*Code
	step Step
	seen map[*pg.A_Const]bool
}

func (r clockReader) note(m proto.Message) {
	switch n := m.(type) {
	case *pg.TypeCast:
		operand := n.Arg
		if inner := operand.GetTypeCast(); inner != nil && slices.Contains(TimeTypes, nameOf(n.TypeName.Names).Name) {
			operand = inner.Arg
		}
		r.found(ClockText{Type: nameOf(n.TypeName.Names).Name}, operand)
	case *pg.FuncCall:
		if name := nameOf(n.Funcname).Name; slices.Contains(textFunctions, name) {
			r.found(ClockText{Type: "text"}, n.Args...)
		} else if slices.Contains(TimeTypes, name) {
			r.found(ClockText{Type: name}, n.Args...)
		}
	case *pg.A_Expr:
		r.noteOperands(n)
	case *pg.ResTarget:
		t := ClockText{Beside: Variable{Name: n.Name}, Result: n.Name == "" && r.step.Targets == nil}
		if n.Name == "" && len(r.step.Targets) == 1 {
			t.Beside = r.step.Targets[0]
		}
		r.found(t, n.Val)
		r.found(t, textBranches(n.Val.GetCaseExpr())...)
	case *pg.SelectStmt:
		r.noteUnion(n)
	case *pg.CoalesceExpr:
		r.found(ClockText{Beside: variableOf(n.Args[0])}, n.Args...)
	case *pg.CaseExpr:
		r.found(ClockText{Type: "text"}, textBranches(n)...)
		for _, when := range n.Args {
			r.found(ClockText{Beside: variableOf(n.Arg)}, when.GetCaseWhen().Expr)
		}
	case *pg.InsertStmt:
		for _, row := range n.SelectStmt.GetSelectStmt().GetValuesLists() {
			for i, value := range row.GetList().Items[:min(len(n.Cols), len(row.GetList().Items))] {
				r.found(ClockText{Beside: Variable{Name: n.Cols[i].GetResTarget().Name}}, value)
			}
		}
	case *pg.A_Const:
		r.found(ClockText{}, &pg.Node{Node: &pg.Node_AConst{AConst: n}})
	}
}

func (r clockReader) noteOperands(e *pg.A_Expr) {
	if slices.Contains([]string{"||", "->", "->>", "?", "~", "~~", "~~*"}, nameOf(e.Name).Name) {
		r.found(ClockText{Type: "text"}, e.Lexpr, e.Rexpr)
		return
	}
	if elements := e.Rexpr.GetAArrayExpr().GetElements(); allConstants(elements) {
		r.found(ClockText{Type: "text"}, elements...)
	}
	r.found(ClockText{Beside: variableOf(typeGiver(e.Lexpr))}, append([]*pg.Node{e.Rexpr}, e.Rexpr.GetList().GetItems()...)...)
}

// typeGiver looks through lower and upper, which give text for text, and a time for a range of times.
func typeGiver(n *pg.Node) *pg.Node {
	if call := n.GetFuncCall(); len(call.GetArgs()) == 1 && slices.Contains([]string{"lower", "upper"}, nameOf(call.Funcname).Name) {
		return typeGiver(call.Args[0])
	}
	return n
}

// noteLabels finds the constants that are whole columns of a query.
func (r clockReader) noteLabels(s *pg.SelectStmt) {
	for _, item := range s.GetTargetList() {
		r.found(ClockText{Type: "text"}, item.GetResTarget().Val)
	}
}

// noteUnion finds the columns of a set operation that have only constants, such as a report's labels. Those are text.
func (r clockReader) noteUnion(s *pg.SelectStmt) {
	if s.Larg == nil {
		return
	}
	operands := operandsOf(s)
	for i := range operands[0].TargetList {
		var column []*pg.Node
		for _, operand := range operands {
			if items := operand.TargetList; i < len(items) && !slices.ContainsFunc(items[:i], expands) {
				column = append(column, items[i].GetResTarget().Val)
			}
		}
		if len(column) == len(operands) && allConstants(column) {
			r.found(ClockText{Type: "text"}, column...)
		}
	}
}

func operandsOf(s *pg.SelectStmt) []*pg.SelectStmt {
	if s.Larg == nil {
		return []*pg.SelectStmt{s}
	}
	return append(operandsOf(s.Larg), operandsOf(s.Rarg)...)
}

// expands reports whether an item of a select list may stand for several columns.
func expands(item *pg.Node) bool {
	value := item.GetResTarget().Val
	parts := slices.Concat(value.GetColumnRef().GetFields(), value.GetAIndirection().GetIndirection())
	return slices.ContainsFunc(parts, func(n *pg.Node) bool { return n.GetAStar() != nil })
}

func allConstants(nodes []*pg.Node) bool {
	return !slices.ContainsFunc(nodes, func(n *pg.Node) bool { return n.GetAConst() == nil })
}

func variableOf(n *pg.Node) Variable {
	if param := n.GetParamRef(); param != nil {
		return Variable{Name: "$" + strconv.Itoa(int(param.Number))}
	}
	name := nameOf(n.GetColumnRef().GetFields())
	if name.Schema != "" {
		return Variable{name.Schema, name.Name}
	}
	return Variable{Name: name.Name}
}

// textBranches returns the results of a CASE if they are text: if all are constants, or one is surely text.
func textBranches(c *pg.CaseExpr) (results []*pg.Node) {
	for _, when := range c.GetArgs() {
		results = append(results, when.GetCaseWhen().Result)
	}
	results = append(results, c.GetDefresult())
	if slices.ContainsFunc(results, func(n *pg.Node) bool { return n != nil && n.GetAConst() == nil }) && !slices.ContainsFunc(results, isText) {
		return nil
	}
	return results
}

func isText(n *pg.Node) bool {
	call := nameOf(n.GetFuncCall().GetFuncname()).Name
	return call == "to_char" || slices.Contains(textFunctions, call) ||
		nameOf(n.GetAExpr().GetName()).Name == "||" || nameOf(n.GetTypeCast().GetTypeName().GetNames()).Name == "text"
}

func (r clockReader) found(t ClockText, nodes ...*pg.Node) {
	for _, n := range nodes {
		if constant := n.GetAConst(); !r.seen[constant] && MayBeClock(constant.GetSval().GetSval()) {
			t.Text, r.seen[constant] = constant.GetSval().Sval, true
			r.ClockTexts = add(r.ClockTexts, t)
		}
	}
}
