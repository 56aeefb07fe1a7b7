package routine

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Output is an argument that a procedure assigns. Its position counts from 1.
type Output struct {
	Position int
	Name     string
	Type     uint32
}

// Procedure returns what a statement calls, if it is a CALL.
func Procedure(sql string) (Call, bool) {
	call := Statement(sql).GetCallStmt().GetFunccall()
	return Call{Name: nameOf(call.GetFuncname()), Arguments: len(call.GetArgs())}, call != nil
}

// Assigning returns b with the variables that get the outputs of the site's CALL.
// If some output has none, b stays as it is, and the gateway refuses it.
func (s *Site) Assigning(b Bound, outputsOf func(Call) []Output) Bound {
	if !b.isCall {
		return b
	}
	call, _ := Procedure(s.sql)
	arguments := s.statement().GetCallStmt().Funccall.Args
	var targets []string
	for _, output := range outputsOf(call) {
		targets = append(targets, asTarget(output.among(arguments)))
	}
	if !slices.Contains(targets, "") {
		b.outputs = targets
	}
	return b
}

// assignments gives each output to its variable, from a record that has them all. INTO would spread them over the fields of a row.
func (b Bound) assignments(record string) (text string) {
	for i, target := range b.outputs {
		text += target + " := " + record + "." + OutputColumn(i) + "; "
	}
	return text
}

// OutputColumn names the column that has a procedure's output, from 0, in the answer to a static CALL.
func OutputColumn(i int) string { return "output" + strconv.Itoa(i+1) }

func (o Output) among(arguments []*pg.Node) *pg.Node {
	for i, argument := range arguments {
		if named := argument.GetNamedArgExpr(); named == nil && i+1 == o.Position {
			return argument
		} else if named != nil && named.Name == o.Name {
			return named.Arg
		}
	}
	return nil
}

// asTarget returns "" for an expression that is no variable.
func asTarget(n *pg.Node) string {
	if p := n.GetParamRef(); p != nil {
		return "$" + strconv.Itoa(int(p.Number))
	}
	var parts []string
	for _, name := range tree.Strings(n.GetColumnRef().GetFields()) {
		parts = append(parts, sqltext.Quote(name))
	}
	return strings.Join(parts, ".")
}
