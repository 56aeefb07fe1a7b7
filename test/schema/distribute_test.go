package schema_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

func TestDistributeKeepsEveryValue(t *testing.T) {
	s := begin(t)
	s.RunEach(`CREATE TABLE t (dropped int, k int PRIMARY KEY, f float8, at timestamptz, note text, twice int GENERATED ALWAYS AS (k * 2) STORED, n int GENERATED ALWAYS AS IDENTITY)`,
		"ALTER TABLE t DROP dropped", `INSERT INTO t SELECT g, 1.0 / g, now() + g * interval '1.5 s', repeat(E'\t\\\né', g % 50) FROM generate_series(1, 20000) g`)
	const digest = "SELECT sum(hashtext(concat(k, ' ', float8send(f), extract(epoch FROM at), note, twice, ' ', n))) FROM t"
	before := s.RunEach(digest)
	s.RunEach("SET intervalstyle = iso_8601", "SELECT create_distributed_table('t', 'k')")
	s.Want(before, digest)
	s.Want("P1D", "SELECT interval '1 day' FROM t WHERE k = 1")
	s.placed("t", "k", 20000)
	s.Fails("42P16", "SELECT create_distributed_table('t', 'k')", "SELECT create_reference_table('t')")
	s.RunEach("CREATE TABLE u (k int, v int, f numeric[] UNIQUE)")
	s.Fails("42703", "SELECT create_distributed_table('u', 'nothing')")
	s.Fails("42P01", "SELECT create_distributed_table('nothing', 'k')")
	s.refuses("SELECT create_distributed_table('u', 'v')", "SELECT create_distributed_table('u', 'f')", "SELECT create_distributed_table('u', 'k', 'range')")
}

func TestAKeyOfAnUnfitTypeIsRefusedBesideTriggers(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE early (f numeric[]); CREATE TABLE reached (f numeric[])",
		"CREATE FUNCTION copy_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO reached VALUES (NEW.f); RETURN NEW; END'",
		"CREATE TRIGGER copy_row BEFORE INSERT ON early FOR EACH ROW EXECUTE FUNCTION copy_row()")
	s.refuses("SELECT create_distributed_table('early', 'f')", "SELECT create_distributed_table('reached', 'f')")
	s.Run("DROP FUNCTION copy_row CASCADE")
}

func TestDistributeFromAnOlderSnapshot(t *testing.T) {
	a := begin(t)
	b := open(t, 1)
	a.RunEach("CREATE TABLE t (k int, v int)", "CREATE TABLE other (n int)", "INSERT INTO t SELECT g, 0 FROM generate_series(1, 20) g",
		"BEGIN ISOLATION LEVEL REPEATABLE READ", "INSERT INTO other VALUES (1)")
	b.RunEach("INSERT INTO t SELECT g, 0 FROM generate_series(21, 41) g", "UPDATE t SET v = 1", "DELETE FROM t WHERE k = 41")
	a.RunEach("SELECT create_distributed_table('t', 'k')", "COMMIT")
	b.placed("t", "k", 40)
	b.Want("40", "SELECT sum(v) FROM t")
}

