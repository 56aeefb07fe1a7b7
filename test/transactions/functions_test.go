package transactions

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// sell makes a table of sales on shard 0, and a function that locks it, runs a body, and returns the count that it has seen many times.
func (s *session) sell(body string) {
	s.do(`CREATE TABLE @t_sold (buyer int);
		CREATE FUNCTION @t_count(times int) RETURNS SETOF bigint LANGUAGE plpgsql AS $$
		DECLARE sold bigint;
		BEGIN
			PERFORM pg_advisory_xact_lock(78);
			SELECT count(*) INTO sold FROM @t_sold;
			` + body + `
			RETURN QUERY SELECT sold FROM generate_series(1, times);
		END $$`)
}

// The snapshot is older than the lock's last holder, and cannot move.
func TestNothingThatBreaksTheLockRuleComesBeforeItsRestart(t *testing.T) {
	for name, c := range map[string]struct{ body, batch string }{
		"a large result":               {"", "SELECT @t_count(100000)"},
		"a large result with a commit": {"", "SELECT @t_count(100000); COMMIT"},
		"a later statement's error":    {"", "SELECT @t_count(1); SELECT 1 / (count(*) - count(*)) FROM @t_sold"},
		"a read before an error":       {"", "SELECT pg_advisory_xact_lock(78); SELECT count(*) FROM @t_sold; SELECT 1 / (count(*) - count(*)) FROM @t_sold"},
		"a block's error":              {"IF sold = 0 THEN RAISE 'nothing was sold'; END IF;", "DO 'BEGIN PERFORM @t_count(1); END'"},
		"the function's own error":     {"IF sold = 0 THEN RAISE 'nothing was sold'; END IF;", "SELECT @t_count(1)"},
	} {
		t.Run(name, func(t *testing.T) {
			s := setUp(t, withTurns)
			s.sell(c.body)
			s.send("BEGIN;" + c.batch) // only statements that have been described go together
			s.do("ROLLBACK")
			s.want("BEGIN; SELECT count(*) FROM @t_sold", "0", "")
			s.another(1).do("BEGIN; SELECT pg_advisory_xact_lock(78); INSERT INTO @t_sold VALUES (1); COMMIT")
			s.want(c.batch, "", "40001")
		})
	}
}

func TestFunctionsOwnErrorStandsBesideThoseWhoTakeNoLock(t *testing.T) {
	s := setUp(t, withTurns)
	s.sell("RAISE 'closed';")
	s.want("BEGIN; SELECT count(*) FROM @t_sold", "0", "")
	s.another(1).do("INSERT INTO @t_sold VALUES (1)")
	s.want("SAVEPOINT a; SELECT @t_count(1)", "", "P0001")
	s.want("ROLLBACK TO a; DO 'BEGIN PERFORM @t_count(1); END'", "", "P0001")
}

// Two rows on shard 0 count up, one of them in commits across shards, which that shard shows later than their timestamps say.
// Any two sights of the pair must then be comparable: neither may be ahead in one row and behind in the other.
func TestQueriesInsideAFunctionSeeCommitsInOneOrder(t *testing.T) {
	s := setUp(t, withTurns)
	s.do(`CREATE TABLE @t_pair (k int PRIMARY KEY, n int); INSERT INTO @t_pair VALUES (1, 0), (2, 0);
		CREATE FUNCTION @t_watch() RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN
			FOR i IN 1..3000 LOOP RETURN NEXT (SELECT string_agg(n::text, '|' ORDER BY k) FROM @t_pair); END LOOP;
		END $$`)
	var over atomic.Bool
	var all sync.WaitGroup
	repeat := func(f func(*session)) {
		client := s.another(1)
		all.Go(func() {
			for !over.Load() {
				f(client)
			}
		})
	}
	repeat(func(c *session) { c.send("BEGIN;" + add(1, 1) + "; UPDATE @t_pair SET n = n + 1 WHERE k = 1; COMMIT") })
	repeat(func(c *session) { c.send("UPDATE @t_pair SET n = n + 1 WHERE k = 2") })
	var mu sync.Mutex
	sights := map[[2]int]bool{}
	note := func(rows []string) {
		mu.Lock()
		defer mu.Unlock()
		for _, row := range rows {
			var pair [2]int
			if _, err := fmt.Sscanf(row, "%d|%d", &pair[0], &pair[1]); err == nil {
				sights[pair] = true
			}
		}
	}
	for range 2 {
		repeat(func(c *session) {
			rows, _, _ := c.Rows(c.names.Replace("BEGIN; SELECT string_agg(n::text, '|' ORDER BY k) FROM @t_pair; COMMIT"))
			note(rows)
		})
	}
	for range 30 {
		rows, _, err := s.Rows(s.names.Replace("SELECT DISTINCT * FROM @t_watch()"))
		if err != nil {
			t.Error(err)
		}
		note(rows)
		rows, _, err = s.Rows(s.names.Replace("BEGIN ISOLATION LEVEL READ COMMITTED;" + add(0, 1) + "; SELECT DISTINCT * FROM @t_watch() WHERE (SELECT count(*) FROM @t WHERE id = @0) > 0; COMMIT"))
		if err != nil {
			t.Error(err)
		}
		note(rows)
	}
	over.Store(true)
	all.Wait()
	for a := range sights {
		for b := range sights {
			if a[0] < b[0] && a[1] > b[1] {
				t.Fatalf("of %d sights, one was %v and another %v", len(sights), a, b)
			}
		}
	}
}

func TestSetConstraintsInAFunctionThatAlsoUsesATable(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("CREATE TABLE @t_child (id int REFERENCES @t DEFERRABLE INITIALLY DEFERRED); SELECT create_distributed_table('@t_child', 'id')")
	s.do("CREATE PROCEDURE @t_close(k int) LANGUAGE plpgsql AS $$ BEGIN UPDATE @t SET n = 1 WHERE id = k; SET CONSTRAINTS ALL IMMEDIATE; END $$")
	s.do("DELETE FROM @t WHERE id = @1")
	s.do("BEGIN; INSERT INTO @t_child VALUES (@1)")
	s.want("CALL @t_close(@2)", "", "23503")
	s.do("ROLLBACK")
}

func TestAHandlerOfAConstraintThatAnotherShardBreaks(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("CREATE TABLE @t_child (id int REFERENCES @t DEFERRABLE INITIALLY DEFERRED); SELECT create_distributed_table('@t_child', 'id')")
	s.do(`CREATE FUNCTION @t_valid(k int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM @t WHERE id = k; SET CONSTRAINTS ALL IMMEDIATE; RETURN true;
		EXCEPTION WHEN foreign_key_violation THEN RETURN false; END $$`)
	s.do("DELETE FROM @t WHERE id = @1")
	s.do("BEGIN; INSERT INTO @t_child VALUES (@1)")
	_, code := s.send("SELECT @t_valid(@2)")
	testcluster.KnownBug(t, "set-constraints-in-code", code == "23503")
	s.do("ROLLBACK")
}
