package lockrule

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// A second table has the locks that are taken in roundabout ways. A guest lies on the orders' shard and refers to a host on the gate's.
// A badge's name is unique across shards. The functions count the orders, and so call another shard.
const (
	nestedSchema = `
		CREATE TABLE @host (k int PRIMARY KEY, n int);
		CREATE TABLE @guest (k int, host int REFERENCES @host);
		CREATE TABLE @badge (k int, name int UNIQUE);`
	nestedCode = `
		CREATE FUNCTION @sell(key int) RETURNS bigint LANGUAGE plpgsql AS $$BEGIN
			PERFORM FROM @gate WHERE k = key AND id = 1 FOR UPDATE; RETURN (` + countOrders + `); END$$;
		CREATE FUNCTION @try_sell(key int) RETURNS bigint LANGUAGE plpgsql AS $$BEGIN
			PERFORM FROM @gate WHERE k = key AND id = 1 FOR UPDATE; RETURN (` + countOrders + `); EXCEPTION WHEN division_by_zero THEN RETURN -1; END$$;
		CREATE FUNCTION @admit(key int) RETURNS bigint LANGUAGE plpgsql AS $$BEGIN
			INSERT INTO @guest VALUES (@e, key); RETURN (` + countOrders + `); EXCEPTION WHEN foreign_key_violation THEN RETURN -1; END$$;
		CREATE FUNCTION @leave(key int) RETURNS bigint LANGUAGE plpgsql AS $$BEGIN
			DELETE FROM @gate WHERE k = key AND id = 1; RETURN (` + countOrders + `); EXCEPTION WHEN foreign_key_violation THEN RETURN -1; END$$;`
	nestedRefill = `; DELETE FROM @guest; DELETE FROM @host; DELETE FROM @badge; INSERT INTO @host VALUES (@k, 0); INSERT INTO @badge VALUES (@k, 1)`
)

func inSavepoint(sql string) *action { return &action{sql: "SAVEPOINT s; " + sql + "; RELEASE s"} }

func nestedRowLocks() []*action {
	const lock, change, child = "SELECT n FROM @gate" + row1 + " FOR UPDATE", "UPDATE @gate SET n = n + 1" + row1, "INSERT INTO @child VALUES (@k, 1)"
	// After this a function runs on the gate's shard, and so takes its lock on the backend that waits for its call.
	const beside = "SELECT FROM @gate" + row2 + " FOR KEY SHARE; "
	return []*action{
		{sql: lock},
		{sql: child},
		{sql: insert1},
		{sql: "SELECT id FROM @gate" + row1 + " FOR KEY SHARE"},
		{sql: "SELECT @sell(@k)"},
		{sql: "SELECT @try_sell(@k)"},
		{sql: beside + "SELECT @try_sell(@k)"},
		{sql: "SELECT @leave(@k)"},
		inSavepoint(lock),
		inSavepoint(child),
		{sql: beside + inSavepoint("SELECT @sell(@k)").sql},
		{sql: change + "; " + lock},
		{sql: change + "; DELETE FROM @gate" + row1},
		{sql: change + "; UPDATE @gate SET id = 5" + row1},
		{sql: "SAVEPOINT s; " + change + "; RELEASE s; " + lock},
	}
}

func crossingLocks() []*action {
	const guest, change, remove = "INSERT INTO @guest VALUES (@e, @k)", "UPDATE @host SET n = 1 WHERE k = @k", "DELETE FROM @host WHERE k = @k"
	const free, take = "DELETE FROM @badge WHERE k = @k", "INSERT INTO @badge VALUES (@e, 1)"
	return []*action{
		{sql: guest},
		inSavepoint(guest),
		{sql: "SELECT @admit(@k)"},
		{sql: "SELECT n FROM @host WHERE k = @k FOR UPDATE"},
		{sql: remove},
		{sql: change + "; " + remove},
		{sql: change + "; SELECT n FROM @host WHERE k = @k FOR UPDATE"},
		{sql: free},
		{sql: "UPDATE @badge SET name = 2 WHERE k = @k"},
		{sql: "UPDATE @badge SET name = 2 WHERE k = @k; " + free},
		{sql: take},
		inSavepoint(take),
		{sql: take + " ON CONFLICT DO NOTHING"},
		{sql: "INSERT INTO @badge VALUES (@e, 3); DELETE FROM @badge WHERE k = @e"},
	}
}

func playNested(t *testing.T, p placement, all []*action) {
	t.Parallel()
	f, o := onCluster(t, startCluster(t, distributed, 1), p, 0), newOracle(t)
	f.watcher.Run("%s", f.names.Replace(nestedSchema+p.place("@host", "@guest", "@badge")+nestedCode))
	o.watcher.Run("%s", o.names.Replace(nestedSchema+nestedCode))
	f.refillMore, o.refillMore = nestedRefill, nestedRefill
	random := rand.New(rand.NewPCG(*seed, uint64(len(p))))
	scenarios := table(o, all, random)
	// A holder that has left before the lock is asked for shows only in the WAL.
	for _, s := range slices.Clone(scenarios) {
		if s.variant == telling {
			s.order = beforeLock
			scenarios = append(scenarios, s)
		}
	}
	// Few of these actions' pairs are drawn among those that share no lock, so each also meets a stranger.
	stranger := &action{sql: "SELECT n FROM @gate" + row2 + " FOR NO KEY UPDATE"}
	for _, a := range all {
		for _, level := range []level{readCommitted, repeatableRead} {
			scenarios = append(scenarios, scenario{stranger, a, variant{level, readsOther, afterLock, inTransaction}})
		}
	}
	playAll(t, f, o, scenarios)
}

//test:search
func TestNestedLocksOfDistributedRows(t *testing.T) { playNested(t, distributed, nestedRowLocks()) }

//test:search
func TestNestedLocksOfPlainRows(t *testing.T)  { playNested(t, plain, nestedRowLocks()) }
func TestLocksOfKeysAcrossShards(t *testing.T) { playNested(t, distributed, crossingLocks()) }