func TestDistributeUnderWriters(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE t (k int PRIMARY KEY)")
	var next, stopAt atomic.Int64
	var wg sync.WaitGroup
	busy := make(chan struct{})
	for i := range 6 {
		w := open(t, i%2)
		wg.Go(func() {
			for stopAt.Load() == 0 || next.Load() < stopAt.Load() {
				k := next.Add(1)
				if k == 50 {
					close(busy)
				}
				if _, err := w.Try(fmt.Sprintf([]string{"INSERT INTO t VALUES (%d)", "BEGIN; INSERT INTO t VALUES (%d); COMMIT"}[i/3], k)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	<-busy
	_, err := s.Try("SELECT create_distributed_table('t', 'k')")
	stopAt.Store(next.Load() + 50)
	wg.Wait()
	if err != nil {
		t.Fatal(err)
	}
	s.Want(fmt.Sprint(next.Load()), "SELECT count(*) FROM t")
	for k := range next.Load() {
		s.Want("1", fmt.Sprintf("SELECT count(*) FROM t WHERE k = %d", k+1))
	}
}

func TestReferenceCopiesStayEqual(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE r AS SELECT generate_series(1, 5) id", "SELECT create_reference_table('r')",
		"CREATE TABLE d AS SELECT generate_series(1, 20) k", "SELECT create_distributed_table('d', 'k')",
		"ALTER TABLE r ADD u uuid DEFAULT gen_random_uuid()", "ALTER TABLE r ADD at timestamptz DEFAULT now()",
		"BEGIN; ALTER TABLE r ADD n serial, ADD f int; ALTER TABLE r ALTER f TYPE float8 USING random(); COMMIT",
		"INSERT INTO r (id) VALUES (6)")
	// The join with d makes each shard show its own copy.
	s.Want("120|6", "SELECT count(*), count(DISTINCT r::text) FROM d, r")
	s.RunEach("CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.at = clock_timestamp(); RETURN NEW; END $$")
	const trigger = "CREATE TRIGGER touch BEFORE UPDATE ON r FOR EACH ROW EXECUTE FUNCTION touch()"
	s.refuses(trigger)
	s.Run("ALTER TABLE r ADD said text")
	const touch = "CREATE OR REPLACE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE t timestamptz; BEGIN %s; RETURN NEW; END $$"
	for _, body := range []string{"NEW.at = NEW.said", "NEW.said = NEW.said::time", "t = lower(NEW.said); NEW.at = t"} {
		s.Run(touch, body)
		s.refuses(trigger)
	}
	s.Run(touch, "t = now(); NEW.said = lower(NEW.said); NEW.at = CASE WHEN NEW.said <> OLD.said THEN t + interval '1 day' ELSE coalesce(OLD.at, t) END")
	s.Run(trigger)
}

func TestANewColumnGetsOneTime(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE d AS SELECT generate_series(1, 20) k", "SELECT create_distributed_table('d', 'k')", "CREATE DOMAIN moment timestamptz",
		"CREATE DOMAIN checked timestamptz CHECK (VALUE > 'epoch')", "ALTER TABLE d ADD a timestamptz DEFAULT now()",
		"BEGIN; ALTER TABLE d ADD b timestamptz NOT NULL DEFAULT CURRENT_TIMESTAMP, ADD u uuid DEFAULT gen_random_uuid(); COMMIT",
		"ALTER TABLE d ADD c checked DEFAULT now()")
	s.Want("1|1|1|20", "SELECT count(DISTINCT a), count(DISTINCT b), count(DISTINCT c), count(DISTINCT u) FROM d")
	s.RunEach("BEGIN", "ALTER TABLE d ADD e moment DEFAULT CURRENT_TIMESTAMP",
		"ALTER TABLE d ALTER a TYPE timestamp USING LOCALTIMESTAMP", "DO $$ BEGIN ALTER TABLE d ALTER b TYPE timestamp USING LOCALTIMESTAMP; END $$")
	s.Want("20", "SELECT count(*) FROM d WHERE e = now() AND a = now()::timestamp AND b = a")
	s.Run("COMMIT")
}

func TestDeclaredFunctionsThatLookAtOtherKeys(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE person (id int PRIMARY KEY, fans int)", "CREATE TABLE follow (fan int, idol int)",
		"SELECT create_distributed_table('person', 'id'), create_distributed_table('follow', 'fan')", "INSERT INTO person VALUES (1, 0)")
	declare := func(body string) {
		s.RunEach("CREATE OR REPLACE FUNCTION f(a int, b int) RETURNS int LANGUAGE sql AS $$"+body+"$$", "SELECT create_distributed_function('f(int, int)', 'a')")
	}
	for _, body := range []string{
		"SELECT fans FROM person WHERE id = b", "SELECT fans FROM person p WHERE $2 = p.id", "SELECT max(fans) FROM person", "SELECT fans FROM person WHERE id = 7",
		"UPDATE person SET fans = 1 WHERE id = a; UPDATE person SET fans = 2 WHERE id = f.b RETURNING 1", "SELECT fans FROM person WHERE id IN (a, b)",
		"SELECT p.fans FROM follow JOIN person p ON p.id = idol WHERE fan = a", "SELECT fans FROM person WHERE id = a + 1", "SELECT f(b, a)",
	} {
		declare(body)
		s.refuses("SELECT f(1, 2)")
	}
	declare("SELECT fans FROM person p LEFT JOIN follow ON fan = p.id AND idol = b WHERE $1::bigint = p.id")
	s.Want("0", "SELECT f(1, 2)")

	const counter = "CREATE OR REPLACE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE person SET fans = fans + 1 WHERE id = NEW.%s; RETURN NEW; END $$"
	s.RunEach(fmt.Sprintf(counter, "fan"), "SELECT create_distributed_function('tally()')", "CREATE TRIGGER tally AFTER INSERT ON follow FOR EACH ROW EXECUTE FUNCTION tally()")
	s.refuses(fmt.Sprintf(counter, "idol"))

	s.RunEach(`CREATE FUNCTION careless(k int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN INSERT INTO person SELECT generate_series(10, 30);
		EXCEPTION WHEN OTHERS THEN NULL; END $$`, "SELECT create_distributed_function('careless(int)', 'k')",
		"CREATE POLICY own ON follow USING (f(fan, idol) > 0)")
	s.refuses("SELECT careless(1)", "CREATE POLICY other ON follow USING (f(idol, fan) > 0)")
}

func TestUndeclaredTriggers(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE wallet (id int PRIMARY KEY, balance int)", "CREATE TABLE line (wallet int, amount int)",
		"CREATE TABLE trail (k int, v int) PARTITION BY LIST (v)", "CREATE TABLE rest PARTITION OF trail DEFAULT",
		`CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE wallet SET balance = balance + NEW.amount WHERE id = NEW.wallet;
			INSERT INTO trail VALUES (NEW.amount, 0); RETURN NEW; END $$`, "CREATE TRIGGER post AFTER INSERT ON line FOR EACH ROW EXECUTE FUNCTION post()",
		"INSERT INTO wallet SELECT generate_series(1, 10), 0", "SELECT create_distributed_table('line', 'wallet')")
	s.RunEach("CREATE FUNCTION book(k int) RETURNS void LANGUAGE sql AS 'INSERT INTO line VALUES (k, k)'", "SELECT create_distributed_function('book(int)', 'k')")
	s.Want("; 2", "BEGIN; INSERT INTO line VALUES (1, 1); SELECT book(1); SELECT sum(balance) FROM wallet")
	s.RunEach("ROLLBACK")
	s.RunEach("SELECT create_distributed_table('wallet', 'id')", "SELECT create_distributed_table('trail', 'k')", "INSERT INTO line SELECT id, id FROM wallet")
	s.Want("55", "SELECT sum(balance) FROM wallet")
	s.RunEach("TRUNCATE trail", "INSERT INTO line SELECT id, 11 - id FROM wallet")
	s.placed("trail", "k", 10)
}

func TestFunctionsThatMakePartitions(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE UNLOGGED TABLE m (k int, day int) PARTITION BY LIST (day)", "SELECT create_distributed_table('m', 'k')",
		"CREATE FUNCTION add(d int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('CREATE TABLE m%s PARTITION OF m FOR VALUES IN (%s)', d, d); RETURN d; END $$",
		"CREATE PROCEDURE more(d int) LANGUAGE plpgsql AS $$ BEGIN PERFORM add(d); ALTER TABLE m1 RENAME TO first; END $$")
	s.Want("1; 2", "SELECT add(d) FROM generate_series(1, 2) d")
	s.RunEach("CALL more(3)", "DO $$ BEGIN PERFORM add(4); END $$", "INSERT INTO m SELECT g, 1 + g % 4 FROM generate_series(1, 20) g")
	s.placed("m", "k", 20)
	s.Want("5", "SELECT count(*) FROM first")
	s.refuses("SELECT add(k) FROM m", "UPDATE m SET day = add(9) WHERE k = 1")
	s.Want("INSERT 0 20", "INSERT INTO m SELECT g, %d FROM generate_series(21, 40) g", s.Int("SELECT add(10 + (random() * 1e9)::int)"))
}

