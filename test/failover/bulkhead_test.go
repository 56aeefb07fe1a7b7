package failover

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/testcluster"
)

// Shard 0 starts transactions on 48 of its 64 backends, and is short of them from 32 on.
func TestWaitersForADownShardLeaveBackendsToOthers(t *testing.T) {
	const waiters, undisturbed = 48, 32
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1, ShardFlags: []string{"--max-backends=64"}})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE a (id int PRIMARY KEY, n int)", "SELECT create_distributed_table('a', 'id')",
		"INSERT INTO a SELECT g, 0 FROM generate_series(1, 600) g")
	var keys [2][]string
	for shard := range keys {
		keys[shard] = strings.Split(s.Run("SELECT g FROM generate_series(1, 600) g WHERE sluice.shard_of(g) = %d", shard), "; ")
	}
	const add = "UPDATE a SET n = n + 1 WHERE id = %s"
	var sessions []testcluster.Session
	for i := range waiters {
		w := c.Session(t, 0)
		w.RunEach("SET sluice.retry_timeout = '10min'", "BEGIN ISOLATION LEVEL READ COMMITTED")
		w.Run(add, keys[0][i])
		sessions = append(sessions, w)
	}
	primary := c.Primary(t, 1).Name
	standby := slices.DeleteFunc(c.Members(1), func(n local.Node) bool { return n.Name == primary })[0].Name
	testcluster.Check(t, c.Kill(standby, primary))
	s.Run("SET sluice.retry_timeout = '1ms'")
	s.Fails("40001", "SELECT n FROM a WHERE id = "+keys[1][0]) // so the gateway has no link left
	s.Run("RESET sluice.retry_timeout")
	var answers []func() (string, error)
	for i, w := range sessions {
		answers = append(answers, w.Start(add+"; COMMIT", keys[1][i]))
	}

	s.Run("BEGIN")
	s.Run(add, keys[0][waiters])
	s.Run(add, keys[0][waiters+1])
	s.Run("COMMIT")

	// Those that made way hear of it only when a rerun can succeed.
	testcluster.Check(t, c.Start(standby))
	restarted := 0
	for i, answer := range answers {
		_, err := answer()
		if err == nil {
			continue
		}
		testcluster.WantError(t, err, "40001")
		if restarted++; i < undisturbed {
			t.Errorf("waiter %d kept no scarce backend, and got %v", i, err)
		}
		sessions[i].Run("ROLLBACK")
		sessions[i].Run("BEGIN; "+add+"; "+add+"; COMMIT", keys[0][i], keys[1][i])
	}
	if restarted == 0 {
		t.Error("none made way")
	}
	s.Want("98|98", "SELECT sum(n), count(*) FROM a WHERE n > 0")
}

// Each waits on its backend of shard 1 for a value that shard 0 would give.
func TestWaitersForASequenceLeaveBackendsToOthers(t *testing.T) {
	const waiters = 48
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1, ShardFlags: []string{"--max-backends=64"}})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE a (k int, id serial)", "SELECT create_distributed_table('a', 'k')")
	key := s.Int("SELECT min(g) FROM generate_series(1, 100) g WHERE sluice.shard_of(g) = 1")
	const drawing = "INSERT INTO a (k) VALUES (%d)"
	s.Run("BEGIN; "+drawing+"; COMMIT", key)
	var sessions []testcluster.Session
	for range waiters {
		w := c.Session(t, 0)
		w.RunEach("SET sluice.retry_timeout = '1s'", "BEGIN ISOLATION LEVEL READ COMMITTED")
		w.Run("INSERT INTO a VALUES (%d, 0)", key)
		sessions = append(sessions, w)
	}
	testcluster.Check(t, c.Kill(c.Primary(t, 0).Name))
	var answers []func() (string, error)
	for _, w := range sessions {
		answers = append(answers, w.Start(drawing, key))
	}
	madeWay := 0
	for _, answer := range answers {
		if _, err := answer(); strings.Contains(testcluster.WantError(t, err, "40001").Message, "others need the backends") {
			madeWay++
		}
	}
	if madeWay == 0 {
		t.Error("none made way")
	}
}

