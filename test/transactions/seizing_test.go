package transactions

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// PostgreSQL makes each taker wait for its holder, and then lets it go on under its old snapshot.
func TestWriteThatTakesOverARowSeesItsHolder(t *testing.T) {
	const (
		upsert  = "INSERT INTO @t VALUES (@1, 0) ON CONFLICT (id) DO UPDATE SET n = 1"
		remove  = "DELETE FROM @t WHERE id = @1"
		child   = "INSERT INTO @t_child VALUES (@1)"
		rekey   = "UPDATE @t SET n = 7 WHERE id = @1"
		byCode  = "SELECT @t_take(@1)"
		withKey = "CREATE FUNCTION @t_take(k int) RETURNS void LANGUAGE sql AS "
	)
	for name, c := range map[string]struct{ schema, holder, taker string }{
		"upsert after a delete":    {"", remove, upsert},
		"the same in a function":   {withKey + "'INSERT INTO @t VALUES (k, 0) ON CONFLICT (id) DO UPDATE SET n = 1'", remove, byCode},
		"key update after a child": {"", child, rekey},
		"that in a function":       {withKey + "'UPDATE @t SET n = 7 WHERE id = k'", child, byCode},
		"key freed by an expression": {
			"DROP INDEX @t_id_n_idx; ALTER TABLE @t DROP CONSTRAINT @t_pkey CASCADE; CREATE UNIQUE INDEX ON @t (id, abs(n))",
			"UPDATE @t SET n = 2 WHERE id = @1", "INSERT INTO @t VALUES (@1, 0) ON CONFLICT (id, abs(n)) DO UPDATE SET n = 1",
		},
		"delete after a child": {"", child + "; DELETE FROM @t_child WHERE id = @1", remove},
		"deferred key":         {"", "SELECT FROM @t WHERE id = @1 FOR UPDATE", "SET CONSTRAINTS ALL DEFERRED;" + child + "; SELECT; SET CONSTRAINTS ALL IMMEDIATE"},
	} {
		t.Run(name, func(t *testing.T) {
			s := setUp(t, withTurns)
			holder := s.another(1)
			s.do(`CREATE UNIQUE INDEX ON @t (id, n); CREATE TABLE @t_sold (n int);
				CREATE TABLE @t_child (id int REFERENCES @t DEFERRABLE); SELECT create_distributed_table('@t_child', 'id');` + c.schema)
			s.do("BEGIN;" + c.taker + "; ROLLBACK")
			holder.do("BEGIN;" + c.holder + "; INSERT INTO @t_sold VALUES (1)")
			s.do("BEGIN; SELECT FROM @t WHERE id = @2")
			id := s.ID()
			var code string
			taken := start(func() { _, code = s.send(c.taker) })
			s.another(1).AwaitBlocked(id)
			holder.do("COMMIT")
			if taken(); code != "40001" {
				s.wantOrRestart("SELECT count(*) FROM @t_sold", "1")
			}
		})
	}
}

func TestBlockThatTakesOverARowSeesItsHolder(t *testing.T) {
	const upsert, remove = "INSERT INTO @t_holds VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 1", "DELETE FROM @t_holds"
	block := func(sql string) string { return "DO $$BEGIN " + sql + "; END$$" }
	for _, c := range [][2]string{
		{block(remove), upsert},
		{remove, block(upsert)},
		{block(remove + "; COMMENT ON TABLE @t_notes IS 'x'"), upsert},
		{"INSERT INTO @t_notes VALUES (1); DELETE FROM @t_notes", block(remove)},
	} {
		if setUp(t, withTurns).missesHolder(c[0], c[1]) {
			t.Errorf("%s has missed %s", c[1], c[0])
		}
	}
}

// missesHolder reports whether a statement waits for another's row of a plain table, and then goes on without seeing that one's commit.
func (s *session) missesHolder(held, taken string) bool {
	holder := s.another(1)
	s.do("CREATE TABLE @t_holds (id int PRIMARY KEY); CREATE TABLE @t_notes (id int REFERENCES @t_holds ON DELETE CASCADE); INSERT INTO @t_holds VALUES (1)")
	holder.do("BEGIN;" + held + "; UPDATE @t SET n = 1 WHERE id = @1")
	s.do("BEGIN; SELECT FROM @t WHERE id = @2")
	id := s.ID()
	var rows, code string
	done := start(func() { _, code = s.send(taken) })
	s.another(1).AwaitBlocked(id)
	holder.do("COMMIT")
	if done(); code == "" {
		rows, code = s.send("SELECT n FROM @t WHERE id = @1")
	}
	s.do("ROLLBACK")
	return rows != "1" && code != "40001"
}

