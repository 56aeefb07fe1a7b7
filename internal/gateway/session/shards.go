package session

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/ddl"
	"github.com/sluicedb/sluice/internal/gateway/execute"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/gateway/session/settings"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// admit is called for each statement that is about to go to the shards, with its plan current.
func (s *session) admit(st *statement) error {
	tx, cat := &s.tx, s.env.Catalog
	if err := cmp.Or(s.claimID(st), s.settings.Check(), s.checkReadOnly(st.plan), s.checkFence(st.plan), s.checkEncoding(st.plan), s.checkNames(st.plan), s.checkFields(st.plan)); err != nil {
		return err
	}
	s.recordWrite(st.plan)
	if err := s.lockAhead(); err != nil {
		return err
	}
	s.replay.ahead.noteWrite(cat, st.plan)
	// Any catalog from before the snapshot will do, such as that of the DDL for which a first LOCK has waited.
	if !tx.queried || cat != tx.first && !cat.Private && !s.txn.TookSnapshot() && tx.snapshot.IsZero() {
		tx.queried, tx.first = true, cat
	}
	s.noteDraws(st.plan)
	if st.plan.TextUse() == plan.UsesText || mayWrite(st.plan) && cat.TemporaryRunsCode() {
		s.work.told.used = true
	}
	if mayWrite(st.plan) {
		s.noteWrite(st.plan)
	}
	if !cat.Private {
		tx.committed = cat
	}
	// The transaction's own DDL is no reason to restart it, but must not hide that of others.
	switch {
	case s.begun.Level != txn.RepeatableRead:
		s.env.First = nil
	case tx.committed == tx.first:
		s.env.First = cat
	default:
		s.env.First = tx.first
	}
	return nil
}

func (s *session) describeOnShard(st *statement) ([]uint32, pgwire.Message, error) {
	if d := s.server.executor.Described(&s.env, st.plan, st.types); d != nil {
		return d.ParamTypes, d.Row, nil
	}
	if err := s.prepareToAsk(); err != nil {
		return nil, nil, err
	}
	if q, ok := st.plan.Statement.(*plan.Query); ok && q.Modifies {
		s.txn.BeginWrite()
	}
	s.startDescribing(st.text)
	d, err := s.server.executor.Describe(&s.env, st.plan, st.types)
	if err != nil {
		return nil, nil, err
	}
	return d.ParamTypes, d.Row, nil
}

// prepareToAsk comes before the executor has a shard describe a statement.
func (s *session) prepareToAsk() error {
	s.stopAhead()
	if s.started() {
		// The question goes through the transaction, which it may fail, so it must keep its place.
		if !s.work.running {
			if err := s.runQueue(); err != nil {
				return err
			}
		}
		s.join(s.level())
	} else if !s.inTxn {
		s.txn.Begin(txn.Options{}) // or the executor would ask through the transaction that has ended
	}
	return nil
}

// anyShard stands for shard 0 or, while that does not serve, another.
const anyShard = -1

// ask runs a statement that names no user's table on a shard, outside the transaction, and rolls it back. Once the transaction
// has changed the schema, only it knows the roles and types, so the statement runs there, with its settings.
func (s *session) ask(shard int, v *settings.Values, st shardwire.Statement) (messages []byte, err error) {
	if s.tx.private != nil && !s.tx.failed {
		s.join(s.level())
		return s.askOwnBackend(st)
	}
	if st.Access.NoCode() {
		st.Access = st.Access.OnlyCatalogs()
	}
	request := shardwire.Request{Role: s.user, Settings: v.Backend, LockTimeout: v.LockTimeout, Statements: []shardwire.Statement{st}}
	request.Flags = shardwire.If(st.Access.NoCode(), shardwire.Urgent) // a login may be waiting
	request.Attempt.Key = request.Attempt.WithPID(s.key.PID)
	cluster := s.server.config.Shards
	read := func(ctx context.Context, shard int) (err error) {
		messages, _, err = cluster.ReadWithin(ctx, s.env.Patience, shard, request)
		return err
	}
	if shard == anyShard {
		err = cluster.AskFirstOrStandIn(s.env.Context, 0, read)
	} else {
		err = read(s.env.Context, shard)
	}
	return messages, why(s.env.Context, err)
}

// maxCollectedNotices is the most bytes of notices that collect keeps.
const maxCollectedNotices = 1 << 20

// collect runs a statement in the transaction, for the gateway's own use, and returns all its messages.
func (s *session) collect(sql string, types []uint32, bind []byte) (all []byte, err error) {
	var notices int
	err = s.produce(sql, types, bind, func(messages []byte) error {
		for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
			if m.Type() == 'N' {
				notices += len(m)
			}
		}
		if all = append(all, messages...); notices > maxCollectedNotices {
			return sqlerr.New("54000", "a function call or an argument that the gateway evaluates may raise at most 1 MiB of notices")
		}
		return nil
	})
	return all, err
}

