package lockrule

import (
	"fmt"
	"slices"
	"strings"
)

// placement says where the tables that are locked have their rows.
type placement string

const (
	plain       placement = "plain"
	distributed placement = "distributed"
	reference   placement = "reference"
	// unspread is plain in a cluster that has no other kind of table. Only there may functions run dynamic SQL.
	unspread placement = "unspread"
)

// action takes some locks. Each serves as a holder and as a locker.
type action struct {
	// In sql, @ stands before the names that a fixture fills in.
	sql string
	// input is the data of a COPY.
	input string
	// release, if set, follows the transaction.
	release string
	// reads marks a plain read.
	reads bool
	// ddl marks a change of the schema, and keepsRows one that removes and rewrites none.
	ddl, keepsRows bool
	// only, unless nil, has the placements for which it is not refused.
	only []placement
}

func (a *action) String() string { return strings.ReplaceAll(a.sql, "@", "") }

const (
	row1    = " WHERE k = @k AND id = 1"
	row2    = " WHERE k = @k AND id = 2"
	noRow   = " WHERE k = @k AND id = 9"
	insert1 = "INSERT INTO @gate VALUES (@k, 1, 5)"
	upsert1 = insert1 + " ON CONFLICT (k, id) DO UPDATE SET n = 6"
	// longRead has more rows than a shard sends before it is asked for the rest.
	longRead = "DECLARE c CURSOR FOR SELECT repeat('x', 1000), generate_series(1, 3000) FROM @gate" + row1 + "; MOVE 1 IN c"
)

var lockModes = []string{"ACCESS SHARE", "ROW SHARE", "ROW EXCLUSIVE", "SHARE UPDATE EXCLUSIVE", "SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE"}

var (
	onShardZero   = []placement{plain, unspread}
	uncopied      = []placement{plain, distributed, unspread}
	undistributed = []placement{plain, reference, unspread}
)

func dynamic(sql string) *action {
	return &action{sql: "SELECT @run('" + sql + "')", only: []placement{unspread}}
}

func reads() []*action {
	return []*action{
		{sql: "SELECT n FROM @gate" + row1, reads: true},
		{sql: "SELECT sum(n) FROM @gate", reads: true},
		{sql: longRead + "; CLOSE c", reads: true},
		{sql: "DECLARE c CURSOR FOR SELECT id FROM @gate ORDER BY id; FETCH 1 FROM c", reads: true},
		{sql: "SELECT @read_row(@k)", reads: true},
	}
}

func tableLocks() []*action {
	all := []*action{
		{sql: "LOCK @gate; UPDATE @gate SET n = 7"},
		{sql: "ALTER TABLE @gate ALTER n SET DEFAULT 0", ddl: true, keepsRows: true},
		{sql: "ALTER TABLE @gate ENABLE TRIGGER USER", ddl: true, keepsRows: true},
		{sql: "TRUNCATE @gate, @child", ddl: true},
		{sql: "SELECT @lock_table()", only: undistributed},
		{sql: "DO 'BEGIN LOCK @gate IN SHARE MODE; END'", only: undistributed},
		dynamic("LOCK @gate"),
	}
	for _, mode := range lockModes {
		all = append(all, &action{sql: fmt.Sprintf("LOCK @gate IN %s MODE", mode)})
	}
	return all
}

func rowLocks() []*action {
	return []*action{
		{sql: "SELECT n FROM @gate" + row1 + " FOR UPDATE"},
		{sql: "SELECT n FROM @gate" + row1 + " FOR NO KEY UPDATE"},
		{sql: "SELECT n FROM @gate" + row1 + " FOR SHARE"},
		{sql: "SELECT id FROM @gate" + row1 + " FOR KEY SHARE"},
		{sql: "SELECT id FROM @gate" + row1 + " FOR UPDATE SKIP LOCKED"},
		{sql: "DECLARE c CURSOR FOR SELECT n FROM @gate" + row1 + " FOR UPDATE; FETCH 1 FROM c", only: uncopied},
		{sql: "SELECT @lock_row(@k)"},
		{sql: "UPDATE @gate SET n = n + 1" + row1 + " RETURNING n"},
		{sql: "UPDATE @gate SET n = n + 1" + row2 + " RETURNING n"},
		{sql: "INSERT INTO @child VALUES (@k, 1)"},
		{sql: "UPDATE @gate SET n = 1" + noRow},
		{sql: "SELECT n FROM @gate WHERE n < 0 FOR UPDATE"},
		dynamic("SELECT FROM @gate" + row1 + " FOR UPDATE"),
	}
}

func keyLocks() []*action {
	return []*action{
		{sql: "DELETE FROM @gate" + row1},
		{sql: insert1},
		{sql: insert1 + ", (@k, 4, 5) ON CONFLICT DO NOTHING"},
		{sql: upsert1},
		{sql: "COPY @gate FROM STDIN", input: "@k\t1\t5\n"},
		{sql: "SELECT @insert_row(@k)", only: uncopied},
		{sql: "INSERT INTO @gate VALUES (@k, 3, 0); DELETE FROM @gate WHERE k = @k AND id = 3"},
		{sql: "UPDATE @gate SET id = 5" + row1},
		{sql: "UPDATE @gate SET id = 1" + row2},
		{sql: "UPDATE @seat SET place = 3" + row1},
		{sql: "UPDATE @seat SET place = 1" + row2},
		{sql: "UPDATE @seat SET active = false" + row1},
		{sql: "UPDATE @seat SET active = true" + row2},
		{sql: "INSERT INTO @seat VALUES (@k, 3, 1, false)"},
		{sql: "DO 'BEGIN " + insert1 + "; END'", only: onShardZero},
		dynamic("DELETE FROM @gate" + row1),
		dynamic(insert1),
		dynamic(upsert1),
		dynamic("UPDATE @seat SET active = false" + row1),
		{sql: "DO $$BEGIN EXECUTE 'UPDATE @seat SET active = true" + row2 + "'; END$$", only: []placement{unspread}},
	}
}

func advisoryLocks() []*action {
	return []*action{
		{sql: "SELECT pg_advisory_xact_lock(@e)"},
		{sql: "SELECT pg_advisory_xact_lock_shared(@e)"},
		{sql: "SELECT pg_try_advisory_xact_lock(@e)"},
		{sql: "SELECT pg_advisory_lock(@e)", release: "SELECT pg_advisory_unlock_all()"},
		{sql: "SELECT @lock_number()"},
	}
}

// actions returns all that can run on tables of a placement.
func actions(p placement) []*action {
	all := slices.Concat(reads(), tableLocks(), rowLocks(), keyLocks(), advisoryLocks())
	return slices.DeleteFunc(all, func(a *action) bool { return a.only != nil && !slices.Contains(a.only, p) })
}
