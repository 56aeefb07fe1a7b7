package calls

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestCodeLocksOnlyTheRowsThatItFetches(t *testing.T) {
	s, other := openBank(t, cluster), join(t, cluster, 1)
	s.RunEach("INSERT INTO accounts SELECT generate_series(8, 99), 100",
		`CREATE FUNCTION by_cursor(low int, OUT x int) LANGUAGE plpgsql AS $$
			DECLARE c CURSOR FOR SELECT id FROM accounts WHERE id >= low ORDER BY id FOR UPDATE SKIP LOCKED; BEGIN OPEN c; FETCH c INTO x; CLOSE c; END $$`,
		`CREATE FUNCTION by_cursor_loop(low int) RETURNS int LANGUAGE plpgsql AS $$
			DECLARE c CURSOR FOR SELECT id FROM accounts WHERE id >= low ORDER BY id FOR UPDATE; BEGIN FOR r IN c LOOP RETURN r.id; END LOOP; END $$`,
		`CREATE FUNCTION by_loop(low int, OUT x int) LANGUAGE plpgsql AS $$
			BEGIN FOR x IN SELECT id FROM accounts WHERE id >= low ORDER BY id FOR UPDATE LOOP EXIT; END LOOP; END $$`,
		`CREATE FUNCTION by_join(low int, OUT x int) LANGUAGE plpgsql AS $$ DECLARE c refcursor; BEGIN
			OPEN c FOR SELECT id FROM accounts a JOIN accounts b USING (id) WHERE id >= low ORDER BY id FOR UPDATE; FETCH c INTO x; CLOSE c; END $$`,
		`CREATE FUNCTION by_subquery(low int, OUT x int) LANGUAGE plpgsql AS $$ BEGIN
			FOR x IN SELECT id FROM accounts a WHERE id >= low AND NOT EXISTS (SELECT FROM legs WHERE account = a.id) ORDER BY id FOR UPDATE LOOP EXIT; END LOOP; END $$`)
	next := map[string]string{"by_cursor": "6", "by_cursor_loop": "6", "by_loop": "15", "by_join": "6"}
	for _, level := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		for function, next := range next {
			s.Run("BEGIN ISOLATION LEVEL " + level)
			s.Want("5", "SELECT "+function+"(5)")
			other.Want(next, "SELECT by_cursor(5)")
			// This waits until every shard has freed the rows.
			s.RunEach("ROLLBACK", "UPDATE accounts SET balance = 100")
		}
		next["by_subquery"] = "15"
	}
}

func TestARowThatChangesBeforeItIsFetchedIsCheckedAgain(t *testing.T) {
	s, other := openBank(t, cluster), join(t, cluster, 1)
	s.Run(`CREATE FUNCTION rich() RETURNS SETOF accounts LANGUAGE plpgsql AS $$
		DECLARE c CURSOR FOR SELECT * FROM accounts WHERE id < 4 AND balance >= 100 ORDER BY id FOR UPDATE;
		BEGIN FOR r IN c LOOP RETURN NEXT r; EXIT WHEN r.id = 3; END LOOP; END $$`)
	other.RunEach("BEGIN", "UPDATE accounts SET balance = 150 WHERE id = 1", "UPDATE accounts SET balance = 50 WHERE id = 2")
	s.Run("BEGIN ISOLATION LEVEL READ COMMITTED")
	id := s.ID()
	rich := s.Start("SELECT string_agg(r::text, '') FROM rich() r")
	join(t, cluster, 0).AwaitBlocked(id)
	other.Run("COMMIT")
	if got, err := rich(); got != "(0,100)(1,150)(3,100)" || err != nil {
		t.Errorf("got %q and %v", got, err)
	}
	s.Run("COMMIT")
}

func TestACursorLocksLateByAKeyThatItDoesNotSelect(t *testing.T) {
	s, other := openBank(t, cluster), join(t, cluster, 1)
	clerk, role := asClerk(t, s)
	s.Run(`GRANT SELECT (balance), UPDATE (balance) ON accounts TO %s; CREATE FUNCTION first(OUT x int) LANGUAGE plpgsql AS $$
		DECLARE c CURSOR FOR SELECT balance FROM accounts FOR UPDATE; BEGIN OPEN c; FETCH c INTO x; CLOSE c; END $$`, role)
	clerk.Want("100", "SELECT first()")
	s.Run("UPDATE accounts SET balance = 100") // which waits until every shard has freed the rows
	s.RunEach("BEGIN", "SELECT first()")
	other.Want("7", "SELECT count(*) FROM (SELECT FROM accounts FOR UPDATE SKIP LOCKED) free")
	s.Run("ROLLBACK")
}