func TestCodeWithDDLAndRows(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE wanted AS SELECT 'x' AS name", "CREATE TABLE m (k int) PARTITION BY LIST (k)", "SELECT create_distributed_table('m', 'k')",
		`DO $$ BEGIN IF EXISTS (TABLE wanted) THEN CREATE TABLE a (k int, note text DEFAULT '"
"'); INSERT INTO a SELECT generate_series(1, 10); END IF;
			BEGIN CREATE TABLE undone (); CREATE TABLE a (); EXCEPTION WHEN duplicate_table THEN END; END $$`,
		"DO $$ BEGIN CREATE TABLE b (k int); INSERT INTO b SELECT generate_series(1, 10); END $$",
		`CREATE FUNCTION make(n text) RETURNS bigint LANGUAGE plpgsql SET search_path FROM CURRENT AS $$ BEGIN INSERT INTO wanted VALUES (n);
			EXECUTE format('CREATE TABLE %I (k int)', n); RETURN (SELECT count(*) FROM wanted); END $$`, "SET search_path = public")
	s.Want("2", "SELECT "+schemaOf(t)+".make('c')")
	s.RunEach("SET search_path = "+schemaOf(t), "INSERT INTO c TABLE b", "CREATE TABLE undone ()")
	for _, table := range []string{"a", "b", "c"} {
		s.RunEach("SELECT create_distributed_table('" + table + "', 'k')")
		s.placed(table, "k", 10)
	}
	s.refuses("DO $$ BEGIN CREATE TABLE p PARTITION OF m DEFAULT; INSERT INTO p SELECT generate_series(1, 10); END $$",
		"DO $$ BEGIN CREATE TABLE d (k int); INSERT INTO d VALUES (1); PERFORM create_distributed_table('d', 'k'); END $$")
}

