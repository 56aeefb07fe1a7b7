package schema_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func inBlock(statements ...string) string {
	return "DO $block$ BEGIN " + strings.Join(statements, "; ") + "; END $block$"
}

// eachForm runs a test with migrations sent as they are, in a block that all shards run, and in one that shard 0 relays.
func eachForm(t *testing.T, test func(s session, form func(...string) string)) {
	for name, form := range map[string]func(...string) string{
		"plain": func(statements ...string) string { return strings.Join(statements, "; ") },
		"block": inBlock,
		"relay": func(statements ...string) string {
			return inBlock(append([]string{"PERFORM FROM history"}, statements...)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.RunEach("CREATE TABLE history (n int)", "CREATE TABLE d (k int PRIMARY KEY)", "CREATE TABLE r (id int PRIMARY KEY)",
				"SELECT create_distributed_table('d', 'k'), create_reference_table('r')",
				"INSERT INTO d SELECT generate_series(1, 30)", "INSERT INTO r VALUES (1)")
			test(s, form)
		})
	}
}

func TestARenameChangesNoRow(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		s.RunEach("CREATE TABLE renamed (id serial, at timestamptz DEFAULT CURRENT_TIMESTAMP, n int)", "SELECT create_distributed_table('renamed', 'id')",
			"INSERT INTO renamed (at, n) SELECT 'epoch', g FROM generate_series(1, 30) g",
			"ALTER TABLE d ADD day date DEFAULT '2001-01-01'", "ALTER TABLE d ALTER day SET DEFAULT CURRENT_DATE",
			form("ALTER TABLE renamed RENAME id TO key", "ALTER TABLE renamed RENAME at TO made", "ALTER TABLE renamed ALTER n TYPE bigint", "ALTER TABLE d RENAME day TO since"))
		s.Want("30", "SELECT count(*) FROM renamed WHERE key = n AND made = 'epoch'")
		s.Want("30", "SELECT count(*) FROM d WHERE since = '2001-01-01'")
	})
}

func TestOldRowsGetTheDefaultThatAColumnWasAddedWith(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		s.RunEach("CREATE SEQUENCE numbers", form(
			"ALTER TABLE d ADD a date DEFAULT '2000-01-01', ALTER a SET DEFAULT CURRENT_DATE",
			"ALTER TABLE d ADD b text DEFAULT 'none', ALTER b SET DEFAULT gen_random_uuid()",
			"ALTER TABLE d ADD c int, ALTER c SET DEFAULT nextval('numbers')",
			"ALTER TABLE d ADD e timestamptz DEFAULT CURRENT_TIMESTAMP, ALTER e SET DEFAULT NULL",
			"ALTER TABLE d ADD f serial, ALTER f SET DEFAULT 0",
			"ALTER TABLE d ADD g int DEFAULT nextval('numbers')", "ALTER TABLE d ALTER g DROP DEFAULT", "ALTER TABLE d RENAME g TO h",
			"ALTER TABLE d ADD i int GENERATED ALWAYS AS IDENTITY", "ALTER TABLE d ALTER i TYPE bigint", "ALTER SEQUENCE d_i_seq RENAME TO other",
			"ALTER TABLE r ADD u text DEFAULT gen_random_uuid(), ALTER u SET DEFAULT ''"))
		s.Want("2000-01-01|none|0|1|30|30|30",
			"SELECT a, b, count(c), count(DISTINCT e), count(DISTINCT f), count(DISTINCT h), count(DISTINCT i) FROM d GROUP BY a, b")
		s.Want("1", "SELECT count(DISTINCT u) FROM d, r")
	})
}

func TestAColumnThatReplacesAnotherIsNew(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		s.RunEach("ALTER TABLE d ADD id uuid, ADD at timestamptz DEFAULT CURRENT_TIMESTAMP",
			form("ALTER TABLE d DROP id", "ALTER TABLE d ADD id bigserial"),
			form("ALTER TABLE d DROP at", "ALTER TABLE d ADD at timestamptz DEFAULT CURRENT_TIMESTAMP"))
		s.Want("30|1", "SELECT count(DISTINCT id), count(DISTINCT at) FROM d")
	})
}

