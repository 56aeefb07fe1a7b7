package execute

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Description is what shard 0 says of a statement. It is shared, and must not be changed.
type Description struct {
	ParamTypes []uint32
	// Row is the RowDescription, with every format zero, or nil if the statement returns no rows.
	Row     pgwire.Message
	Columns []plan.Column
	// standIn says that another shard answered, so the description is not kept.
	standIn bool
}

// Describe returns the types of a statement's parameters and columns. Like a
// statement, it may fail the transaction if that has started, or return txn.ErrStaleSchema.
func (x *Executor) Describe(env *Env, p *plan.Plan, paramTypes []uint32) (*Description, error) {
	s, err := x.shape(env, p, paramTypes)
	if err != nil {
		return nil, err
	}
	return &s.Description, nil
}

// Described is Describe without asking a shard. It returns nil if that would be needed.
func (x *Executor) Described(env *Env, p *plan.Plan, paramTypes []uint32) *Description {
	if s := knownShape(p, env.Catalog, paramTypes); s != nil {
		return &s.Description
	}
	return nil
}

// AwaitTables is Describe for the sake of its wait for locks, whatever is known of the statement.
func (x *Executor) AwaitTables(env *Env, p *plan.Plan, paramTypes []uint32) error {
	_, err := x.describe(env, describedSQL(p), paramTypes)
	return withoutPosition(err)
}

func isSampled(p *plan.Plan) bool {
	q, ok := p.Statement.(*plan.Query)
	return ok && q.Sampled
}

func hasPosition(err error) bool {
	e, ok := errors.AsType[*sqlerr.Error](err)
	return ok && e.Position != 0
}

// relocate replaces an error that has a position in a sample or share of an INSERT's rows with the whole statement's first.
func (x *Executor) relocate(env *Env, p *plan.Plan, err error) error {
	// The transaction has failed, and only it could see its own DDL.
	if !env.Catalog.Private {
		if whole := x.askAfterFailure(env, shardwire.Statement{SQL: p.SQL, Options: shardwire.Describe}); hasPosition(whole) {
			return whole
		}
	}
	return withoutPosition(err)
}

// askAfterFailure returns shard 0's error for a statement outside the transaction. It gives up on a lock, which
// a savepoint may have kept for the transaction itself, or for which no probe would see the transaction wait.
func (x *Executor) askAfterFailure(env *Env, statement shardwire.Statement) error {
	request := env.outside(statement)
	request.LockTimeout = sharedPatience
	_, _, err := x.cluster.ReadWithin(env.Context, env.Patience, 0, request)
	return err
}

// outside returns the Request that runs a statement for the session, outside its transaction.
func (e *Env) outside(statement shardwire.Statement) shardwire.Request {
	r := shardwire.Request{
		Role: e.Role, Settings: e.Settings, LockTimeout: e.LockTimeout, Schema: e.Catalog.Version, Statements: []shardwire.Statement{statement},
		Flags: shardwire.If(statement.Options&shardwire.Describe != 0, shardwire.Urgent),
	}
	r.Attempt.Key = r.Attempt.WithPID(e.Host.BackendPID())
	return r
}

// describedSQL returns the text that shard 0 describes for p.
func describedSQL(p *plan.Plan) string {
	switch s := p.Statement.(type) {
	case *plan.Query:
		return s.Describe
	case *plan.Explain:
		if isSampled(s.Plan) {
			return p.SQL
		}
		return s.Prefix + describedSQL(s.Plan)
	}
	return p.SQL
}

// describe asks shard 0 or, so that its failure does not stop other shards' statements, a stand-in.
func (x *Executor) describe(env *Env, sql string, declared []uint32) (Description, error) {
	shard, rows, err := x.askFirstOrStandIn(env, func(shard int) shardwire.Statement {
		return shardwire.Statement{SQL: sql, ParamTypes: typesOn(env.Catalog, shard, declared), Options: shardwire.Describe}
	})
	if err != nil {
		return Description{}, err
	}
	d, err := DecodeDescription(rows)
	if shard != 0 {
		d.translate(env.Catalog, shard)
	}
	return d, err
}

