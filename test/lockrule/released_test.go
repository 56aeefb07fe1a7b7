package lockrule

import (
	"cmp"
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The lock is gone by the time that the statement ends.
func TestLocksThatCodeGivesUp(t *testing.T) {
	const count = "n := (SELECT count(*) FROM sales);"
	undone := func(lock string) string {
		return "BEGIN " + lock + count + " RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END;"
	}
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	holder, taker := c.Session(t, 0), c.Session(t, 0)
	holder.Run("CREATE TABLE sales (n int); CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
	for _, k := range []struct {
		name, holds, body string
		// stranger holds another lock, and so must not restart the taker.
		stranger string
	}{
		{"unlocked", "SELECT pg_advisory_xact_lock(-7)", "PERFORM pg_advisory_lock(-7);" + count + "PERFORM pg_advisory_unlock(-7);", "SELECT pg_advisory_xact_lock(7)"},
		{"tried", "SELECT pg_advisory_xact_lock(-1, -2)", "IF pg_try_advisory_lock(-1, -2) THEN " + count + "PERFORM pg_advisory_unlock_all(); END IF;", "SELECT pg_advisory_xact_lock(-2, -1)"},
		{"shared", "SELECT pg_advisory_xact_lock(7)", "PERFORM pg_advisory_lock_shared(7);" + count + "PERFORM pg_advisory_unlock_shared(7);", "SELECT pg_advisory_xact_lock_shared(7)"},
		{"holder unlocks too", "SELECT taken()", "PERFORM pg_advisory_lock(7);" + count + "PERFORM pg_advisory_unlock(7);", "SELECT pg_advisory_xact_lock(8)"},
		{"among many", "SELECT pg_advisory_xact_lock(9000)", "PERFORM pg_advisory_lock(g), pg_advisory_unlock(g) FROM generate_series(1, 9000) g;" + count, ""},
		{"among fewer", "SELECT pg_advisory_xact_lock(1100)", "PERFORM pg_advisory_xact_lock(g) FROM generate_series(1, 1100) g;" + count, "SELECT pg_advisory_xact_lock(0)"},
		{"the word in a message", "SELECT pg_advisory_xact_lock(7)", undone("EXECUTE 'SELECT pg_advisory_xact_lock(7)'; RAISE DEBUG 'could not lock it';"), "SELECT"},
		{"truncation undone", "UPDATE events SET id = 1", undone("TRUNCATE events; UPDATE sales SET n = DEFAULT WHERE false;"), "SELECT"},
		{"advisory lock undone", "SELECT pg_advisory_xact_lock(7)", undone("PERFORM pg_advisory_xact_lock(7);"), "SELECT pg_advisory_xact_lock(8)"},
		{"try undone", "SELECT pg_advisory_xact_lock(7, 8)", undone("PERFORM pg_try_advisory_xact_lock(7, 8);"), "SELECT pg_advisory_xact_lock(8)"},
		{"table's lock undone", "UPDATE events SET id = 1", undone("LOCK events;"), "SELECT"},
		{"dynamic table's lock undone", "UPDATE events SET id = 1", undone("EXECUTE 'LOCK events';"), ""},
		{"dynamic row's lock undone", "SELECT FROM events FOR KEY SHARE", undone("EXECUTE 'SELECT FROM events FOR UPDATE';"), "SELECT"},
	} {
		t.Run(k.name, func(t *testing.T) {
			holder.Run("CREATE OR REPLACE FUNCTION taken() RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; BEGIN %s RETURN n; END$$", k.body)
			play := func(holds string) (string, error) {
				holder.Run("DELETE FROM sales")
				taker.Run("BEGIN; INSERT INTO sales SELECT 1 FROM sales") // which fixes the branch's snapshot
				defer taker.Run("ROLLBACK")
				holder.Run("BEGIN; %s; INSERT INTO sales VALUES (1); COMMIT", holds)
				return taker.Try("SELECT taken()")
			}
			if got, err := play(k.holds); got != "1" && testcluster.SQLState(err) != restart {
				t.Errorf("after the holder's sale it counted %q (%v)", got, err)
			}
			if k.stranger == "" {
				return
			}
			if got, err := play(k.stranger); got != "0" {
				t.Errorf("after a stranger's sale it counted %q (%v)", got, err)
			}
		})
	}
}

func TestAWaitForAnAdvisoryLockEndsWithNoContext(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1})
	holder, taker := c.Session(t, 0), c.Session(t, 0)
	holder.Run("BEGIN; SELECT pg_advisory_xact_lock(7)")
	taker.Run("SET lock_timeout = 50")
	_, err := taker.Try("SELECT pg_advisory_xact_lock_shared(7)")
	if e, ok := errors.AsType[*pgconn.PgError](err); !ok || e.Code != "55P03" || e.Where != "" {
		t.Errorf("got %#v", err)
	}
}

