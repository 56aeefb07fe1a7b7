package lockrule

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The actions lock gate, seat and child. A holder also adds a row to orders, which the locker then counts.
const (
	schema = `
		CREATE TABLE @gate (k int, id int, n int, PRIMARY KEY (k, id));
		CREATE TABLE @child (k int, id int, FOREIGN KEY (k, id) REFERENCES @gate);
		CREATE TABLE @seat (k int, id int, place int, active bool, PRIMARY KEY (k, id), UNIQUE (k, place));
		CREATE UNIQUE INDEX ON @seat (k) WHERE active;
		CREATE FUNCTION @read_row(key int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM @gate WHERE k = key AND id = 1); END';
		CREATE FUNCTION @lock_row(key int) RETURNS int LANGUAGE sql AS 'SELECT n FROM @gate WHERE k = key AND id = 1 FOR UPDATE';
		CREATE FUNCTION @insert_row(key int) RETURNS void LANGUAGE sql AS 'INSERT INTO @gate VALUES (key, 1, 5)';
		CREATE FUNCTION @lock_table() RETURNS void LANGUAGE plpgsql AS 'BEGIN LOCK @gate; END';
		CREATE FUNCTION @lock_number() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(@e); END';
		CREATE FUNCTION @run(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END';`
	sharedSchema = "CREATE TABLE orders (k int); CREATE TABLE tallies (k int, n bigint); CREATE TABLE untouched (k int);"
	refill       = `DELETE FROM @child WHERE k = @k; DELETE FROM @gate WHERE k = @k; DELETE FROM @seat WHERE k = @k;
		INSERT INTO @gate VALUES (@k, 1, 0), (@k, 2, 0); INSERT INTO @seat VALUES (@k, 1, 1, true), (@k, 2, 2, false);
		DELETE FROM orders WHERE k = @e`
)

// Distributed rows that are locked lie on one shard, and orders on another. Neither is shard 0, which has the plain tables.
const shards, gateShard, ordersShard = 3, 1, 2

// fixture is a set of tables, with the sessions that play scenarios on them, one at a time.
type fixture struct {
	names                   *strings.Replacer
	holder, locker, watcher testcluster.Session
	// waits reports whether the locker is waiting for a lock.
	waits func() bool
	// listsAllWaits says that it misses none.
	listsAllWaits bool
	// described are the actions that the locker has run since the schema last changed.
	described []*action
	// refillMore follows refill.
	refillMore string
}

func namesFor(number, gateKey, ordersKey int) *strings.Replacer {
	names := []string{"@k", fmt.Sprint(gateKey), "@e", fmt.Sprint(ordersKey)}
	for _, name := range strings.Fields("gate child seat read_row lock_row insert_row lock_table lock_number run host guest badge sell try_sell admit leave") {
		names = append(names, "@"+name, fmt.Sprint(name, number))
	}
	return strings.NewReplacer(names...)
}

func (p placement) place(tables ...string) (sql string) {
	for _, table := range tables {
		switch p {
		case distributed:
			sql += "SELECT create_distributed_table('" + table + "', 'k');"
		case reference:
			sql += "SELECT create_reference_table('" + table + "');"
		}
	}
	return sql
}

// startCluster starts a cluster that has the tables which fixtures share.
func startCluster(t *testing.T, shared placement, replicas int) *testcluster.Cluster {
	c := testcluster.Start(t, testcluster.Options{Shards: shards, Replicas: replicas})
	c.Session(t, 0).Run("%s", sharedSchema+shared.place("orders", "tallies", "untouched"))
	return c
}

// onCluster makes a cluster's fixture of the given number.
func onCluster(t *testing.T, c *testcluster.Cluster, p placement, number int) *fixture {
	f := &fixture{holder: c.Session(t, 1), locker: c.Session(t, 0), watcher: c.Session(t, 0)}
	keyOn := func(shard int) int {
		return f.watcher.Int("SELECT g FROM generate_series(1, 1000) g WHERE sluice.shard_of(g) = %d ORDER BY g OFFSET %d LIMIT 1", shard, number)
	}
	f.names = namesFor(number, keyOn(gateShard), keyOn(ordersShard))
	series := "-" + strings.Split(f.locker.ID(), "-")[1] + "-"
	f.waits = func() bool {
		rows, _, _ := f.watcher.Rows("SELECT * FROM sluice.lock_waits") // a WHERE would need a shard, and a failover can fail it
		return slices.ContainsFunc(rows, func(row string) bool { return strings.Contains(strings.Split(row, "|")[1], series) })
	}
	f.watcher.Run("%s", f.names.Replace(schema+p.place("@gate", "@child", "@seat")))
	return f
}

// onPostgres makes the fixture of a plain server.
func onPostgres(t *testing.T, dsn string) *fixture {
	f := &fixture{names: namesFor(0, 1, 2), holder: testcluster.Dial(t, dsn), locker: testcluster.Dial(t, dsn), watcher: testcluster.Dial(t, dsn)}
	f.listsAllWaits = true
	f.waits = func() bool { return f.watcher.Run("SELECT pg_blocking_pids(%d)", f.locker.PgConn().PID()) != "{}" }
	f.watcher.Run("%s", f.names.Replace(sharedSchema+schema))
	return f
}