// translate gives a stand-in's description shard 0's type OIDs. Its tables' OIDs become zero, which means unknown.
func (d *Description) translate(cat *catalog.Catalog, shard int) {
	d.standIn = true
	for i, oid := range d.ParamTypes {
		d.ParamTypes[i] = cat.TypeFrom(shard, oid)
	}
	pgwire.EachField(d.Row, func(i int, field []byte) {
		d.Columns[i].Type = cat.TypeFrom(shard, d.Columns[i].Type)
		clear(field[:pgwire.FieldType])
		binary.BigEndian.PutUint32(field[pgwire.FieldType:], d.Columns[i].Type)
	})
}

// askFirstOrStandIn is askDescription for a question that any shard can answer. It also returns the one that did.
func (x *Executor) askFirstOrStandIn(env *Env, question func(shard int) shardwire.Statement) (shard int, rows []byte, err error) {
	if len(env.Catalog.Temporary) > 0 || env.Catalog.Shards == 1 { // no other shard has temporary tables
		rows, err = x.askDescription(env, 0, question(0))
		return 0, rows, err
	}
	started := env.txn.Started()
	err = x.cluster.AskFirstOrStandIn(env.Context, env.anyShard(), func(ctx context.Context, asked int) (err error) {
		switch shard = asked; {
		case !started:
			rows, _, err = x.cluster.ReadWithin(ctx, env.Patience, shard, env.outside(question(shard)))
		case !env.txn.Reached(shard): // a transaction cannot take back a question, so the shard first shows that it answers
			ctx, cancel := context.WithTimeout(ctx, env.Patience)
			defer cancel()
			nothing := shardwire.Statement{SQL: "SELECT", Access: shardwire.Harmless.OnlyCatalogs()}
			_, _, err = x.cluster.Read(ctx, shard, shardwire.Request{Statements: []shardwire.Statement{nothing}})
		}
		return err
	})
	if started {
		rows, err = env.Ask(shard, question(shard))
	}
	return shard, rows, err
}

// askDescription goes through a transaction that has started: it may
// have made the tables, or hold locks that another would wait for.
func (x *Executor) askDescription(env *Env, shard int, statement shardwire.Statement) (rows []byte, err error) {
	if !env.txn.Started() {
		rows, _, err = x.cluster.ReadWithin(env.Context, env.Patience, shard, env.outside(statement))
		return rows, err
	}
	return env.Ask(shard, statement)
}

// DecodeDescription reads a shard's answer to shardwire.Describe.
func DecodeDescription(rows []byte) (d Description, err error) {
	for m, rest := pgwire.Cut(rows); m != nil && err == nil; m, rest = pgwire.Cut(rest) {
		switch m.Type() {
		case 't':
			var params pgproto3.ParameterDescription
			err = params.Decode(m.Body())
			d.ParamTypes = params.ParameterOIDs
		case 'T':
			var row pgproto3.RowDescription
			err = row.Decode(m.Body())
			d.Row = slices.Clone(m)
			for _, f := range row.Fields {
				d.Columns = append(d.Columns, plan.Column{Name: string(f.Name), Type: f.DataTypeOID})
			}
		}
	}
	return d, err
}

// describer lets the planner ask for the types of its own steps.
type describer struct {
	x     *Executor
	env   *Env
	plan  *plan.Plan
	shape *shape
}

func (d describer) Describe(_ context.Context, sql string, paramTypes []uint32) (plan.Description, error) {
	found := d.shape.Description
	if sql != describedSQL(d.plan) {
		var err error
		if found, err = d.x.describe(d.env, sql, paramTypes); err != nil {
			return plan.Description{}, withoutPosition(err)
		}
	}
	return plan.Description{Params: found.ParamTypes, Columns: found.Columns}, nil
}
