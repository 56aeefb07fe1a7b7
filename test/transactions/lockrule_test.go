package transactions

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// Each buyer locks, counts and inserts against a quota. The lock and the rows lie on different shards, or on one.
func TestLockProtectsACount(t *testing.T) {
	const buyers, quota = 8, 4
	for name, c := range map[string]struct {
		lock []string
		// works says that nobody may have to start again.
		works bool
	}{
		"advisory":          {[]string{"SELECT pg_advisory_xact_lock(77)"}, true},
		"table":             {[]string{"LOCK @t"}, true},
		"row":               {[]string{"SELECT FROM @t WHERE id = @0 FOR UPDATE"}, true},
		"row, by an update": {[]string{add(0, 1)}, true},
		"row, unnamed":      {[]string{"SELECT FROM @t WHERE id = @0 AND n >= 0 OR false FOR UPDATE"}, false},
		"row, after a read": {[]string{"SELECT FROM @t WHERE id = @0", "SELECT FROM @t WHERE id = @0 FOR UPDATE"}, false},
		"in a function":     {[]string{"SELECT @t_take()"}, false},
		"after a count":     {[]string{"SELECT count(*) FROM @t_sold", "SELECT pg_advisory_xact_lock(77)"}, false},
	} {
		for _, key := range []string{"@0", "@1"} {
			t.Run(name+" "+key, func(t *testing.T) {
				s := setUp(t, withTurns)
				s.do("CREATE TABLE @t_sold (gig int, buyer int); SELECT create_distributed_table('@t_sold', 'gig')")
				s.do("CREATE FUNCTION @t_take() RETURNS void LANGUAGE sql AS 'SELECT pg_advisory_xact_lock(77)'")
				var restarts atomic.Int64
				var all sync.WaitGroup
				for n := range buyers {
					buyer := s.another(n % 2)
					all.Go(func() {
						for !buyer.buy(c.lock, key, quota) {
							restarts.Add(1)
						}
					})
				}
				all.Wait()
				s.want("SELECT count(*) FROM @t_sold", fmt.Sprint(quota), "")
				if c.works && restarts.Load() > 0 {
					t.Errorf("%d buyers had to start again", restarts.Load())
				}
			})
		}
	}
}

// buy reports false after a 40001.
func (s *session) buy(lock []string, key string, quota int) bool {
	var code string
	step := func(sql string) (rows string) {
		if code == "" {
			rows, code = s.send(sql)
		}
		return rows
	}
	step("BEGIN")
	for _, sql := range lock {
		step(sql)
	}
	if sold, _ := twoInts(step("SELECT count(*) FROM @t_sold WHERE gig = " + key)); sold < quota {
		step("INSERT INTO @t_sold VALUES (" + key + ", 0)")
	}
	step("COMMIT")
	if code != "" && code != "40001" {
		s.T.Errorf("a buyer got %s", code)
	}
	if code != "" {
		s.send("ROLLBACK")
	}
	return code != "40001"
}

func TestMigrationSeesWhatWasCommittedWhileItWaited(t *testing.T) {
	s := setUp(t, withTurns)
	writer, watcher := s.another(1), s.another(1)
	writer.do("BEGIN;" + add(0, 5) + "; INSERT INTO @t VALUES (5000, 7)")
	s.do("BEGIN")
	altered := start(func() { s.want("ALTER TABLE @t ADD cents int", "", "") })
	watcher.awaitBlocked()
	writer.do("COMMIT")
	altered()
	s.do("UPDATE @t SET cents = n * 100")
	s.do("ALTER TABLE @t DROP n")
	s.want("COMMIT; SELECT sum(cents), count(cents) FROM @t", "1200|4", "")
}

