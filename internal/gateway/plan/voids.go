package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// PostgreSQL leaves a parameter of type void out of a call's arguments. JDBC sends one for each output of a function.

const voidOID = 2278

var errVoidArgument = sqlerr.Unsupported("Leave the argument out, or declare the parameter's type and pass it without a cast.",
	"a parameter that is made void within the statement cannot be a function's argument")

// WithoutVoids blanks those arguments out, so that a plan sees the call that PostgreSQL will make. Positions stay as they are.
func WithoutVoids(sql string, types []uint32) string {
	voids, _ := voidArguments(sql, types)
	if voids == nil {
		return sql
	}
	var tokens []sqltext.Token
	for t := sqltext.Scan(sql, 0); t.Kind != sqltext.End; t = sqltext.Scan(sql, t.End) {
		tokens = append(tokens, t)
	}
	is := func(i int, symbol string) bool { return i >= 0 && i < len(tokens) && tokens[i].Is(sql, symbol) }
	text := []byte(sql)
	// comma is the last one before a run of void arguments.
	for i, comma := 0, -1; i < len(tokens); i++ {
		if is(i, ",") {
			comma = i
		}
		if !voids[tokens[i].Start] {
			continue
		}
		first := i
		for is(first-1, "(") && is(i+1, ")") && (is(first-2, "(") || is(first-2, ",")) {
			first, i = first-1, i+1
		}
		if !is(first-1, ",") {
			comma = -1
		}
		if is(i+1, ",") {
			i++
		} else if comma >= 0 {
			first = comma
		}
		for at := tokens[first].Start; at < tokens[i].End; at++ {
			if text[at] != '\n' {
				text[at] = ' '
			}
		}
	}
	return string(text)
}

// CheckVoids refuses a planned statement that still has such an argument, now that the types of all its parameters are known.
func (p *Plan) CheckVoids(types []uint32) error {
	if voids, cast := voidArguments(p.SQL, types); voids != nil || cast {
		return errVoidArgument
	}
	return nil
}

// voidArguments returns the offsets of the parameters that PostgreSQL leaves out, and whether a cast hides another.
func voidArguments(sql string, types []uint32) (offsets map[int]bool, cast bool) {
	if !slices.Contains(types, voidOID) {
		return nil, false
	}
	statements, err := sqltext.Parse(sql)
	// CALL takes them for parameters of no type, and these two define parameters of their own.
	if err != nil || len(statements) != 1 || statements[0].Stmt.GetCallStmt() != nil || statements[0].Stmt.GetPrepareStmt() != nil || statements[0].Stmt.GetCreateFunctionStmt() != nil {
		return nil, false
	}
	isVoid := func(n *pg.Node) bool {
		number := int(n.GetParamRef().GetNumber())
		return number > 0 && number <= len(types) && types[number-1] == voidOID
	}
	tree.Walk(statements[0].Stmt, func(n *pg.Node) bool {
		call := n.GetFuncCall()
		if call.GetFuncformat() != pg.CoercionForm_COERCE_EXPLICIT_CALL || call.AggWithinGroup {
			return true
		}
		for _, arg := range call.Args {
			if isVoid(arg) {
				if offsets == nil {
					offsets = map[int]bool{}
				}
				offsets[int(arg.GetParamRef().Location)] = true
			}
			for c := arg.GetTypeCast(); c != nil; c = c.Arg.GetTypeCast() {
				if _, name := tree.Name(c.TypeName.Names); name != "void" {
					break
				}
				cast = cast || isVoid(c.Arg)
			}
		}
		return true
	})
	return offsets, cast
}
