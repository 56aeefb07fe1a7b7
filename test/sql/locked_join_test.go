package sql_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAJoinAcrossShardsLocksJustItsRows(t *testing.T) {
	c, other := connect(t), connect(t)
	c.Run(`CREATE TABLE sold (buyer int, id int, state int); CREATE TABLE paid (sold int, ref text);
		SELECT create_distributed_table('sold', 'buyer'), create_distributed_table('paid', 'sold');
		INSERT INTO sold SELECT g * 7, g, 0 FROM generate_series(1, 12) g; INSERT INTO paid SELECT g, g FROM generate_series(1, 12) g`)
	const join = "SELECT buyer, state FROM sold JOIN paid ON paid.sold = id WHERE ref = '5' FOR UPDATE"
	for _, level := range []string{"REPEATABLE READ", "READ COMMITTED"} {
		c.Want("35|0", "BEGIN ISOLATION LEVEL "+level+"; "+join)
		other.Fails("55P03", "SELECT FROM sold WHERE id = 5 FOR UPDATE NOWAIT", "SELECT FROM paid WHERE sold = 5 FOR UPDATE NOWAIT", join+" NOWAIT")
		other.RunEach("SELECT FROM sold WHERE id <> 5 FOR UPDATE NOWAIT", "SELECT FROM paid WHERE sold <> 5 FOR UPDATE NOWAIT")
		c.Run("ROLLBACK")
	}

	other.Run("BEGIN; UPDATE sold SET state = 1 WHERE buyer = 35")
	c.Run("BEGIN ISOLATION LEVEL READ COMMITTED")
	id := c.ID()
	wait := c.Start(join)
	other.AwaitBlocked(id)
	other.Run("COMMIT")
	got, err := wait()
	if testcluster.Check(t, err); got != "35|1" {
		t.Errorf("after waiting it got %q", got)
	}
}

const (
	shopTables = `CREATE TABLE goods (id int PRIMARY KEY, name text);
		CREATE TABLE lanes (name text PRIMARY KEY, id int);
		CREATE TABLE buyers (id int PRIMARY KEY, name text, credits int);
		CREATE TABLE carts (id int PRIMARY KEY, buyer int, total float8);
		CREATE TABLE lines (id int PRIMARY KEY, cart int, good int, qty int);
		CREATE TABLE tasks (id int PRIMARY KEY, lane text, state text, buyer int) PARTITION BY RANGE (id);
		CREATE TABLE tasks_low PARTITION OF tasks FOR VALUES FROM (0) TO (10);
		CREATE TABLE tasks_rest PARTITION OF tasks DEFAULT;
		CREATE TABLE remarks (id int, cart int)`
	shopPlacement = `SELECT create_reference_table('goods'), create_distributed_table('buyers', 'id'), create_distributed_table('carts', 'buyer'),
		create_distributed_table('lines', 'cart'), create_distributed_table('tasks', 'id'), create_distributed_table('remarks', 'id')`
	shopRows = `INSERT INTO goods SELECT g, 'g' || g FROM generate_series(1, 5) g;
		INSERT INTO lanes SELECT 'lane' || g, g FROM generate_series(0, 2) g;
		INSERT INTO buyers SELECT g, 'b' || g, g % 2 FROM generate_series(1, 12) g;
		INSERT INTO carts SELECT g, nullif(g % 13, 0), g / 3.0 FROM generate_series(1, 40) g;
		INSERT INTO lines SELECT g, g % 40 + 1, g % 5 + 1, g FROM generate_series(1, 80) g;
		INSERT INTO tasks SELECT g, 'lane' || g % 3, CASE g WHEN 1 THEN 'busy' ELSE 'ready' END, g % 12 + 1 FROM generate_series(1, 200) g;
		INSERT INTO remarks SELECT g % 6, g % 6 + 3 FROM generate_series(1, 12) g`
	linesAndCarts = " FROM lines l JOIN carts c ON c.id = l.cart "
)

// shop makes those tables in a new schema, and returns a way to connect to them.
func shop(t *testing.T, schema string, dial func() client, placement ...string) func() client {
	t.Helper()
	inSchema := func() client {
		c := dial()
		c.Run("SET search_path = " + schema)
		return c
	}
	c := inSchema()
	c.RunEach("CREATE SCHEMA "+schema, shopTables)
	c.RunEach(append(placement, shopRows)...)
	return inSchema
}

