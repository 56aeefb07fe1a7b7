package execute

import (
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// Description is what shard 0 says of a statement. It is shared, and must not be changed.
type Description struct {
	ParamTypes []uint32
	// Row is the RowDescription, with every format zero, or nil if the statement returns no rows.
	Row     pgwire.Message
	Columns []plan.Column
}

// shape is what has been learned of a plan with one list of declared parameter types.
type shape struct {
	Description
	catalog            *catalog.Catalog
	declared, keyTypes []uint32
	// embedsOIDs says that a column's binary form holds OIDs that differ between shards.
	embedsOIDs bool
	program    atomic.Pointer[plan.Program]
	// bulky says that the last result was large, so the next is likely an export too.
	bulky atomic.Bool
}

// maxShapes bounds the shapes that one plan keeps.
const maxShapes = 32

func shapesOf(p *plan.Plan) []*shape {
	list, _ := p.Learned.Load().([]*shape)
	return list
}

// knownShape returns what has been learned of p with these types, or nil.
func knownShape(p *plan.Plan, cat *catalog.Catalog, declared []uint32) *shape {
	for _, s := range shapesOf(p) {
		if s.catalog == cat && slices.Equal(s.declared, declared) {
			return s
		}
	}
	return nil
}

// keepShape may lose a shape to a concurrent call, which only costs describing it again.
func keepShape(p *plan.Plan, s *shape) {
	others := shapesOf(p)
	p.Learned.Store(append([]*shape{s}, others[:min(len(others), maxShapes-1)]...))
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

func (x *Executor) shape(env *Env, p *plan.Plan, declared []uint32) (*shape, error) {
	if s := knownShape(p, env.Catalog, declared); s != nil {
		return s, nil
	}
	description, err := x.describe(env, describedSQL(p), declared)
	if err != nil {
		return nil, err
	}
	s := &shape{Description: description, catalog: env.Catalog, declared: slices.Clone(declared)}
	s.embedsOIDs = slices.ContainsFunc(s.Columns, func(c plan.Column) bool { return embedsOIDs(env.Catalog, c.Type) })
	for _, oid := range s.ParamTypes {
		s.keyTypes = append(s.keyTypes, keyType(env.Catalog, oid))
	}
	keepShape(p, s)
	return s, nil
}

// describedSQL returns the text that shard 0 describes for p.
func describedSQL(p *plan.Plan) string {
	switch s := p.Statement.(type) {
	case *plan.Query:
		return s.Describe
	case *plan.Explain:
		return s.Prefix + describedSQL(s.Plan)
	}
	return p.SQL
}

// describe asks shard 0. A transaction that has started must ask for itself:
// it may have made the tables, or hold locks that another would wait for.
func (x *Executor) describe(env *Env, sql string, declared []uint32) (Description, error) {
	statement := shardwire.Statement{SQL: sql, ParamTypes: declared, Options: shardwire.Describe}
	if !env.Txn.Started() {
		rows, _, err := x.cluster.ReadWithin(env.Context, env.Patience, 0, shardwire.Request{
			Role: env.Role, Settings: env.Settings, Schema: env.Catalog.Version, Statements: []shardwire.Statement{statement},
		})
		if err != nil {
			return Description{}, err
		}
		return decodeDescription(rows)
	}
	run, err := env.Txn.Send(txn.Batch{Statements: []txn.Statement{{Statement: statement, Blind: true}}, Schema: env.Catalog.Version})
	if err != nil {
		return Description{}, err
	}
	defer run.Close()
	var rows []byte
	for {
		more, err := run.Next(0)
		if err != nil {
			return Description{}, err
		}
		if more == nil {
			return decodeDescription(rows)
		}
		rows = append(rows, more...)
	}
}

func decodeDescription(rows []byte) (d Description, err error) {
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

// appendRowDescription appends d.Row with the formats that p asks for.
func (d *Description) appendRowDescription(b []byte, p *params) []byte {
	at := len(b) + pgwire.HeaderSize + 2
	b = append(b, d.Row...)
	for i, column := range d.Columns {
		// A name and its NUL are followed by 18 bytes, of which the format is the last two.
		at += len(column.Name) + 1 + 18
		binary.BigEndian.PutUint16(b[at-2:], p.resultFormats.code(i))
	}
	return b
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
