package plan

import (
	"context"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

type spreader struct {
	program atomic.Pointer[Program]
}

// Spread returns the Program that runs the statement across shards, or refuses. ParamTypes are
// the types that describing q.Describe gave. The Describer is used only until a Program is known for those types.
func (q *Query) Spread(ctx context.Context, d Describer, paramTypes []uint32) (*Program, error) {
	if p := q.spread.program.Load(); p != nil {
		return p, nil
	}
	return nil, sqlerr.Unsupported("", "not planned yet")
}

func (s source) query(*pg.Node) (Statement, error) {
	return s.utility("SELECT", Route{First: true}, shardwire.Writes), nil
}
func (s source) copy(*pg.CopyStmt) (Statement, error)      { return s.query(nil) }
func (s source) specialSelect(*pg.Node) (Statement, error) { return nil, nil }