func TestASessionsLockShowsOnlyItsHolders(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	other, taker := c.Session(t, 0), c.Session(t, 0)
	other.Run("CREATE TABLE sales (id int); SELECT create_distributed_table('sales', 'id')")
	const count = "SELECT count(*) FROM sales"
	for i, lock := range []string{"pg_advisory_xact_lock", "pg_advisory_lock"} {
		for _, k := range []struct {
			key  int
			want string
		}{{100 + i, "0"}, {i, restart}} {
			other.Run("DELETE FROM sales")
			taker.Run("BEGIN; " + count)
			other.Run("BEGIN; SELECT %s(%d); INSERT INTO sales VALUES (1); COMMIT; SELECT pg_advisory_unlock_all()", lock, k.key)
			taker.Run("SELECT pg_advisory_lock(%d)", i)
			got, err := taker.Try(count)
			if got = cmp.Or(testcluster.SQLState(err), got); got != k.want {
				t.Errorf("after another's %s(%d), the taker of %d got %s, want %s", lock, k.key, i, got, k.want)
			}
			taker.Run("ROLLBACK; SELECT pg_advisory_unlock_all()")
		}
	}
}

func TestADeferredKeySeesTheParentThatWasRead(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	other, taker := c.Session(t, 0), c.Session(t, 0)
	other.Run(`CREATE TABLE carts (id int PRIMARY KEY); CREATE TABLE items (id int REFERENCES carts DEFERRABLE INITIALLY DEFERRED);
		SELECT create_distributed_table('carts', 'id'); SELECT create_distributed_table('items', 'id')`)
	cart := other.Int("SELECT min(g) FROM generate_series(1, 99) g WHERE sluice.shard_of(g) = 1")
	for _, level := range []string{"REPEATABLE READ", "SERIALIZABLE"} {
		other.Run("DELETE FROM items; DELETE FROM carts")
		taker.Run("BEGIN ISOLATION LEVEL %s; INSERT INTO items VALUES (%d)", level, cart)
		other.Run("BEGIN; SELECT pg_advisory_xact_lock(1); INSERT INTO carts VALUES (%d); COMMIT", cart)
		taker.Run("SELECT pg_advisory_xact_lock(1)")
		if n := taker.Int("SELECT count(*) FROM carts WHERE id = %d", cart); n != 1 {
			t.Fatalf("it found %d carts", n)
		}
		if _, err := taker.Try("COMMIT"); err != nil && testcluster.SQLState(err) != restart {
			t.Errorf("at %s: %v", level, err)
		}
	}
	taker.Run("BEGIN; INSERT INTO items VALUES (-1)")
	if _, err := taker.Try("COMMIT"); testcluster.SQLState(err) != "23503" {
		t.Errorf("an orphan got %v", err)
	}
}

func TestAWeakLockAfterAnAdvisoryOneKeepsTheSnapshot(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	other, taker := c.Session(t, 0), c.Session(t, 0)
	other.Run(`CREATE TABLE carts (shop int, owner int, n int, PRIMARY KEY (shop, owner)); SELECT create_distributed_table('carts', 'shop');
		INSERT INTO carts VALUES (1, 1, 0), (1, 2, 0)`)
	const sum = "SELECT sum(n) FROM carts"
	taker.RunEach("BEGIN", "SELECT pg_advisory_xact_lock(1)", "LOCK carts IN ROW EXCLUSIVE MODE", "UPDATE carts SET n = 1 WHERE shop = 1 AND owner = 1", sum)
	other.Run("UPDATE carts SET n = 5 WHERE shop = 1 AND owner = 2")
	if got := taker.Int(sum); got != 1 {
		t.Errorf("the sum is %d", got)
	}
}