func TestUpdateOfAParentFreesItsPartitionsOwnKey(t *testing.T) {
	const (
		upsert     = "INSERT INTO @t_seats_1 VALUES (1, 1) ON CONFLICT (seat) DO UPDATE SET day = 1"
		partitions = `CREATE TABLE @t_seats (seat int, day int) PARTITION BY LIST (day); CREATE TABLE @t_seats_2 PARTITION OF @t_seats DEFAULT;
			CREATE TABLE @t_seats_1 PARTITION OF @t_seats (UNIQUE (seat)) FOR VALUES IN (1);`
		heirs = "CREATE TABLE @t_seats (seat int, day int); CREATE TABLE @t_seats_1 (UNIQUE (seat)) INHERITS (@t_seats);"
	)
	for _, c := range [][3]string{
		{partitions, "UPDATE @t_seats SET seat = 3", upsert},
		{partitions, "UPDATE @t_seats SET day = 2", upsert},
		{heirs, "UPDATE @t_seats SET seat = 3", upsert},
		{partitions, "INSERT INTO @t_uses VALUES (1); DELETE FROM @t_uses", "UPDATE @t_seats SET seat = 3"},
	} {
		s := setUp(t, withTurns)
		s.do(c[0] + "CREATE TABLE @t_uses (seat int REFERENCES @t_seats_1 (seat)); INSERT INTO @t_seats_1 VALUES (1, 1)")
		if s.missesHolder(c[1], c[2]) {
			t.Errorf("%s has missed %s", c[2], c[1])
		}
	}
}

// On PostgreSQL's default level, code that runs after its statement's wait sees what the row's holder has committed.
func TestTriggerSeesTheHolderOfItsStatementsRow(t *testing.T) {
	for _, taker := range []string{"INSERT INTO @t_child VALUES (@1)", "UPDATE @t SET n = 1 WHERE id = @1"} {
		for _, begin := range []string{"BEGIN", "BEGIN; SELECT FROM @t WHERE id = @2"} {
			s := setUp(t, withTurns)
			holder := s.another(1)
			s.do(`CREATE TABLE @t_child (id int REFERENCES @t); SELECT create_distributed_table('@t_child', 'id');
				CREATE TABLE @t_sold (id int); SELECT create_distributed_table('@t_sold', 'id');
				CREATE FUNCTION @t_sell() RETURNS trigger LANGUAGE plpgsql AS
					'BEGIN IF NOT EXISTS (SELECT FROM @t_sold WHERE id = new.id) THEN INSERT INTO @t_sold VALUES (new.id); END IF; RETURN NULL; END';
				CREATE TRIGGER sell AFTER INSERT ON @t_child FOR EACH ROW EXECUTE FUNCTION @t_sell();
				CREATE TRIGGER sell AFTER UPDATE ON @t FOR EACH ROW EXECUTE FUNCTION @t_sell()`)
			holder.do("BEGIN; SELECT FROM @t WHERE id = @1 FOR UPDATE; INSERT INTO @t_sold VALUES (@1)")
			s.do(begin)
			id := s.ID()
			var code string
			taken := start(func() { _, code = s.send(taker) })
			s.another(1).AwaitBlocked(id)
			holder.do("COMMIT")
			taken()
			s.do("COMMIT")
			if sold := s.int("SELECT count(*) FROM @t_sold"); sold != 1 || code != "" && code != "40001" {
				t.Errorf("%s; %s: %q, and %d are sold", begin, taker, code, sold)
			}
		}
	}
}

func TestTriggerThatReadsNothingTakesOverNothing(t *testing.T) {
	for _, body := range []string{"new.n = 9", "INSERT INTO @t_log VALUES (new.id)"} {
		s := setUp(t, withTurns)
		s.do(`CREATE TABLE @t_rows (id int PRIMARY KEY, n int); CREATE TABLE @t_log (id int); INSERT INTO @t_rows SELECT generate_series(1, 3), 0;
			CREATE FUNCTION @t_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ` + body + `; RETURN new; END';
			CREATE TRIGGER note BEFORE UPDATE ON @t_rows FOR EACH ROW EXECUTE FUNCTION @t_note()`)
		s.do("BEGIN; SELECT count(*) FROM @t_rows")
		s.another(1).do("BEGIN; SELECT FROM @t_rows WHERE id = 2 FOR UPDATE; UPDATE @t_rows SET n = 1 WHERE id = 2; COMMIT")
		s.do("UPDATE @t_rows SET n = 1 WHERE id IN (1, 3)")
		s.do("COMMIT")
	}
}