func clusterShop(t *testing.T, schema string) func() client {
	return shop(t, schema, func() client { return connect(t) }, shopPlacement)
}

// freeRows lists the rows that can be locked, in a strong and a weak mode.
func (c client) freeRows(query string) string {
	var free []string
	for _, table := range []string{"goods", "lanes", "buyers", "carts", "lines", "tasks", "remarks"} {
		for _, mode := range []string{"UPDATE", "KEY SHARE"} {
			if strings.Contains(query, table) {
				free = append(free, table+" "+c.Run("SELECT array_agg(id ORDER BY id) FROM (SELECT id FROM %s FOR %s SKIP LOCKED) free", table, mode))
			}
		}
	}
	return strings.Join(free, "\n")
}

// claim is a subquery that takes the first tasks that pass a condition.
func claim(condition string, limit int) string {
	return fmt.Sprintf("(SELECT id FROM tasks WHERE %s ORDER BY id LIMIT %d FOR UPDATE SKIP LOCKED)", condition, limit)
}

// No row matches these, so it is not a backlog that has them refused.
func TestLocksThatCouldReachTooFarAreRefused(t *testing.T) {
	c := clusterShop(t, "overreaching_locks")()
	c.Run("CREATE VIEW open_tasks AS TABLE tasks")
	c.Fails("0A000", "SELECT id FROM open_tasks WHERE state = 'none' LIMIT 1 FOR UPDATE",
		"SELECT id FROM tasks WHERE state = 'none' ORDER BY id FETCH FIRST ROW WITH TIES FOR UPDATE",
		"SELECT COALESCE(credits, "+claim("false", 1)+") FROM buyers",
		"WITH a AS "+claim("false", 1)+", b AS "+claim("false", 1)+" TABLE a UNION ALL TABLE b LIMIT 1")
	c.Want("3", "SELECT id FROM open_tasks WHERE id = 3 LIMIT 1 FOR UPDATE")
	c.Want("3", "CREATE VIEW open_carts AS TABLE carts; SELECT id FROM open_carts WHERE id = 3 LIMIT 1 FOR UPDATE")
}

func TestAnOrderedSearchTakesOneAdvisoryLock(t *testing.T) {
	dial := clusterShop(t, "advised_tasks")
	tied := dial()
	tied.Run("CREATE VIEW sorted_tasks AS SELECT * FROM tasks ORDER BY id")
	// One more row shows that the ties have ended.
	tied.Want("0; 0", "SELECT id / 3 FROM tasks WHERE pg_try_advisory_lock(7710, id) ORDER BY 1 FETCH FIRST 1 ROW WITH TIES")
	tied.Want("3", "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND classid = 7710")
	tied.Run("SELECT pg_advisory_unlock_all()")
	for _, query := range []string{
		"SELECT id FROM tasks WHERE pg_try_advisory_lock(7711, id) ORDER BY id LIMIT 1",
		"SELECT t.id FROM tasks t JOIN buyers b ON b.id = t.buyer WHERE pg_try_advisory_xact_lock(7712, t.id) AND state <> 'none' ORDER BY 1 LIMIT 1",
		"WITH next AS (SELECT id FROM tasks WHERE pg_try_advisory_xact_lock(7713, id) ORDER BY -id DESC LIMIT 1) TABLE next",
		"SELECT id FROM (SELECT * FROM tasks ORDER BY id) t WHERE pg_try_advisory_lock(7714, id) LIMIT 1",
		"SELECT id FROM (SELECT * FROM (SELECT * FROM tasks ORDER BY id) u) t WHERE state <> 'none' AND pg_try_advisory_xact_lock(7715, id) LIMIT 1",
		"WITH t AS (SELECT * FROM tasks ORDER BY id) SELECT id FROM t WHERE pg_try_advisory_lock(7716, id) LIMIT 1",
		"SELECT id FROM sorted_tasks WHERE pg_try_advisory_lock(7717, id) LIMIT 1",
	} {
		workers := []client{dial(), dial(), dial()}
		for i, c := range workers {
			c.Want(fmt.Sprint(i+1), "BEGIN; %s", query)
		}
		for _, c := range workers {
			c.RunEach("ROLLBACK", "SELECT pg_advisory_unlock_all()")
		}
	}
}