func TestShardsComputeNoValueFromRowsThatTheyLack(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		const latest = "CREATE FUNCTION %s(int) RETURNS int LANGUAGE sql STABLE AS 'SELECT max(n) FROM history'"
		s.RunEach("INSERT INTO history VALUES (7)", "ALTER TABLE d ADD v int DEFAULT 1", fmt.Sprintf(latest, "latest"),
			form("ALTER TABLE r ADD v int DEFAULT latest(0)"))
		s.Want("30", "SELECT count(*) FROM d, r WHERE r.v = 7")
		s.refuses(form("ALTER TABLE d ALTER v TYPE int USING latest(v)"),
			form(fmt.Sprintf(latest, "brief"), "ALTER TABLE d ALTER v TYPE int USING brief(v)", "DROP FUNCTION brief"),
			form("CREATE SEQUENCE s", "CREATE FUNCTION brief() RETURNS int RETURN nextval('s')", "ALTER TABLE d ALTER v TYPE int USING brief()", "DROP FUNCTION brief"),
			form("ALTER TABLE d ADD w int DEFAULT latest(0), ALTER w SET DEFAULT 0"))
		s.RunEach(form("CREATE FUNCTION twice(int) RETURNS int RETURN 2 * $1", "ALTER TABLE d ALTER v TYPE int USING twice(v)", "DROP FUNCTION twice"))
		s.Want("60", "SELECT sum(v) FROM d")
	})
}

func TestABlockComputesNothingFromNumbersThatAreNotFinal(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE d (k int, v int)", "SELECT create_distributed_table('d', 'k')")
	numbered := inBlock("ALTER TABLE d ADD id serial", "ALTER TABLE d ALTER v TYPE int USING id", "ALTER TABLE d DROP id")
	dated := inBlock(built("ALTER TABLE d ADD at timestamptz DEFAULT CURRENT_TIMESTAMP"), "ALTER TABLE d ALTER v TYPE int USING extract(microsecond FROM at)", "ALTER TABLE d DROP at")
	s.RunEach(numbered, dated, "INSERT INTO d SELECT generate_series(1, 30)", numbered)
	s.Want("30|30", "SELECT count(DISTINCT v), max(v) FROM d")
	s.refuses(dated)
}

func TestDDLRunsUnderTheSettingsOfItsCode(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		s.RunEach("ALTER TABLE d ADD at timestamp DEFAULT '2020-01-01 12:00'", form(
			"SET LOCAL TimeZone = 'America/New_York'", "SET LOCAL DateStyle = 'ISO, DMY'", "SET LOCAL shop.name = 'first'",
			"ALTER TABLE d ALTER at TYPE timestamptz", "ALTER TABLE d ADD day date DEFAULT '01/02/2020', ADD shop text DEFAULT current_setting('shop.name')"),
			"SET TimeZone = UTC")
		s.Want("2020-01-01 17:00:00+00|2020-02-01|first", "SELECT DISTINCT at, day, shop FROM d")
	})
}

func TestABlockUsesNoSpreadRowsUnderAnyName(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE d AS SELECT generate_series(1, 30) k", "CREATE TABLE r AS SELECT 1 id", "CREATE TABLE copy (k int)", "CREATE INDEX ON d (k)",
		"SELECT create_distributed_table('d', 'k'), create_reference_table('r')")
	aside := func(table, use string) string {
		return inBlock("PERFORM FROM copy", "ALTER TABLE "+table+" RENAME TO old", use, "ALTER TABLE old RENAME TO "+table)
	}
	behind := func(use string) string { return inBlock("EXECUTE 'CREATE TABLE ' || 'x (k int); " + use + "'") }
	s.refuses(aside("d", "INSERT INTO copy TABLE old"), aside("d", "INSERT INTO old VALUES (0)"), aside("d", "TRUNCATE old"),
		aside("d", "SET LOCAL enable_seqscan = off; INSERT INTO copy SELECT k FROM old WHERE k = 2"),
		aside("d", "BEGIN PERFORM 1 / (count(*) - count(*)) FROM old; EXCEPTION WHEN OTHERS THEN END"),
		aside("r", "DELETE FROM old"), aside("r", "TRUNCATE old"),
		behind("INSERT INTO x TABLE d"), behind("INSERT INTO x VALUES (1)"), behind("DELETE FROM d"))
	s.RunEach(aside("r", "INSERT INTO copy TABLE old"), behind("CREATE INDEX ON x (k); ALTER TABLE d ADD id serial"), inBlock("REINDEX TABLE d", "CLUSTER d USING d_k_idx"),
		// What commands read does not count, even if they are undone.
		inBlock("BEGIN ALTER TABLE d ALTER k SET NOT NULL; CREATE INDEX ON d (id); ALTER TABLE d ADD k int; EXCEPTION WHEN duplicate_column THEN END"))
	s.Want("30|30|30", "SELECT count(DISTINCT k), count(DISTINCT d.id), count(*) FROM d, r")
}

