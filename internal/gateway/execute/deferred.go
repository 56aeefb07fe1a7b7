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

// deferrals has the shards on which a transaction may have deferred a trigger, or a check that needs the gateway.
// Each has the statement that did so, or nil if there were several.
type deferrals map[int]*keyWrites

func (d deferrals) add(shard int, by *keyWrites) {
	if earlier, had := d[shard]; had && earlier != by || by.acting { // a key's action follows its statement
		by = nil
	}
	d[shard] = by
}

// needTurns reports whether the events of some shards have an order among them.
func (d deferrals) needTurns(shards []int) bool {
	return len(shards) > 1 && slices.ContainsFunc(shards, func(shard int) bool { return d[shard] == nil || d[shard] != d[shards[0]] })
}

// CheckDeferred must come before a commit. It fires the deferred triggers, and checks the deferred
// constraints that span shards. Either would stop the commit otherwise. The triggers' calls may defer further checks.
func (x *Executor) CheckDeferred(env *Env) error {
	if len(env.deferring) > 0 && env.Catalog.FiresAmidKeys() {
		if err := x.fireTriggers(env); err != nil {
			return err
		}
	}
	for len(env.deferring) > 0 {
		due := env.deferring
		env.deferring = nil
		if err := x.fireDeferred(env, due, false); err != nil {
			return err
		}
	}
	return nil
}

// fireTriggers fires the deferred triggers, in turn with the checks that they could affect. Within them the keys are still deferred.
func (x *Executor) fireTriggers(env *Env) error { return x.fireDeferred(env, env.deferring, true) }

func (x *Executor) fireDeferred(env *Env, due deferrals, keepKeys bool) (err error) {
	shards := slices.DeleteFunc(slices.Sorted(maps.Keys(due)), func(shard int) bool { return !env.txn.Reached(shard) })
	if len(shards) == 0 {
		return nil
	}
	defer func() {
		if errors.Is(err, txn.ErrStaleSchema) {
			err = txn.RestartOutdated()
		}
	}()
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
	r.allowCalls(q.TriggersCall || q.Calls && due.needTurns(shards))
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