func TestACursorWithALimitLocksOnlyTheRowsThatItFetches(t *testing.T) {
	s, other := openBank(t, cluster), join(t, cluster, 1)
	s.RunEach("INSERT INTO accounts SELECT generate_series(8, 199), 100",
		`CREATE FUNCTION take(skipped int, most int, fetches int) RETURNS SETOF int LANGUAGE plpgsql AS $$ DECLARE x int;
			c CURSOR FOR SELECT id FROM accounts ORDER BY id OFFSET skipped LIMIT most FOR UPDATE SKIP LOCKED;
			BEGIN OPEN c; FOR i IN 1..fetches LOOP FETCH c INTO x; EXIT WHEN NOT FOUND; RETURN NEXT x; END LOOP; CLOSE c; END $$`)
	for _, level := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		for _, c := range []struct {
			held            int
			arguments, rows string
			locked          int
		}{
			{0, "0, 8, 1", "0", 1}, {0, "2, NULL, 1", "2", 3}, {0, "1, 2, 9", "1; 2", 3}, {0, "0, 0, 1", "", 0},
			{50, "0, 3, 9", "50; 51; 52", 3}, {66, "0, 3, 1", "66", 1}, {150, "0, 3, 9", "150; 151; 152", 3}, {198, "0, 3, 9", "198; 199", 2},
		} {
			other.Run("BEGIN; SELECT FROM accounts WHERE id < %d FOR UPDATE", c.held)
			s.Run("BEGIN ISOLATION LEVEL " + level)
			s.Want(c.rows, "SELECT take(%s)", c.arguments)
			if free := other.Int("SELECT count(*) FROM (SELECT FROM accounts FOR UPDATE SKIP LOCKED) free"); free != 200-c.locked {
				t.Errorf("at %s, %+v left %d rows free", level, c, free)
			}
			other.Run("ROLLBACK")
			s.RunEach("ROLLBACK", "UPDATE accounts SET balance = 100") // which waits until every shard has freed the rows
		}
	}
}

func TestAnyCursorLocksOnlyTheRowsThatItFetches(t *testing.T) {
	s, other := openBank(t, cluster), join(t, cluster, 1)
	s.Run(`CREATE VIEW open_accounts AS TABLE accounts; CREATE TABLE keyless AS TABLE accounts; SELECT create_distributed_table('keyless', 'id');
		CREATE FUNCTION second(query text, OUT x int) LANGUAGE plpgsql AS $$ DECLARE c refcursor; BEGIN OPEN c FOR EXECUTE query; FETCH c INTO x; FETCH c INTO x; CLOSE c; END $$`)
	for query, table := range map[string]string{
		"SELECT id FROM accounts a LEFT JOIN accounts b USING (id) ORDER BY id FOR UPDATE OF a":                   "accounts",
		"SELECT a.id FROM accounts a LEFT JOIN keyless b ON b.id = a.id + 1 ORDER BY 1 FOR UPDATE OF a":           "accounts",
		"SELECT id FROM open_accounts ORDER BY id FOR UPDATE":                                                     "accounts",
		"WITH low AS (SELECT 0 AS n) SELECT id FROM accounts WHERE id >= (TABLE low) ORDER BY id FOR UPDATE":      "accounts",
		"SELECT id FROM accounts WHERE random() < 2 ORDER BY id FOR NO KEY UPDATE":                                "accounts",
		"SELECT id FROM keyless ORDER BY id FOR UPDATE":                                                           "keyless",
		"SELECT k.id FROM keyless k JOIN accounts a ON a.id = 7 - k.id ORDER BY 1 FOR SHARE OF a FOR UPDATE OF k": "keyless",
	} {
		t.Log(query)
		other.Run("BEGIN; SELECT FROM %s WHERE id = 1 FOR UPDATE", table)
		s.Run("BEGIN")
		s.Want("2", "SELECT second('%s SKIP LOCKED')", query)
		other.Want("1; 3; 4; 5; 6; 7", "SELECT id FROM (SELECT id FROM %s FOR UPDATE SKIP LOCKED) free ORDER BY id", table)
		s.Fails("55P03", fmt.Sprintf("SELECT second('%s NOWAIT')", query))
		other.Run("ROLLBACK")
		s.RunEach("ROLLBACK", "UPDATE accounts SET balance = 100", "UPDATE keyless SET balance = 100") // which waits until every shard has freed the rows
	}
}

