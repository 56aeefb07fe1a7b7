package session

import (
	"cmp"
	"encoding/json"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/txid"
)

// maxShownQuery is how much of a statement the views show, and an idle session keeps. It is PostgreSQL's default.
const maxShownQuery = 1023

// functions has the types of the functions in schema sluice that the session answers.
var functions = map[string]struct{ argument, result uint32 }{
	"transaction_id":      {0, pgtype.TextOID},
	"transaction_outcome": {pgtype.TextOID, pgtype.TextOID},
	"cancel_session":      {pgtype.Int4OID, pgtype.BoolOID},
	"terminate_session":   {pgtype.Int4OID, pgtype.BoolOID},
	"unlock_all":          {0, voidOID},
	"reset_statements":    {0, voidOID},
	"reset_tables":        {0, voidOID},
}

const voidOID = 2278

// operator is the role that a cluster starts with. It may see and signal all sessions.
const operator = "sluice"

func (s *session) call(p *portal, c *plan.Call) (any, error) {
	switch c.Function {
	case "unlock_all":
		if err := s.txn.Pay(); err != nil {
			return nil, err
		}
		if err := s.reachLocks(); err != nil {
			return nil, err
		}
		s.unlockAll()
		return "", nil
	case "reset_statements", "reset_tables":
		return "", s.observer().reset(c.Function)
	case "transaction_id":
		s.join(s.level())
		s.txn.Record()
		return s.idText(), nil
	}
	arg, err := p.argument(c.Args[0])
	switch {
	case err != nil || arg == nil:
		return nil, err
	case c.Function == "transaction_outcome":
		return s.outcome(*arg)
	}
	return s.signal(*arg, c.Function == "terminate_session")
}

func (s *session) outcome(text string) (string, error) {
	id, origin, err := s.server.ids().Parse(text)
	if err != nil {
		return "", sqlerr.New("22023", "%v", err)
	}
	s.refused = nil // no driver asks this, so the application has heard of the refusal
	if origin == txid.Foreign {
		return string(shards.Expired), nil
	}
	ctx := s.env.Context
	outcome, err := s.server.config.Shards.Outcome(ctx, id)
	if outcome == shards.Aborted && origin == txid.Untagged { // it may have committed elsewhere, and its rows have come by a dump
		outcome = shards.Expired
	}
	return string(outcome), why(ctx, err)
}

func shorten(query string) string {
	return strings.Clone(strings.ToValidUTF8(query[:min(len(query), maxShownQuery)], ""))
}

func (s *session) view(o observer, name string) ([]record, error) {
	if name == plan.PreparedStatements {
		return s.preparedView(), nil
	}
	return o.view(name)
}

// viewRows returns a view's rows with their values in the order of its columns.
func (s *session) viewRows(name string) (values [][]any, err error) {
	records, err := s.view(s.observer(), name)
	for _, record := range records {
		var row []any
		for _, column := range plan.Views[name] {
			row = append(row, record[column.Name])
		}
		values = append(values, row)
	}
	return values, err
}

// host gives package execute what statements need of the session.
type host struct{ *session }

func (h host) View(name, role string) ([]byte, error) {
	o := h.observer()
	if o.role = cmp.Or(role, o.role); name == plan.Estimates {
		return o.estimates()
	}
	if name == plan.FeedPosition {
		at, err := h.feedPosition()
		return []byte(at.String()), err
	}
	if plan.IsTableStatistics(name) {
		return o.tableStatistics(name)
	}
	records, err := h.view(o, name)
	if err != nil {
		return nil, err
	}
	return json.Marshal(append([]record{}, records...)) // never null
}

func (h host) TransactionTime() time.Time { return h.tx.began }
func (h host) StatementTime() time.Time   { return h.work.arrived }
func (h host) TransactionID() string      { return h.idText() }
func (h host) BackendPID() uint32         { return h.key.PID }

func (h host) Setting(name string) string {
	value, _ := h.known(h.settings.Current, name)
	return value
}