func TestPartitions(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE t (day int, k int) PARTITION BY RANGE (day)", "CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (1) TO (2)",
		"INSERT INTO t SELECT 1, generate_series(1, 10)")
	s.refuses("SELECT create_distributed_table('t1', 'k')")
	s.RunEach("SELECT create_distributed_table('t', 'k')", "CREATE TABLE t2 PARTITION OF t FOR VALUES FROM (2) TO (3)",
		"INSERT INTO t SELECT 2, generate_series(11, 20)",
		"CREATE TABLE t3 AS SELECT generate_series(21, 30) k, 3 AS day", "ALTER TABLE t ATTACH PARTITION t3 FOR VALUES FROM (3) TO (4)")
	s.placed("t", "k", 30)
	s.RunEach("ALTER TABLE t DETACH PARTITION t1")
	s.placed("t1", "k", 10)
}

func TestKeysAddedBeforeDistribution(t *testing.T) {
	calls := []string{"SELECT create_reference_table('country')", "SELECT create_distributed_table('customer', 'id')", "SELECT create_distributed_table('orders', 'customer')"}
	for _, order := range [][3]int{{0, 1, 2}, {2, 1, 0}, {1, 2, 0}} {
		t.Run(fmt.Sprintf("%d%d%d", order[0], order[1], order[2]), func(t *testing.T) {
			s := begin(t)
			s.RunEach("CREATE TABLE country (id int PRIMARY KEY)", "CREATE TABLE customer (id int PRIMARY KEY, country int REFERENCES country)",
				"CREATE TABLE orders (customer bigint REFERENCES customer ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED)",
				"INSERT INTO country VALUES (1)", "INSERT INTO customer SELECT generate_series(1, 20), 1", "INSERT INTO orders SELECT id FROM customer",
				calls[order[0]], calls[order[1]])
			s.Fails("23503", "INSERT INTO orders VALUES (21)", "INSERT INTO customer VALUES (21, 2)", "DELETE FROM country")
			s.RunEach(calls[order[2]])
			s.placed("orders", "customer", 20)
			s.Fails("23503", "INSERT INTO orders VALUES (21)", "INSERT INTO customer VALUES (21, 2)", "DELETE FROM country")
			s.RunEach("DELETE FROM customer WHERE id > 10")
			s.placed("orders", "customer", 10)
		})
	}
}

