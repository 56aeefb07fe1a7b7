package foresee

import (
	"context"
	"fmt"

	"github.com/sluicedb/sluice/internal/gateway/execute"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Ask runs a statement on shard 0 and returns its messages. If role is empty, any will do.
type Ask func(ctx context.Context, role string, statement shardwire.Statement) ([]byte, error)

type describers struct {
	ask Ask
	// owners has that of each relation and function, by "r" or "f" and its OID.
	owners map[string]string
}

func newDescribers(ctx context.Context, ask Ask) (describers, error) {
	messages, err := ask(ctx, "", shardwire.Statement{
		SQL: `SELECT pg_catalog.concat('r', oid), pg_catalog.pg_get_userbyid(relowner) FROM pg_catalog.pg_class
			UNION ALL SELECT pg_catalog.concat('f', oid), pg_catalog.pg_get_userbyid(proowner) FROM pg_catalog.pg_proc WHERE oid OPERATOR(pg_catalog.>=) 16384`,
		Bind: pgwire.TextBind(), Access: shardwire.Harmless,
	})
	if err != nil {
		return describers{}, err
	}
	rows, err := pgwire.Rows(messages)
	owners := map[string]string{}
	for _, row := range rows {
		owners[string(row[0])] = string(row[1])
	}
	return describers{ask, owners}, err
}

func (d describers) ofRelation(oid uint32) plan.Describer {
	return describer{d.ask, d.owners[fmt.Sprint("r", oid)]}
}

func (d describers) ofFunction(oid uint32) plan.Describer {
	return describer{d.ask, d.owners[fmt.Sprint("f", oid)]}
}

// describer asks as an object's owner, since reading one of its constants can run a domain's check.
type describer struct {
	ask   Ask
	owner string
}

func (d describer) Describe(ctx context.Context, sql string, paramTypes []uint32) (plan.Description, error) {
	if d.owner == "" {
		return plan.Description{}, sqlerr.New("42704", "the object has been dropped")
	}
	messages, err := d.ask(ctx, d.owner, shardwire.Statement{SQL: sql, ParamTypes: paramTypes, Options: shardwire.Describe})
	if err != nil {
		return plan.Description{}, err
	}
	found, err := execute.DecodeDescription(messages)
	return plan.Description{Params: found.ParamTypes, Columns: found.Columns}, err
}
