package clients

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

// Cells lie in several tables, and a key says which:
//
//   - verify_cells is distributed, and holds the keys below firstShared;
//   - verify_shared is a reference table;
//   - verify_entries is distributed and starts empty. Each row with a key is one version of
//     that cell. No key is unique there, so that a row loaded twice stays to be found;
//   - verify_rekeyed is like it, but a trigger gives each row its key;
//   - those from firstUnread on are read only at the end: tickets, stubs, receipts, numbered, defaulted and stamped rows, and the inbox.
const (
	firstShared  = 1 << 40
	firstEntry   = 1 << 50
	firstRekeyed = 1 << 51
	firstUnread  = 1 << 52

	sharedPerGeneration = 4
	maxEntries          = 16 // of one transaction
)

func (l *Load) dataset() *drive.Dataset {
	cells := func(name, key string, first, rows int64) drive.Table {
		return drive.Table{
			Name: name, Key: key, Rows: rows,
			Columns:   "id bigint PRIMARY KEY, version int NOT NULL, writer bigint NOT NULL, balance bigint NOT NULL, writers bigint[] NOT NULL",
			AppendRow: func(b []byte, i int64) []byte { return append(drive.AppendInts(b, first+i, 0, 0, 0), "\t{}"...) },
		}
	}
	counters := func(name, column string) drive.Table {
		return drive.Table{
			Name: name, Key: "id", Rows: l.width, Columns: "id bigint PRIMARY KEY, " + column + " bigint NOT NULL",
			AppendRow: func(b []byte, id int64) []byte { return drive.AppendInts(b, id, 0) },
		}
	}
	sharedStalls := counters("verify_shared_stalls", "sales")
	sharedStalls.Key = ""
	return &drive.Dataset{Name: "verify", Tables: append([]drive.Table{
		cells("verify_cells", "id", 0, l.generations*l.width),
		cells("verify_shared", "", firstShared, l.generations*sharedPerGeneration),
		{Name: "verify_entries", Key: "id", Columns: "id bigint NOT NULL, writer bigint NOT NULL, padding text"},
		{Name: "verify_bulk", Key: "id", Columns: "id bigint NOT NULL, writer bigint NOT NULL, padding text"},
		{Name: "verify_rekeyed", Key: "id", Columns: "id bigint NOT NULL, writer bigint NOT NULL, target bigint NOT NULL"},
		{Name: "verify_inbox", Key: "id", Columns: "id bigint NOT NULL, writer bigint NOT NULL"},
		{Name: "verify_numbered", Key: "id", Columns: "id bigint NOT NULL, writer bigint NOT NULL, drawn bigserial"},
		{Name: "verify_tickets", Key: "place", Columns: "place bigint NOT NULL, stall bigint NOT NULL, id bigint NOT NULL, writer bigint NOT NULL"},
		{Name: "verify_stubs", Key: "place", Columns: "writer bigint NOT NULL, id bigint, stall bigint, place bigint, counted bigint, PRIMARY KEY (place, stall, id)"},
		{Name: "verify_defaulted", Key: "id", Columns: "id bigint NOT NULL, writer bigint NOT NULL, shared bigint"},
		{Name: "verify_stamped", Key: "id", Columns: "id bigint NOT NULL, writer bigint NOT NULL, shared bigint"},
		{Name: "verify_door", Key: "id", Columns: "id bigint"},
		counters("verify_stalls", "sales"),
		sharedStalls,
		counters("verify_additive_stalls", "sales"),
		counters("verify_tills", "balance"),
		slipTable,
		counters("verify_locked", "locks"),
		counters("verify_beats", "beats"),
		counters("verify_altered", "w0"),
	}, slices.Concat(keyTables, bookTables)...), Indexes: []string{
		"CREATE INDEX ON verify_entries (id)", "CREATE INDEX ON verify_rekeyed (id)", "CREATE INDEX ON verify_tickets (stall)", "CREATE INDEX ON verify_slips (till)",
	}}
}

var storedCode = []string{
	`CREATE OR REPLACE FUNCTION verify_rekey() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := NEW.target; RETURN NEW; END'`,
	`CREATE TRIGGER rekey BEFORE INSERT ON verify_rekeyed FOR EACH ROW EXECUTE FUNCTION verify_rekey()`,
	`CREATE OR REPLACE FUNCTION verify_draw() RETURNS bigint LANGUAGE plpgsql AS $$BEGIN RETURN nextval('verify_numbered_drawn_seq'); END$$`,
	`CREATE OR REPLACE FUNCTION verify_sell(here bigint, wanted bigint, ticket bigint, seller bigint) RETURNS bigint LANGUAGE plpgsql AS $$
	DECLARE
		sold bigint;
	BEGIN
		PERFORM FROM verify_stalls WHERE id = here FOR UPDATE;
		SELECT count(*) INTO sold FROM verify_tickets WHERE place = here AND stall = wanted;
		INSERT INTO verify_tickets VALUES (here, wanted, ticket, seller);
		RETURN sold;
	END$$`,
	// It calls other shards, and takes its lock in a subtransaction.
	`CREATE OR REPLACE FUNCTION verify_lock_stall(here bigint) RETURNS void LANGUAGE plpgsql AS $$
	BEGIN
		PERFORM FROM verify_stalls WHERE id BETWEEN here AND here FOR UPDATE;
	EXCEPTION WHEN division_by_zero THEN
	END$$`,
}

