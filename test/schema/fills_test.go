package schema_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/test/testcluster"
)

// built returns a statement for a block whose text neither the gateway nor a shard reads before it runs.
func built(statement string) string { return executed(statement + ";;") }

func executed(statement string) string {
	return "EXECUTE 'ALTER TABLE ' || " + sqltext.Literal(statement[len("ALTER TABLE "):])
}

func TestIndexesAndChecksSeeTheTimeThatOldRowsKeep(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		const column, unique = "ALTER TABLE d ADD at timestamptz NOT NULL DEFAULT CURRENT_TIMESTAMP", ", ADD UNIQUE (k, at)"
		s.RunEach("ALTER TABLE d DROP CONSTRAINT d_pkey", "SET enable_seqscan = off")
		for _, migration := range []string{
			form(column, "CREATE UNIQUE INDEX ON d (at, k)"), form(column + unique),
			inBlock(built(column), "CREATE UNIQUE INDEX ON d (at, k)"), inBlock(built(column + unique)),
		} {
			s.RunEach("BEGIN", migration, "INSERT INTO d SELECT generate_series(1, 30) ON CONFLICT DO NOTHING")
			s.Want("30|30", "SELECT count(*), (SELECT count(*) FROM d WHERE at = now()) FROM d")
			s.Run("ROLLBACK")
		}
		const later = column + " CHECK (at > now())"
		s.Fails("23514", form(later), inBlock(built(later)))
	})
}

func TestOldRowsGetOneArrayOfTimes(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		const columns = `ALTER TABLE d ADD one timestamptz[] DEFAULT ARRAY[CURRENT_TIMESTAMP], ADD odd text DEFAULT '{"\,' || CURRENT_TIMESTAMP,
			ADD empty date[] DEFAULT CASE WHEN CURRENT_DATE < '2020-01-01' THEN '{epoch}'::date[] ELSE '{}' END,
			ADD absent timestamptz DEFAULT nullif(CURRENT_TIMESTAMP, transaction_timestamp())`
		for _, migration := range []string{form(columns), inBlock(built(columns))} {
			s.RunEach("BEGIN", migration)
			s.Want("30", `SELECT count(*) FROM d WHERE one = ARRAY[now()] AND odd = '{"\,' || now() AND empty = '{}' AND absent IS NULL`)
			s.Run("ROLLBACK")
		}
	})
}

func TestAReferenceTablesOldRowsNeedNotPassItsChecksAgain(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		s.RunEach("ALTER TABLE r ADD CHECK (id > 1) NOT VALID", "REVOKE ALL ON r FROM CURRENT_USER",
			form("ALTER TABLE r ADD at timestamptz DEFAULT now()", "ALTER TABLE r ADD tags text[] DEFAULT ARRAY[]::text[]"),
			form("ALTER TABLE r ADD u uuid DEFAULT gen_random_uuid()"), form("ALTER TABLE r ALTER id TYPE bigint"))
		s.Fails("42501", "DELETE FROM r")
		s.Run("GRANT ALL ON r TO CURRENT_USER")
		s.Fails("23514", "INSERT INTO r VALUES (0)")
		s.Want("30|1", "SELECT count(*), count(DISTINCT (at, tags, u)) FROM d, r")
	})
}

func TestValidatingAKeyToPartitionsComputesNoValue(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		s.RunEach("CREATE TABLE whole (k int PRIMARY KEY) PARTITION BY RANGE (k)", "CREATE TABLE part PARTITION OF whole DEFAULT",
			"SELECT create_distributed_table('whole', 'k')", "INSERT INTO whole TABLE d",
			"ALTER TABLE d ADD CONSTRAINT fk FOREIGN KEY (k) REFERENCES whole NOT VALID", form("ALTER TABLE d ADD note text, VALIDATE CONSTRAINT fk"))
		s.Want("t", "SELECT convalidated FROM pg_constraint WHERE conrelid = 'd'::regclass AND conname = 'fk'")
	})
}

func TestRowsAfterTheSnapshotGetTheSameTime(t *testing.T) {
	s, w := begin(t), open(t, 1)
	s.RunEach("CREATE TABLE history (n int)", "CREATE TABLE d (k int)", "SELECT create_distributed_table('d', 'k')", "BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE history")
	w.RunEach("INSERT INTO d SELECT generate_series(1, 30)")
	s.RunEach(inBlock(built("ALTER TABLE d ADD at timestamptz DEFAULT CURRENT_TIMESTAMP"), "CREATE INDEX ON d (at)"), "COMMIT")
	s.Want("30|1", "SELECT count(*), count(DISTINCT at) FROM d")
}