// Its place leads to no row once the holder has committed, which must not pass for a row that the code has written.
func TestACursorOnAViewMeetsARowThatAnotherHasChanged(t *testing.T) {
	s, other := openBank(t, cluster), join(t, cluster, 1)
	s.Run(`CREATE TABLE plain AS TABLE accounts; CREATE VIEW open_accounts AS TABLE accounts; CREATE VIEW open_plain AS TABLE plain;
		CREATE FUNCTION sum_up(name text, OUT n int) LANGUAGE plpgsql AS $$ DECLARE c refcursor; r record; BEGIN
		n := 0; OPEN c FOR EXECUTE 'SELECT * FROM open_' || name || ' WHERE id < 4 ORDER BY id FOR UPDATE';
		LOOP FETCH c INTO r; EXIT WHEN NOT FOUND; n := n + r.balance; END LOOP; END $$`)
	for _, table := range []string{"accounts", "plain"} {
		for _, begin := range []string{"", "BEGIN; ", "BEGIN ISOLATION LEVEL READ COMMITTED; "} {
			s.Run("UPDATE %s SET balance = 100", table)
			other.Run("BEGIN; UPDATE %s SET balance = 150 WHERE id = 1", table)
			id := s.ID()
			sum := s.Start("%sSELECT sum_up('%s')", begin, table)
			join(t, cluster, 0).AwaitBlocked(id)
			other.Run("COMMIT")
			if got, err := sum(); got != "450" || err != nil {
				t.Errorf("%s%s gave %q and %v", begin, table, got, err)
			}
			s.Run("ROLLBACK")
		}
	}
}

func TestACursorOnAViewNeedsTheRightToIt(t *testing.T) {
	s := openBank(t, cluster)
	clerk, role := asClerk(t, s)
	s.Run(`CREATE VIEW open_accounts AS TABLE accounts; GRANT ALL ON accounts TO %s; GRANT SELECT ON open_accounts TO %[1]s;
		CREATE FUNCTION first(OUT x int) LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT id FROM open_accounts FOR UPDATE; BEGIN OPEN c; FETCH c INTO x; END $$`, role)
	clerk.Fails("42501", "SELECT first()")
}

// PostgreSQL has the rewrite wait for the cursor.
func TestACursorLosesNoRowToARewriteOfItsTable(t *testing.T) {
	s, holder, other := openBank(t, cluster), join(t, cluster, 1), join(t, cluster, 1)
	s.Run(`CREATE TABLE keyless (k int NOT NULL, id int); SELECT create_distributed_table('keyless', 'k'); CREATE INDEX backward ON keyless (id DESC);
		CREATE TABLE gate (id int PRIMARY KEY); INSERT INTO gate VALUES (1);
		CREATE FUNCTION visits(key int, OUT n int) LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT id FROM keyless WHERE k = key FOR UPDATE; x int; BEGIN
		n := 0; OPEN c; PERFORM FROM gate FOR UPDATE; LOOP FETCH c INTO x; EXIT WHEN NOT FOUND; n := n + x; END LOOP; END $$`)
	other.Run("SET lock_timeout = '200ms'")
	for shard := range 2 {
		keys := strings.Split(s.Run("SELECT k FROM generate_series(1, 100) k WHERE sluice.shard_of(k) = %d LIMIT 2", shard), "; ")
		s.Run("TRUNCATE keyless; INSERT INTO keyless SELECT CASE WHEN g <= 3 THEN %s ELSE %s END, g FROM generate_series(1, 6) g", keys[0], keys[1])
		s.Want("6", "SELECT visits(%s)", keys[0]) // describing its query takes a lock too
		s.Run("UPDATE gate SET id = 1; SELECT FROM keyless FOR UPDATE")
		holder.Run("BEGIN; SELECT FROM gate FOR UPDATE")
		id := s.ID()
		visits := s.Start("SELECT visits(%s)", keys[0])
		other.AwaitBlocked(id)
		_, err := other.Try("CLUSTER keyless USING backward")
		if err != nil && testcluster.SQLState(err) != "55P03" {
			t.Error(err)
		}
		holder.Run("ROLLBACK")
		if got, err := visits(); got != "6" || err != nil {
			t.Errorf("on shard %d, got %q and %v", shard, got, err)
		}
	}
}
