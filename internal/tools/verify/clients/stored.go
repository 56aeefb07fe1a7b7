package clients

import (
	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

// The statements here look plainer than they are: a trigger or a default reads a table, or a read also draws or notifies.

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

	readAndDraw   = client.NewStatement("SELECT " + cellColumns + ", nextval('verify_numbered_drawn_seq') FROM verify_cells WHERE id = $1")
	readAndNotify = client.NewStatement("SELECT " + cellColumns + ", pg_notify('verify_unheard', '') FROM verify_cells WHERE id = $1")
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

// readWithEffect is read, now and then with a call that writes no row. It is for transaction blocks, since it may use up an id.
func (w *worker) readWithEffect(key int64) step {
	s := w.read(key)
	if s.statement == readCell && w.rand.IntN(4) == 0 {
		s.statement = []*client.Statement{readAndDraw, readAndNotify}[w.rand.IntN(2)]
	}
	return s
}

// sortedRead reads the latest generations in order, about half a megabyte from each shard.
func (w *worker) sortedRead() step {
	const generations = 16
	from, to := max(w.current+1-generations, 0)*w.width, (w.current+1)*w.width
	return step{statement: readSorted, args: []int64{from, to}, note: expectRows(to - from)}
}
