package clients

import (
	"context"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

// The statements here look plainer than they are: a trigger, a default or a view reads a table, or a read also draws or notifies.

// A stub's trigger, and a receipt's default, count the earlier sales of its stall.
var countingCode = []string{
	`DROP TABLE IF EXISTS verify_receipts`,
	`CREATE TABLE verify_receipts (writer bigint NOT NULL, id bigint PRIMARY KEY, stall bigint NOT NULL, place bigint NOT NULL, counted bigint)`,
	`CREATE INDEX ON verify_receipts (stall)`,
	`CREATE OR REPLACE FUNCTION verify_count_receipts() RETURNS bigint LANGUAGE sql
		AS $$SELECT count(*) FROM verify_receipts WHERE stall = current_setting('verify.stall')::bigint$$`,
	`ALTER TABLE verify_receipts ALTER counted SET DEFAULT verify_count_receipts()`,
	`CREATE OR REPLACE FUNCTION verify_count_stubs() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
		NEW.counted := (SELECT count(*) FROM verify_stubs WHERE place = NEW.place AND stall = NEW.stall);
		RETURN NEW;
	END$$`,
	`CREATE TRIGGER count BEFORE INSERT ON verify_stubs FOR EACH ROW EXECUTE FUNCTION verify_count_stubs()`,
}

// countingTable has the ways to add a row to such a table, and to read what was counted.
type countingTable struct {
	name                       string
	insert, upsert, copy, read *client.Statement
}

func newCountingTable(name, table string) countingTable {
	const columns = " (writer, id, stall, place) "
	insert := "INSERT INTO " + table + columns + "VALUES ($1, $2, $3, $4)"
	return countingTable{
		name, client.NewStatement(insert), client.NewStatement(insert + " ON CONFLICT DO NOTHING"),
		client.NewStatement("COPY " + table + columns + "FROM STDIN"),
		client.NewStatement("SELECT counted FROM " + table + " WHERE id = $1 AND place = $2"),
	}
}

var (
	stubs, receipts = newCountingTable("trigger", "verify_stubs"), newCountingTable("default", "verify_receipts")
	nameStall       = client.NewStatement("SELECT set_config('verify.stall', $1::bigint::text, true)")

	readAndDraw     = client.NewStatement("SELECT " + cellColumns + ", nextval('verify_numbered_drawn_seq') FROM verify_cells WHERE id = $1")
	readAndNotify   = client.NewStatement("SELECT " + cellColumns + ", pg_notify('verify_unheard', '') FROM verify_cells WHERE id = $1")
	readsWithEffect = []*client.Statement{readAndDraw, readAndNotify}
	// readSorted gives each shard more than it may send unasked.
	readSorted = client.NewStatement("SELECT id, repeat('.', 1000) FROM verify_cells WHERE id >= $1 AND id < $2 ORDER BY id")
)

// sellByCode is the rest of a sale in which the table's own code counts. A COPY is a batch of its own.
func (w *worker) sellByCode(t *history.Txn, table countingTable, place int64, note func(*history.Statement, client.Result)) (steps []step, copies bool) {
	t.Kind += ", counted by a " + table.name
	args := []int64{t.N, t.Keys[0], t.Sale.Stall, place}
	add := step{statement: []*client.Statement{table.insert, table.upsert, table.copy}[w.rand.IntN(3)], args: args}
	if copies = add.statement == table.copy; copies {
		add.input = drive.Lines(0, 1, func(b []byte, _ int64) []byte { return drive.AppendInts(b, args...) })
	}
	if table == receipts {
		steps = []step{{statement: nameStall, args: []int64{t.Sale.Stall}}}
	}
	return append(steps, add, step{statement: table.read, args: []int64{t.Keys[0], place}, note: note}), copies
}

// copyStub has a COPY that sets off a read as its transaction's first statement, at a stall of its own.
func (w *worker) copyStub() []step {
	t := w.newTxn("autocommit COPY, counted by a trigger")
	t.Keys = []int64{firstUnread + t.N}
	input := drive.Lines(0, 1, func(b []byte, _ int64) []byte { return drive.AppendInts(b, t.N, t.Keys[0], -t.N, t.N%w.width) })
	return []step{{txn: t, statement: stubs.copy, input: input, ends: true}}
}

// sharedCode makes a view, a default and a trigger that each read the shared cell which the session has named.
var sharedCode = []string{
	`CREATE OR REPLACE FUNCTION verify_named() RETURNS bigint LANGUAGE sql STABLE
		AS $$SELECT ` + packedVersion + ` FROM verify_shared WHERE id = current_setting('verify.shared')::bigint$$`,
	`CREATE VIEW verify_viewed AS SELECT *, verify_named() AS shared FROM verify_cells`,
	`ALTER TABLE verify_defaulted ALTER shared SET DEFAULT verify_named()`,
	`CREATE OR REPLACE FUNCTION verify_stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.shared := verify_named(); RETURN NEW; END'`,
	`CREATE TRIGGER stamp BEFORE INSERT ON verify_stamped FOR EACH ROW EXECUTE FUNCTION verify_stamp()`,
}

const insertBeside = " (writer, id) VALUES ($1, $3) RETURNING id, 1, writer, $2::bigint, shared"

var (
	nameShared      = client.NewStatement("SELECT set_config('verify.shared', $1::bigint::text, false)")
	writeViewed     = client.NewStatement("UPDATE verify_viewed" + newVersion + ", balance = balance + $2 WHERE id = $3 RETURNING " + cellColumns + ", shared")
	insertDefaulted = client.NewStatement("INSERT INTO verify_defaulted" + insertBeside)
	insertStamped   = client.NewStatement("INSERT INTO verify_stamped" + insertBeside)
)

// readSharedByCode writes a shared cell, and at once has such code read it, on a shard that may have yet to apply that commit.
func (w *worker) readSharedByCode(ctx context.Context) {
	named, _ := w.home.Conn(ctx) // submit deals with a failure
	first := w.newTxn("write to a reference table")
	first.Keys = []int64{w.anyShared()}
	steps := []step{{statement: nameShared, args: first.Keys}, {statement: writeShared, args: []int64{first.N, first.Keys[0]}}}
	if !w.submit(ctx, &w.home, w.explicit(first, true, steps)) || named == nil || named.Lost() {
		return
	}
	t, write := w.newTxn("autocommit write whose code reads"), []*client.Statement{writeViewed, insertDefaulted, insertStamped}[w.rand.IntN(3)]
	if t.Keys, t.PerStatement = w.cells(1), true; write != writeViewed {
		t.Keys = []int64{firstUnread + t.N}
	}
	w.submit(ctx, &w.home, []step{{txn: t, statement: write, args: []int64{t.N, 0, t.Keys[0]}, beside: first.Keys, ends: true}})
}

// readWithEffect is read, now and then with a call that writes no row. It is for transaction blocks, since it may use up an id.
func (w *worker) readWithEffect(key int64) step {
	s := w.read(key)
	if s.statement == readCell && w.rand.IntN(4) == 0 {
		s.statement = readsWithEffect[w.rand.IntN(len(readsWithEffect))]
	}
	return s
}

// overtake has a read with an effect, and another session's write of that cell and of one that the reader then writes. Its snapshot must not move.
func (w *worker) overtake(ctx context.Context) {
	writer := w.autocommitWrite(false)
	keys, reader := writer[0].txn.Keys, w.newTxn("write after an overtaken read")
	reader.Keys = keys[1:2]
	w.submit(ctx, &w.home, w.atLevel(reader, false, false, []step{
		{statement: readsWithEffect[w.rand.IntN(len(readsWithEffect))], args: keys[:1]},
		{statement: writeCell, args: []int64{reader.N, 0, keys[1]}, before: func() { w.submit(ctx, &w.other, writer) }},
	}))
}

// sortedRead reads the latest generations in order, about half a megabyte from each shard.
func (w *worker) sortedRead() step {
	const generations = 16
	from, to := max(w.current+1-generations, 0)*w.width, (w.current+1)*w.width
	return step{statement: readSorted, args: []int64{from, to}, note: func(record *history.Statement, _ client.Result) {
		const resultBuffer, rowSize = 256 << 10, 1024 // with the message's own bytes
		record.Expected, record.Large = to-from, record.Rows*rowSize > resultBuffer
	}}
}