func TestAClaimThatIsNeverReached(t *testing.T) {
	dial := clusterShop(t, "unreached_claims")
	c, other := dial(), dial()
	const claim = "(SELECT id FROM tasks ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)"
	for query, want := range map[string]string{
		"SELECT % LIMIT 0":                                    "",
		"SELECT % LIMIT 1 - 1":                                "",
		"SELECT % LIMIT 2 - 1":                                "55P03",
		"SELECT % LIMIT NULLIF(1, 1)":                         "55P03",
		"SELECT count(*) + % FROM buyers LIMIT 0":             "",
		"WITH next AS % SELECT * FROM next LIMIT 0":           "",
		"SELECT 1 > 2 AND % = 1":                              "",
		"SELECT % = 1 AND false":                              "",
		"SELECT % = 1 OR true":                                "",
		"SELECT NULL AND % = 1":                               "55P03",
		"SELECT (SELECT count(*) FROM buyers) < 0 AND % = 1":  "",
		"SELECT (SELECT count(*) FROM buyers) >= 0 AND % = 1": "55P03",
		"WITH next AS (UPDATE tasks SET state = state WHERE id = % RETURNING id) SELECT count(*) + 1 FROM next LIMIT 0": "55P03",
	} {
		c.Run("BEGIN; %s", strings.Replace(query, "%", claim, 1))
		if _, err := other.Try("SELECT FROM tasks WHERE id = 1 FOR UPDATE NOWAIT"); testcluster.SQLState(err) != want {
			t.Errorf("after %s, locking its row gave %v", query, err)
		}
		c.RunEach("ROLLBACK", "SELECT FROM tasks FOR UPDATE") // which waits until every shard has freed its rows
	}
	c.Fails("0A000", "INSERT INTO buyers (id) VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET credits = "+claim,
		"MERGE INTO buyers b USING (VALUES (1), (2)) v (id) ON b.id = v.id WHEN MATCHED THEN UPDATE SET credits = "+claim)
}