func TestOldRowsGetTheTransactionsTime(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		s.RunEach("CREATE TABLE plain AS SELECT 1 k", "CREATE SEQUENCE numbers", "CREATE DOMAIN born timestamptz DEFAULT CURRENT_TIMESTAMP", "BEGIN")
		for _, table := range []string{"d", "r", "plain"} {
			alter := "ALTER TABLE " + table
			s.RunEach(form(alter+` ADD a timestamptz DEFAULT CURRENT_TIMESTAMP CHECK (a >= CURRENT_TIMESTAMP), ADD b timestamp(3) DEFAULT LOCALTIMESTAMP(3),
					ADD c text DEFAULT CURRENT_TIMESTAMP || '/' || gen_random_uuid(), ADD e text DEFAULT CURRENT_TIMESTAMP || '/' || nextval('numbers'), ADD f born, ADD g int`,
				alter+" ALTER g TYPE timetz USING CURRENT_TIME"))
			s.Want("t", `SELECT bool_and(a = now() AND b = LOCALTIMESTAMP(3) AND c ^@ (now() || '/') AND e ^@ (now() || '/') AND f = now() AND g = CURRENT_TIME)
				FROM `+table)
			s.Want("CURRENT_TIMESTAMP; LOCALTIMESTAMP(3)", "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = '%s'::regclass ORDER BY adnum LIMIT 2", table)
			s.Want("CHECK ((a >= (CURRENT_TIMESTAMP)::timestamp with time zone))", "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = '%s'::regclass AND contype = 'c'", table)
		}
		s.Run("COMMIT")
		s.Want("0", "SELECT count(*) FROM pg_depend JOIN pg_proc p ON p.oid = refobjid AND refclassid = p.tableoid WHERE proname ^@ 'clock '")
		s.refuses(inBlock(built("ALTER TABLE d ADD i text DEFAULT CURRENT_TIMESTAMP || '/' || gen_random_uuid()")),
			inBlock(built("ALTER TABLE d ALTER g TYPE timetz USING CURRENT_TIME")))
	})
}

func TestABuiltCommandFillsAPlainTableWithTheTransactionsTime(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		const columns = ` ADD a timestamptz DEFAULT current_timestamp, ADD "current_date" text DEFAULT 'it''s current_date' CHECK ("current_date" !~ '\d$'), /* it's */ -- it's a note
			ADD b timestamp DEFAULT LOCALTIMESTAMP (3), ADD c text DEFAULT CURRENT_TIMESTAMP || '/' || gen_random_uuid()`
		const bodies = "SELECT string_agg(prosrc, '' ORDER BY proname) FROM pg_proc WHERE pronamespace = current_schema::text::regnamespace"
		s.RunEach("CREATE TABLE plain AS SELECT 1 k", `CREATE FUNCTION add_columns(target text, what text) RETURNS void LANGUAGE plpgsql AS $$
			BEGIN IF true THEN EXECUTE format('ALTER TABLE %I %s;', target, what) USING 1; END IF; END $$`)
		for _, table := range []string{"d", "r", "plain"} {
			s.RunEach("CREATE PROCEDURE add_to_" + table + "() LANGUAGE plpgsql AS $$ BEGIN ALTER TABLE " + table + columns + "; END $$")
			written, call := s.Run(bodies), "add_columns('"+table+"', "+sqltext.Literal(columns)+")"
			for _, migration := range []string{inBlock(executed("ALTER TABLE " + table + columns)), "SELECT " + call, inBlock("PERFORM " + call), form("CALL add_to_" + table + "()")} {
				s.RunEach("BEGIN", migration)
				s.Want("t", `SELECT bool_and(a = now() AND "current_date" = 'it''s current_date' AND b = LOCALTIMESTAMP(3) AND c ^@ (now() || '/')) FROM `+table)
				s.Want("CURRENT_TIMESTAMP", "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = '%s'::regclass ORDER BY adnum LIMIT 1", table)
				s.Want(written, bodies)
				s.Run("ROLLBACK")
			}
		}
		s.refuses(inBlock(built("ALTER TABLE plain"+columns)), inBlock(built("ALTER TABLE r"+columns)))
		s.Run("DROP ROUTINE add_columns, add_to_d, add_to_r, add_to_plain")
	})
}

