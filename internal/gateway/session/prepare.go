package session

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// unknownType leaves a parameter's type to be inferred.
var unknownType = regexp.MustCompile(`^\s*(((?i:pg_catalog)|"pg_catalog")\s*\.\s*)?((?i:unknown)|"unknown")\s*$`)

// prepare runs PREPARE.
func (s *session) prepare(p *plan.Prepare, source string) error {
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
		types = slices.Clone(probe.params)
		for i, name := range p.Types {
			if unknownType.MatchString(name) { // the probe has made it text
				types[i] = 0
			}
		}
	}
	st, err := s.newStatement(p.SQL, "", types, nil)
	if err == nil {
		st.source = source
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

// preparedView serves pg_prepared_statements.
func (s *session) preparedView() (records []record) {
	for name, st := range s.statements.named {
		types := make([]string, len(st.params))
		for i, oid := range st.params {
			types[i] = strconv.FormatUint(uint64(oid), 10)
			if t := s.env.Catalog.TypeByOID(oid); t != nil { // its OID differs from shard to shard
				types[i] = sqltext.Quote(t.Schema) + "." + sqltext.Quote(t.Name)
			}
		}
		records = append(records, record{
			"name": name, "statement": cmp.Or(st.source, st.text), "prepare_time": st.made, "parameter_types": types, "from_sql": st.source != "",
		})
	}
	return records
}

// deallocate runs DEALLOCATE. An empty name means all.
func (s *session) deallocate(name string) error {
	if name == "" {
		for name := range s.statements.named {
			s.setStatement(name, nil)
		}
		s.lastDescribed = nil
		return nil
	}
	_, err := s.findStatement([]byte(name))
	if err == nil {
		s.setStatement(name, nil)
	}
	return err
}