// One statement reads them all, so that a row in two tables counts twice.
const selectEntries = `SELECT id, writer FROM verify_entries UNION ALL SELECT id, writer FROM verify_rekeyed
	UNION ALL SELECT id, writer FROM verify_inbox UNION ALL SELECT id, writer FROM verify_numbered UNION ALL SELECT id, writer FROM verify_tickets
	UNION ALL SELECT id, writer FROM verify_stubs UNION ALL SELECT id, writer FROM verify_receipts
	UNION ALL SELECT id, writer FROM verify_defaulted UNION ALL SELECT id, writer FROM verify_stamped`

// keyOn returns the lowest key that lies on a shard.
func (l *Load) keyOn(shard int) int64 { return l.keyIn(l.env.Layout, shard) }

func (l *Load) keyIn(layout *drive.Layout, shard int) (key int64) {
	for key < l.width && layout.ShardOf(key) != shard {
		key++
	}
	return key
}

// Finish reads the final lists, once Run has returned and the cluster is whole, and returns the history.
func (l *Load) Finish(ctx context.Context) (*history.History, error) {
	l.lookUpAgain(ctx)
	last := l.newWorker(0)
	last.home, last.current = l.session(0), l.generation()
	last.submit(ctx, &last.home, last.alone("read of the schema", step{statement: readAltered}))
	last.home.Close()

	stuck := l.dismissListeners(ctx)

	h := &history.History{Txns: l.txns, Lookups: l.lookups, Listeners: l.listeners, Stuck: stuck, FirstUnpublished: firstEntry}
	if l.Feed {
		l.dismissConsumer(ctx, h)
	}
	return h, l.readFinal(ctx, l.env, h)
}

// ReadRestored reads the lists of a cluster that was restored from this load's.
func (l *Load) ReadRestored(ctx context.Context, servers client.Servers) (history.Restore, error) {
	layout, err := drive.Discover(ctx, servers)
	if err != nil {
		return history.Restore{}, err
	}
	var h history.History
	err = l.readFinal(ctx, &drive.Env{Servers: servers, Layout: layout}, &h)
	if err == nil && len(h.Stuck) > 0 {
		err = errors.New(h.Stuck[0])
	}
	return history.Restore{Lists: h.Final, Copies: h.Copies}, err
}

func (l *Load) readFinal(ctx context.Context, env *drive.Env, h *history.History) error {
	read := func(sql string, want int64) (lists map[int64][]int64, err error) {
		var rows int64
		err = env.Retry(ctx, 0, func(c *client.Conn) (err error) {
			lists, rows, err = readLists(c, sql)
			return err
		})
		if err == nil && want > 0 && rows != want {
			h.Stuck = append(h.Stuck, fmt.Sprintf("%s ended with %d of its %d rows", sql, rows, want))
		}
		return lists, err
	}
	cells, err1 := read("SELECT id, writers FROM verify_cells", l.generations*l.width)
	entries, err2 := read(selectEntries+selectJoined+selectPosted+selectSlips, 0)
	err := errors.Join(err1, err2,
		countAtEnd(ctx, env, h, countBreaches.String(), "duplicates, orphans and unbalanced legs"),
		countAtEnd(ctx, env, h, countWrongTills, "tills that differ from their slips"))
	for shard := 0; shard < env.Layout.Shards && err == nil; shard++ {
		var lists map[int64][]int64
		lists, err = read(fmt.Sprint("SELECT s.id, s.writers FROM verify_shared s, verify_cells c WHERE c.id = ", l.keyIn(env.Layout, shard)), l.generations*sharedPerGeneration)
		h.Copies = append(h.Copies, lists)
	}
	if err != nil {
		return errors.Join(errors.New("the final lists could not be read"), err)
	}
	h.Final = cells
	maps.Copy(h.Final, entries)
	maps.Copy(h.Final, h.Copies[0])
	return nil
}

// readLists runs a query for keys, each with a writer or an array of them.
func readLists(c *client.Conn, sql string) (lists map[int64][]int64, rows int64, err error) {
	lists = map[int64][]int64{}
	_, err = c.Stream(sql, func(row client.Row) error {
		rows++
		for field := range strings.FieldsFuncSeq(string(row.Text(1)), func(r rune) bool { return strings.ContainsRune("{,}", r) }) {
			n, err := strconv.ParseInt(field, 10, 64)
			if err != nil {
				return err
			}
			lists[row.Int(0)] = append(lists[row.Int(0)], n)
		}
		return nil
	})
	return lists, rows, err
}