func TestOldRowsAreNumberedWithoutGaps(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		s.RunEach("ALTER TABLE d ADD CHECK (k > 20) NOT VALID", "CREATE SEQUENCE a MAXVALUE 30", "CREATE SEQUENCE b INCREMENT -2", "CREATE SEQUENCE ring MAXVALUE 10 CYCLE",
			"CREATE SEQUENCE replaced", "SELECT setval('replaced', 100)", form(
				"ALTER TABLE d ADD n serial CHECK (n <= 30), ADD i int GENERATED ALWAYS AS IDENTITY (START 11), ADD pair bigint[] DEFAULT ARRAY[nextval('a'), nextval('b')]",
				"ALTER TABLE d ADD turn int DEFAULT nextval('ring'), ADD late int DEFAULT nextval('replaced'), ALTER late SET DEFAULT 0",
				"ALTER TABLE d ADD twice int GENERATED ALWAYS AS (2 * n) STORED", "ALTER TABLE d ALTER twice DROP EXPRESSION"))
		s.Want("30|1|30", `SELECT count(DISTINCT n), min(n), max(n) FROM d
			WHERE i = n + 10 AND pair = ARRAY[n, 1 - 2 * n]::bigint[] AND turn = 1 + (n - 1) % 10 AND late = n + 100 AND twice = 2 * n`)
		s.Want("31|41|-61|1|131", "SELECT nextval('d_n_seq'), nextval('d_i_seq'), nextval('b'), nextval('ring'), nextval('replaced')")
		s.Fails("2200H", form("CREATE SEQUENCE short MAXVALUE 29", "ALTER TABLE d ADD s int DEFAULT nextval('short')"))
		s.RunEach("CREATE SEQUENCE hidden", "CREATE FUNCTION draw() RETURNS bigint LANGUAGE sql RETURN nextval('hidden')")
		s.refuses(form("ALTER TABLE d ADD s text DEFAULT nextval('b') || '-' || draw()"))

		// Afterwards the shards' copies give dummies again.
		s.Run("ALTER TABLE d DROP pair, DROP CONSTRAINT d_n_check, DROP CONSTRAINT d_k_check")
		for k := 32; k < 40; k++ {
			s.Want(fmt.Sprintf("%d|%d", k, k+10), "INSERT INTO d (k) VALUES (%d) RETURNING n, i", k)
		}
	})
}

func TestPartitionsAndTablesShareASeries(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		s.RunEach("CREATE TABLE whole (k int) PARTITION BY RANGE (k)", "CREATE TABLE low PARTITION OF whole FOR VALUES FROM (0) TO (15)", "CREATE TABLE high PARTITION OF whole DEFAULT",
			"SELECT create_distributed_table('whole', 'k')", "INSERT INTO whole TABLE d", "INSERT INTO history VALUES (1)",
			form("ALTER TABLE whole ADD n serial", "ALTER SEQUENCE whole_n_seq RENAME TO shared", "ALTER TABLE d ADD n int DEFAULT nextval('shared')",
				"ALTER TABLE history ADD m int DEFAULT nextval('shared')"))
		s.Want("61|61", "SELECT count(DISTINCT n), max(n) FROM (SELECT n FROM whole UNION ALL SELECT n FROM d UNION ALL SELECT m FROM history) numbers")
		s.Want("62", "SELECT nextval('shared')")
	})
}

func TestABlockSetsASequenceAfterItsOldRowsAreNumbered(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE d AS SELECT generate_series(1, 30) k", "SELECT create_distributed_table('d', 'k')")
	const serial = "ALTER TABLE d ADD n serial"
	for _, migration := range []string{
		inBlock(serial, "ALTER SEQUENCE d_n_seq RESTART WITH 10000"), inBlock(serial, "PERFORM setval('d_n_seq', 9999)"),
		inBlock("ALTER TABLE d ADD n int GENERATED ALWAYS AS IDENTITY", "ALTER TABLE d ALTER n RESTART WITH 10000"),
		inBlock(serial, "ALTER SEQUENCE d_n_seq RESTART WITH 9970", "ALTER TABLE d ADD m int DEFAULT nextval('d_n_seq')", "ALTER TABLE d ALTER m DROP DEFAULT"),
	} {
		s.Run(migration)
		s.Want("30|30", "SELECT count(DISTINCT n), max(n) FROM d")
		s.Want("10000", "INSERT INTO d VALUES (0) RETURNING n")
		s.RunEach("DELETE FROM d WHERE k = 0", "ALTER TABLE d DROP n")
	}
	s.refuses(inBlock(serial, "PERFORM nextval('d_n_seq'), setval('d_n_seq', 9999)"), inBlock(serial, "PERFORM setval('d_n_seq', 25)"))
}

