package session

import (
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// prepare runs PREPARE.
func (s *session) prepare(p *plan.Prepare) error {
	var types []uint32
	if len(p.Types) > 0 {
		casts := make([]string, len(p.Types))
		for i, name := range p.Types {
			casts[i] = fmt.Sprintf("$%d::%s", i+1, name)
		}
		probe, err := s.newStatement("SELECT "+strings.Join(casts, ", "), "", nil, nil)
		if err == nil {
			err = s.describeFirst(probe)
		}
		if err != nil {
			return withoutPosition(err)
		}
		types = probe.params
	}
	st, err := s.newStatement(p.SQL, "", types, nil)
	if err == nil {
		st.typeNames = p.Types
		err = s.addStatement(p.Name, st)
	}
	return withoutPosition(err)
}

// withoutPosition is for errors in text that the client did not send in that form.
func withoutPosition(err error) error {
	if err == nil || sqlerr.From(err).Position == 0 {
		return err
	}
	e := *sqlerr.From(err)
	e.Position = 0
	return &e
}

// resolve turns a portal for EXECUTE into one for the statement that it names.
func (s *session) resolve(p *portal, e *plan.Execute) error {
	target, err := s.findStatement([]byte(e.Name))
	if err != nil {
		return err
	}
	if _, nested := target.plan.Statement.(*plan.Execute); nested {
		return sqlerr.Unsupported("Name the statement that it runs.", "EXECUTE cannot run another EXECUTE")
	}
	if len(e.Args) != len(target.params) {
		wrong := sqlerr.New(codeSyntax, `wrong number of parameters for prepared statement "%s"`, e.Name)
		wrong.Detail = fmt.Sprintf("Expected %d parameters but got %d.", len(target.params), len(e.Args))
		return wrong
	}
	values, ok := constants(e.Args, target.params)
	if !ok {
		if values, err = s.evaluate(e.Args, target); err != nil {
			return err
		}
	}
	p.statement, p.bind = target, textBind(values, p.formats)
	return nil
}

// constants returns the arguments as text, if their parameters' types read that text as PostgreSQL would assign them.
func constants(args []plan.Expression, types []uint32) ([][]byte, bool) {
	values := make([][]byte, len(args))
	for i, arg := range args {
		v := arg.Value
		switch {
		case v == nil || v.Param > 0:
			return nil, false
		case v.Null:
		case v.Type == 0 || v.Type == types[i] || v.Type == pgtype.Int4OID && types[i] == pgtype.Int8OID:
			values[i] = append([]byte{}, v.Text...)
		default:
			return nil, false
		}
	}
	return values, true
}

// evaluate has a shard compute the arguments of an EXECUTE.
func (s *session) evaluate(args []plan.Expression, target *statement) ([][]byte, error) {
	list := make([]string, len(args))
	for i, arg := range args {
		if list[i] = "(" + arg.SQL + ")"; i < len(target.typeNames) {
			list[i] += "::" + target.typeNames[i]
		}
	}
	if err := s.runQueue(); err != nil {
		return nil, err
	}
	messages, err := s.collect("SELECT "+strings.Join(list, ", "), nil, nil)
	if err != nil {
		return nil, withoutPosition(err)
	}
	values, err := pgwire.Rows(messages)
	if err == nil && len(values) != 1 {
		err = sqlerr.New(sqlerr.CodeUnsupported, "set-returning functions are not allowed in EXECUTE parameters")
	}
	if err != nil {
		return nil, err
	}
	return values[0], nil
}

// deallocate runs DEALLOCATE. An empty name means all.
func (s *session) deallocate(name string) error {
	if name == "" {
		for name := range s.statements.named {
			s.setStatement(name, nil)
		}
		return nil
	}
	_, err := s.findStatement([]byte(name))
	if err == nil {
		s.setStatement(name, nil)
	}
	return err
}
