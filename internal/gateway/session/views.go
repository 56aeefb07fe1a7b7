package session

import (
	"cmp"
	"encoding/json"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/txid"
)

// maxShownQuery is how much of a statement the views show, and an idle session keeps.
const maxShownQuery = 512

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
		s.unlockAll()
		return "", nil
	case "reset_statements", "reset_tables":
		return "", s.reset(c.Function)
	case "transaction_id":
		s.join(s.level())
		s.txn.Record()
		return s.id.String(), nil
	}
	arg, err := p.argument(c.Args[0])
	switch {
	case err != nil || arg == nil:
		return nil, err
	case c.Function == "transaction_outcome":
		return s.outcome(*arg)
	case c.Function == "cancel_session":
		return s.signal(*arg, errCanceled)
	}
	return s.signal(*arg, errTerminated)
}

func (s *session) outcome(text string) (string, error) {
	id, err := txid.Parse(text)
	if err != nil {
		return "", sqlerr.New("22023", "%v", err)
	}
	s.refused = nil // no driver asks this, so the application has heard of the refusal
	ctx := s.env.Context
	outcome, err := s.server.config.Shards.Outcome(ctx, id)
	return string(outcome), why(ctx, err)
}

// signal interrupts another session of this gateway, and reports whether there is one with that pid.
func (s *session) signal(pid string, cause error) (bool, error) {
	n, err := strconv.ParseInt(strings.TrimSpace(pid), 10, 32)
	if err != nil {
		return false, sqlerr.New("22P02", `invalid input syntax for type integer: "%s"`, pid)
	}
	other := s.server.session(uint32(n))
	switch {
	case other == nil:
		return false, nil
	case !s.oversees(other):
		return false, sqlerr.New("42501", "permission denied to signal a session of another role")
	}
	other.interrupt(cause)
	return true, nil
}

func (s *session) oversees(other *session) bool {
	role := s.env.Catalog.Role(s.path.role)
	return s.path.role == operator || role != nil && role.OID == other.userOID
}

// monitors reports whether the session may see all roles' statements.
func (s *session) monitors() bool {
	role := s.env.Catalog.Role(s.path.role)
	return s.path.role == operator || role != nil && role.Monitors
}

// record is a row of one of the gateway's views, by column name.
type record = map[string]any

func (s *session) view(name string) (records []record, err error) {
	switch name {
	case "stats":
		for _, stat := range s.server.stats() {
			records = append(records, record{"name": stat.Name, "value": stat.Value})
		}
		return records, nil
	case plan.PreparedStatements:
		return s.preparedView(), nil
	case "latency":
		return latencyView(), nil
	case "waits":
		return waitsView(), nil
	case "restarts":
		return s.restartsView(), nil
	case "statements", "gateway_statements":
		return s.statementsView(name)
	case "lock_waits":
		return s.lockWaitsView()
	}
	return s.sessionsView(name), nil
}

// sessionsView serves "sessions" and "transactions".
func (s *session) sessionsView(name string) (records []record) {
	for _, other := range s.server.all() {
		other.monitor.mu.Lock()
		a := other.monitor.activity
		other.monitor.mu.Unlock()
		a.id.Seq = cmp.Or(other.monitor.running.Load(), a.id.Seq)
		if name == "transactions" && a.began.IsZero() {
			continue
		}
		record := map[string]any{"pid": int32(other.key.PID), "role": nameOf(s.env.Catalog, other.userOID, ""), "application_name": a.application, "state": a.state()}
		// An id is enough to abort a transaction, and a statement may hold secrets.
		if s.oversees(other) || s.monitors() {
			record["client_addr"], record["connected"], record["state_change"] = other.client.String(), a.connected, a.since
			record["transaction_id"], record["query"] = a.id.String(), shorten(a.query)
			record["isolation"], record["started"], record["silent_retries"] = a.isolation, a.began, int32(a.retries)
		}
		records = append(records, record)
	}
	return records
}

func (a activity) state() string {
	switch {
	case a.active:
		return "active"
	case a.failed:
		return "idle in transaction (aborted)"
	case !a.began.IsZero():
		return "idle in transaction"
	}
	return "idle"
}

func shorten(query string) string {
	return strings.Clone(strings.ToValidUTF8(query[:min(len(query), maxShownQuery)], ""))
}

// viewRows returns a view's rows with their values in the order of its columns.
func (s *session) viewRows(name string) (values [][]any, err error) {
	records, err := s.view(name)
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

func (h host) View(name string) ([]byte, error) {
	if name == plan.Estimates {
		return h.estimates()
	}
	if name == plan.FeedPosition {
		at, err := h.server.feed.Position(h.env.Context)
		return []byte(at.String()), why(h.env.Context, err)
	}
	if plan.IsTableStatistics(name) {
		return h.tableStatistics(name)
	}
	records, err := h.view(name)
	if err != nil {
		return nil, err
	}
	return json.Marshal(append([]record{}, records...)) // never null
}

func (h host) TransactionTime() time.Time { return h.tx.began }
func (h host) StatementTime() time.Time   { return h.work.arrived }
func (h host) TransactionID() string      { return h.id.String() }
func (h host) BackendPID() string         { return strconv.Itoa(int(h.key.PID)) }

func (h host) Setting(name string) string {
	value, _ := h.known(h.settings.Current, name)
	return value
}
