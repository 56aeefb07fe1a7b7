package session

import (
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// A COPY's input does not say which columns and types it was made for. PostgreSQL keeps a table locked from its description, or from
// the start of the COPY, to the end of the transaction. A gateway does not, so it checks that they are still those that the client was shown.

// assumeFields precedes a CopyInResponse, which has only the number of the columns.
func (s *session) assumeFields(p *plan.Plan) {
	if in, ok := p.Statement.(*plan.CopyIn); ok {
		_, fields := in.Fields(s.env.Catalog)
		s.out.Assume(fmt.Appendf(nil, "%#v", fields))
	}
}

// noteDescribed follows a Describe. The statement may be unnamed or closed by the time of a COPY.
func (s *session) noteDescribed(st *statement) {
	if q, ok := st.plan.Statement.(*plan.Query); ok && len(q.Relations) == 1 && st.row != nil {
		s.lastDescribed = st
	}
}

// checkFields refuses a COPY whose columns have changed since the client learned them. Drivers do that by describing a query of just those.
func (s *session) checkFields(p *plan.Plan) error {
	in, ok := p.Statement.(*plan.CopyIn)
	if !ok || s.lastDescribed == nil {
		return nil
	}
	_, now := in.Fields(s.env.Catalog)
	var refusal error
	for _, st := range append(slices.Collect(maps.Values(s.statements.named)), s.lastDescribed) {
		switch shown := st.shownFields(in); {
		case shown == nil:
		case slices.Equal(shown, now):
			return nil
		case s.madeInBlock(st) && st.catalog.Version == s.env.Catalog.Version: // the transaction has changed them itself
		case s.madeInBlock(st):
			refusal = sqlerr.Restart("the columns of its COPY have changed since they were described")
		case in.Format.Binary && refusal == nil:
			refusal = sqlerr.Unsupported("Clear the driver's cache of prepared statements, or connect again.",
				"the columns of this binary COPY have changed since they were described to this session")
		}
	}
	return refusal
}

// shownFields returns a COPY's fields as they were for st, if the client has had st described and it gives just those.
func (st *statement) shownFields(in *plan.CopyIn) []plan.Column {
	q, ok := st.plan.Statement.(*plan.Query)
	if !ok || !st.paramsKnown || q.Command != "SELECT" || len(q.Relations) != 1 || st.catalog == nil {
		return nil
	}
	table, fields := in.Fields(st.catalog)
	shows := func(f pgproto3.FieldDescription, c plan.Column) bool {
		return string(f.Name) == c.Name && plan.EncodedAs(st.catalog, f.DataTypeOID) == c.Type
	}
	if table != q.Relations[0] || !slices.EqualFunc(columns(st.row), fields, shows) {
		return nil
	}
	return fields
}