func TestACursorsVolatileFunctionSeesLaterCommits(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1})
	other, reader := c.Session(t, 0), c.Session(t, 0)
	other.Run(`CREATE TABLE prices (n int); INSERT INTO prices VALUES (10);
		CREATE FUNCTION price() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM prices); END'`)
	reader.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED", "DECLARE c CURSOR FOR SELECT price() FROM generate_series(1, 2)", "FETCH c")
	other.Run("UPDATE prices SET n = 20")
	testcluster.KnownBug(t, "cursor-function-stays-stale", reader.Int("FETCH c") == 10)
}

func TestABeforeTriggerThatReadsItsLockedParent(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	holder, taker, watcher := c.Session(t, 0), c.Session(t, 0), c.Session(t, 0)
	holder.Run(`CREATE TABLE products (id int PRIMARY KEY, stock int); CREATE TABLE lines (id int, product int REFERENCES products);
		SELECT create_distributed_table('products', 'id'); SELECT create_distributed_table('lines', 'id'); INSERT INTO products VALUES (1, 5);
		CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM products WHERE id = NEW.product; RETURN NEW; END';
		CREATE TRIGGER look BEFORE INSERT OR UPDATE ON lines FOR EACH ROW EXECUTE FUNCTION look()`)
	behindHolder := func(write string) error {
		holder.RunEach("BEGIN; SELECT FROM products WHERE id = 1 FOR UPDATE", "UPDATE products SET stock = stock - 1 WHERE id = 1")
		taker.Run("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT count(*) FROM lines")
		defer taker.Run("ROLLBACK")
		id := taker.ID()
		answer := taker.Start("%s", write)
		watcher.AwaitBlocked(id)
		holder.Run("COMMIT")
		_, err := answer()
		return err
	}
	testcluster.Check(t, behindHolder("INSERT INTO lines VALUES (7, 1)"))
	testcluster.Check(t, behindHolder("INSERT INTO lines SELECT generate_series(1, 8), 1"))
	holder.Run("INSERT INTO lines VALUES (7, NULL)")
	err := behindHolder("UPDATE lines SET product = 1 WHERE id = 7")
	testcluster.KnownBug(t, "before-trigger-restarts-read-committed", testcluster.SQLState(err) == restart)
}

