package routine

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/sqltext"
)

// PL/pgSQL assigns text to a time with the type's input function, which reads 'now' from the shard's
// own clock. A cast means the same and uses the transaction's time, so Rebind spells one out.

// conversion is an expression, surely text, that goes to a variable which is a time. The target is empty for RETURN.
type conversion struct {
	target, to string
	expression []Word
}

// castTypes maps each spelling of a type that shards cast with the transaction's time to its name.
var castTypes = map[string]string{
	"time": "time", "time without time zone": "time", "timetz": "timetz", "time with time zone": "timetz",
	"timestamp": "timestamp", "timestamp without time zone": "timestamp", "timestamptz": "timestamptz", "timestamp with time zone": "timestamptz",
	"daterange": "daterange", "tsrange": "tsrange", "tstzrange": "tstzrange",
}

var (
	stringTypes  = []string{"text", "varchar", "character varying"}
	typeModifier = regexp.MustCompile(`\([\d\s]*\)`)
	// statementOpeners may come before an assignment or a declaration.
	statementOpeners = []string{";", "declare", "begin", "then", "else", "loop"}
)

func plainType(declared string) string {
	return strings.Join(strings.Fields(typeModifier.ReplaceAllString(strings.ToLower(declared), " ")), " ")
}

// declaredType returns the type that all variables and arguments of a name have, or "".
func (c *Code) declaredType(name string) string {
	var types []string
	for _, declared := range c.Variables[name] {
		types = add(types, plainType(declared))
	}
	if declared, ok := c.header.Types[name]; ok || slices.Contains(c.header.Arguments, name) {
		types = add(types, plainType(declared))
	}
	if len(types) != 1 {
		return ""
	}
	return types[0]
}

// findConversions looks through the steps of a PL/pgSQL body.
func (c *Code) findConversions() {
	for _, s := range c.Steps {
		var found conversion
		if s.Returned {
			found.to = castTypes[plainType(c.header.Result)]
		} else if len(s.Targets) == 1 && s.Targets[0].Field == "" {
			found = conversion{target: s.Targets[0].Name, to: castTypes[c.declaredType(s.Targets[0].Name)]}
		}
		if found.to != "" && c.givesText(soleExpression(s.SQL)) {
			words, _ := Words(s.SQL)
			found.expression = words[1:]
			c.conversions = append(c.conversions, found)
		}
	}
}

// soleExpression returns x if the statement is SELECT x and nothing else.
func soleExpression(sql string) *pg.Node {
	parsed, err := sqltext.Parse(sql)
	if err != nil || len(parsed) != 1 {
		return nil
	}
	s := parsed[0].Stmt.GetSelectStmt()
	if len(s.GetTargetList()) != 1 || s.FromClause != nil || s.WhereClause != nil || s.HavingClause != nil || s.GroupClause != nil ||
		s.SortClause != nil || s.DistinctClause != nil || s.LimitCount != nil || s.LimitOffset != nil || s.TargetList[0].GetResTarget().Name != "" {
		return nil
	}
	return s.TargetList[0].GetResTarget().Val
}

// givesText reports whether an expression outside any query is surely a string.
func (c *Code) givesText(expr *pg.Node) bool {
	switch n := expr.GetNode().(type) {
	case *pg.Node_ColumnRef, *pg.Node_ParamRef:
		v := variableOf(expr)
		return v.Field == "" && slices.Contains(stringTypes, c.declaredType(v.Name))
	case *pg.Node_TypeCast:
		return n.TypeCast.TypeName.ArrayBounds == nil && slices.Contains(stringTypes, nameOf(n.TypeCast.TypeName.Names).Name)
	case *pg.Node_CoalesceExpr:
		return slices.ContainsFunc(n.CoalesceExpr.Args, c.givesText)
	case *pg.Node_AExpr:
		operator := nameOf(n.AExpr.Name).Name
		return operator == "->>" || operator == "#>>" || n.AExpr.Kind == pg.A_Expr_Kind_AEXPR_NULLIF && c.givesText(n.AExpr.Lexpr)
	}
	return false
}

// withCasts puts each of the conversions in a cast.
func (c *Code) withCasts(source string) string {
	words, _ := Words(source)
	r := rebinder{source: source, words: words}
	var out strings.Builder
	done := 0
	for i := 1; i < len(words); i++ {
		for _, found := range c.conversions {
			if n := r.startsWith(i, [][]Word{found.expression}); n > 0 && r.assigns(i-1, found.target) {
				start, end := words[i].Start, words[i+n-1].End
				out.WriteString(source[done:start] + "CAST(" + source[start:end] + " AS pg_catalog." + found.to + ")")
				done, i = end, i+n-1
				break
			}
		}
	}
	return out.String() + source[done:]
}

// assigns reports whether word i gives what follows to the target, in an assignment, a declaration or RETURN.
func (r rebinder) assigns(i int, target string) bool {
	if target == "" {
		return r.at(i).Is("return")
	}
	first := i
	for first > 0 && !slices.ContainsFunc(statementOpeners, r.at(first-1).Is) {
		first--
	}
	if r.at(first).Text != target || r.at(first+1).Is(".") {
		return false
	}
	return r.at(i).Is(":=") || r.at(i).Is("default") || r.at(i).Is("=") && i == first+1
}
