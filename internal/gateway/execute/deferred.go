package execute

import (
	"errors"
	"maps"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/txn"
)

// CheckDeferred must come before a commit. It checks the deferred constraints that span shards, which would stop the commit otherwise.
func (x *Executor) CheckDeferred(env *Env) error {
	if len(env.deferring) == 0 {
		return nil // as for nearly every commit, and sorting nothing allocates
	}
	shards := slices.DeleteFunc(slices.Sorted(maps.Keys(env.deferring)), func(shard int) bool { return !env.txn.Reached(shard) })
	if env.deferring = nil; len(shards) == 0 {
		return nil
	}
	r := &Run{x: x, session: env, env: *env}
	r.keyWrites = r.newKeyWrites()
	r.keyWrites.shards = shards
	parts := make([]txn.Statement, len(shards))
	for i, shard := range shards {
		parts[i] = txn.Statement{Statement: plan.FireDeferred(), Shard: shard, Joined: i > 0}
		parts[i].Access.Refers = env.Catalog.Tables(env.Catalog.DeferredParents(), catalog.Refers)
	}
	if _, err := r.sendSequel(parts); errors.Is(err, txn.ErrStaleSchema) {
		return txn.RestartOutdated()
	} else if err != nil {
		return err
	}
	return r.checkGlobalKeys()
}