func TestJoinsLockTheRowsThatPostgreSQLDoes(t *testing.T) {
	dsn := plainpg.Start(t)
	type side struct{ locker, holder, watcher client }
	var sides []side
	for _, dial := range []func() client{clusterShop(t, "joined_locks"), shop(t, "joined_locks", func() client { return client{testcluster.Dial(t, dsn)} })} {
		sides = append(sides, side{dial(), dial(), dial()})
	}
	for _, c := range []struct{ query, held string }{
		{query: "SELECT l.*, c.*" + linesAndCarts + "WHERE l.id = 3 LIMIT 21 FOR UPDATE"},
		{query: "SELECT *" + linesAndCarts + "JOIN buyers b ON b.id = c.buyer JOIN goods g ON g.id = l.good WHERE l.id IN (3, 43) ORDER BY 1 LIMIT 21 FOR UPDATE"},
		{query: "SELECT l.id, b.name" + linesAndCarts + "JOIN buyers b ON b.id = c.buyer ORDER BY c.total DESC, l.id OFFSET 2 LIMIT 3 FOR UPDATE OF b FOR SHARE OF l"},
		{query: "SELECT c.total" + linesAndCarts + "WHERE l.qty < c.total * 2 ORDER BY l.id FOR NO KEY UPDATE"},
		{query: "SELECT l.id" + linesAndCarts + "ORDER BY l.id LIMIT 0 FOR UPDATE"},
		{query: "SELECT l.id" + linesAndCarts + "WHERE l.id < 9 ORDER BY l.id LIMIT NULL OFFSET 6 FOR KEY SHARE"},
		{query: "SELECT l.id" + linesAndCarts + "ORDER BY l.id LIMIT -1 FOR UPDATE"},
		{query: "SELECT l.id" + linesAndCarts + "ORDER BY l.id LIMIT 4 FOR UPDATE SKIP LOCKED", held: "carts WHERE id IN (3, 4)"},
		{query: "SELECT l.id" + linesAndCarts + "ORDER BY l.id LIMIT 4 FOR UPDATE OF c, l SKIP LOCKED", held: "carts WHERE id IN (3, 4)"},
		{query: "SELECT l.id" + linesAndCarts + "ORDER BY l.id LIMIT 4 FOR KEY SHARE SKIP LOCKED", held: "lines WHERE id = 2"},
		{query: "SELECT l.id" + linesAndCarts + "ORDER BY l.id LIMIT 4 FOR UPDATE NOWAIT", held: "carts WHERE id = 5"},
		{query: "SELECT l.id" + linesAndCarts + "ORDER BY l.id LIMIT 4 FOR UPDATE NOWAIT", held: "carts WHERE id = 6"},
		{query: "SELECT l.id" + linesAndCarts + "ORDER BY l.id LIMIT 4 FOR SHARE OF c SKIP LOCKED FOR UPDATE NOWAIT", held: "carts WHERE id = 5"},
		{query: "SELECT l.id, c.id FROM lines l LEFT JOIN carts c ON c.id = l.qty WHERE l.id IN (3, 60) ORDER BY 1 LIMIT 5 FOR UPDATE"},
		{query: "SELECT l.id, c.id FROM lines l LEFT JOIN carts c ON c.id = l.qty WHERE l.id IN (3, 60, 61) ORDER BY 1 LIMIT 2 FOR UPDATE OF l"},
		{query: "SELECT l.id, c.id FROM lines l LEFT JOIN carts c ON c.id = l.qty WHERE l.id IN (3, 60) AND c.total > 0 LIMIT 5 FOR UPDATE"},
		{query: "SELECT c.*, l.id FROM (SELECT id, total FROM carts WHERE total > 2 ORDER BY id LIMIT 2) c LEFT JOIN lines l ON l.cart = c.id ORDER BY l.id FOR UPDATE OF c"},
		{query: "SELECT c.*, l.id FROM (SELECT id, total FROM carts WHERE id = 7 LIMIT 1) c JOIN buyers l ON l.id = c.id FOR UPDATE"},
		{query: "SELECT a.id, b.id FROM buyers a JOIN buyers b ON b.id = a.id + 1 ORDER BY a.name DESC LIMIT 2 FOR UPDATE"},
		{query: "SELECT r.id, c.total FROM remarks r JOIN carts c ON c.id = r.cart ORDER BY 1 LIMIT 4 FOR UPDATE"},
		{query: "SELECT t.id, n.id FROM tasks t JOIN lanes n ON n.name = t.lane ORDER BY t.id LIMIT 2 FOR UPDATE"},
		{query: "SELECT t.id FROM tasks t JOIN buyers b ON b.id = t.buyer WHERE credits = 0 ORDER BY t.id LIMIT 2 FOR UPDATE OF t SKIP LOCKED", held: "tasks WHERE id < 170"},
		{query: "SELECT id FROM tasks t WHERE NOT EXISTS (SELECT * FROM tasks k WHERE k.lane = t.lane AND k.state = 'busy') ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED", held: "tasks WHERE id = 3"},
		{query: "SELECT id, (SELECT max(total) FROM carts WHERE carts.id = tasks.id) FROM tasks WHERE clock_timestamp() > '2020-01-01' AND random() < 2 ORDER BY id LIMIT 2 FOR UPDATE"},
		{query: "WITH rich AS MATERIALIZED (SELECT id FROM buyers WHERE credits = 1) SELECT t.id FROM tasks t JOIN rich ON rich.id = buyer WHERE t.id IN (TABLE rich) OR t.id > 20 ORDER BY 1 LIMIT 2 FOR UPDATE"},
		{query: `WITH done AS (UPDATE tasks SET state = 'busy' WHERE id IN (SELECT t.id FROM tasks t JOIN buyers b ON b.id = t.buyer WHERE credits = 1
			ORDER BY t.id LIMIT 3 FOR UPDATE OF t SKIP LOCKED) RETURNING id, state) SELECT * FROM done ORDER BY id`, held: "tasks WHERE id = 4"},
		// Claims with a backlog.
		{query: "SELECT id FROM tasks ORDER BY id LIMIT least(7, 3) OFFSET 1 + 1 FOR UPDATE SKIP LOCKED", held: "tasks WHERE id = 4"},
		{query: "SELECT id FROM tasks ORDER BY id LIMIT (SELECT count(*) FROM buyers WHERE id < 4) FOR UPDATE SKIP LOCKED", held: "tasks WHERE id < 170"},
		{query: "SELECT id FROM tasks WHERE id < 5 ORDER BY id LIMIT nullif(1, 1) OFFSET 1 + 1 FOR UPDATE"},
		{query: "SELECT id FROM tasks ORDER BY id LIMIT 1 - 2 FOR UPDATE"},
		{query: "WITH a AS " + claim("buyer = 2", 2) + ", b AS " + claim("buyer > 2", 2) + " TABLE a UNION ALL TABLE b ORDER BY 1", held: "tasks WHERE id BETWEEN 2 AND 170"},
		{query: "WITH a AS " + claim("buyer = 2", 2) + ", b AS " + claim("buyer = 3 AND NOT EXISTS (TABLE a)", 2) + " TABLE a UNION ALL TABLE b ORDER BY 1"},
		{query: "WITH a AS (UPDATE buyers SET credits = 5 WHERE id < 3 RETURNING id), b AS " + claim("buyer IN (TABLE a)", 2) + " TABLE b ORDER BY 1", held: "tasks WHERE id < 170"},
		{query: "WITH free AS (SELECT name FROM lanes FOR UPDATE SKIP LOCKED) SELECT (SELECT count(*) FROM free), * FROM " + claim("lane IN (TABLE free)", 2) + " t ORDER BY 2", held: "lanes WHERE id = 1"},
		{query: "UPDATE tasks SET state = 'busy' WHERE id = " + claim("lane IN (SELECT name FROM lanes FOR UPDATE SKIP LOCKED) OR id < 0", 1) + " RETURNING id", held: "tasks WHERE id < 170"},
		// Claims that may not be needed.
		{query: "UPDATE tasks SET state = 'busy' WHERE id = COALESCE(" + claim("buyer = 5", 1) + ", " + claim("buyer = 3", 1) + ") RETURNING id"},
		{query: "UPDATE tasks SET state = 'busy' WHERE id = COALESCE(" + claim("buyer = 50", 1) + ", " + claim("buyer = 3", 1) + ", " + claim("buyer = 4", 1) + ") RETURNING id"},
		{query: "WITH a AS " + claim("buyer = 2", 1) + ", b AS " + claim("buyer = 3", 1) + " SELECT COALESCE((TABLE a), (TABLE b))"},
		{query: "SELECT CASE (SELECT count(*) FROM buyers) WHEN 11 THEN " + claim("buyer = 2", 1) + " WHEN 12 THEN " + claim("buyer = 3", 1) + " ELSE " + claim("buyer = 4", 1) + " END"},
		{query: "SELECT EXISTS (SELECT FROM buyers) OR " + claim("true", 1) + " > 0"},
		{query: "UPDATE tasks SET state = 'busy' WHERE id IN " + claim("true", 2) + " AND NOT EXISTS (SELECT FROM buyers) RETURNING id"},
		{query: "UPDATE tasks SET state = 'busy' WHERE id = " + claim("true", 1) + " AND EXISTS (SELECT FROM buyers) RETURNING id"},
	} {
		for _, begin := range []string{readCommitted, "BEGIN ISOLATION LEVEL REPEATABLE READ"} {
			var seen []string
			for _, s := range sides {
				if s.holder.Run("BEGIN"); c.held != "" {
					s.holder.Run("SELECT FROM " + c.held + " FOR UPDATE")
				}
				s.locker.Run(begin)
				answer := s.locker.try(c.query)
				s.holder.Run("ROLLBACK")
				if s.locker.PgConn().TxStatus() == 'T' {
					answer += "\n" + s.watcher.freeRows(c.query)
					s.locker.RunEach("EXPLAIN "+c.query, "EXPLAIN ANALYZE "+c.query)
				}
				s.locker.Run("ROLLBACK")
				seen = append(seen, answer)
			}
			if seen[0] != seen[1] {
				t.Errorf("%s; %s\ngot:  %s\nwant: %s", begin, c.query, seen[0], seen[1])
			}
		}
	}
}

