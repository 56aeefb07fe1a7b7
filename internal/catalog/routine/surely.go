package routine

import (
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Certain returns what code does whenever it succeeds, as far as that is plain: its calls and settings, and nothing else.
func (c *Code) Certain(language string) *Code {
	sure := new(Code)
	if language != "plpgsql" {
		for _, step := range c.Steps {
			sure.addCertain(Statement(step.SQL))
		}
	} else if function, err := new(Code).compile(c.header, c.body); err == nil {
		sure.addCertainSteps([]any{function["action"]})
	}
	return sure
}

// Certainly is Certain for one statement.
func Certainly(sql string) *Code {
	sure := new(Code)
	sure.addCertain(Statement(sql))
	return sure
}

// addCertainSteps takes in PL/pgSQL statements, and reports whether those after them are sure to be reached.
func (c *Code) addCertainSteps(steps []any) bool {
	for _, step := range steps {
		switch kind, s := unwrap(step); {
		case kind == "stmt_block" && s["exceptions"] == nil:
			if body, _ := s["body"].([]any); !c.addCertainSteps(body) {
				return false
			}
		case kind == "stmt_execsql", kind == "stmt_perform", kind == "stmt_call":
			c.addCertain(Statement(query(s["sqlstmt"]) + query(s["expr"])))
		case kind == "stmt_return":
			c.addCertain(Statement("SELECT " + query(s["expr"])))
			return false
		case mayLeave(step):
			return false
		}
	}
	return true
}

func mayLeave(value any) bool {
	if list, ok := value.([]any); ok {
		return slices.ContainsFunc(list, mayLeave)
	}
	kind, fields := unwrap(value)
	return kind == "stmt_return" || kind == "stmt_exit" && fields["label"] != nil || slices.ContainsFunc(slices.Collect(maps.Values(fields)), mayLeave)
}

// addCertain takes in the calls that a statement or expression makes under no condition.
func (c *Code) addCertain(n *pg.Node) {
	var inner []*pg.Node
	switch s := n.GetSelectStmt(); {
	case n.GetVariableSetStmt() != nil:
		c.noteSet(n.GetVariableSetStmt())
	case n.GetFuncCall() != nil: // not its arguments, which a strict function may drop for a NULL among them
		c.noteCall(n.GetFuncCall())
	case n.GetCallStmt() != nil:
		c.noteCall(n.GetCallStmt().Funccall)
	case n.GetDoStmt() != nil:
		sure := Function(Header{}, "plpgsql", tree.BlockSource(n.GetDoStmt()), "").Certain("plpgsql")
		c.Calls, c.Sets = append(c.Calls, sure.Calls...), append(c.Sets, sure.Sets...)
	case s == nil:
		inner = append(n.GetList().GetItems(), n.GetResTarget().GetVal(), n.GetTypeCast().GetArg())
	case s.WhereClause != nil || s.HavingClause != nil || tree.IsLimited(s):
	case len(s.FromClause) == 1:
		inner = s.FromClause[0].GetRangeFunction().GetFunctions()
	case s.FromClause == nil:
		inner = s.TargetList
	}
	for _, n := range inner {
		if n != nil {
			c.addCertain(n)
		}
	}
}
