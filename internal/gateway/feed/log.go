package feed

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/sluicedb/sluice/internal/gateway/feed/entry"
	"github.com/sluicedb/sluice/internal/gateway/survey"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	// A chunk of the log ends with the entry that takes it to chunkBytes.
	chunkBytes = 1 << 20
	// bulkBytes is the size from which a round's changes travel apart from short transactions.
	bulkBytes = 4 << 20
)

// appender writes entries to the log.
type appender struct {
	w *writer
	// at is the position of entries. Their first transaction begins at begun, and their last at beginning.
	at, begun, beginning wal.LSN
	entries              []byte
}

func (a *appender) end() wal.LSN { return a.at + wal.LSN(len(a.entries)) }

func (a *appender) begin(size wal.LSN, at time.Time) {
	if a.beginning = a.end(); len(a.entries) == 0 {
		a.begun = a.beginning
	}
	a.entries = entry.AppendBegin(a.entries, a.beginning+size, at.UnixMicro())
}

// flush writes a chunk if there are that many bytes for it.
func (a *appender) flush(least int) error {
	if len(a.entries) < least {
		return nil
	}
	_, err := a.w.call("INSERT INTO sluice.feed_log VALUES ($1, $2, $3, $4)", int64(a.at), int64(a.end()), int64(a.begun), s2.Encode(nil, a.entries))
	a.at, a.begun, a.entries = a.end(), a.beginning, a.entries[:0]
	return err
}

// copyChanges takes transactions of that size in all from their shards to the log.
func copyChanges(view *survey.Survey, transactions []*transaction, log *appender, size wal.LSN) error {
	xids := map[int][]string{}
	for _, t := range transactions {
		for _, p := range t.parts {
			xids[p.Shard] = append(xids[p.Shard], p.Xid)
		}
	}
	var batch txn.Batch
	if size >= bulkBytes {
		batch.Flags = shardwire.Bulk
	}
	for i, shard := range slices.Sorted(maps.Keys(xids)) {
		batch.Statements = append(batch.Statements, survey.Query(shard, i > 0, "SELECT * FROM pg_sluice.read_changes($1)", bind(true, []any{array(xids[shard])})))
	}
	run, err := view.Send(batch)
	if err != nil {
		return err
	}
	defer run.Close()
	cursors := map[int]*survey.Cursor{}
	for i, s := range batch.Statements {
		cursors[s.Shard] = &survey.Cursor{Run: run, Part: i}
		if err := cursors[s.Shard].Advance(); err != nil {
			return err
		}
	}
	origin := time.Now().Add(-view.Snapshot().Elapsed())
	for _, t := range transactions {
		log.begin(t.size(), origin.Add(t.at.Elapsed()))
		if err := merge(t, cursors, log); err != nil {
			return err
		}
	}
	for _, c := range cursors { // only its end says that a result is sound
		if c.Row != nil {
			return errChanged
		}
	}
	return cmp.Or(run.Close(), log.flush(1))
}

var errChanged = sqlerr.New(sqlerr.CodeInternal, "a snapshot has shown other changes than it listed")

// number reads a bigint in binary.
func number(value []byte) wal.LSN { return wal.LSN(binary.BigEndian.Uint64(value)) }
