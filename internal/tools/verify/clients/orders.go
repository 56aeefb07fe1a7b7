package clients

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

// The transactions here look for snapshots that disagree on the order of two commits.

// packedVersion is a cell's version and writer in one number.
const packedVersion, versionBits = "version + (writer << 20)", 20

var (
	readPair = client.NewStatement("SELECT " + cellColumns + " FROM verify_cells WHERE id IN ($1, $2)")
	// writeAndRead also returns the packed versions of two cells.
	writeAndRead = client.NewStatement(writeCell.String() +
		", (SELECT " + packedVersion + " FROM verify_cells WHERE id = $4), (SELECT " + packedVersion + " FROM verify_cells WHERE id = $5)")
)

// neighbours returns the cells of one shard, in random order but for one that is being committed, which comes first.
func (w *worker) neighbours() []int64 {
	if target := w.targets()[0]; target < firstShared {
		if keys := w.around(target); len(keys) > 1 {
			return keys
		}
	}
	return w.around(w.cells(1)[0])
}

// around returns target, and the cells of this generation on its shard. After a split there may be none.
func (w *worker) around(target int64) []int64 {
	keys := []int64{target}
	for key := w.current * w.width; key < (w.current+1)*w.width && len(keys) < maxSpan; key++ {
		if key != target && w.env.Layout.ShardOf(key) == w.env.Layout.ShardOf(target) {
			keys = append(keys, key)
		}
	}
	w.rand.Shuffle(len(keys)-1, func(i, j int) { keys[i+1], keys[j+1] = keys[j+1], keys[i+1] })
	return keys
}

func (w *worker) pair() step { return step{statement: readPair, args: w.neighbours()[:2]} }

// reread reads, writes a cell that others may have changed meanwhile, and reads again. Its snapshot may move only if the reads agree.
func (w *worker) reread() []step {
	t := w.newTxn("write between reads")
	t.Keys = w.cells(1)
	targets := w.targets()
	read := w.readWithEffect(targets[0])
	if w.rand.IntN(3) == 0 {
		read = w.pair()
	}
	again := read
	read.pause = time.Duration(w.rand.IntN(10)) * time.Millisecond
	steps := []step{read, {statement: writeCell, args: []int64{t.N, 0, t.Keys[0]}}, w.read(targets[len(targets)-1]), again}
	return w.atLevel(t, false, false, steps)
}

// readAfterWait pipelines a read behind a write that is likely to wait, so the read begins long after it was sent.
func (w *worker) readAfterWait() []step {
	t := w.newTxn("read after a wait")
	keys := w.neighbours()
	t.Keys = keys[:1]
	return w.atLevel(t, true, true, []step{
		{statement: writeCell, args: []int64{t.N, 0, keys[0]}}, {statement: readPair, args: keys[len(keys)-2:]}, w.pair(),
	})
}

// writeThatReads is an autocommit write of the last of some cells on one shard, which also reads the first two.
func (w *worker) writeThatReads(keys []int64) []step {
	t := w.newTxn("autocommit write that reads")
	t.Keys, t.PerStatement = slices.Clone(keys[len(keys)-1:]), true
	return []step{{txn: t, statement: writeAndRead, args: []int64{t.N, 0, t.Keys[0], keys[0], keys[1]}, beside: []int64{keys[0], keys[1]}, ends: true}}
}

// noteBeside records what a write read beside its cell as a statement of its own, since its write may go on from a later version.
func noteBeside(s step, result client.Result, record history.Statement) {
	for _, row := range result.Rows {
		record.OneShard, record.Rows, record.Expected = true, int64(len(s.beside)), int64(len(s.beside))
		for i, key := range s.beside {
			packed := row.Int(4 + i)
			cell := history.Cell{Key: key, Version: int32(packed % (1 << versionBits)), Writer: int32(packed >> versionBits)}
			record.Cells = append(record.Cells, cell)
		}
		s.txn.Statements = append(s.txn.Statements, record)
	}
}
