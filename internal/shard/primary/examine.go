package primary

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/notable"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shard/takeover"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	// examinationPatience bounds an examination. One that fails upholds the doubt.
	examinationPatience = 5 * time.Second
	// keyReaders is how many examinations read pages at once, which leaves connections for other work.
	keyReaders = dbBackends / 2
)

var unexamined = notable.New(slog.LevelInfo, "cannot tell whether a statement has taken over a lock, so its transaction may restart")

// examiner follows the WAL, to answer the core's Examinations.
type examiner struct {
	readers chan struct{}
	// signatures counts those given out, and tops has recent xids that are known to be no subtransaction's.
	signatures atomic.Uint64
	tops       [4096]atomic.Uint32

	mu      sync.Mutex
	log     *wal.Log
	scanner *wal.Scanner
	history *takeover.History
}

func (x *examiner) noteTop(xid uint32) {
	if xid != 0 {
		x.tops[xid%uint32(len(x.tops))].Store(xid)
	}
}

func (x *examiner) isTop(xid uint32) bool { return x.tops[xid%uint32(len(x.tops))].Load() == xid }

func (p *pipeline) queueSignature() {
	if p.signature == 0 {
		p.signature = p.t.examiner.signatures.Add(1)
	}
	const sign = "SELECT pg_catalog.pg_logical_emit_message(true, '" + takeover.SignaturePrefix + "', $1::pg_catalog.bytea)"
	p.own(ignored, sign, binary.BigEndian.AppendUint64(nil, p.signature))
}

// startExaminer comes before the term's first snapshot.
func (t *term) startExaminer() error {
	x := &t.examiner
	log, done := t.Log.OpenLog()
	x.log, x.readers = log, make(chan struct{}, keyReaders)
	context.AfterFunc(t.ctx, func() {
		x.mu.Lock()
		defer x.mu.Unlock()
		done()
	})
	return t.beginHistory()
}

// beginHistory needs the examiner's lock, as does catchUp. Whoever has logged anything so far has an earlier xid than the one that it takes.
func (t *term) beginHistory() error {
	var from, xid uint64
	err := t.db.QueryRow(t.ctx, "SELECT (pg_current_wal_insert_lsn() - '0/0')::int8, pg_current_xact_id()::text::int8").Scan(&from, &xid)
	if x := &t.examiner; err == nil {
		x.scanner, x.history = x.log.Scanner(wal.LSN(from)), takeover.NewHistory(x.log.Version, uint32(xid))
	}
	return err
}

func (t *term) catchUp(flushed wal.LSN) error {
	x := &t.examiner
	if t.ctx.Err() != nil {
		return t.ctx.Err()
	}
	err := x.scanner.Scan(flushed, flushed, func(r *wal.Record) error {
		x.history.Note(r)
		t.sweep.Arrivals.Note(r)
		return nil
	})
	if wal.IsFault(err) { // a checkpoint may have removed it
		defer t.sweep.Arrivals.Miss()
		return errors.Join(err, t.beginHistory())
	}
	return err
}

// followRows keeps the history near the WAL's end, and short.
func (t *term) followRows() {
	for last, resting := wal.LSN(0), false; t.awaitRotation(resting); {
		flushed := t.Log.Written()
		if resting, last = flushed == last, flushed; resting {
			continue
		}
		t.mu.Lock()
		xmin := t.holders[0].mark.Xmin()
		t.mu.Unlock()
		t.examiner.mu.Lock()
		err := t.catchUp(flushed)
		t.examiner.history.Trim(uint32(xmin))
		t.examiner.mu.Unlock()
		if err != nil && t.ctx.Err() == nil {
			slog.Warn("cannot follow rows' locks in the WAL, so open transactions may restart needlessly", "error", err)
		}
	}
}

// examine needs t.mu.
func (b *branch) examine() {
	t, x, pid, signature, id := b.t, b.Examination, b.job.pid, b.signature, b.Request.Attempt.ID
	if !b.working && b.backend != nil {
		pid = b.backend.PID()
	}
	x.Nests = x.Nests || b.job.isStep // PL/pgSQL's blocks do not sign
	go func() {
		ctx, cancel := context.WithTimeout(t.ctx, examinationPatience)
		defer cancel()
		err := t.examine(ctx, x, pid, signature)
		if err != nil && !errors.Is(err, takeover.ErrLock) && !errors.Is(err, takeover.ErrKey) && t.ctx.Err() == nil {
			unexamined.Log(id, "reason", err)
		}
		t.report(core.Event{Kind: core.Examined, Branch: &b.Branch, Cleared: err == nil})
	}()
}

// examine returns nil if the statements of the backend with this process id have taken over nothing.
func (t *term) examine(ctx context.Context, x *core.Examination, pid int, signature uint64) error {
	view := &x.View
	q := takeover.Question{Since: x.Since, Until: math.MaxUint64, Signature: signature, Xmin: uint32(view.Xmin()), Shows: view.ShowsShort}
	q.MayOwn = func(xid uint32) bool { return xid == uint32(x.Xid) }
	if x.Nests || x.Xid == 0 {
		if err := t.findOwnXids(ctx, &q, x, pid); err != nil {
			return err
		}
	}
	flushed, err := t.Log.Flush(ctx)
	if err != nil {
		return err
	}
	var comparisons []*takeover.Comparison
	t.examiner.mu.Lock()
	if err = t.catchUp(flushed); err == nil {
		comparisons, err = t.examiner.history.Ask(&q)
	}
	t.examiner.mu.Unlock()
	for i := 0; err == nil && i < len(comparisons); i++ {
		err = t.compareKeys(ctx, comparisons[i])
	}
	return err
}

