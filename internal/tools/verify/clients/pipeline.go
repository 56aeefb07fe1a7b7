package clients

import (
	"context"
	"slices"

	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

// readsAroundWrite makes autocommit reads, enough for a gateway to run them together.
// One time in three a write follows, and then the same reads and one of its cell.
func (w *worker) readsAroundWrite() (script []step) {
	keys := append(w.targets(), w.cells(3)...)
	read := func() {
		for _, key := range keys {
			script = append(script, w.alone("pipelined autocommit read", w.read(key))...)
		}
	}
	if read(); w.rand.IntN(3) == 0 {
		write := w.autocommitWrite(w.rand.IntN(2) == 0)
		script, keys = append(script, write...), append(keys, write[0].txn.Keys[0])
		read()
	}
	return script
}

// pipeline sends autocommit statements at once, each with its own Sync, and records them.
func (w *worker) pipeline(ctx context.Context, session *client.Session, script []step) {
	conn := session.Live()
	if conn == nil || slices.ContainsFunc(script, func(s step) bool { return !conn.Prepared(s.statement) }) {
		for i := range script { // a Parse that failed would fail the batches behind it
			w.submit(ctx, session, script[i:i+1])
		}
		return
	}
	for _, s := range script {
		conn.Add(s.statement, s.args...)
		conn.Sync()
	}
	var txns []*history.Txn
	var follows int64
	id, sent := "", w.Now()
	for i, s := range script {
		if !conn.Lost() {
			id = string(conn.TransactionID())
		}
		s.txn.Gateway, s.txn.Start, s.txn.Follows = session.At, sent, follows
		id = takeID(s, id)
		results, err := conn.Receive()
		if err = w.noteBatch(script[i:i+1], sent, results, err); err != nil {
			fail(script[i:i+1], 1, err)
		} else {
			follows = s.txn.N
		}
		checkNextID(conn, s.txn, id)
		txns = append(txns, s.txn)
	}
	w.settle(ctx, session, txns)
}
