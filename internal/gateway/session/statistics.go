package session

import (
	"cmp"
	"context"
	"encoding/json"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/meter"
	"github.com/sluicedb/sluice/internal/overview"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// The questions that gateways ask each other.
const (
	readStatements  = "read statements"
	resetStatements = "reset statements"
)

func (srv *Server) answerGateway(question string) json.RawMessage {
	var answer any
	switch signal, isSignal := overview.SignalIn(question); {
	case isSignal:
		answer = srv.deliver(signal)
	case question == overview.AskSessions:
		answer = srv.listSessions()
	case question == resetStatements:
		srv.shapes.Reset()
		fallthrough
	default:
		answer = append([]meter.Timing{}, srv.shapes.Timings()...) // never null
	}
	text, _ := json.Marshal(answer) // numbers and strings cannot fail
	return text
}

// surveyLimit is how long a view waits for other nodes.
const surveyLimit = 5 * time.Second

// survey runs a question to other nodes, within surveyLimit.
func (o observer) survey(ask func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(o.ctx, surveyLimit)
	defer cancel()
	if err := ask(ctx); err != nil {
		return cmp.Or(context.Cause(o.ctx), error(sqlerr.New("08006", "%v", err)))
	}
	return nil
}

// askForTimings returns the sums of all gateways.
func (o observer) askForTimings(question string) (timings []meter.Timing, _ error) {
	err := o.survey(func(ctx context.Context) error {
		answers, err := o.server.config.Shards.AskGateways(ctx, question)
		for _, answer := range answers {
			var more []meter.Timing
			err = cmp.Or(err, json.Unmarshal(answer, &more))
			timings = append(timings, more...)
		}
		return err
	})
	return meter.Merge(timings), err
}

// statementsView serves "statements" and "gateway_statements".
func (o observer) statementsView(name string) (records []record, err error) {
	if err := o.needMonitor(name); err != nil {
		return nil, err
	}
	var timings []meter.Timing
	if name == "statements" {
		timings, err = o.askForTimings(readStatements)
	} else {
		timings = o.server.shapes.Timings()
	}
	for _, t := range timings {
		records = append(records, record{
			"query": strings.ToValidUTF8(t.Text, ""), "calls": t.Calls, "failures": t.Failures, "total_ms": milliseconds(t.Total),
			"mean_ms": milliseconds(t.Total / time.Duration(max(t.Calls, 1))), "max_ms": milliseconds(t.Longest),
		})
	}
	return records, err
}

// reset runs sluice.reset_statements or pg_stat_reset.
func (o observer) reset(function string) (err error) {
	switch {
	case o.role != operator:
		err = sqlerr.New("42501", "permission denied for function %s", function)
	case function == "reset_statements":
		_, err = o.askForTimings(resetStatements)
	default:
		_, err = o.askShards("SELECT pg_catalog.pg_stat_reset()")
	}
	return err
}

// askShards returns the one value that a query gives the superuser on each shard.
func (o observer) askShards(sql string) ([][]byte, error) {
	values := make([][]byte, o.catalog.Shards)
	return values, o.survey(func(ctx context.Context) error {
		var asking errgroup.Group
		for shard := range values {
			asking.Go(func() error {
				statement := shardwire.Statement{SQL: sql, Bind: pgwire.TextBind(), Access: shardwire.Harmless}
				messages, _, err := o.server.config.Shards.Read(ctx, shard, shardwire.Request{Statements: []shardwire.Statement{statement}})
				if err != nil {
					return err
				}
				rows, err := pgwire.Rows(messages)
				if err == nil {
					values[shard] = rows[0][0]
				}
				return err
			})
		}
		return asking.Wait()
	})
}

// estimates serves plan.Estimates.
func (o observer) estimates() ([]byte, error) {
	shards, err := o.askShards("SELECT sluice.estimates()")
	if err != nil {
		return nil, err
	}
	return meter.SumEstimates(shards)
}

// tableStatistics returns shard 0's rows of one of PostgreSQL's views, as JSON, with the other shards' counts added.
func (o observer) tableStatistics(view string) ([]byte, error) {
	shards, err := o.askShards("SELECT coalesce(pg_catalog.json_agg(v), '[]') FROM pg_catalog." + view + " v")
	if err != nil {
		return nil, err
	}
	return meter.SumTables(shards, func(oid uint32) (spread, copied bool) {
		r := o.catalog.RelationByOID(oid)
		return r != nil && r.Spread(), r != nil && r.Kind == catalog.Reference
	})
}
