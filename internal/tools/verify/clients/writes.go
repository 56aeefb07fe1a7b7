package clients

import (
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
)

const (
	migrateEvery = 400 * time.Millisecond
	// largeRow makes a full COPY larger than the 1 MiB from which it streams to every shard.
	largeRow = 100 << 10
)

var (
	savepoint  = client.NewStatement("SAVEPOINT s")
	rollbackTo = client.NewStatement("ROLLBACK TO s")
	release    = client.NewStatement("RELEASE s")

	writeShared = client.NewStatement("UPDATE verify_shared" + newVersion + " WHERE id = $2 RETURNING " + cellColumns)
	readShared  = client.NewStatement("SELECT " + cellColumns + " FROM verify_shared WHERE id = $1")
	// readCopy reads the copy on the shard of another cell.
	readCopy = client.NewStatement("SELECT s.id, s.version, s.writer, s.balance FROM verify_shared s, verify_cells c WHERE s.id = $1 AND c.id = $2")

	copyEntries = client.NewStatement("COPY verify_entries FROM STDIN")
	insertThree = client.NewStatement("INSERT INTO verify_entries (id, writer) VALUES ($2, $1), ($3, $1), ($4, $1) RETURNING id, 1, writer, 0")
	insertOne   = client.NewStatement("INSERT INTO verify_entries (id, writer) VALUES ($2, $1)")
	readEntry   = client.NewStatement("SELECT $1::bigint, count(*), coalesce(max(writer), 0), 0 FROM verify_entries WHERE id = $1")

	insertRekeyed = client.NewStatement("INSERT INTO verify_rekeyed (id, writer, target) VALUES ($3, $1, $2)")
	readRekeyed   = client.NewStatement(strings.Replace(readEntry.String(), "verify_entries", "verify_rekeyed", 1))

	// A migration puts its number into the name of a column and into every row. These two are only sent as literal text.
	renameColumn = client.NewStatement("ALTER TABLE verify_altered RENAME w$1 TO w$2")
	fillColumn   = client.NewStatement("UPDATE verify_altered SET w$1 = $1")
	readAltered  = client.NewStatement("SELECT to_jsonb(a) - 'id' FROM verify_altered a")

	number = regexp.MustCompile(`[0-9]+`)
)

// withSavepoints is a transfer around writes that are taken back, and that would unbalance the cells if they stayed.
func (w *worker) withSavepoints(pipelined bool) []step {
	t := w.newTxn("transfer with savepoints")
	keys := w.cells(4)
	t.Keys, t.Savepoints = keys[:2], true
	write := func(key, amount int64, undone bool) step {
		return step{statement: writeCell, args: []int64{t.N, amount, key}, undone: undone}
	}
	stray := keys[1+w.rand.IntN(3)]
	steps := []step{write(keys[0], 5, false), {statement: savepoint}, write(stray, 7, true), write(keys[0], 11, true),
		{statement: rollbackTo}, w.read(stray), w.read(keys[0]), write(keys[1], -5, false)}
	if w.rand.IntN(2) == 0 {
		steps = append(steps, step{statement: release})
	}
	return w.explicit(t, pipelined, steps)
}

// wideWrite writes several shards in one statement, inside a transaction block.
func (w *worker) wideWrite(pipelined bool) []step {
	t := w.newTxn("multi-shard statement")
	t.Keys = w.cells(4)
	steps := []step{{statement: writeThree, args: append([]int64{t.N}, t.Keys[1:]...)}, {statement: writeCell, args: []int64{t.N, 0, t.Keys[0]}}}
	if w.rand.IntN(2) == 0 {
		slices.Reverse(steps)
	}
	return w.explicit(t, pipelined, steps)
}

func (w *worker) anyShared() int64 {
	return firstShared + w.current*sharedPerGeneration + w.rand.Int64N(sharedPerGeneration)
}

// sharedWrite writes the reference table, alone or with a distributed cell.
func (w *worker) sharedWrite(pipelined bool) []step {
	t := w.newTxn("write to a reference table")
	t.Keys = []int64{w.anyShared()}
	write := step{txn: t, statement: writeShared, args: []int64{t.N, t.Keys[0]}}
	if w.rand.IntN(3) == 0 {
		write.ends, t.PerStatement = true, len(w.byShard) == 1
		return []step{write}
	}
	t.Keys = append(t.Keys, w.cells(1)...)
	return w.explicit(t, pipelined, []step{write, {statement: writeCell, args: []int64{t.N, 0, t.Keys[1]}}, w.read(t.Keys[0])})
}