func TestKeysThatNoShardCanEnforce(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE a (k int PRIMARY KEY, v int, span int4range)", "CREATE TABLE b (k int, a int)", "CREATE TABLE r (a int)", "CREATE TABLE plain (id int PRIMARY KEY)",
		"SELECT create_distributed_table('a', 'k'), create_distributed_table('b', 'k'), create_reference_table('r')", "CREATE EXTENSION btree_gist",
		"ALTER TABLE a ADD EXCLUDE USING gist (k WITH =, span WITH &&)", "CREATE UNIQUE INDEX ON a (v, k) WHERE v > 0",
		"INSERT INTO a SELECT generate_series(1, 9)", "INSERT INTO plain SELECT generate_series(1, 9)")
	s.refuses("CREATE UNIQUE INDEX ON a (multirange(span)) INCLUDE (k)", "CREATE UNIQUE INDEX ON a ((k::oid))",
		"ALTER TABLE a ADD EXCLUDE USING gist (k WITH <>, span WITH &&)",
		"ALTER TABLE b ADD FOREIGN KEY (k) REFERENCES a ON DELETE SET DEFAULT", "ALTER TABLE r ADD FOREIGN KEY (a) REFERENCES a ON DELETE CASCADE",
		"ALTER TABLE r ADD FOREIGN KEY (a) REFERENCES plain")
}

func TestSequences(t *testing.T) {
	s := begin(t)
	other := open(t, 1)
	s.RunEach("CREATE TABLE t (k int, id serial, n bigint GENERATED BY DEFAULT AS IDENTITY (INCREMENT -2 START -1))",
		"INSERT INTO t SELECT generate_series(1, 10)", "SELECT create_distributed_table('t', 'k')", "INSERT INTO t SELECT generate_series(11, 40)",
		"ALTER TABLE t ADD late bigserial")
	other.RunEach("INSERT INTO t VALUES (41), (42), (43), (44)")
	s.Want("44|44|44|-1", "SELECT count(DISTINCT id), count(DISTINCT n), count(DISTINCT late), max(n) FROM t")

	s.RunEach("UPDATE t SET id = 1000 WHERE k = 7")
	s.Want("1000", "SELECT setval(pg_get_serial_sequence('t', 'id'), coalesce(max(id), 1), max(id) IS NOT NULL) FROM t")
	other.RunEach("INSERT INTO t SELECT generate_series(101, 130)")
	s.Want("1001|30", "SELECT min(id), count(DISTINCT id) FROM t WHERE k > 100")
	s.RunEach("ALTER SEQUENCE t_id_seq RESTART 5000 INCREMENT 10", "INSERT INTO t SELECT generate_series(201, 230)")
	s.Want("5000|30|0", "SELECT min(id), count(DISTINCT id), max(id % 10) FROM t WHERE k > 200")
	s.RunEach("TRUNCATE t RESTART IDENTITY", "INSERT INTO t SELECT generate_series(1, 30)")
	s.Want("1|30", "SELECT min(late), count(DISTINCT late) FROM t")

	s.RunEach("CREATE TABLE keyed (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, v int)", "SELECT create_distributed_table('keyed', 'id')")
	s.Want("1; 2; 3", "INSERT INTO keyed (v) VALUES (1), (2), (3) RETURNING id")
	other.Want("4", "INSERT INTO keyed DEFAULT VALUES RETURNING id")
	s.placed("keyed", "id", 4)
	s.Want("50", "SELECT setval('keyed_id_seq', 50)")
	other.Want("51", "INSERT INTO keyed DEFAULT VALUES RETURNING id")
}