// Nothing in the body of the function that is called tells of the lock.
func TestLocksInTextThatCodeIsGiven(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	holder, taker := c.Session(t, 0), c.Session(t, 0)
	holder.Run(`CREATE TABLE sales (n int); CREATE TABLE events (id int PRIMARY KEY); CREATE TABLE spare (); INSERT INTO events VALUES (1);
		CREATE FUNCTION run(command text) RETURNS int LANGUAGE plpgsql AS $$BEGIN EXECUTE command; RETURN (SELECT count(*) FROM sales); END$$;
		CREATE FUNCTION ask(query text) RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; BEGIN EXECUTE query INTO STRICT n USING 1; RETURN n; END$$;
		CREATE FUNCTION undone(command text) RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; BEGIN
			EXECUTE command; n := (SELECT count(*) FROM sales); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN RETURN n; END$$;
		CREATE FUNCTION undone_outside(command text) RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; BEGIN
			n := run(command); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN RETURN n; END$$;
		CREATE FUNCTION failed(command text) RETURNS int LANGUAGE plpgsql AS $$BEGIN
			EXECUTE command; EXCEPTION WHEN division_by_zero THEN RETURN (SELECT count(*) FROM sales); END$$;
		CREATE FUNCTION appended(rest text) RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; BEGIN
			EXECUTE 'SELECT 1' || rest; n := (SELECT count(*) FROM sales); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN RETURN n; END$$;
		CREATE FUNCTION shut() RETURNS void LANGUAGE plpgsql AS $$BEGIN LOCK events; END$$;
		CREATE FUNCTION shut_and_undone() RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; BEGIN
			LOCK events; n := (SELECT count(*) FROM sales); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN RETURN n; END$$;
		CREATE FUNCTION held_and_undone() RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; BEGIN
			PERFORM FROM events FOR UPDATE; n := (SELECT count(*) FROM sales); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN RETURN n; END$$`)
	play := func(holds, call string) (string, error) {
		holder.Run("DELETE FROM sales")
		taker.Run("BEGIN; INSERT INTO sales SELECT 1 FROM sales") // which fixes the branch's snapshot
		defer taker.Run("ROLLBACK")
		holder.Run("BEGIN; %s; INSERT INTO sales VALUES (1); COMMIT", holds)
		return taker.Try("SELECT %s", call)
	}
	for _, call := range []string{
		"undone('LOCK events')", "undone('SELECT 1; /* now */ lock events IN SHARE MODE')", "undone(reverse('stneve ETACNURT'))",
		"undone('DO $$BEGIN LOCK events; END$$')", "undone_outside('LOCK events')", "undone('SELECT shut()')", "failed('LOCK events; SELECT 1 / 0')",
		"ask('SELECT shut_and_undone()')", "ask('SELECT held_and_undone()')", "ask('SELECT undone_outside(''LOCK events'')')", "appended('; LOCK events')",
	} {
		holds := "UPDATE events SET id = 1"
		if strings.Contains(call, "held") {
			holds = "SELECT FROM events FOR KEY SHARE"
		}
		if got, err := play(holds, call); got != "1" && testcluster.SQLState(err) != restart {
			t.Errorf("after the holder's sale, %s counted %q (%v)", call, got, err)
		}
	}
	for _, call := range []string{"undone('SELECT ''a lock''')", "run('LOCK spare')", "undone('TRUNCATE events')", "ask('SELECT count(*) * $1 FROM sales')", "undone('SELECT shut()')"} {
		if got, err := play("SELECT", call); got != "0" {
			t.Errorf("after a stranger's sale, %s counted %q (%v)", call, got, err)
		}
	}
	taker.Run("BEGIN; INSERT INTO sales SELECT 1 FROM sales; SET LOCAL app.command = 'LOCK events'")
	holder.Run("BEGIN; UPDATE events SET id = 1; INSERT INTO sales VALUES (7); COMMIT")
	_, err := taker.Try(`DO $$BEGIN EXECUTE current_setting('app.command'); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END$$`)
	if got, later := taker.Try("SELECT max(n) FROM sales"); got != "7" && testcluster.SQLState(cmp.Or(err, later)) != restart {
		t.Errorf("after a block's lock it found %q (%v)", got, cmp.Or(err, later))
	}
	taker.Run("ROLLBACK")
	taker.Run("CREATE ROLE clerk; GRANT clerk TO CURRENT_USER; GRANT ALL ON spare, sales TO clerk")
	taker.RunEach("BEGIN; SET LOCAL ROLE clerk", "SELECT run('TRUNCATE spare')", "COMMIT")

	// The check must leave each form of EXECUTE as it was.
	taker.Run(`CREATE FUNCTION forms(q text) RETURNS text LANGUAGE plpgsql AS $$DECLARE d date; sluice_command int; BEGIN
		IF q <> '' THEN EXECUTE q || CASE WHEN true THEN '' END -- a comment
			USING 1 INTO d; ELSE EXECUTE q; END IF;
		EXECUTE(q)INTO STRICT d USING extract(day FROM d)::int;EXECUTE q USING 0;d := d::text;
		sluice_command := 5; EXECUTE v FROM (VALUES (q)) t (v) USING sluice_command; GET DIAGNOSTICS sluice_command = ROW_COUNT;
		RETURN concat_ws(' ', d, sluice_command, found); END$$`)
	if got, err := taker.Try("SELECT forms('SELECT (date ''2020-01-01'' + $1)::text')"); got != "2020-01-03 1 f" {
		t.Errorf("got %q (%v)", got, err)
	}
	taker.Run(`DO $$DECLARE q text := 'ALTER TABLE spare ADD at date DEFAULT CURRENT_DATE'; BEGIN EXECUTE q; EXCEPTION WHEN duplicate_column THEN END$$`)
	taker.Run("SELECT at FROM spare")
}

// No function of the schema has a handler here, so only the text can tell.
func TestARowLockThatAPassedBlockGivesUp(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1})
	holder, taker := c.Session(t, 0), c.Session(t, 0)
	holder.Run(`CREATE TABLE events (id int PRIMARY KEY); CREATE TABLE sales (event int REFERENCES events); INSERT INTO events VALUES (1);
		CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END'`)
	taker.Run("BEGIN; INSERT INTO sales SELECT 1 FROM sales") // which fixes the branch's snapshot
	holder.Run("INSERT INTO sales VALUES (1)")
	_, err := taker.Try("SELECT run('DO $$ BEGIN PERFORM FROM events FOR UPDATE; RAISE ''undo''; EXCEPTION WHEN raise_exception THEN END $$')")
	if got, later := taker.Try("SELECT count(*) FROM sales"); got != "1" && testcluster.SQLState(cmp.Or(err, later)) != restart {
		t.Errorf("after the block's lock it counted %q (%v)", got, cmp.Or(err, later))
	}
}
