package ddl

import (
	"regexp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

var (
	functionLabel = regexp.MustCompile(`^one key(?: in argument (\d+))?$`)
	sequenceLabel = regexp.MustCompile(`^interleaved -?\d+ x \d+$`)
)

// label runs SECURITY LABEL FOR sluice, which is how pg_dump writes out placement.
// PostgreSQL knows no such provider, so the statement becomes a call.
func (c *change) label(s *pg.SecLabelStmt) error {
	k := single
	call, err := labelCall(s)
	if restore, ok := databaseLabel(s); ok {
		k, call = database, restore
	} else if err != nil {
		return err
	}
	if err := c.apply(k, []shardwire.Statement{call}, []shardwire.Statement{call}); err != nil {
		return err
	}
	c.messages = nil
	c.setTag("SECURITY LABEL")
	return nil
}

func labelCall(s *pg.SecLabelStmt) (shardwire.Statement, error) {
	name := tree.Strings(s.Object.GetList().GetItems())
	switch routine := s.Object.GetObjectWithArgs(); {
	case s.Provider == "sluice_additive" && s.Objtype == pg.ObjectType_OBJECT_COLUMN && s.Label == "additive" && len(name) > 1:
		return sql("SELECT sluice.set_additive($1, $2)", qualified(name[:len(name)-1]), name[len(name)-1]), nil
	case s.Provider != "sluice":
	case s.Objtype == pg.ObjectType_OBJECT_COLUMN && s.Label == "shard key" && len(name) > 1:
		return sql("SELECT sluice.place_table($1, $2, true)", qualified(name[:len(name)-1]), name[len(name)-1]), nil
	case s.Objtype == pg.ObjectType_OBJECT_TABLE && s.Label == "reference":
		return sql("SELECT sluice.place_table($1, NULL, true)", qualified(name)), nil
	case s.Objtype == pg.ObjectType_OBJECT_SEQUENCE && sequenceLabel.MatchString(s.Label):
		return sql("SELECT sluice.restore_increment($1, $2)", qualified(name), s.Label), nil
	case routine != nil && functionLabel.MatchString(s.Label):
		signature, err := signatureOf(routine)
		return sql("SELECT sluice.place_function($1, NULLIF($2, '$'))", signature, "$"+functionLabel.FindStringSubmatch(s.Label)[1]), err
	}
	return shardwire.Statement{}, sqlerr.Unsupported("Use create_distributed_table, create_reference_table or create_distributed_function.",
		"only the security labels that pg_dump writes for the provider sluice are supported")
}

func qualified(parts []string) string {
	quoted := make([]string, len(parts))
	for i, part := range parts {
		quoted[i] = sqltext.Quote(part)
	}
	return strings.Join(quoted, ".")
}

// signatureOf returns a function's name and input types as regprocedure reads them.
func signatureOf(routine *pg.ObjectWithArgs) (string, error) {
	var types []string
	for _, arg := range routine.Objfuncargs {
		if p := arg.GetFunctionParameter(); p.Mode != pg.FunctionParameterMode_FUNC_PARAM_OUT {
			name, err := selectOf(&pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: pg.MakeParamRefNode(1, -1), TypeName: p.ArgType}}})
			if err != nil {
				return "", err
			}
			types = append(types, strings.TrimPrefix(name, "SELECT $1::"))
		}
	}
	return qualified(tree.Strings(routine.Objname)) + "(" + strings.Join(types, ", ") + ")", nil
}
