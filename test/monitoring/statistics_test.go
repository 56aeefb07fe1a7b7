package monitoring_test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"regexp"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestExplainAnalyzeShowsTheSlowestShard(t *testing.T) {
	s := cluster.Session(t, 0)
	s.Run(`CREATE TABLE queues (id int PRIMARY KEY, wait float8); SELECT create_distributed_table('queues', 'id');
		INSERT INTO queues SELECT n, 0 FROM generate_series(1, 30) n;
		UPDATE queues SET wait = 1 WHERE id = (SELECT min(id) FROM queues WHERE sluice.shard_of(id) = 1)`)
	rows := s.Int("SELECT count(*) FROM queues WHERE sluice.shard_of(id) = 1")
	want := regexp.MustCompile(fmt.Sprintf(`(?s)Slowest: shard 1 in \d{4,}\.\d+ ms \(median .*, fastest .*Seq Scan on queues [^\n]*actual [^)]*rows=%d\b`, rows))
	const slow = " FROM queues WHERE pg_sleep(wait) IS NOT NULL"
	for _, query := range []string{"SELECT id" + slow, "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY id)" + slow} {
		if plan := s.Run("EXPLAIN ANALYZE " + query); !want.MatchString(plan) {
			t.Errorf("%s:\n%s", query, plan)
		}
	}
	var steps []struct {
		Sluice struct {
			Times map[string]float64 `json:"Execution Times"`
		}
	}
	testcluster.Check(t, json.Unmarshal([]byte(s.Run("EXPLAIN (ANALYZE, FORMAT JSON) SELECT id"+slow)), &steps))
	if times := steps[0].Sluice.Times; times["Slowest Shard"] != 1 || times["Slowest"] < 1000 {
		t.Errorf("in JSON: %v", times)
	}

	s.Run("EXPLAIN ANALYZE WITH changed AS (UPDATE queues SET wait = wait + 1 RETURNING id) SELECT count(*) FROM changed")
	s.Want("31", "SELECT sum(wait) FROM queues")
}

func TestExplainEstimatesTheRowsOfAllShards(t *testing.T) {
	s := cluster.Session(t, 0)
	// One account has most rows, so no shard's estimate stands for the others'.
	s.RunEach("CREATE TABLE clicks (account int, page text)", "SELECT create_distributed_table('clicks', 'account')",
		"INSERT INTO clicks SELECT least(n, 500), 'home' FROM generate_series(1, 2000) n", "ANALYZE clicks")
	firstEstimate := regexp.MustCompile(`(?:rows=|Plan[ -]Rows"?[:>] ?)(\d+)`)
	for query, want := range map[string]string{
		"SELECT * FROM clicks WHERE page = 'home'":                  "2000",
		"SELECT * FROM clicks ORDER BY page LIMIT 30 OFFSET 10":     "30",
		"SELECT * FROM clicks ORDER BY page LIMIT 1900 OFFSET 1200": "800",
		"SELECT * FROM clicks WHERE account = 500":                  "1501",
		"SELECT DISTINCT page FROM clicks ORDER BY page":            "1",
	} {
		for _, format := range []string{"TEXT", "JSON", "YAML", "XML"} {
			plan := s.Run("EXPLAIN (FORMAT %s) %s", format, query)
			if got := firstEstimate.FindStringSubmatch(plan); got == nil || got[1] != want {
				t.Errorf("%s: want an estimate of %s rows:\n%s", query, want, plan)
			}
		}
		if plan := s.Run("EXPLAIN (COSTS OFF) " + query); firstEstimate.MatchString(plan) {
			t.Errorf("%s has an estimate without costs:\n%s", query, plan)
		}
	}
}

func TestStatisticsCoverTheCluster(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 3, Gateways: 2})
	admin := c.Session(t, 0)
	admin.Run(`CREATE ROLE sluice_monitor; CREATE ROLE watcher LOGIN PASSWORD 'w' IN ROLE sluice_monitor;
		CREATE TABLE visits (id int PRIMARY KEY); SELECT create_distributed_table('visits', 'id');
		CREATE TABLE towns (id int); SELECT create_reference_table('towns'); CREATE TABLE notes (id int)`)
	dsn, err := url.Parse(c.DSNs()[1])
	testcluster.Check(t, err)
	dsn.User = url.UserPassword("watcher", "w")
	watcher := testcluster.Dial(t, dsn.String())

	const calls = "SELECT sum(calls) FROM sluice.%s WHERE query LIKE 'INSERT INTO visits%%'"
	for n := range 12 {
		c.Session(t, n%2).Run("INSERT INTO visits VALUES (%d)", n)
	}
	watcher.Want("12", calls, "statements")
	watcher.Want("6", calls, "gateway_statements")
	watcher.Want("0", "SELECT count(*) FROM sluice.lock_waits")
	watcher.Want("0", "SELECT count(*) FROM sluice.sessions WHERE transaction_id IS NULL")
	watcher.Fails("42501", "SELECT sluice.reset_statements()", "SELECT pg_stat_reset()", "SELECT * FROM visits",
		"SELECT sluice.terminate_session("+c.Session(t, 1).Run("SELECT pg_backend_pid()")+")")
	admin.Run("SELECT sluice.reset_statements()")
	c.Session(t, 1).Run("INSERT INTO visits VALUES (12)")
	watcher.Want("1", calls, "statements")

	admin.RunEach("INSERT INTO towns VALUES (1), (2)", "INSERT INTO notes VALUES (1)", "SELECT count(*) FROM visits WHERE id IN (SELECT generate_series(0, 12))")
	admin.Run("CREATE ROLE newcomer") // shards close their backends, which then report their counts
	const inserted = "SELECT string_agg(relid::regclass || ' ' || n_tup_ins, ', ' ORDER BY relname) FROM pg_stat_user_tables WHERE schemaname = 'public'"
	watcher.Await("notes 1, towns 2, visits 13", inserted)
	watcher.Want("t", "SELECT idx_blks_hit >= 13 AND indisprimary FROM pg_catalog.pg_statio_user_indexes s JOIN pg_index USING (indexrelid) WHERE s.relname = 'visits'")
	admin.Run("SELECT pg_stat_reset()")
	watcher.Want("notes 0, towns 0, visits 0", inserted)

	admin.Run("REVOKE sluice_monitor FROM watcher")
	watcher.Fails("42501", "SELECT count(*) FROM sluice.statements")
}

func TestExplainAnalyzeOfSeveralStepsAtReadCommitted(t *testing.T) {
	s := cluster.Session(t, 0)
	s.Run(`CREATE TABLE lanes (id int PRIMARY KEY, n int); SELECT create_distributed_table('lanes', 'id');
		INSERT INTO lanes SELECT n, n FROM generate_series(1, 9) n`)
	for _, first := range []string{"SELECT 1", "UPDATE lanes SET n = n"} {
		s.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED", first,
			"EXPLAIN ANALYZE SELECT * FROM lanes WHERE n > (SELECT avg(n) FROM lanes) AND n < (SELECT max(n) FROM lanes)",
			"EXPLAIN ANALYZE SELECT * FROM lanes ORDER BY n LIMIT 2 FOR UPDATE",
			"EXPLAIN ANALYZE UPDATE lanes SET n = n + 10 WHERE n < (SELECT avg(n) FROM lanes)")
		s.Want("85", "SELECT sum(n) FROM lanes")
		s.Run("ROLLBACK")
	}
}
