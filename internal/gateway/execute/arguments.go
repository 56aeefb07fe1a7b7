package execute

import (
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/relocate"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// statement returns a step with its parameters, for any shard.
func (e *execution) statement(step *physical.Step, tables []*table, results pgwire.Formats) (txn.Statement, error) {
	if e.exchanges != nil && e.exchanges.step() == step {
		return e.exchanges.part(tables), nil
	}
	fitted, err := plan.Fit(readingFiles(step, tables), func(arg physical.Arg) (string, error) { return e.literal(arg, tables) })
	if err != nil {
		return txn.Statement{}, err
	}
	s := txn.Statement{Statement: shardwire.Statement{SQL: e.prefix + fitted.SQL, Effect: e.effect(step)}}
	s.Access = e.run.access(e.query, step)
	s.Access.Care |= shardwire.If(step.Tableless, shardwire.Sifted)
	if e.prefix != "" { // a cursor or EXPLAIN does not lock the row now
		s.Access.Row = 0
		s.Access.Grip &^= shardwire.Pointed
	}
	if fitted != step || e.run.params.searchesMany(e.query) {
		s.Options |= shardwire.Once
	}
	if step.Relocates && !e.onlyPlans {
		s.SQL = relocate.Allow(s.SQL)
	}
	e.job.rewritten = e.job.rewritten || !step.Verbatim || e.prefix != ""
	var args []argument
	if step.Verbatim {
		for i := range e.run.params.values {
			args = append(args, e.run.params.argument(i))
		}
	}
	for _, arg := range fitted.Args {
		if arg.Source == physical.Token {
			switch { // a plan shows its parameters
			case e.prefix == "":
				s.Options |= shardwire.Privileged | shardwire.Heard
			case step.AsOwner:
				return s, sqlerr.Unsupported("Use a role that may read the view's tables.", "this role cannot explain a view that is taken apart across shards, or fetch its rows in portions")
			case e.onlyPlans:
				args = append(args, argument{})
			default:
				return s, sqlerr.Unsupported("Leave out ANALYZE, fetch all rows at once, or cast the value to text.",
					"a statement that gathers values of this domain cannot be timed, or lock rows in portions")
			}
			continue
		}
		a, err := e.argument(arg, tables)
		if err != nil {
			return s, err
		}
		// A cached plan would assume ten rows.
		if arg.Source == physical.FromStep && tables[arg.Step].rows > plannedRows {
			s.Options |= shardwire.Once
		}
		args = append(args, a)
	}
	s.Bind, s.ParamTypes = encodeBind(args, results)
	return s, plan.CheckParamCount(len(args))
}

func (e *execution) argument(arg physical.Arg, tables []*table) (argument, error) {
	env := &e.run.env
	switch arg.Source {
	case physical.FromStep:
		if s := tables[arg.Step].spilled; s != nil {
			return s.directory(arg.Index), nil
		}
		return tables[arg.Step].column(arg.Index).argument(pgtype.TextOID), nil
	case physical.FromView:
		rows, err := env.Host.View(arg.View, env.callersRole())
		return argument{value: rows}, err
	case physical.Setting:
		return argument{value: []byte(env.Host.Setting(arg.View))}, nil
	case physical.FirstInputs:
		return argument{value: e.exchanges.firstInputs}, nil
	case physical.Sample:
		return argument{oid: arg.Type}, nil
	case physical.Candidates:
		return argument{value: strconv.AppendInt(nil, e.candidates, 10)}, nil
	case physical.BackendPID:
		return argument{value: strconv.AppendUint(nil, uint64(env.Host.BackendPID()), 10)}, nil
	case physical.TransactionTime:
		return timeArgument(env.Host.TransactionTime()), nil
	case physical.StatementTime:
		return timeArgument(env.Host.StatementTime()), nil
	case physical.TransactionID:
		env.txn.Record()
		return argument{value: []byte(env.Host.TransactionID())}, nil
	}
	return e.run.params.argument(arg.Index), nil
}

// literal returns one of the gateway's own values as SQL.
func (e *execution) literal(arg physical.Arg, tables []*table) (string, error) {
	if arg.Source == physical.FromStep && tables[arg.Step].spilled == nil {
		return sqltext.Literal(tables[arg.Step].column(arg.Index).text()), nil
	}
	a, err := e.argument(arg, tables)
	if a.value == nil {
		return "NULL", err
	}
	return sqltext.Literal(string(a.value)), err
}

func timeArgument(t time.Time) argument {
	return argument{value: t.UTC().AppendFormat(nil, "2006-01-02 15:04:05.999999+00")}
}