// The first attempt's snapshot is older than the table's lock, and writers keep coming.
func TestMigrationThatBeginsWithAWriteGetsThroughWriters(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("CREATE TABLE @t_log (k int PRIMARY KEY, n int); SELECT create_distributed_table('@t_log', 'k'); INSERT INTO @t_log VALUES (@0, 0)")
	var over atomic.Bool
	var writers sync.WaitGroup
	for shard := range shards {
		writer := s.another(1)
		writers.Go(func() {
			for !over.Load() {
				writer.send("BEGIN;" + add(shard, 1) + "; SELECT pg_sleep(0.01); COMMIT")
			}
		})
	}
	for i := range 3 {
		column := fmt.Sprint("copy", i)
		s.want(fmt.Sprintf(`BEGIN; UPDATE @t_log SET n = n + 1 WHERE k = @0; ALTER TABLE @t ADD %[1]s int; UPDATE @t SET %[1]s = n;
			SELECT count(*) FROM @t WHERE %[1]s = n; COMMIT`, column), "3", "")
	}
	over.Store(true)
	writers.Wait()
}

// The check of a foreign key locks the parent, and so takes over from whoever had it FOR UPDATE.
func TestInsertSeesTheLastHolderOfItsParent(t *testing.T) {
	s := setUp(t, withTurns)
	closer := s.another(1)
	s.do("CREATE TABLE @t_bids (lot int REFERENCES @t); SELECT create_distributed_table('@t_bids', 'lot'); CREATE TABLE @t_closed (lot int)")
	for _, bid := range []string{"INSERT INTO @t_bids VALUES (@1)", "INSERT INTO @t_bids VALUES (@0), (@1)"} {
		for _, together := range []bool{false, true} {
			s.do("DELETE FROM @t_closed")
			s.do("BEGIN; SELECT FROM @t WHERE id = @2")
			closer.do("BEGIN; SELECT FROM @t WHERE id = @1 FOR UPDATE; INSERT INTO @t_closed VALUES (@1); COMMIT")
			count := "SELECT count(*) FROM @t_closed"
			if together {
				count = bid + ";" + count
			} else {
				s.do(bid)
			}
			s.wantOrRestart(count, "1")
			s.do("ROLLBACK")
		}
	}
}

// The trigger keeps the rows that are about to go, among them one whose writer the TRUNCATE comes after.
func TestTruncateTriggerSeesTheTablesLastWriter(t *testing.T) {
	s := setUp(t, withTurns)
	s.do(`CREATE TABLE @t_inbox (n int); CREATE TABLE @t_kept (n int); CREATE FUNCTION @t_keep() RETURNS trigger LANGUAGE plpgsql
		AS 'BEGIN INSERT INTO @t_kept TABLE @t_inbox; RETURN NULL; END'; CREATE TRIGGER keep BEFORE TRUNCATE ON @t_inbox EXECUTE FUNCTION @t_keep()`)
	s.do("BEGIN; UPDATE @t SET n = 1 WHERE id = @0 AND n >= 0 OR false")
	s.another(1).do("INSERT INTO @t_inbox VALUES (1)")
	s.send("TRUNCATE @t_inbox")
	s.do("COMMIT")
	s.want("TABLE @t_inbox UNION ALL TABLE @t_kept", "1", "")
	s.do("TRUNCATE @t_inbox")
	s.want("TABLE @t_kept", "1", "")

	// As a transaction's first statement it waits and goes on, without another attempt.
	writer := s.another(1)
	writer.do("BEGIN; INSERT INTO @t_inbox VALUES (2)")
	s.do("BEGIN")
	id, retries := s.ID(), s.Stat("silent_retries")
	truncated := start(func() { s.want("TRUNCATE @t_inbox", "", "") })
	s.another(1).AwaitBlocked(id)
	writer.do("COMMIT")
	truncated()
	s.want("COMMIT; SELECT sum(n) FROM @t_kept", "3", "")
	if s.Stat("silent_retries") != retries {
		t.Error("the TRUNCATE was retried")
	}
}

