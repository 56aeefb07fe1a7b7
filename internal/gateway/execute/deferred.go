package execute

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// CheckDeferred must come before a commit. It fires the deferred triggers, and checks the deferred
// constraints that span shards. Either would stop the commit otherwise. The triggers' calls may defer further checks.
func (x *Executor) CheckDeferred(env *Env) error {
	// Within a deferred trigger the keys must still be deferred, on every shard.
	for keepKeys := len(env.deferring) > 0 && env.Catalog.DefersWritesOfKeys(); len(env.deferring) > 0; keepKeys = false {
		shards := slices.DeleteFunc(slices.Sorted(maps.Keys(env.deferring)), func(shard int) bool { return !env.txn.Reached(shard) })
		if !keepKeys || len(shards) == 0 {
			env.deferring = nil
		}
		if len(shards) == 0 {
			return nil
		}
		if err := x.fireDeferred(env, shards, keepKeys); errors.Is(err, txn.ErrStaleSchema) {
			return txn.RestartOutdated()
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (x *Executor) fireDeferred(env *Env, shards []int, keepKeys bool) error {
	p, err := x.called.Plan(env.Context, env.Catalog, nil, "SET CONSTRAINTS ALL IMMEDIATE")
	if err != nil {
		return err
	}
	q := p.Statement.(*plan.Query)
	s := shardwire.Statement{SQL: p.SQL, Effect: q.Effect, Access: q.Access}
	if keepKeys {
		s.SQL = "SELECT FROM sluice.fire_triggers()"
	}
	if s.Access.Writes == "" {
		s.Access.Refers = env.Catalog.Tables(env.Catalog.DeferredParents(), catalog.Refers)
	}
	r := &Run{x: x, session: env, env: *env}
	r.allowCalls(q.Calls)
	r.keyWrites = r.newKeyWrites()
	if r.keyWrites.shards = shards; q.AsksTime {
		r.times, r.keyWrites.acting = env.Times(true), true
	}
	if err := r.checkUnchanged(q.Reached...); err != nil {
		return err
	}
	parts := make([]txn.Statement, len(shards))
	for i, shard := range shards {
		parts[i] = txn.Statement{Statement: s, Shard: shard, Joined: i > 0}
	}
	notices, err := r.sendSequel(parts)
	if err = cmp.Or(env.Host.Notify(slices.Concat(notices...)), err); err != nil {
		return err
	}
	return r.checkGlobalKeys()
}