// No gateway knows that these wait for shard 0, or that their backends are scarce. Shard 1 is short of them from 8 on.
func TestFirstStatementsThatDrawLeaveBackendsToOthers(t *testing.T) {
	const each = 16
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1, ShardFlags: []string{"--max-backends=16"}})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE a (k int, id serial)", "SELECT create_distributed_table('a', 'k')",
		"CREATE FUNCTION add(key int) RETURNS int LANGUAGE sql AS 'INSERT INTO a (k) VALUES (key) RETURNING id'")
	key := s.Int("SELECT min(g) FROM generate_series(1, 100) g WHERE sluice.shard_of(g) = 1")
	const insert, call = "INSERT INTO a (k) VALUES (%d)", "SELECT add(%d)"
	groups := []struct {
		sql, timeout string
		sessions     []testcluster.Session
		answers      []func() (string, error)
	}{{sql: insert, timeout: "2s"}, {sql: call, timeout: "2s"}, {sql: insert, timeout: "10min"}}
	for i := range each * len(groups) {
		g, w := &groups[i/each], c.Session(t, 0)
		w.Run(g.sql, key)
		w.Run("SET sluice.retry_timeout = '%s'", g.timeout)
		g.sessions = append(g.sessions, w)
	}
	zero := c.Primary(t, 0).Name
	testcluster.Check(t, c.Kill(zero))
	for i := range each * len(groups) {
		g := &groups[i%len(groups)]
		g.answers = append(g.answers, g.sessions[i/len(groups)].Start(g.sql, key))
	}
	for _, g := range groups[:2] {
		madeWay := false
		for _, answer := range g.answers {
			_, err := answer()
			madeWay = strings.Contains(testcluster.WantError(t, err, "40001").Message, "others need the backends") || madeWay
		}
		if !madeWay {
			t.Errorf("no %s made way", g.sql)
		}
	}
	s.Run("INSERT INTO a VALUES (%d, 0)", key)

	testcluster.Check(t, c.Start(zero))
	for _, answer := range groups[2].answers {
		_, err := answer()
		testcluster.Check(t, err)
	}
	s.Want("65|65", "SELECT count(*), count(DISTINCT id) FROM a")
}

// Shard 0 is short of backends from 8 on, and eight waiters have a pass.
func TestThoseThatMadeWayObeyTheirTimeouts(t *testing.T) {
	const waiters = 12
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1, ShardFlags: []string{"--max-backends=16"}})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE a (k int)", "SELECT create_distributed_table('a', 'k')")
	const keyOn, insert = "SELECT min(g) FROM generate_series(1, 100) g WHERE sluice.shard_of(g) = %d", "INSERT INTO a VALUES (%d)"
	here, there := s.Int(keyOn, 0), s.Int(keyOn, 1)
	var sessions []testcluster.Session
	for range waiters {
		w := c.Session(t, 0)
		w.RunEach("SET sluice.retry_timeout = '10min'", "BEGIN ISOLATION LEVEL READ COMMITTED")
		w.Run(insert, here)
		w.Run("SET LOCAL statement_timeout = '5s'")
		sessions = append(sessions, w)
	}
	testcluster.Check(t, c.Kill(c.Primary(t, 1).Name))
	s.Run("SET sluice.retry_timeout = '4s'")
	s.Fails("40001", fmt.Sprintf(insert, there)) // so the shard has been gone for too long for any pass
	var answers []func() (string, error)
	for _, w := range sessions {
		answers = append(answers, w.Start(insert, there))
	}
	for _, answer := range answers {
		_, err := answer()
		testcluster.WantError(t, err, "57014")
	}
}

func TestWorkThatAnyShardCanDoNeedsNoneInParticular(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE a (k int)", "SELECT create_distributed_table('a', 'k')", "CREATE TABLE r AS SELECT 7 AS n", "SELECT create_reference_table('r')")
	s.Run("SELECT FROM a WHERE k = %d", s.Int("SELECT min(g) FROM generate_series(1, 100) g WHERE sluice.shard_of(g) = 1"))
	hung := c.Primary(t, 1).Name
	testcluster.Check(t, c.Signal(hung, syscall.SIGSTOP))
	defer func() { testcluster.Check(t, c.Signal(hung, syscall.SIGCONT)) }()
	s.Want("7", "SELECT n FROM r")
	// A commit's record goes to a shard that its session's number picks.
	for range 12 {
		recorder := c.Session(t, 0)
		id := recorder.Run("BEGIN; SELECT sluice.transaction_id()")
		recorder.Run("COMMIT")
		if got := recorder.Outcome(id); got != "committed" {
			t.Errorf("its outcome is %s", got)
		}
	}
}