func TestABlockGivesAllShardsOneDefinition(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE d AS SELECT generate_series(1, 30) k", "CREATE TABLE r (id int, u text)",
		"SELECT create_distributed_table('d', 'k'), create_reference_table('r')",
		inBlock("EXECUTE format('ALTER TABLE r ALTER u SET DEFAULT %L', gen_random_uuid())"), "INSERT INTO r (id) VALUES (1)",
		inBlock("EXECUTE format('CREATE FUNCTION secret() RETURNS text RETURN %L', gen_random_uuid())"))
	s.Want("1|1", "SELECT count(DISTINCT u), count(DISTINCT secret() || left('', k)) FROM d, r")
	k := s.Int("SELECT min(k) FROM d WHERE sluice.shard_of(k) = 1")
	s.Run("ALTER TABLE d ADD CONSTRAINT c CHECK (k <> %d) NOT VALID", k)
	s.refuses(inBlock("BEGIN ALTER TABLE d VALIDATE CONSTRAINT c; EXCEPTION WHEN check_violation THEN END"))
	s.Want("f", "SELECT convalidated FROM pg_constraint WHERE conrelid = 'd'::regclass AND conname = 'c'")
}

func TestNoFunctionCanAddToWhatIsRelayed(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE history (n int)", "CREATE TABLE d (k int)", "SELECT create_distributed_table('d', 'k')")
	k := s.Int("SELECT min(k) FROM generate_series(1, 30) k WHERE sluice.shard_of(k) = 1")
	s.Fails("42883", inBlock("CREATE TABLE x ()", "PERFORM FROM history", fmt.Sprintf("PERFORM sluice.note_ddl('INSERT INTO d VALUES (%d)', current_schema::text)", k)))
	s.Fails("42501", inBlock("CREATE TABLE x ()", "PERFORM FROM history", "PERFORM sluice.note_command('ddl_command_start', '', '', '')"))
	s.Want("0", "SELECT count(*) FROM d")
}

func TestRepairsFireNoTriggerAndPassRowSecurity(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE d AS SELECT generate_series(1, 30) k, 0 v", "CREATE TABLE r AS SELECT 1 k, 0 v",
		"CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.v := 1; RETURN NEW; END $$")
	for _, table := range []string{"d", "r"} {
		s.Run(`CREATE TRIGGER touch BEFORE INSERT OR UPDATE ON %s FOR EACH ROW EXECUTE FUNCTION touch(); CREATE POLICY none ON %[1]s USING (false);
			ALTER TABLE %[1]s ENABLE ALWAYS TRIGGER touch, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`, table)
	}
	s.RunEach("SELECT create_distributed_table('d', 'k'), create_reference_table('r')",
		"ALTER TABLE d ADD id serial", "ALTER TABLE d ALTER k TYPE bigint", "ALTER TABLE r ADD id serial")
	s.Want("0|0", "SELECT (SELECT count(*) FROM d), (SELECT count(*) FROM r)")
	s.RunEach("ALTER POLICY none ON d USING (true)", "ALTER POLICY none ON r USING (true)")
	s.Want("30|0", "SELECT count(DISTINCT d.id), sum(d.v + r.v) FROM d, r")
	s.Want("UPDATE 30", "UPDATE d SET id = 0")
	s.Want("30", "SELECT sum(v) FROM d")
}

func TestAKeysNewTypeCoversRowsAfterTheSnapshot(t *testing.T) {
	s, w := begin(t), open(t, 1)
	s.RunEach("CREATE TABLE history (n int)", "CREATE TABLE d (k text)", "SELECT create_distributed_table('d', 'k')",
		"BEGIN", "TABLE history")
	w.RunEach("INSERT INTO d SELECT 'Name' || generate_series(1, 30)")
	s.RunEach("CREATE EXTENSION IF NOT EXISTS citext")
	citext := s.RunEach("SELECT oid::regtype FROM pg_type WHERE typname = 'citext'")
	s.refuses("ALTER TABLE d ALTER k TYPE " + citext)
	s.RunEach("ROLLBACK")
}

