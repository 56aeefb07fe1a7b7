package session

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// tenantOrders makes a schema with a distributed table of 100 orders, and a function that empties it.
func tenantOrders(t *testing.T, schema string) testcluster.Session {
	c := connect(t, 0)
	c.Run(`create schema %s; create table %[1]s.orders (k int primary key); select create_distributed_table('%[1]s.orders', 'k');
		insert into %[1]s.orders select generate_series(1, 100);
		create table %[1]s.requests (k int); select create_distributed_table('%[1]s.requests', 'k');
		create function %[1]s.cancel() returns trigger language plpgsql as 'begin delete from orders where k = new.k; return new; end';
		create trigger cancel after insert on %[1]s.requests for each row execute function %[1]s.cancel()`, schema)
	t.Cleanup(func() { c.Run("drop schema %s cascade", schema) })
	return c
}

func TestATemporaryTableComesBeforeOthersOfItsName(t *testing.T) {
	admin := tenantOrders(t, "tenant")
	begin := func(path string) testcluster.Session {
		c := connect(t, 0)
		c.RunEach("begin", "create temp table orders (k int) on commit drop", "insert into orders values (0)", "set local search_path = "+path)
		return c
	}
	c := begin("tenant")
	c.Want("DELETE 1", "delete from orders")
	c.Run("insert into orders select generate_series(201, 210)")
	c.Want("10|100", "select (select count(*) from orders), (select count(*) from tenant.orders)")
	c.Run("commit")
	for path, sql := range map[string]string{
		"tenant":                  "insert into requests select generate_series(1, 100)",
		"tenant, pg_temp":         "delete from orders",
		"tenant, pg_temp, public": "drop table orders",
	} {
		c = begin(path)
		c.Fails("0A000", sql)
		c.Run("commit")
	}
	admin.Want("100|5050", "select count(*), sum(k) from tenant.orders")
}

func TestALapsedTemporaryTableStandsForNoOther(t *testing.T) {
	admin := tenantOrders(t, "tenant")
	c := connect(t, 0)
	c.RunEach("begin", "create temp table orders (k int)", "commit", "set search_path = tenant")
	c.Fails("0A000", "delete from orders", "select * from orders", "truncate orders", "copy orders to stdout", "alter table orders add n int",
		"do 'begin delete from orders where k = 1; end'", "insert into requests values (1)")
	c.Want("100", "select count(*) from tenant.orders")
	c.Run("drop table orders")
	c.Want("100", "select count(*) from orders")
	admin.Want("100", "select count(*) from tenant.orders")
}

func TestALongSchemaInThePathIsCut(t *testing.T) {
	for _, schema := range []string{strings.Repeat("t", 70), strings.Repeat("t", 62) + "ééé"} {
		t.Run(schema, func(t *testing.T) {
			tenantOrders(t, schema)
			c := connect(t, 0)
			c.Fails("42P01", "table orders")
			c.Run("select set_config('search_path', '%s', false)", schema)
			c.Want("100", "select count(*) from orders")
			c.Want("INSERT 0 0", "insert into orders select generate_series(1, 100) on conflict do nothing")
		})
	}
}