// Shard 0 runs the whole block before the others have numbered their rows.
func TestABlockLearnsNothingFromHalfASeries(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE d AS SELECT generate_series(1, 30) k", "SELECT create_distributed_table('d', 'k')", "CREATE TABLE history (n bigint)")
	const serial, draw = "ALTER TABLE d ADD n serial", "INSERT INTO history VALUES (nextval('d_n_seq'))"
	for _, migration := range []string{
		inBlock(serial, "INSERT INTO history SELECT last_value FROM d_n_seq"), inBlock(serial, "ALTER SEQUENCE d_n_seq RESTART WITH 25"),
		inBlock(serial, draw, "EXECUTE format('ALTER SEQUENCE d_n_seq RESTART WITH %s', (SELECT n + 1 FROM history))"),
		inBlock(serial, draw, "DROP SEQUENCE d_n_seq CASCADE", "EXECUTE format('ALTER TABLE d ALTER n ADD GENERATED ALWAYS AS IDENTITY (START %s)', (SELECT n + 1 FROM history))"),
	} {
		s.Run("BEGIN")
		s.refuses(migration)
		s.Run("ROLLBACK")
	}
	s.Run(inBlock(serial, draw, "ALTER SEQUENCE d_n_seq AS bigint", draw))
	s.Want("32|32", "SELECT count(DISTINCT n), max(n) FROM (SELECT n FROM d UNION ALL TABLE history) numbers")
}

func TestNoBystanderDrawsFromALentCopy(t *testing.T) {
	s, bystander := begin(t), onShard(t, cluster, 1)
	s.RunEach("CREATE SEQUENCE numbers", "CREATE TABLE d AS SELECT generate_series(1, 30) k", "CREATE TABLE lent_events (k int, n bigint DEFAULT nextval('numbers'))",
		"SELECT create_distributed_table('d', 'k'), create_distributed_table('lent_events', 'k')", "BEGIN",
		"CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO lent_events (k) VALUES (NEW.k); RETURN NEW; END $$",
		"CREATE TRIGGER log AFTER UPDATE ON d FOR EACH ROW EXECUTE FUNCTION log()", "ALTER TABLE d ADD n bigint DEFAULT nextval('numbers')", "UPDATE d SET n = n")
	_, err := bystander.Try("SET lock_timeout = '10ms'; SELECT sluice.backend_nextval('" + schemaOf(t) + ".numbers')")
	testcluster.WantError(t, err, "55P03")
	s.Want("60", "SELECT count(DISTINCT n) FROM (SELECT n FROM d UNION ALL SELECT n FROM lent_events) numbers")
	s.Run("ROLLBACK")
}

func TestASequenceThatNumberedAColumnGoesOnInTheTransaction(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		s.RunEach("CREATE SEQUENCE shared", "CREATE TABLE e (k int, n int DEFAULT nextval('shared'))", "SELECT create_distributed_table('e', 'k')",
			"CREATE MATERIALIZED VIEW m AS SELECT 1 one", "BEGIN", "SAVEPOINT undone", form("ALTER TABLE d ADD n int DEFAULT nextval('shared')"), "ROLLBACK TO undone",
			form("ALTER MATERIALIZED VIEW m SET ACCESS METHOD sluice_moving", "ALTER TABLE d ADD n int DEFAULT nextval('shared')"))
		for k := 31; k <= 35; k++ {
			s.Run("INSERT INTO d VALUES (%d); INSERT INTO e VALUES (%[1]d)", k)
		}
		s.RunEach("DROP MATERIALIZED VIEW m", "COMMIT", "INSERT INTO e SELECT generate_series(1, 10)")
		s.Want("50", "SELECT count(DISTINCT n) FROM (SELECT n FROM d UNION ALL SELECT n FROM e) numbers")
	})
}

func TestNoColumnKeepsWhatItComputedFromAShardsClock(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE d AS SELECT generate_series(1, 30) k, NULL::timestamp v", "SELECT create_distributed_table('d', 'k')")
	add, derive := built("ALTER TABLE d ADD at timestamp DEFAULT LOCALTIMESTAMP"), "ALTER TABLE d ADD twin timestamp GENERATED ALWAYS AS (at) STORED"
	s.RunEach("BEGIN", inBlock(add, derive, "ALTER TABLE d ADD n int GENERATED ALWAYS AS (k) STORED", "ALTER TABLE d ALTER n DROP EXPRESSION"))
	s.Want("30", "SELECT count(*) FROM d WHERE twin = LOCALTIMESTAMP")
	s.Run("ROLLBACK")
	for _, use := range []string{"ALTER TABLE d ALTER twin DROP EXPRESSION", "ALTER TABLE d ALTER v TYPE timestamp USING twin"} {
		s.Run("BEGIN")
		s.refuses(inBlock(add, derive, use))
		s.Run("ROLLBACK")
	}
}

