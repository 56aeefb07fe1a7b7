package routine

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// firstUserOID is where ids begin to differ between shards.
const firstUserOID = 16384

// ObjectTypes are regclass and its kin.
var ObjectTypes = []string{
	"regclass", "regcollation", "regconfig", "regdictionary", "regnamespace", "regoper", "regoperator", "regproc", "regprocedure", "regrole", "regtype",
}

// numbersObject reports whether a cast makes regclass or its kin of a constant id, or of an argument that is an integer.
// One of the type oid is left out, since triggers pass on their own shard's ids in those.
func (c *Code) numbersObject(cast *pg.TypeCast) bool {
	if !slices.Contains(ObjectTypes, nameOf(cast.TypeName.Names).Name) {
		return false
	}
	operand := cast.Arg
	for operand.GetTypeCast() != nil {
		operand = operand.GetTypeCast().Arg
	}
	if constant := operand.GetAConst(); constant != nil {
		id, _ := strconv.Atoi(constant.GetSval().GetSval())
		return max(id, int(constant.GetIval().GetIval())) >= firstUserOID || constant.GetFval() != nil
	}
	v := variableOf(operand)
	return v.Field == "" && slices.Contains([]string{"integer", "bigint"}, c.header.Types[v.Name])
}

// besideOwnID leaves out the last cast of 'orders'::regclass::oid if that is compared with TG_RELID. Both are the shard's own ids.
func besideOwnID(operand, other *pg.Node) *pg.Node {
	toID := operand.GetTypeCast()
	if variableOf(other) != (Variable{Name: "tg_relid"}) || toID.GetArg().GetTypeCast() == nil {
		return operand
	}
	if nameOf(toID.TypeName.Names).Name == "oid" && nameOf(toID.Arg.GetTypeCast().TypeName.Names).Name == "regclass" {
		return toID.Arg
	}
	return operand
}

// TG_RELID means nothing to another shard, so a call takes the table's name in its place.
// Where the number is wanted, the parameter is marked, and the gateway puts in the id that clients know.
const (
	ownTableName = "tg_relid::pg_catalog.regclass::pg_catalog.text"
	ownTable     = "pg_catalog.json_build_array(tg_table_schema, tg_table_name, tg_relid::pg_catalog.text)"
	ownTableMark = "/*sluice table*/"
)

// OwnTable returns a trigger's table and its id on the trigger's shard, if a call's parameter, from 0, stands for TG_RELID.
func OwnTable(sql string, parameter int, value []byte) (table Name, id string, ok bool) {
	var parts [3]string
	ok = strings.Contains(sql, "$"+strconv.Itoa(parameter+1)+ownTableMark) && json.Unmarshal(value, &parts) == nil
	return Name{parts[0], parts[1]}, parts[2], ok
}

// passOn are the functions and constructs that give their arguments' numbers on as they are.
var passOn = []string{"", "array", "coalesce", "concat", "concat_ws", "format", "quote_literal", "quote_nullable", "row"}

// withClientID returns the expressions of EXECUTE with a call for the id that clients know in the place of TG_RELID, where that goes on as a number.
func (s *Site) withClientID(expressions string) string {
	if !s.inTrigger() {
		return expressions
	}
	words, _ := Words(expressions)
	within := []string{""}
	var edits []edit
	for i, w := range words {
		switch previous := At(words, i-1); {
		case w.Is("(") && previous.Name:
			within = append(within, previous.Text)
		case w.Is("("):
			within = append(within, within[len(within)-1])
		case w.Is(")") && len(within) > 1:
			within = within[:len(within)-1]
		case w.Name && w.Text == "tg_relid" && !previous.Is(".") && slices.Contains(passOn, within[len(within)-1]) && !isCastToObject(words[i+1:]):
			edits = append(edits, edit{w.Start, w.End, "sluice.call_for_value(" + Arguments("SELECT $1"+ownTableMark, WantValue, []string{ownTable}, nil, false) + ", tg_relid)"})
		}
	}
	return applied(expressions, edits)
}

// isCastToObject reports whether the words after an operand make regclass or its kin of it.
func isCastToObject(after []Word) bool {
	for _, w := range after {
		if slices.Contains(ObjectTypes, w.Text) {
			return true
		} else if !slices.Contains([]string{"::", ")", ".", "pg_catalog", "oid"}, w.Text) {
			break
		}
	}
	return false
}

// inTrigger reports whether TG_RELID is PL/pgSQL's own.
func (s *Site) inTrigger() bool {
	return s.declared("tg_relid") == 1 && s.declared("tg_table_schema") == 1 && s.declared("tg_argv") > 0
}

// Expressions returns what the code itself computes for a site.
func (s *Site) Expressions() *Code {
	if s.dynamic {
		return SQL("SELECT ("+s.sql+")", "SELECT "+s.using)
	}
	return s.Code
}
