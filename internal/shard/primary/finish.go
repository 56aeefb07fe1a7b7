package primary

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/outcome"
	"github.com/sluicedb/sluice/internal/shard/pool"
	"github.com/sluicedb/sluice/internal/shard/snapshot"
	"github.com/sluicedb/sluice/internal/shard/wal"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// commit makes the branch's writes and its outcome row durable together. On the home, that is the decision.
func (b *branch) commit(r *shardwire.Request) *failure {
	t := b.t
	if b.work.Xid == 0 {
		// There is nothing to keep, and the transaction may be read-only.
		b.putBackend()
		if f := b.getBackend(r); f != nil {
			return f
		}
		if _, f := b.runOwn(beginNative); f != nil {
			return f
		}
	}
	// If this node is lost once the commit is durable, the gateway still needs the statements' results.
	if b.sentRows || len(b.rows) > shardwire.MaxStoredRows {
		b.deliverRows()
	}
	crashpoint.Reach("home-before-decide")
	if f := b.decide(); f != nil {
		return f
	}
	var mark *snapshot.Mark
	var f *failure
	b.whileLanding(func() {
		outcome.QueueRecord(b.backend, t.token, b.work.Attempt, b.entry.At, b.rows)
		b.backend.QueueOwn("COMMIT")
		mark, f = t.land(b.backend, 2, true)
	})
	crashpoint.Reach("home-after-commit")
	if f == nil || f.kind != shardwire.Unknown {
		b.leave(mark)
	} else {
		b.recycleRows() // they will come with the resolution
	}
	commits.Inc()
	return f
}

// deliverRows returns once the gateway has all the request's rows, or the request is stopped.
func (b *branch) deliverRows() {
	if len(b.rows) > 0 {
		b.stream.Send((*shardwire.Rows)(&b.rows))
	}
	b.recycleRows()
	b.stream.Send(shardwire.Receipt{})
	b.t.mu.Lock()
	defer b.t.mu.Unlock()
	for !b.delivered && b.stopped() == nil {
		b.pause()
	}
}

func (b *branch) runOwn(sql string) (pool.Reply, *failure) {
	b.backend.QueueOnce(sql)
	reply, err := b.backend.Run()
	if err != nil {
		return reply, classify(err)
	}
	return reply, nil
}

func (b *branch) decide() *failure {
	t := b.t
	t.mu.Lock()
	defer t.mu.Unlock()
	if f := b.stopped(); f != nil {
		return f
	}
	if !b.backend.CanCommit() {
		return protocolError("the branch has failed")
	}
	b.work.Keys.All = b.work.Keys.All || b.changesSchema
	entry, err := t.ledger.Decide(b.work)
	if err != nil {
		return classify(err)
	}
	b.enter(entry)
	if !b.awaitRelease() {
		return notPrimary()
	}
	return nil
}

// enter, awaitRelease and changed need t.mu.
func (b *branch) enter(e *commit.Entry) {
	b.entry, b.entered = e, time.Now()
	b.t.committing[e] = b
}

// awaitRelease waits for the gates, and reports false if the term ends first.
func (b *branch) awaitRelease() bool {
	for b.t.ctx.Err() == nil && !b.t.ledger.Release(b.entry) {
		b.pause()
	}
	b.overtakeRunning()
	if b.moved.tables == 0 {
		// The commit has its timestamp, so the next in line can get ready while it lands.
		b.leaveTurns()
	}
	return b.t.ctx.Err() == nil
}

func (b *branch) changed() {
	for _, follower := range b.followers {
		follower.signal()
	}
	b.followers = nil
}

func (t *term) changesSchema(e *commit.Entry) bool { return t.committing[e].changesSchema }

func (b *branch) whileLanding(run func()) {
	if b.changesSchema {
		b.t.changeSchema(run)
	} else {
		run()
	}
}

// leave records the end of the branch's entry: landed if there is a mark, else aborted.
func (b *branch) leave(mark *snapshot.Mark) {
	t := b.t
	t.mu.Lock()
	defer t.mu.Unlock()
	if mark != nil {
		t.ledger.Land(b.entry, mark)
		if !b.entry.Participant {
			t.durable++
		}
		b.leaveTurns()
	} else {
		t.ledger.Abort(b.entry)
	}
	delete(t.committing, b.entry)
	b.changed()
}

// land runs a queued pipeline whose last statement, the nth, commits. It returns a mark taken after that.
// If durable, it returns only once the commit is on two disks.
func (t *term) land(backend *pool.Backend, n int, durable bool) (*snapshot.Mark, *failure) {
	backend.QueueOwn(selectFlushed + " || pg_catalog.pg_snapshot_send(pg_catalog.pg_current_snapshot())")
	reply, err := backend.Run()
	if backend.Broken() {
		return nil, t.unknown(err)
	}
	if reply.Completed < n {
		return nil, commitFailure(backend, sqlerr.From(err))
	}
	var flushed []byte
	if err == nil {
		flushed, reply.Value = reply.Value[:8], reply.Value[8:]
	}
	if durable {
		if err := t.replicate(flushed); err != nil {
			return nil, t.unknown(err)
		}
	}
	mark, err := snapshot.DecodeMark(reply.Value)
	if err != nil {
		backend.Close()
		if mark = t.spareMark(); mark == nil {
			return nil, t.unknown(err)
		}
	}
	return mark, nil
}

const selectFlushed = "SELECT pg_catalog.pg_lsn_send(pg_catalog.pg_current_wal_flush_lsn())"

// replicate returns once the log is on two disks up to what selectFlushed gave, or else all of it.
func (t *term) replicate(flushed []byte) error {
	if len(flushed) != 8 {
		return t.Log.Sync(t.ctx)
	}
	lsn := wal.LSN(binary.BigEndian.Uint64(flushed))
	t.Log.Flushed(lsn)
	return t.Log.Await(t.ctx, lsn)
}

// unknown ends the term, since a commit that was cut short may be visible without being replicated.
func (t *term) unknown(cause error) *failure {
	t.end(errors.Join(errors.New("the result of a commit is unknown"), cause))
	return &failure{kind: shardwire.Unknown, err: sqlerr.New(sqlerr.CodeUnknown, "the shard failed during the commit")}
}

func commitFailure(backend *pool.Backend, e *sqlerr.Error) *failure {
	if lostStatement(e) {
		backend.Close()
	}
	if e.Code == "23505" && e.SchemaName == "sluice" && e.TableName == "outcomes" {
		return fail(shardwire.Fenced, "a lookup has reported this transaction as aborted")
	}
	f := classify(e)
	// The context could quote the token.
	f.err.Where = ""
	return f
}

// spareMark takes a mark on a connection of the node's own. It returns nil only if the term has ended.
func (t *term) spareMark() *snapshot.Mark {
	backend, err := t.finishing.Wait(asSuperuser)
	var mark *snapshot.Mark
	if err == nil {
		mark, err = takeMark(backend)
		t.finishing.Put(backend)
	}
	if err != nil {
		t.end(fmt.Errorf("take a mark: %w", err))
	}
	return mark
}