func TestACheckBesideANewColumnMergesWithAPartitions(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE t (k int, d date, said text) PARTITION BY RANGE (k)", "CREATE TABLE t1 PARTITION OF t DEFAULT", "SELECT create_distributed_table('t', 'k')")
	for _, condition := range []string{"d <= CURRENT_DATE", "said::date <= LOCALTIMESTAMP(2)"} {
		past := "ADD CONSTRAINT past CHECK (" + condition + ")"
		for _, value := range []string{"'2020-01-01'", "CURRENT_DATE"} {
			s.RunEach("BEGIN", "ALTER TABLE t1 "+past, "ALTER TABLE t ADD seen date DEFAULT "+value+", "+past)
			s.Want("2|1", "SELECT count(*), count(DISTINCT pg_get_constraintdef(oid)) FROM pg_constraint WHERE conrelid IN ('t'::regclass, 't1'::regclass)")
			s.Run("ROLLBACK")
		}
	}
}

func TestANewColumnWithTheTransactionsIDBesideNextval(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		const add = "ALTER TABLE d ADD a text DEFAULT txid_current() || '-' || nextval('q')"
		s.Run("CREATE SEQUENCE q")
		s.refuses(form("ALTER TABLE d ADD a text DEFAULT txid_current()"), form(add), form(add+", ALTER a SET DEFAULT NULL"),
			form("ALTER TABLE d ADD a text DEFAULT nextval('q') || pg_current_xact_id()::text"))
		s.RunEach(form("ALTER TABLE d ADD a text DEFAULT to_char(now(), 'YY-') || lpad(nextval('q')::text, 6, '0')"), form(strings.Replace(add, " d ", " r ", 1)))
		s.Want("30|1", "SELECT count(DISTINCT d.a), count(DISTINCT r.a) FROM d, r")
	})
}

func TestABlockStartsNoOtherSequenceFromHalfASeries(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE d AS SELECT generate_series(1, 30) k", "SELECT create_distributed_table('d', 'k')", "CREATE TABLE history (n bigint)", "CREATE SEQUENCE other",
		"CREATE FUNCTION move_on(n bigint) RETURNS bigint LANGUAGE sql AS $$SELECT setval('other', n)$$")
	const serial = "ALTER TABLE d ADD n serial"
	s.refuses(inBlock(serial, "PERFORM setval('other', nextval('d_n_seq'))"), inBlock(serial, "PERFORM move_on(nextval('d_n_seq'))"),
		inBlock(serial, "EXECUTE 'ALTER SEQUENCE other RESTART ' || nextval('d_n_seq')"),
		inBlock(serial, "EXECUTE format('CREATE TABLE later (n int GENERATED ALWAYS AS IDENTITY (START WITH %s))', nextval('d_n_seq'))"))
	s.RunEach("BEGIN", inBlock(serial, "PERFORM setval('other', 7)"), "ROLLBACK",
		inBlock(serial, "INSERT INTO history VALUES (nextval('d_n_seq'))", "ALTER SEQUENCE other RESTART 5"))
	s.Want("31|5", "SELECT count(DISTINCT n), nextval('other') FROM (SELECT n FROM d UNION ALL TABLE history) numbers")
}

func TestACommandAfterACommentOrAnEscapeGetsTheTransactionsTime(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE plain AS SELECT 1 k", "CREATE TABLE t (k int)", "SELECT create_distributed_table('t', 'k')")
	for _, body := range []string{
		"BEGIN EXECUTE '-- it''s a note\n ALTER TABLE plain ADD at timestamptz DEFAULT CURRENT_TIMESTAMP'; END",
		`BEGIN EXECUTE E'\nALTER TABLE plain ADD at timestamptz DEFAULT CURRENT_TIMESTAMP'; END`,
	} {
		s.RunEach("BEGIN", "DO $$ "+body+" $$")
		s.Want("t", "SELECT at = now() FROM plain")
		s.Run("ROLLBACK")
	}
}