func TestALockedJoinChecksChangedRowsAgain(t *testing.T) {
	dial := clusterShop(t, "rechecked_joins")
	locker, writer := dial(), dial()
	const first = "SELECT l.id, l.qty, c.buyer" + linesAndCarts + "WHERE c.total > 0 ORDER BY l.id LIMIT 2 FOR "
	for _, c := range []struct{ write, mode, want string }{
		{"UPDATE lines SET qty = 9 WHERE id = 2", "UPDATE", "1|1|2; 2|9|3"},
		{"UPDATE carts SET total = 0 WHERE id = 2", "UPDATE", "2|9|3; 3|3|4"},
		{"DELETE FROM lines WHERE id = 2", "SHARE", "3|3|4; 4|4|5"},
		{"UPDATE lines SET id = 0 WHERE id = 3", "KEY SHARE", "0|3|4; 4|4|5"},
	} {
		writer.Run("BEGIN; " + c.write)
		locker.Run(readCommitted)
		answer := locker.start(first + c.mode)
		writer.Run("COMMIT")
		if got := <-answer; got != c.want {
			t.Errorf("after %s it got %s", c.write, got)
		}
		locker.Run("COMMIT")
	}
	writer.Run("BEGIN; UPDATE carts SET total = 1 WHERE id = 5")
	locker.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(total) FROM carts")
	answer := locker.start(first + "UPDATE")
	writer.Run("COMMIT")
	if got := <-answer; got != "40001" {
		t.Errorf("at REPEATABLE READ it got %s", got)
	}
}