func TestDetachNeedsItsForeignKeysChecked(t *testing.T) {
	s := begin(t)
	k := s.Int("SELECT min(k) FROM generate_series(1, 30) k WHERE sluice.shard_of(k) = 1")
	s.Run(`CREATE TABLE d (k int PRIMARY KEY) PARTITION BY RANGE (k); CREATE TABLE part PARTITION OF d DEFAULT; CREATE TABLE child (k int REFERENCES d);
		INSERT INTO d VALUES (%d); INSERT INTO child TABLE d; SELECT create_distributed_table('d', 'k')`, k)
	s.refuses("ALTER TABLE d DETACH PARTITION part", inBlock("ALTER TABLE d DETACH PARTITION part", "DROP TABLE part"))
	s.RunEach(inBlock("ALTER TABLE child DROP CONSTRAINT child_k_fkey", "ALTER TABLE d DETACH PARTITION part"))
}

func TestABlocksRoleStatementsReachAllShards(t *testing.T) {
	admin := begin(t)
	admin.Run(`CREATE ROLE staff; CREATE USER lead PASSWORD 'lead'; CREATE USER leaver PASSWORD 'leaver'; GRANT staff TO lead WITH ADMIN OPTION;
		CREATE TABLE d AS SELECT generate_series(1, 30) k; SELECT create_distributed_table('d', 'k'); GRANT SELECT ON d TO staff;
		GRANT ALL ON SCHEMA %s TO staff, lead, leaver; ALTER ROLE lead SET search_path = %[1]s; ALTER ROLE leaver SET search_path = %[1]s`, schemaOf(t))
	lead, leaver := mustLogin(t, "lead", "lead"), mustLogin(t, "leaver", "leaver")
	each := func(statement string) string {
		return inBlock("EXECUTE format('" + statement + "', (TABLE names))")
	}
	lead.RunEach("CREATE TABLE names AS SELECT 'leaver' name", each("GRANT staff TO %I"))
	leaver.Want("30", "SELECT count(*) FROM d")
	lead.RunEach(each("REVOKE staff FROM %I"))
	for k := 1; k <= 10; k++ {
		leaver.Fails("42501", fmt.Sprintf("SELECT * FROM d WHERE k = %d", k))
	}
	lead.RunEach("CREATE TYPE mine AS (a int)", "ALTER TABLE names OWNER TO staff")
	lead.refuses(inBlock("PERFORM FROM names", "REASSIGN OWNED BY lead TO staff"))
}

func TestAPartitionsBoundTakesTheTransactionsTime(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE visits (k int, at timestamptz) PARTITION BY RANGE (at)", "SELECT create_distributed_table('visits', 'k')", "CREATE TABLE earlier (LIKE visits)",
		"BEGIN", "CREATE TABLE later PARTITION OF visits FOR VALUES FROM (CURRENT_TIMESTAMP) TO (CURRENT_DATE + 2)",
		"ALTER TABLE visits ATTACH PARTITION earlier FOR VALUES FROM (MINVALUE) TO (CURRENT_TIMESTAMP)",
		"INSERT INTO visits SELECT k, now() - back * interval '1 microsecond' FROM generate_series(1, 30) k, generate_series(0, 1) back", "COMMIT")
	s.Want("30|30", "SELECT (SELECT count(*) FROM earlier), (SELECT count(*) FROM later)")
}

func TestAllShardsFillFromOneStateOfAReferenceTable(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		s.RunEach("CREATE TABLE gate (n int)", "SELECT create_reference_table('gate')", "ALTER TABLE d ADD v int",
			"CREATE FUNCTION rate() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM FROM gate; RETURN (SELECT id FROM r); END'")
		t := s.T.(*testing.T)
		writer, obstacle, gate := open(t, 1), onShard(t, cluster, 1), schemaOf(t)+".gate"
		obstacle.Run("BEGIN; LOCK %s", gate)
		altered := s.Start("%s", form("ALTER TABLE d ALTER v TYPE bigint USING rate()"))
		onShard(t, cluster, 1).Await("1", "SELECT count(*) FROM pg_locks WHERE relation = '%s'::regclass AND NOT granted", gate)
		if _, err := writer.Try("SET lock_timeout = '1s'; UPDATE r SET id = 2"); err != nil {
			testcluster.WantError(t, err, "55P03")
		}
		obstacle.Run("ROLLBACK")
		_, err := altered()
		testcluster.Check(t, err)
		s.Want("1", "SELECT count(DISTINCT v) FROM d")
	})
}

