package sql_test

import (
	"strings"
	"testing"
)

func TestExplainShowsWhatAWriteSetsOff(t *testing.T) {
	c := connect(t)
	c.Run(`CREATE SCHEMA sequel; SET search_path = sequel;
		CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, name text);
		CREATE TABLE orders (id int PRIMARY KEY, buyer int REFERENCES users ON DELETE CASCADE, seller int REFERENCES users);
		CREATE TABLE items (n int, of int REFERENCES orders ON DELETE SET NULL);
		CREATE TABLE log (n serial, entry text);
		SELECT create_distributed_table('users', 'id'), create_distributed_table('orders', 'buyer'), create_distributed_table('items', 'n');
		CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (entry) VALUES (NEW::text); RETURN NULL; END $$;
		CREATE TRIGGER keep AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION keep()`)
	defer c.Run("DROP SCHEMA sequel CASCADE")
	for sql, want := range map[string]string{
		"UPDATE users SET name = 'a'":  "",
		"UPDATE users SET email = 'a'": "Keep the entries of users_email_key",
		"INSERT INTO orders VALUES (1, 1, 1)": "Keep the entries of orders_pkey; Lock the parents in users, for orders_seller_fkey; " +
			"Store together the rows of the trigger keep on orders",
		"DELETE FROM users": "Keep the entries of users_email_key; Look for children in orders, for orders_seller_fkey; " +
			"Keep the entries of orders_pkey; Update the children in items, for items_of_fkey",
	} {
		lines, _, err := c.Rows("EXPLAIN " + sql)
		var got []string
		for _, line := range lines {
			if rest, ok := strings.CutPrefix(line, "Sluice then: "); ok {
				got = append(got, rest)
			}
		}
		if err != nil || strings.Join(got, "; ") != want {
			t.Errorf("%s: %q, %v", sql, got, err)
		}
	}
	c.Run("INSERT INTO users VALUES (1), (2), (3)")
	const twice = "WITH a AS (UPDATE users SET name = 'a' WHERE id = 1 RETURNING id) UPDATE users SET name = 'b' WHERE id >= (TABLE a)"
	if plan := c.Run("EXPLAIN ANALYZE " + twice); !strings.Contains(plan, "within one write on all 4 shards (actual rows=2 ") {
		t.Error(plan)
	}
	c.Want("a; b; b", "SELECT name FROM users ORDER BY id")
}
