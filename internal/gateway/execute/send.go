package execute

import (
	"cmp"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/loan"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// Whatever a client's statement does on shards takes the one route in this file, be it a whole statement, a split
// INSERT, a step, a piece or a round of COPY. Each part is addressed to its shard and queued, and send takes the queue
// to the transaction. So a rule for all writes belongs here. TestOneRouteToShards fails if another route is added.

// transaction is a txn.Txn, as far as statements need it.
type transaction interface {
	send(txn.Batch) (answers, error)
	lend(shards int, saves bool) (*loan.Loan, error)

	Started() bool
	Reached(shard int) bool
	ReadsCommitted() bool
	Serializable() bool
	Record()
	BeginWrite()
	Savepoint(name string) error
	Release(name string) error
	RollbackTo(name string) error
	Compete() (since time.Duration)
	Intend(row string, since time.Duration) bool
	Missed(row string)
}

// answers is a txn.Run.
type answers interface {
	Next(i int) ([]byte, error)
	Tag(i int) []byte
	Ready(from, to int) (int, error)
	Arrived() bool
	Buffer() error
	CopyData(i int, data []byte) error
	CopyEnd(i int) error
	Free() error
}

type onShards struct{ *txn.Txn }

func (t onShards) send(b txn.Batch) (answers, error) {
	run, err := t.Send(b)
	if err != nil {
		return nil, err
	}
	return run, nil
}

func (t onShards) lend(shards int, saves bool) (*loan.Loan, error) {
	return loan.ForCode(t.Txn, shards, saves)
}

// record comes before the parts of a query.
func (r *Run) record(q *plan.Query) {
	if q.ChangesGlobalKeys {
		r.watchKeys()
	}
	if q.Modifies || q.Stores {
		r.env.txn.Record()
		r.checksKeys = r.checksKeys || slices.ContainsFunc(q.Relations, func(oid uint32) bool {
			table := r.env.Catalog.RelationByOID(oid)
			return table != nil && len(table.ForeignKeys) > 0
		})
	}
}

// address fits a part of q to its shard. It reports whether that changed the text. COPY FROM has no q.
func (r *Run) address(q *plan.Query, s *txn.Statement, t target) (rewritten bool) {
	s.Shard, s.Access, s.ParamTypes = t.shard, t.accessFor(s.Access), typesOn(r.env.Catalog, t.shard, s.ParamTypes)
	s.Options |= r.planning
	return r.sift(q, s, t)
}

// part returns s as the statement's next part, addressed to a shard.
func (e *execution) part(s txn.Statement, t target) txn.Statement {
	s.Joined, e.joined = e.joined, true
	if e.run.address(e.query, &s, t) {
		e.job.rewritten = true
	}
	return s
}

// addPart queues that as one of a set.
func (e *execution) addPart(parts *partSet, s txn.Statement, t target) {
	e.run.queue(e.part(s, t))
	parts.to++
}

// queue adds parts to the next batch.
func (r *Run) queue(parts ...txn.Statement) { r.parts = append(r.parts, parts...) }

// send sends the queued parts as a batch with b's options.
func (r *Run) send(b txn.Batch) (err error) {
	b.Statements, b.Later, b.Schema, b.Flags, b.ChecksKeys = r.parts, r.later, r.env.Catalog.Version, b.Flags|r.flags, r.checksKeys
	if len(r.env.Catalog.Temporary) > 0 {
		// Another transaction's table of that name may have other columns, and this one's defaults are not known.
		for i := range r.parts {
			r.parts[i].Options |= shardwire.Once
		}
		r.times = r.env.Times(true)
	}
	if b.Times = r.times; r.env.Catalog.Deferrable {
		b.Flags |= shardwire.Deferrable
	}
	if !slices.ContainsFunc(r.statements, func(s Statement) bool { return !s.Plan.Oversees }) && len(r.statements) > 0 {
		b.Flags |= shardwire.Urgent
	}
	if r.session.near = r.env.near; len(r.parts) > 0 {
		r.session.Last = r.parts[len(r.parts)-1].Shard
	}
	if r.noteSent(r.parts); r.keyWrites == nil && r.session.deferring != nil && !r.env.txn.Started() {
		r.session.deferring = nil // those were an earlier attempt's
	}
	if r.env.noteCopyWrites(r.parts); r.keyWrites != nil || len(r.session.deferring) > 0 || r.env.writesCopies() {
		b.Commit, b.Followed = false, true
	}
	r.batch, err = r.env.txn.send(b)
	return err
}

// noteSent tells those who follow the statement's shards.
func (r *Run) noteSent(parts []txn.Statement) {
	for i := range parts {
		if r.session.Sent != nil {
			r.session.Sent[parts[i].Shard] = true
		}
		if r.keyWrites != nil {
			r.keyWrites.add(&parts[i])
		}
	}
}

// sendSequel runs parts of the gateway's own at the end of a statement, and returns the messages of each.
func (r *Run) sendSequel(parts []txn.Statement) ([][]byte, error) {
	b := txn.Batch{Statements: parts, Schema: r.env.Catalog.Version, Followed: true, ChecksKeys: true}
	if r.env.Catalog.Deferrable {
		b.Flags = shardwire.Deferrable
	}
	b.More, b.Belated = r.keyWrites.midway, !r.keyWrites.midway
	if q := r.query(); q != nil {
		b.CodeFirst = q.CodeFirst && r.env.txn.ReadsCommitted()
	}
	if w := r.keyWrites; w.acting {
		for i := range parts {
			w.add(&parts[i])
		}
		w.acting, b.Times = false, r.times
	}
	return r.env.exchange(b)
}

// endBatch closes the batch, which frees r.parts for the next.
func (r *Run) endBatch() (err error) {
	if r.batch != nil {
		err = r.batch.Free()
	}
	clear(r.parts)
	r.batch, r.parts, r.flags = nil, r.parts[:0], 0
	return err
}

// Ask runs a statement that neither reads nor writes a table in the transaction, and returns its messages but for the tag.
func (e *Env) Ask(shard int, statement shardwire.Statement) ([]byte, error) {
	return e.askUnder(e.Catalog.Version, shard, statement)
}

// AskUnderAnySchema is Ask for a statement that rests on nothing in the catalog.
func (e *Env) AskUnderAnySchema(shard int, statement shardwire.Statement) ([]byte, error) {
	return e.askUnder(0, shard, statement)
}

func (e *Env) askUnder(schema uint64, shard int, statement shardwire.Statement) ([]byte, error) {
	statement.Access.Sight, statement.Access.Proof = shardwire.Blind, max(statement.Access.Proof, shardwire.Lockless)
	messages, err := e.exchange(txn.Batch{Statements: []txn.Statement{{Statement: statement, Shard: shard}}, Schema: schema})
	if err != nil {
		return nil, err
	}
	return messages[0], nil
}

// exchange sends a batch whose answers are small, and returns the messages of each part but for its tag.
func (e *Env) exchange(b txn.Batch) ([][]byte, error) {
	run, err := e.txn.send(b)
	if err != nil {
		return nil, err
	}
	messages := make([][]byte, len(b.Statements))
	for i := 0; i < len(messages) && err == nil; i++ {
		messages[i], err = readWhole(run, i)
	}
	return messages, cmp.Or(err, run.Free())
}

// readWhole returns all messages of part i but for its tag.
func readWhole(run answers, i int) (messages []byte, err error) {
	for {
		more, err := run.Next(i)
		if messages = append(messages, more...); more == nil || err != nil {
			return messages, err
		}
	}
}