func TestReadingFunctionSeesTheHolderOfItsStatementsRow(t *testing.T) {
	s := setUp(t, withTurns)
	holder := s.another(1)
	s.do(`CREATE TABLE @t_sold (id int); SELECT create_distributed_table('@t_sold', 'id');
		CREATE FUNCTION @t_count(k int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM @t_sold WHERE id = k'`)
	const count = "WITH l AS (SELECT id FROM @t WHERE id = @1 FOR UPDATE) SELECT @t_count(id) FROM l"
	holder.do("BEGIN;" + count + "; INSERT INTO @t_sold VALUES (@1)")
	s.do("BEGIN; SELECT FROM @t WHERE id = @2")
	id := s.ID()
	counted := start(func() { s.wantOrRestart(count, "1") })
	s.another(1).AwaitBlocked(id)
	holder.do("COMMIT")
	counted()
}

func TestUpsertInAFunctionTakesOverNothingFromOtherUpserts(t *testing.T) {
	s := setUp(t, withTurns)
	s.do(`CREATE TABLE @t_counts (id int PRIMARY KEY, n int); CREATE FUNCTION @t_count(k int) RETURNS void LANGUAGE sql
		AS 'INSERT INTO @t_counts VALUES (k, 1) ON CONFLICT (id) DO UPDATE SET n = @t_counts.n + 1'`)
	s.want("BEGIN; SELECT count(*) FROM @t_counts", "0", "")
	s.another(1).do("SELECT @t_count(1); UPDATE @t_counts SET n = 5")
	s.do("SELECT @t_count(2)")
	s.want("SELECT count(*) FROM @t_counts", "1", "")
}

func TestUpsertOfAParentTakesOverNothingFromItsChildren(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("CREATE TABLE @t_child (id int REFERENCES @t); SELECT create_distributed_table('@t_child', 'id')")
	s.want("BEGIN; SELECT count(*) FROM @t_child", "0", "")
	s.another(1).do("INSERT INTO @t_child VALUES (@1)")
	s.do("INSERT INTO @t VALUES (@1, 0) ON CONFLICT (id) DO UPDATE SET n = 1")
	s.want("SELECT count(*) FROM @t_child", "0", "")
}

func TestUpdateThatKeepsItsKeyBesideAChild(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("CREATE UNIQUE INDEX ON @t (id, n); CREATE TABLE @t_child (id int REFERENCES @t); SELECT create_distributed_table('@t_child', 'id')")
	s.want("BEGIN; SELECT count(*) FROM @t_child", "0", "")
	s.another(1).do("INSERT INTO @t_child VALUES (@1)")
	s.do("UPDATE @t SET n = 0 WHERE id = @1")
	s.want("SELECT count(*) FROM @t_child", "0", "")
}

func TestUpsertInDynamicSQLBehindADelete(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1})
	s, holder, watcher := c.Session(t, 0), c.Session(t, 0), c.Session(t, 0)
	s.Run("%s", `CREATE TABLE holds (id int PRIMARY KEY); CREATE TABLE sold (id int); INSERT INTO holds VALUES (1);
		CREATE FUNCTION run(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END';
		CREATE FUNCTION hold(name text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE format('INSERT INTO %I VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 1', name); END$$;
		CREATE FUNCTION free(name text) RETURNS void LANGUAGE plpgsql AS $$DECLARE sql text := 'delete from ' || name; BEGIN EXECUTE sql; END$$`)
	misses := func(remove, upsert string) bool {
		s.Run("DELETE FROM sold; INSERT INTO holds VALUES (1) ON CONFLICT DO NOTHING")
		holder.Run("BEGIN; %s; INSERT INTO sold VALUES (1)", remove)
		s.Run("BEGIN; SELECT FROM sold")
		id := s.ID()
		taken := s.Start("%s", upsert)
		watcher.AwaitBlocked(id)
		holder.Run("COMMIT")
		_, err := taken()
		if err != nil && testcluster.SQLState(err) != "40001" {
			t.Fatal(err)
		}
		sold, _ := s.Try("SELECT count(*) FROM sold")
		s.Run("ROLLBACK")
		return err == nil && sold == "0"
	}
	const remove, upsert = "DELETE FROM holds", "INSERT INTO holds VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 1"
	run := func(sql string) string { return "SELECT run('" + sql + "')" }
	for _, pair := range [][2]string{
		{remove, "SELECT hold('holds')"}, {"SELECT free('holds')", upsert}, {"SELECT free('holds')", "SELECT hold('holds')"},
		{remove, run(upsert)}, {run(remove), upsert},
	} {
		if misses(pair[0], pair[1]) {
			t.Errorf("%s has missed the commit of %s", pair[1], pair[0])
		}
	}
}
