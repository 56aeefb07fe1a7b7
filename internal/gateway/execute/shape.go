package execute

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// shape is what has been learned of a plan with one list of declared parameter types.
type shape struct {
	Description
	catalog            *catalog.Catalog
	declared, keyTypes []uint32
	// embedsOIDs says that a column's binary form holds OIDs that differ between shards.
	embedsOIDs bool
	// program is kept if every role can use it, and committedProgram is the same for READ COMMITTED.
	program, committedProgram atomic.Pointer[physical.Program]
	// numbering is the Program for an INSERT whose serial values are drawn ahead. It has no steps if they cannot be.
	numbering atomic.Pointer[physical.Program]
	// declarations has those of its columns by role, for a statement that code has called for.
	declarations sync.Map
	// granted says of each grantee whether it has the Program's Rights.
	granted sync.Map
	// bulky says that the last result passed bulkResult, so the next is likely an export too. large is the same for largeResult.
	bulky, large atomic.Bool
	// misguessed says that the last run had more rows than its first Program was made for.
	misguessed atomic.Bool
}

const (
	// maxShapes bounds the shapes that one plan keeps.
	maxShapes = 32
	// sharedPatience bounds a description outside the transaction. It may wait for DDL
	// that waits for the transaction on another shard, and no probe would see that cycle.
	sharedPatience = time.Second
)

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

func (x *Executor) shape(env *Env, p *plan.Plan, declared []uint32) (*shape, error) {
	if s := knownShape(p, env.Catalog, declared); s != nil {
		return s, nil
	}
	if s := x.sharedShape(env, p, declared); s != nil {
		return s, nil
	}
	description, err := x.describe(env, describedSQL(p), declared)
	if isSampled(p) && hasPosition(err) {
		return nil, x.relocate(env, p, err)
	} else if err != nil {
		return nil, err
	}
	return learnShape(p, env.Catalog, declared, description), nil
}

// sharedShape asks shard 0 once for all sessions that want p, and outside their transactions. After a
// gateway's start or any DDL they all do, and one shard cannot answer a whole cluster's sessions.
// It returns nil if the session must ask for itself, which also gives it its own errors.
func (x *Executor) sharedShape(env *Env, p *plan.Plan, declared []uint32) *shape {
	if env.Catalog.Private || env.txn.Reached(0) || x.cluster.Linked(0, shards.Short) == nil {
		return nil
	}
	cat, declared := env.Catalog, slices.Clone(declared)
	request := env.outside(shardwire.Statement{SQL: describedSQL(p), ParamTypes: declared, Options: shardwire.Describe})
	asked := x.describing.DoChan(fmt.Sprintf("%p %p %v", p, cat, declared), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), sharedPatience)
		defer cancel()
		rows, _, err := x.cluster.Read(ctx, 0, request)
		if err != nil {
			return nil, err
		}
		description, err := DecodeDescription(rows)
		if err != nil {
			return nil, err
		}
		return learnShape(p, cat, declared, description), nil
	})
	select {
	case answer := <-asked:
		s, _ := answer.Val.(*shape)
		return s
	case <-env.Context.Done():
		return nil
	}
}

func learnShape(p *plan.Plan, cat *catalog.Catalog, declared []uint32, description Description) *shape {
	s := &shape{Description: description, catalog: cat, declared: slices.Clone(declared)}
	s.embedsOIDs = slices.ContainsFunc(s.Columns, func(c plan.Column) bool { return embedsOIDs(cat, c.Type) })
	for _, oid := range s.ParamTypes {
		s.keyTypes = append(s.keyTypes, keyType(cat, oid))
	}
	if !s.standIn {
		keepShape(p, s)
	}
	return s
}