func TestMigrationInAFunctionSeesTheTablesLastWriter(t *testing.T) {
	for kind, call := range map[string]string{"PROCEDURE @t_move()": "CALL @t_move()", "FUNCTION @t_move() RETURNS void": "SELECT @t_move()"} {
		s := setUp(t, withTurns)
		s.do("CREATE TABLE @t_inbox (n int); CREATE TABLE @t_kept (n int); CREATE " + kind + ` LANGUAGE plpgsql
			AS 'BEGIN ALTER TABLE @t_inbox ADD c int; INSERT INTO @t_kept SELECT n FROM @t_inbox; ALTER TABLE @t_inbox DROP n; END'`)
		s.do("BEGIN; UPDATE @t SET n = 1 WHERE id = @0 AND n >= 0 OR false")
		s.another(1).do("INSERT INTO @t_inbox VALUES (1)")
		_, code := s.send(call)
		if s.do("COMMIT"); code == "40001" {
			s.do("BEGIN;" + call + "; COMMIT")
		}
		s.want("TABLE @t_kept", "1", "")
	}
}

// The writer adds a code with its name, and a row that has that code. The migration converts that row, so it must see the name.
func TestMigrationLooksUpWhatTheTablesLastWriterCommitted(t *testing.T) {
	const convert = "ALTER TABLE @t_rows ALTER n TYPE int USING @t_name(n)"
	for _, place := range []string{"", "SELECT create_reference_table('@t_names'), create_distributed_table('@t_rows', 'k')"} {
		for _, ddl := range []string{convert, "DO 'BEGIN " + convert + "; END'", "ALTER TABLE @t_rows DROP n, ADD n int DEFAULT @t_name(1)"} {
			s := setUp(t, withTurns)
			s.do("CREATE TABLE @t_names (code int, name int); CREATE TABLE @t_rows (k int, n int);" + place)
			s.do("CREATE FUNCTION @t_name(int) RETURNS int STABLE LANGUAGE sql AS 'SELECT name FROM @t_names WHERE code = $1'")
			const begin = "BEGIN; UPDATE @t SET n = 1"
			for run := range 2 {
				s.do(begin)
				s.another(1).do(fmt.Sprintf("INSERT INTO @t_names VALUES (%d, 7); INSERT INTO @t_rows VALUES (@0, 1), (@1, 1)", run+1))
				_, code := s.send(ddl)
				if s.do("COMMIT"); code != "40001" {
					break
				}
			}
			s.want("SELECT DISTINCT n FROM @t_rows", "7", "")
		}
	}
}

func TestNewCheckLooksUpWhatTheTablesLastWriterCommitted(t *testing.T) {
	s := setUp(t, withTurns).withRate()
	s.do("CREATE TABLE @t_rows (rate int)")
	s.do("BEGIN; UPDATE @t SET n = 1")
	s.another(1).do("UPDATE @t_rates SET rate = 1; INSERT INTO @t_rows VALUES (0)")
	if _, code := s.send("ALTER TABLE @t_rows ADD CHECK (rate >= @t_rate())"); code != "40001" && code != "23514" {
		t.Errorf("a check that a row fails gave %q", code)
	}
	s.do("ROLLBACK")
}

func TestInsertTakesOverNoLockThatLetsItsCheckThrough(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("CREATE TABLE @t_bids (lot int REFERENCES @t); SELECT create_distributed_table('@t_bids', 'lot')")
	const count = "SELECT count(*) FROM @t_bids WHERE lot = @1"
	for bids, mode := range []string{"KEY SHARE", "SHARE", "NO KEY UPDATE"} {
		s.want("BEGIN;"+count, fmt.Sprint(bids), "")
		s.another(1).do("BEGIN; SELECT FROM @t WHERE id = @1 FOR " + mode + "; INSERT INTO @t_bids VALUES (@1); COMMIT")
		s.do("INSERT INTO @t_bids VALUES (@1)")
		s.want(count, fmt.Sprint(bids+1), "")
		s.do("ROLLBACK")
	}
}