func TestALockedJoinLeavesOutRowsThatPoliciesKeepFromLocks(t *testing.T) {
	c := clusterShop(t, "guarded_joins")()
	c.RunEach("CREATE ROLE join_locker", "GRANT join_locker TO CURRENT_USER", "GRANT USAGE ON SCHEMA guarded_joins TO join_locker",
		"GRANT SELECT ON lines, carts, buyers TO join_locker", "GRANT UPDATE ON lines, carts TO join_locker", "ALTER TABLE carts ENABLE ROW LEVEL SECURITY",
		"CREATE POLICY seen ON carts FOR SELECT USING (true)", "CREATE POLICY own ON carts FOR UPDATE USING (buyer = 7)", "SET ROLE join_locker")
	for _, begin := range []string{readCommitted, "BEGIN"} {
		c.Want("6; 19; 32", "%s; SELECT l.id%sORDER BY l.id LIMIT 3 FOR UPDATE", begin, linesAndCarts)
		c.Run("COMMIT")
	}
	c.Fails("42501", "SELECT FROM lines l JOIN buyers b ON b.id = l.qty WHERE l.id = -1 ORDER BY l.id LIMIT 1 FOR UPDATE OF b")
}

// Each worker adds to both rows what it has read of them, so a stale or unlocked row loses a count.
func TestLockedJoinsLoseNoUpdate(t *testing.T) {
	const workers, rounds = 4, 15
	dial := clusterShop(t, "contested_joins")
	var running sync.WaitGroup
	for range workers {
		c := dial()
		running.Go(func() {
			for range rounds {
				var qty, credits int
				answer := c.try(readCommitted + "; SELECT l.qty, b.credits" + linesAndCarts + "JOIN buyers b ON b.id = c.buyer WHERE l.id = 3 LIMIT 21 FOR UPDATE")
				if _, err := fmt.Sscanf(answer, "%d|%d", &qty, &credits); err != nil {
					t.Errorf("the lock gave %s", answer)
				}
				if answer := c.try(fmt.Sprintf("UPDATE lines SET qty = %d WHERE id = 3; UPDATE buyers SET credits = %d WHERE id = 4; COMMIT", qty+1, credits+1)); answer != "COMMIT" {
					t.Errorf("the updates gave %s", answer)
				}
			}
		})
	}
	running.Wait()
	dial().Want(fmt.Sprint(3+workers*rounds, "|", workers*rounds), "SELECT qty, credits FROM lines, buyers WHERE lines.id = 3 AND buyers.id = 4")
}
