package split

import (
	"context"
	"fmt"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/execute"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/tools/split/foresee"
)

// review refuses a first split after which a part of the schema may stop working, since shards cannot be merged.
func (j *job) review(ctx context.Context, cluster *shards.Cluster, one, two *catalog.Catalog) error {
	if j.Force {
		return nil
	}
	owners, err := readOwners(ctx, cluster)
	if err != nil {
		return err
	}
	losses, err := foresee.Losses(ctx, one, two, describers{cluster, owners})
	if err != nil || losses == nil {
		return err
	}
	var list strings.Builder
	for _, loss := range losses {
		list.WriteString("- " + loss.Reason + ". " + loss.Hint + "\n")
	}
	return sqlerr.Unsupported("Change these, or accept them with --force.",
		"these work on one shard, and may fail on two:\n%sShards cannot be merged again", list.String())
}

// readOwners returns the owner of each relation and function, by "r" or "f" and its OID.
func readOwners(ctx context.Context, cluster *shards.Cluster) (map[string]string, error) {
	query := shardwire.Statement{
		SQL: `SELECT pg_catalog.concat('r', oid), pg_catalog.pg_get_userbyid(relowner) FROM pg_catalog.pg_class
			UNION ALL SELECT pg_catalog.concat('f', oid), pg_catalog.pg_get_userbyid(proowner) FROM pg_catalog.pg_proc WHERE oid >= 16384`,
		Bind: pgwire.TextBind(), Access: shardwire.Harmless,
	}
	messages, _, err := cluster.ReadWithin(ctx, askTime, 0, shardwire.Request{Statements: []shardwire.Statement{query}})
	if err != nil {
		return nil, err
	}
	rows, err := pgwire.Rows(messages)
	owners := map[string]string{}
	for _, row := range rows {
		owners[string(row[0])] = string(row[1])
	}
	return owners, err
}

type describers struct {
	cluster *shards.Cluster
	owners  map[string]string
}

func (d describers) OfRelation(oid uint32) plan.Describer {
	return describer{d.cluster, d.owners[fmt.Sprint("r", oid)]}
}

func (d describers) OfFunction(oid uint32) plan.Describer {
	return describer{d.cluster, d.owners[fmt.Sprint("f", oid)]}
}

// describer asks shard 0 as an object's owner, since reading one of its constants can run a domain's check.
type describer struct {
	cluster *shards.Cluster
	owner   string
}

func (d describer) Describe(ctx context.Context, sql string, paramTypes []uint32) (plan.Description, error) {
	statement := shardwire.Statement{SQL: sql, ParamTypes: paramTypes, Options: shardwire.Describe}
	messages, _, err := d.cluster.ReadWithin(ctx, askTime, 0, shardwire.Request{Role: d.owner, LockTimeout: askTime, Statements: []shardwire.Statement{statement}})
	if err != nil {
		return plan.Description{}, err
	}
	found, err := execute.DecodeDescription(messages)
	return plan.Description{Params: found.ParamTypes, Columns: found.Columns}, err
}
