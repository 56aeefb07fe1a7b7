package feed

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/survey"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
	"github.com/sluicedb/sluice/internal/wal"
)

// ownWrites lets users' statements pass the feed's commits by.
var ownWrites = shardwire.Access{
	Proof: shardwire.Proved, Sight: shardwire.Blind, Code: shardwire.NoCode, Care: shardwire.Harmless.Care,
	Keys: shardwire.Keys{All: true}, Reads: shardwire.Notifications, Writes: shardwire.Notifications,
}

// store reaches the feed's tables.
type store struct{ Config }

// head is the end of the log, which has every commit up to the Timestamp.
type head struct {
	LSN wal.LSN
	timestamp.Timestamp
}

// state is what pg_sluice.feed_state gives.
type state struct {
	// Used says that there are slots, or may be changes.
	Used  bool
	Head  head
	Slots []struct {
		Name      string
		Lag, Lost float64
	}
}

func (st store) state(ctx context.Context) (s state, err error) {
	rows, err := st.read(ctx, "SELECT pg_sluice.feed_state()")
	if err == nil {
		err = json.Unmarshal(rows[0][0], &s)
	}
	return s, err
}

// read returns, in binary, what is durable on shard 0.
func (st store) read(ctx context.Context, sql string, args ...any) ([][][]byte, error) {
	statement := shardwire.Statement{SQL: sql, Bind: bind(true, args), Options: shardwire.Own, Access: shardwire.Harmless}
	messages, _, err := st.Shards.Read(ctx, 0, shardwire.Request{Statements: []shardwire.Statement{statement}})
	if err != nil {
		return nil, err
	}
	return pgwire.Rows(messages)
}

// bind sends bytes as they are, and other values as they print.
func bind(binaryResults bool, args []any) []byte {
	var formats []byte
	var values [][]byte
	for _, arg := range args {
		value, isBytes := arg.([]byte)
		if !isBytes {
			value = fmt.Append([]byte{}, arg)
		}
		formats, values = pgwire.AppendFormat(formats, isBytes), append(values, value)
	}
	return pgwire.AppendFormats(pgwire.AppendValues(pgwire.AppendFormats(nil, formats), values), pgwire.AppendFormat(nil, binaryResults))
}

// writer is a transaction on one shard.
type writer struct {
	*txn.Txn
	shard int
	// last says that its next statement commits.
	last bool
	stop func() bool
}

func (st store) begin(ctx context.Context, shard int) *writer {
	t := st.Txns.NewTxn(nil, nil)
	t.Begin(txn.Options{ID: txid.ID{Key: txid.NewSeries(), Issued: uint32(st.Oracle.Last().Elapsed() / time.Second)}, Level: txn.ReadCommitted})
	return &writer{Txn: t, shard: shard, stop: context.AfterFunc(ctx, func() { t.Interrupt(context.Cause(ctx)) })}
}

func (w *writer) close() {
	w.stop()
	w.Close()
}

// call returns the first value that a statement gives.
func (w *writer) call(sql string, args ...any) (value []byte, err error) {
	statement := shardwire.Statement{SQL: sql, Bind: bind(false, args), Effect: shardwire.Writes, Options: shardwire.Own, Access: ownWrites}
	run, err := w.Send(txn.Batch{Statements: []txn.Statement{{Shard: w.shard, Statement: statement}}, Commit: w.last})
	if err != nil {
		return nil, err
	}
	defer run.Close()
	for rows := (survey.Cursor{Run: run}); ; value = bytes.Clone(rows.Row[0]) {
		if err := rows.Advance(); err != nil {
			return nil, err
		}
		if rows.Row == nil {
			return value, run.Close()
		}
	}
}

// call is writer.call in a transaction of its own.
func (st store) call(ctx context.Context, shard int, sql string, args ...any) ([]byte, error) {
	w := st.begin(ctx, shard)
	defer w.close()
	for w.last = true; ; {
		value, err := w.call(sql, args...)
		if err == nil {
			err = w.Commit()
		}
		if err == nil {
			return value, nil
		}
		if err = w.Retry(err); err != nil {
			return nil, err
		}
	}
}

// shed keeps the shards that can be reached from filling their disks while no round succeeds.
func (st store) shed(ctx context.Context) {
	var all sync.WaitGroup
	for shard := range st.Shards.Count() {
		all.Go(func() { _, _ = st.call(ctx, shard, "SELECT pg_sluice.shed_changes($1)", st.Limit) })
	}
	all.Wait()
}