func TestRepairsRunATablesCodeAsItsOwner(t *testing.T) {
	s := begin(t)
	s.Run(`CREATE ROLE tenant; GRANT tenant TO CURRENT_USER; GRANT ALL ON SCHEMA %s TO tenant; CREATE SEQUENCE numbers; SET ROLE tenant;
		CREATE FUNCTION witness(v int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
			BEGIN IF current_user <> 'tenant' THEN RAISE 'run as %%', current_user; END IF; RETURN v; END $$;
		CREATE TABLE d (k int, note text, n int GENERATED ALWAYS AS IDENTITY, twice int GENERATED ALWAYS AS (2 * k) STORED); CREATE TABLE r (LIKE d INCLUDING ALL);
		CREATE INDEX ON d (witness(k)) WHERE k > witness(0); CREATE INDEX ON r (witness(k)) WHERE k > witness(0);
		INSERT INTO d SELECT g, E'a\t"b", (\\' FROM generate_series(1, 3000) g; INSERT INTO r VALUES (1); RESET ROLE`, schemaOf(t))
	s.RunEach("SELECT create_distributed_table('d', 'k'), create_reference_table('r')",
		"ALTER TABLE d ADD id serial, ADD other int DEFAULT nextval('numbers')", "ALTER TABLE r ADD u uuid DEFAULT gen_random_uuid()", "SET ROLE tenant")
	s.placed("d", "k", 3000)
	s.Want("3000|3000|1", `SELECT count(DISTINCT id), count(DISTINCT other), count(DISTINCT u) FROM d, r
		WHERE d.note = E'a\t"b", (\\' AND r.note IS NULL AND d.n = d.k AND d.twice = 2 * d.k`)
}

func TestACheckOnTheClockMeetsAnOlderOne(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		s.RunEach("CREATE TABLE dated (k int, d date, said text) PARTITION BY LIST (k)", "CREATE TABLE dated0 PARTITION OF dated DEFAULT",
			"CREATE TABLE elder (d date, said text)", "SELECT create_distributed_table('dated', 'k')")
		for _, condition := range []string{"d <= CURRENT_DATE", "said::date <= LOCALTIMESTAMP(2)"} {
			past := "CONSTRAINT past CHECK (" + condition + ")"
			toPartition, toParent := "ALTER TABLE dated0 ADD "+past, "ALTER TABLE dated ADD "+past
			for _, steps := range [][]string{
				{toPartition, form(toParent)},
				{form(toPartition, toParent)},
				{"ALTER TABLE elder ADD " + past, "CREATE TABLE heir () INHERITS (elder)", form("ALTER TABLE heir ADD " + past)},
				{toPartition, form("ALTER TABLE dated ADD seen date DEFAULT CURRENT_DATE, ADD " + past)},
				{toParent, form("CREATE TABLE dated1 (k int, d date, said text, "+past+")", "ALTER TABLE dated ATTACH PARTITION dated1 FOR VALUES IN (1)")},
				{form(toParent, "CREATE TABLE dated1 (LIKE dated INCLUDING CONSTRAINTS)", "ALTER TABLE dated ATTACH PARTITION dated1 FOR VALUES IN (1)")},
				{toParent, form("CREATE TABLE dated1 PARTITION OF dated (" + past + ") FOR VALUES IN (1)")},
				{"ALTER TABLE elder ADD " + past, form("CREATE TABLE heir (" + past + ") INHERITS (elder)")},
			} {
				s.Run("BEGIN")
				s.RunEach(steps...)
				s.Want("t|1|t", `SELECT count(*) > 1, count(DISTINCT pg_get_constraintdef(oid)), bool_and(conbin::text ~ 'FUNCEXPR [^{]*\(\{SQLVALUEFUNCTION')
					FROM pg_constraint WHERE conname = 'past' AND connamespace = current_schema::regnamespace`)
				s.Run("ROLLBACK")
			}
		}
	})
}

// PostgreSQL gives 23502 for the row on shard 1.
func TestABlockThatTriesACommandAndUndoesIt(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE t (k int, v int)", "SELECT create_distributed_table('t', 'k')", fmt.Sprintf("INSERT INTO t VALUES (%d)", s.keyOn(1)), "CREATE TABLE tried (what text)")
	undone := func(command string) string {
		return "BEGIN " + command + "; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END"
	}
	const strict, note = "ALTER TABLE t ALTER v SET NOT NULL", "INSERT INTO tried VALUES ('would work')"
	s.Fails("23502", inBlock(undone(strict)))
	s.refuses(inBlock(undone(strict), note), inBlock(note, undone(undone(strict)), "ALTER TABLE t ADD w int"))
	s.Run(inBlock("ALTER TABLE t ALTER k SET NOT NULL", undone("ALTER TABLE t ADD w int"), undone("ALTER TABLE tried ALTER what SET NOT NULL"), note))
	s.Want("would work", "TABLE tried")
}