// findOwnXids goes by the lock that each running transaction and subtransaction has on its xid.
// Code with an exception handler may have ended some, which nothing tells from those of others' code.
func (t *term) findOwnXids(ctx context.Context, q *takeover.Question, x *core.Examination, pid int) error {
	var own, others []uint32
	var batch pgx.Batch
	batch.Queue("SELECT (pg_current_wal_insert_lsn() - '0/0')::int8").QueryRow(func(row pgx.Row) error { return row.Scan((*uint64)(&q.Until)) })
	batch.Queue(`SELECT array_agg(transactionid) FILTER (WHERE pid = $1), array_agg(transactionid) FILTER (WHERE pid IS DISTINCT FROM $1)
		FROM pg_lock_status() WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock'`, pid,
	).QueryRow(func(row pgx.Row) error { return row.Scan(&own, &others) })
	if err := t.db.SendBatch(ctx, &batch).Close(); err != nil {
		return err
	}
	q.MayOwn = func(xid uint32) bool {
		mayBeHandlers := x.Nests && (x.Xid == 0 || int32(xid-uint32(x.Xid)) > 0) && !t.examiner.isTop(xid)
		lostOwn := x.Xid == 0 && own == nil
		return xid == uint32(x.Xid) || slices.Contains(own, xid) || (mayBeHandlers || lostOwn) && !slices.Contains(others, xid)
	}
	return nil
}

// selectLayout describes the table that has a file. A key's column is compared if it is in the index as it
// is, under one of PostgreSQL's own equalities, and of a type that has only one form for each value.
const selectLayout = `
	WITH RECURSIVE columns AS (SELECT *, atttypid AS type, atttypmod AS modifier FROM pg_attribute WHERE attrelid = pg_filenode_relation(0, $1) AND attnum > 0),
	bases (number, type, modifier) AS (
		SELECT attnum, type, modifier FROM columns
		UNION ALL SELECT number, typbasetype, typtypmod FROM bases JOIN pg_type ON oid = type WHERE typtype = 'd'),
	comparable AS (SELECT number FROM bases JOIN pg_type ON oid = type WHERE typtype = 'e'
		OR type = ANY ('{bool, int2, int4, int8, oid, uuid, date, time, timestamp, timestamptz, bytea, text, varchar, macaddr}'::regtype[])
		OR type = ANY ('{numeric, bpchar}'::regtype[]) AND modifier >= 0)
	SELECT json_build_object(
		'Columns', (SELECT json_agg(json_build_object('Size', attlen, 'Alignment', 1 << strpos('sid', attalign::text), 'Missing', atthasmissing) ORDER BY attnum) FROM columns),
		'Keys', (SELECT json_agg(json_build_object(
			'NullsEqual', indnullsnotdistinct,
			'Compared', ARRAY(SELECT indkey[i] FROM generate_series(0, indnkeyatts - 1) i WHERE indkey[i] IN (TABLE comparable)
				AND (SELECT collisdeterministic FROM pg_collation WHERE oid = indcollation[i]) IS NOT FALSE
				AND CASE WHEN indisexclusion
					THEN EXISTS (SELECT FROM pg_constraint JOIN pg_operator o ON o.oid = conexclop[i + 1] WHERE conindid = indexrelid AND o.oid < 16384 AND oprname = '=')
					ELSE indclass[i] < 16384 END),
			'Used', ARRAY(SELECT attnum FROM columns WHERE attnum = ANY (indkey[0:indnkeyatts - 1]) OR concat(indexprs, indpred) ~ (':varattno (0|' || attnum || ') ')
				OR concat(indexprs, indpred) <> '' AND EXISTS (SELECT FROM columns WHERE attgenerated = 'v') ORDER BY 1)) ORDER BY indexrelid)
			FROM pg_index WHERE indrelid = c.oid AND (indisunique OR indisexclusion) AND relkind <> 't'))
	FROM pg_class c WHERE oid = pg_filenode_relation(0, $1)`

func (t *term) compareKeys(ctx context.Context, c *takeover.Comparison) error {
	select {
	case t.examiner.readers <- struct{}{}:
		defer func() { <-t.examiner.readers }()
	case <-ctx.Done():
		return ctx.Err()
	}
	var layout takeover.Layout
	if err := t.db.QueryRow(ctx, selectLayout, c.File).Scan(&layout); err != nil {
		return err
	}
	return c.Compare(&layout, func(numbers []uint32) (pages [][]byte, err error) {
		// Whoever wants the whole table may be waiting for the transaction in question.
		err = t.db.QueryRow(ctx, `SELECT ARRAY(SELECT sluice.raw_page(pg_filenode_relation(0, $1)::text, n) FROM unnest($2::int8[]) n)
			WHERE set_config('lock_timeout', '20ms', true) IS NOT NULL`, c.File, numbers).Scan(&pages)
		if err == nil && len(pages) != len(numbers) {
			err = takeover.ErrGone
		}
		return pages, err
	})
}