// produce runs such a statement, and passes its messages on as they come.
func (s *session) produce(sql string, types []uint32, bind []byte, pass func(messages []byte) error) error {
	for tries := 0; ; tries++ {
		st, err := s.newStatement(sql, "", types, nil)
		if err != nil {
			return err
		}
		if !s.work.running { // or its step has seen to that
			s.overtake(st.plan, nil)
		}
		run := func() error {
			s.join(s.level())
			err := s.admit(st)
			if err != nil {
				return err
			}
			run := s.server.executor.Start(&s.env, []execute.Statement{{Plan: st.plan, ParamTypes: types, Bind: bind}}, false)
			for last := false; !last && err == nil; {
				var messages []byte
				messages, last, err = run.Next()
				err = cmp.Or(pass(messages), err)
			}
			return cmp.Or(err, run.Close())
		}
		err = s.watch(st, s.following(st.plan, run))
		if !errors.Is(err, txn.ErrStaleSchema) {
			return err
		}
		if err := s.catchUp(tries); err != nil {
			return err
		}
	}
}

// enqueueDDL queues a change of schema. As in PostgreSQL, one that cannot
// run in a transaction block may start a pipeline, and is then committed at once.
func (s *session) enqueueDDL(p *portal, d *plan.DDL, simple bool) error {
	first := !s.inBlock() && !s.tx.queried && len(s.work.queue) == 0
	if err := s.enqueue(p, 0, simple); err != nil || !first || simple || ddl.Level(d.Tree) != txn.Bare {
		return err
	}
	if err := s.commit(); err != nil {
		return err
	}
	s.nextID()
	return s.passCommit()
}

// runDDL runs a step that changes the schema. alone says that it is the whole transaction.
func (s *session) runDDL(st *step, d *plan.DDL, alone bool) error {
	p, level := st.portal, s.level()
	alone = alone && (d.Tree.GetLockStmt() == nil || !s.inBlock())
	if alone && !s.script.several {
		level = ddl.Level(d.Tree)
	}
	s.join(level)
	if err := s.admit(p.statement); err != nil {
		return err
	}
	args, _ := frontend.DecodeArguments(p.bind) // checked when it was bound
	statement := ddl.Statement{
		Statement: shardwire.Statement{SQL: p.statement.sql, ParamTypes: p.statement.types, Bind: p.bind},
		Tree:      d.Tree, Txn: s.txn, Options: s.begun, Catalog: s.env.Catalog, Path: s.path.schemas, Times: s.env.Times(true),
		Alone: alone && !s.script.several, Lapsed: s.tx.lapsed,
		Confine: s.env.Confine,
		Query: func(cat *catalog.Catalog, role, sql string, pass func([]byte) error) error {
			s.useCatalog(cat)
			s.tx.withinDDL = true
			defer func() { s.tx.withinDDL = false }()
			if role != "" {
				defer s.actAs(role)()
			}
			return s.produce(sql, p.statement.types, args.WithResultFormats(nil), pass)
		},
		Notify: func(notices []byte) error { return s.stepResult(st, notices) },
	}
	statement.Options.ReadOnly = s.tx.readOnly
	if st.describe {
		statement.Statement.Options = shardwire.WithRowDescription
	}
	before := s.tx.private
	result, err := s.server.ddl.Run(statement)
	s.tx.temporary = s.tx.temporary || result.Temporary
	s.replay.ahead.note(result.Locks, s.txn.HasSnapshot())
	if s.tx.private = before; err != nil {
		s.adopt()
		return err
	}
	if result.Postponed {
		s.postpone(p.statement.sql, d)
	}
	s.work.trust(statement.Catalog)
	s.useCatalog(result.Catalog)
	s.tx.lapsed = slices.DeleteFunc(slices.Clone(s.tx.lapsed), func(name string) bool { return slices.Contains(result.Dropped, name) })
	for m, rest := pgwire.Cut(result.Messages); m != nil && err == nil; m, rest = pgwire.Cut(rest) {
		switch {
		case len(rest) == 0:
			s.work.tag = append(s.work.tag[:0], m...)
		case m.Type() != 'n':
			err = s.stepResult(st, m)
		}
	}
	return err
}

// actAs changes the current role until the function returned is called. As in PostgreSQL, that also undoes what code has set meanwhile.
func (s *session) actAs(role string) (restore func()) {
	var oid uint32
	if r := s.env.Catalog.Role(role); r != nil {
		oid = r.OID
	}
	return s.useSettings(s.settings.Current.WithRole(role, oid))
}

// useSettings changes the current settings until the function returned is called.
func (s *session) useSettings(other *settings.Values) (restore func()) {
	was := s.settings
	adopt := func() {
		s.adopt()
		s.txn.SetSettings(s.backendSettings(s.settings.Current))
	}
	s.settings.Current = other
	adopt()
	return func() {
		s.settings.RollBack(was)
		adopt()
	}
}

func (s *session) useCatalog(cat *catalog.Catalog) {
	if cat != nil && cat.Private {
		s.tx.private, s.tx.temporary = cat, s.tx.temporary || len(cat.Temporary) > 0
	}
	s.adopt()
}