func TestInsertTakesOverTheParentThatADomainsDefaultNames(t *testing.T) {
	for _, prepare := range []string{
		"CREATE DOMAIN @t_user int DEFAULT 2; #",
		"CREATE DOMAIN @t_base int DEFAULT 2; CREATE DOMAIN @t_user @t_base; #",
		"CREATE DOMAIN @t_user int; #; INSERT INTO @t_mail (sender) VALUES (1); ALTER DOMAIN @t_user SET DEFAULT 2",
	} {
		s := setUp(t, withTurns)
		s.do("CREATE TABLE @t_users (id int PRIMARY KEY); INSERT INTO @t_users VALUES (1), (2); CREATE TABLE @t_log (n int)")
		for sql := range strings.SplitSeq(prepare, ";") {
			s.do(strings.Replace(sql, "#", "CREATE TABLE @t_mail (sender int REFERENCES @t_users, reader @t_user REFERENCES @t_users)", 1))
		}
		s.do("BEGIN; TABLE @t_log")
		s.another(1).do("BEGIN; SELECT FROM @t_users WHERE id = 2 FOR UPDATE; INSERT INTO @t_log VALUES (1); COMMIT")
		s.do("INSERT INTO @t_mail (sender) VALUES (1)")
		s.wantOrRestart("TABLE @t_log", "1")
		s.do("ROLLBACK")
	}
}

func TestAnIgnoredValueNamesNoRow(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("CREATE TABLE @t_ids (id int GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, v int); INSERT INTO @t_ids VALUES (1, 1)")
	writer := s.another(1)
	writer.do(readCommitted + "INSERT INTO @t_ids OVERRIDING USER VALUE VALUES (9, 1) ON CONFLICT (id) DO UPDATE SET v = 2")
	const read = "SELECT v FROM @t_ids WHERE id = 1"
	for range 50 { // until it counts as quick
		s.do(read)
	}
	s.want("BEGIN;"+read, "1", "")
	writer.do("COMMIT")
	s.want(read+"; COMMIT", "1", "")

	s.do("CREATE TABLE @t_kids (parent int GENERATED BY DEFAULT AS IDENTITY REFERENCES @t_ids); CREATE TABLE @t_log (n int)")
	s.do("BEGIN; TABLE @t_log")
	writer.do("BEGIN; SELECT FROM @t_ids WHERE id = 1 FOR UPDATE; INSERT INTO @t_log VALUES (1); COMMIT")
	s.do("INSERT INTO @t_kids OVERRIDING USER VALUE VALUES (9)")
	s.wantOrRestart("TABLE @t_log", "1")
	s.do("ROLLBACK")
}

func TestInsertTakesOverOnlyTheLocksOfItsOwnParents(t *testing.T) {
	s := setUp(t, withTurns)
	s.do(`CREATE TABLE @t_users (id bigint PRIMARY KEY, name text UNIQUE); INSERT INTO @t_users VALUES (1, 'a'), (2, 'b'), (3, 'c');
		CREATE TABLE @t_mail (id serial, sender int REFERENCES @t_users, reader int DEFAULT 2 REFERENCES @t_users, copy int REFERENCES @t_users); CREATE TABLE @t_log (n int)`)
	for _, c := range []struct {
		locked, insert string
		follows        bool
	}{
		{"id = 3", "(sender, reader) VALUES (1, 2)", false},
		{"id = 2", "(sender, reader) VALUES (1, NULL)", false},
		{"id = 1", "(sender, reader) VALUES (1, 2)", true},
		{"id = 2", "(sender, reader) VALUES (1, '2')", true},
		{"id = 2", "(sender, reader) VALUES (1, 1.6)", true},
		{"id = 2", "(sender, reader) VALUES (1, 1 + 1)", true},
		{"id = 2", "(sender) VALUES (1)", true},
		{"id = 2", "(sender, reader) VALUES (1, 1), (1, 2)", true},
		{"name = 'b'", "(sender, reader) VALUES (1, 2)", true},
	} {
		s.do("DELETE FROM @t_log")
		s.do("BEGIN; TABLE @t_log")
		s.another(1).do("BEGIN; SELECT FROM @t_users WHERE " + c.locked + " FOR UPDATE; INSERT INTO @t_log VALUES (1); COMMIT")
		s.do("INSERT INTO @t_mail " + c.insert)
		if look := fmt.Sprintf("/* %v */ TABLE @t_log", c); c.follows {
			s.wantOrRestart(look, "1")
		} else {
			s.want(look, "", "")
		}
		s.do("ROLLBACK")
	}
}