// load adds rows by COPY or INSERT, in autocommit or after another write.
func (w *worker) load(autocommit bool) []step {
	t := w.newTxn("COPY")
	count, padding := 2+w.rand.IntN(maxEntries-2), "."
	insert := w.rand.IntN(3) == 0
	if insert {
		t.Kind, count = "multi-row INSERT", 3
	} else if w.rand.IntN(40) == 0 {
		t.Kind, count, padding = "large COPY", maxEntries, strings.Repeat(".", largeRow)
	}
	for i := range int64(count) {
		t.Keys = append(t.Keys, firstEntry+t.N*maxEntries+i)
	}
	s := step{txn: t, statement: insertThree, args: append([]int64{t.N}, t.Keys...), ends: autocommit}
	if !insert {
		s.statement, s.args = copyEntries, t.Keys
		s.input = drive.Lines(0, int64(count), func(b []byte, i int64) []byte {
			return append(append(drive.AppendInts(b, t.Keys[i], t.N), '\t'), padding...)
		})
	}
	if autocommit {
		return []step{s}
	}
	cell := w.cells(1)[0]
	t.Keys = append(slices.Clip(t.Keys), cell)
	return w.explicit(t, false, []step{{statement: writeCell, args: []int64{t.N, 0, cell}}, s})
}

// rekeyed inserts a row under one key, which a trigger changes to another of the same shard.
func (w *worker) rekeyed(pipelined bool) []step {
	t := w.newTxn("insert whose key a trigger changes")
	t.Keys = append(w.cells(1), firstRekeyed+t.N)
	given := t.Keys[1] + 1
	for w.env.Layout.ShardOf(given) != w.env.Layout.ShardOf(t.Keys[1]) {
		given++
	}
	return w.explicit(t, pipelined, []step{
		{statement: writeCell, args: []int64{t.N, 0, t.Keys[0]}}, {statement: insertRekeyed, args: []int64{t.N, t.Keys[1], given}},
	})
}

// batch sends single-row inserts and then reads, all at once, which lets a gateway run them on several shards together.
func (w *worker) batch() []step {
	t := w.newTxn("batch")
	var steps []step
	for i := range w.rand.Int64N(2) * (2 + w.rand.Int64N(6)) {
		t.Keys = append(t.Keys, firstEntry+t.N*maxEntries+i)
		steps = append(steps, step{statement: insertOne, args: []int64{t.N, t.Keys[i]}})
	}
	for _, key := range slices.Concat(w.targets(), w.cells(2), t.Keys) {
		steps = append(steps, w.read(key))
	}
	return w.atLevel(t, w.rand.IntN(4) != 0, true, steps)
}

// migrate changes the schema over and over, each time through the next gateway, and together with a cell.
func (w *worker) migrate(ctx context.Context) {
	for round := 0; alarm.Sleep(ctx, migrateEvery); round++ {
		w.followGeneration()
		w.home, w.other = w.session(round), w.session(round+1)
		w.home.Literal = true
		look := w.alone("read of the schema", step{statement: readAltered})
		if w.submit(ctx, &w.home, look) && len(look[0].txn.Statements[0].Marks) == 1 {
			t := w.newTxn("migration")
			t.Keys, t.Alters = w.cells(1), true
			w.submit(ctx, &w.home, w.migration(t,
				step{statement: writeCell, args: []int64{t.N, 0, t.Keys[0]}},
				step{statement: renameColumn, args: []int64{look[0].txn.Statements[0].Marks[0], t.N}, note: noRows},
				step{statement: fillColumn, args: []int64{t.N}, note: noRows},
			))
			w.submit(ctx, &w.other, w.alone("read of the schema", step{statement: readAltered}))
		}
		w.home.Close()
		w.other.Close()
	}
}

// marksOf returns the different numbers in the rows' column names and values.
func marksOf(rows []client.Row) (marks []int64) {
	for _, row := range rows {
		for _, digits := range number.FindAll(row.Text(0), -1) {
			if mark, _ := strconv.ParseInt(string(digits), 10, 64); !slices.Contains(marks, mark) {
				marks = append(marks, mark)
			}
		}
	}
	return marks
}
