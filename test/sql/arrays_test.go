package sql_test

import (
	"strconv"
	"strings"
	"testing"
)

// The planner sees only the first item of a long ARRAY[...], and the shards must get them all.
func TestLongArrayLiterals(t *testing.T) {
	c := connect(t)
	c.Run(`CREATE TABLE listed (k int PRIMARY KEY, v int); SELECT create_distributed_table('listed', 'k');
		INSERT INTO listed SELECT g, g % 2 FROM generate_series(1, 1000) g`)
	array := func(n int, item func(i int) string) string {
		items := make([]string, n)
		for i := range items {
			items[i] = item(i)
		}
		return "ARRAY[" + strings.Join(items, ", ") + "]"
	}
	for _, n := range []int{300, 70_000} {
		down := array(n, func(i int) string { return strconv.Itoa(n - i) }) // the keys that exist come last
		found := strconv.Itoa(min(n, 1000))
		c.Want(found, "SELECT count(*) FROM listed WHERE k = ANY (%s)", down)
		c.Want(found, "SELECT count(*) FROM listed WHERE k = ANY (%s::bigint[])", down)
		c.Want(found, "SELECT count(*) FROM listed JOIN unnest(%s) u ON u = k", down)
		c.Want(found, "SELECT count(*) FROM listed WHERE k IN (%s)", down[len("ARRAY["):len(down)-1])
		c.Want("1000", "SELECT count(*) FROM listed WHERE k <> ALL (%s)", array(n, func(i int) string { return strconv.Itoa(-i) }))
	}
	sevens := func(last string) string {
		return strings.TrimSuffix(array(300, func(int) string { return "7" }), "]") + ", " + last + "]"
	}
	c.Want("7", "SELECT k FROM listed WHERE k = ANY (%s)", sevens("NULL"))
	c.Want("7; 8", "SELECT k FROM listed WHERE k = ANY (%s) ORDER BY k", sevens("8.0"))
	c.Want("7; 9", "SELECT k FROM listed WHERE k = ANY (%s) ORDER BY k", sevens("4 + 5"))
	c.Want("INSERT 0 2", "INSERT INTO listed SELECT DISTINCT -u, 0 FROM unnest(%s) u", sevens("8"))
	c.Want("-8; -7", "SELECT k FROM listed WHERE k IN (-7, -8) ORDER BY k")
	if plan := c.Run("EXPLAIN (COSTS OFF) SELECT 1 FROM listed WHERE k = 1 AND v = ANY (%s)", sevens("8")); !strings.Contains(plan, "7,8}") {
		t.Errorf("the shard's plan lacks the array's end: %.300s", plan)
	}
}
