package session

import (
	"fmt"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/plan"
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
