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
type deferrals map[int]deferral

type deferral struct {
	// by is the statement that did so, or nil if there were several.
	by *keyWrites
	// reached has the relations that those statements may use.
	reached map[uint32]bool
}

func (d deferrals) add(shard int, by *keyWrites) {
	pending, had := d[shard]
	if !had {
		pending = deferral{by, map[uint32]bool{}}
	}
	for _, oid := range by.reached {
		pending.reached[oid] = true
	}
	if pending.by != by || by.acting { // a key's action follows its statement
		pending.by = nil
	}
	d[shard] = pending
}

// checkPending is checkUnchanged for the tables of deferred keys, of which a transaction has locked only the one that it wrote.
func (r *Run) checkPending(d deferrals) error {
	if len(d) == 0 || r.env.First == nil || r.env.First == r.env.Catalog {
		return nil
	}
	reached := map[uint32]bool{}
	for _, pending := range d {
		maps.Copy(reached, pending.reached)
	}
	return r.checkUnchanged(r.env.Catalog.WithDeferrableKeys(reached)...)
}

// needTurns reports whether the events of some shards have an order among them.
func (d deferrals) needTurns(shards []int) bool {
	return len(shards) > 1 && slices.ContainsFunc(shards, func(shard int) bool { return d[shard].by == nil || d[shard].by != d[shards[0]].by })
}

// CheckDeferred must come before a commit. It fires the deferred triggers, and checks the deferred
// constraints that span shards. Either would stop the commit otherwise. The triggers' calls may defer further checks.
// Last, it compares the copies of reference tables.
func (x *Executor) CheckDeferred(env *Env) error {
	if env.First != nil && env.Catalog.Private && env.Catalog.Version == env.First.Version { // only its own DDL has come since
		env.First = env.Catalog
	}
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
	return env.compareCopies()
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
	r.allowCalls(q.TriggersCall || q.Calls && (due.needTurns(shards) || len(shards) > 1 && env.Catalog.DefersNotifications()))
	r.keyWrites = r.newKeyWrites()
	if r.keyWrites.shards = shards; q.AsksTime {
		r.times, r.keyWrites.acting = env.Times(true), true
	}
	if err := cmp.Or(r.checkUnchanged(q.Reached...), r.checkPending(due)); err != nil {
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
