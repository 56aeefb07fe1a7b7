package callback

import (
	"crypto/rand"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// describing returns the steps that stand in for Describe. PREPARE tells the parameters' types, and a probe those of the columns.
func describing(s *shardwire.Statement, o order) ([]*step, error) {
	prepare, probe := &step{order: o}, &step{order: o, appendReplies: appendColumns}
	prepare.order.Form, prepare.order.Prepares = counted, rand.Text()
	prepare.order.SQL = "PREPARE " + sqltext.Quote(prepare.order.Prepares) + declared(s.ParamTypes) + " AS " + escapeFormat(s.SQL)
	verb, hasRows := classify(s.SQL)
	if verb != "SELECT" && !slices.Contains(writeVerbs, verb) {
		prepare.order.SQL = "PREPARE " + sqltext.Quote(prepare.order.Prepares) + declared(s.ParamTypes) + " AS SELECT"
	}
	query, err := tree.Probe(s.SQL)
	if verb == "EXPLAIN" {
		query, err = explainProbe(s.SQL)
	}
	if err != nil {
		return nil, err
	}
	prepare.appendReplies = func(b []byte, got *outcome) ([]byte, string, error) {
		probe.order.Form, probe.order.Types = shape, typeList(got.Parameters)
		probe.order.SQL = probe.order.withConstants(query, make([]value, len(got.Parameters)), got.Parameters, false)
		b, err := (&pgproto3.ParameterDescription{ParameterOIDs: got.Parameters}).Encode(b)
		if !hasRows {
			b = pgwire.Append(b, 'n', nil)
		}
		return b, "", err
	}
	if !hasRows {
		return []*step{prepare}, nil
	}
	return []*step{prepare, probe}, nil
}

// explainProbe stands in for an EXPLAIN, which no query can hold. Its one column's type goes by its format.
func explainProbe(sql string) (string, error) {
	parsed, err := sqltext.Parse(sql)
	if err != nil {
		return "", err
	}
	result := "text"
	for _, n := range parsed[0].Stmt.GetExplainStmt().GetOptions() {
		if option := n.GetDefElem(); option.Defname == "format" {
			if result = option.Arg.GetString_().GetSval(); result != "json" && result != "xml" {
				result = "text"
			}
		}
	}
	return "SELECT NULL::pg_catalog." + result + ` AS "QUERY PLAN" WHERE false`, nil
}

func declared(types []uint32) string {
	if len(types) == 0 {
		return ""
	}
	names := make([]string, len(types))
	for i, oid := range types {
		if names[i] = typeName(i); oid == 0 {
			names[i] = "pg_catalog.unknown"
		}
	}
	return " (" + strings.Join(names, ", ") + ")"
}

func appendColumns(b []byte, got *outcome) ([]byte, string, error) {
	if len(got.Parameters) != len(got.Texts) {
		return nil, "", errRecord
	}
	var row pgproto3.RowDescription
	for i, name := range got.Texts {
		row.Fields = append(row.Fields, pgproto3.FieldDescription{Name: []byte(name), DataTypeOID: got.Parameters[i], DataTypeSize: -1, TypeModifier: -1})
	}
	b, err := row.Encode(b)
	return b, "", err
}