func TestFunctionsAndTriggers(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE account (k int PRIMARY KEY, balance int)", "CREATE TABLE audit (k int, id serial)",
		"SELECT create_distributed_table('account', 'k'), create_distributed_table('audit', 'k')",
		"CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (NEW.k); RETURN NEW; END $$",
		"CREATE FUNCTION pay(amount int, who int) RETURNS int LANGUAGE sql AS 'UPDATE account SET balance = balance + amount WHERE k = who RETURNING balance'",
		"INSERT INTO account SELECT generate_series(1, 10), 0")
	const trigger = "CREATE TRIGGER log AFTER UPDATE ON account FOR EACH ROW EXECUTE FUNCTION log()"
	s.Want("0", "SELECT pay(0, 1)")
	s.RunEach("SELECT create_distributed_function('log()'), create_distributed_function('pay(int, int)', 'who')", trigger)
	for k := 1; k <= 10; k++ {
		s.Want("5", fmt.Sprintf("SELECT pay(5, %d)", k))
	}
	s.placed("audit", "k", 10)

	s.RunEach("CREATE OR REPLACE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (1); RETURN NEW; END $$",
		"CREATE FUNCTION shift() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.k = 1; RETURN NEW; END $$",
		"CREATE TRIGGER shift BEFORE INSERT ON audit FOR EACH ROW EXECUTE FUNCTION shift()", "ALTER TABLE audit ALTER k TYPE bigint")
	s.refuses("UPDATE account SET balance = 0", "INSERT INTO audit SELECT generate_series(1, 10)",
		"CREATE TRIGGER whole AFTER TRUNCATE ON account EXECUTE FUNCTION log()")
	s.placed("audit", "k", 10)

	s.RunEach("DROP TRIGGER shift ON audit", "CREATE FUNCTION later() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (26 - NEW.k); RETURN NEW; END $$",
		"CREATE CONSTRAINT TRIGGER late AFTER INSERT ON account DEFERRABLE FOR EACH ROW EXECUTE FUNCTION later()", "INSERT INTO account SELECT generate_series(11, 15), 0")
	s.placed("audit", "k", 15)
}

// Every row has its parent, so PostgreSQL would report no violation.
func TestAKeyThatNoShardCanCheckIsNotCalledViolated(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE target (k int, n int, PRIMARY KEY (k, n))", "CREATE TABLE single (k int PRIMARY KEY)", "CREATE TABLE home (k int PRIMARY KEY)",
		"CREATE TABLE t (k int, n int)", "CREATE TABLE waiting (k int)", "CREATE TABLE ahead (k int)",
		"INSERT INTO target SELECT k, n FROM generate_series(1, 30) k, generate_series(1, 30) n", "INSERT INTO t SELECT k, 31 - k FROM generate_series(1, 30) k")
	for _, table := range []string{"single", "home", "waiting", "ahead"} {
		s.Run("INSERT INTO %s SELECT generate_series(1, 30)", table)
	}
	s.RunEach("ALTER TABLE waiting ADD CONSTRAINT pending FOREIGN KEY (k) REFERENCES single NOT VALID", "ALTER TABLE ahead ADD CONSTRAINT pending FOREIGN KEY (k) REFERENCES home NOT VALID")
	for _, table := range []string{"target", "single", "t", "ahead"} {
		s.Run("SELECT create_distributed_table('%s', 'k')", table)
	}
	for _, command := range []string{
		"ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES single",
		"ALTER TABLE t ADD FOREIGN KEY (n, k) REFERENCES target",
		"ALTER TABLE t ADD CONSTRAINT crossed FOREIGN KEY (k, n) REFERENCES target (n, k)",
		"ALTER TABLE waiting VALIDATE CONSTRAINT pending",
		"ALTER TABLE ahead VALIDATE CONSTRAINT pending",
	} {
		if s.refuses(inBlock("PERFORM FROM home", "EXECUTE '"+command+"'")); strings.Contains(command, "VALIDATE") {
			s.refuses(inBlock(command))
		} else {
			s.RunEach("BEGIN", inBlock(command), "ROLLBACK")
		}
		s.RunEach("BEGIN", command, "ROLLBACK")
	}
	withColumn := fmt.Sprintf("ALTER TABLE t ADD other int DEFAULT %d REFERENCES single", s.keyOn(1))
	s.RunEach("BEGIN", withColumn, "ROLLBACK", "BEGIN", inBlock(withColumn), "ROLLBACK")
	s.refuses(inBlock("PERFORM FROM home", "EXECUTE '"+withColumn+"'"))
	s.Run("INSERT INTO t VALUES (31, 1)")
	for _, command := range []string{"ALTER TABLE t ADD FOREIGN KEY (k, n) REFERENCES target", "ALTER TABLE t ADD CONSTRAINT paired FOREIGN KEY (k) REFERENCES single"} {
		s.Fails("23503", command, inBlock(command))
	}
}
