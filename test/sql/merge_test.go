package sql_test

import "testing"

func TestMergeSearchesAllOfAView(t *testing.T) {
	c := inSchema(t, "merged_views")
	if c.Int("SHOW server_version_num") < 170000 {
		t.Skip("MERGE into a view came with PostgreSQL 17")
	}
	const merge = "MERGE INTO customers c USING generate_series(1, 10) s (id) ON c.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id)"
	c.RunEach("CREATE TABLE people (id int); SELECT create_distributed_table('people', 'id'); INSERT INTO people SELECT generate_series(1, 9)",
		"CREATE VIEW customers AS TABLE people",
		"CREATE FUNCTION add() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO people VALUES (NEW.id); RETURN NEW; END'",
		"CREATE TRIGGER add INSTEAD OF INSERT ON customers FOR EACH ROW EXECUTE FUNCTION add()")
	c.Fails("0A000", merge, "WITH m AS ("+merge+") SELECT", "DO $$BEGIN "+merge+"; END$$")
	c.Want("10", "INSERT INTO customers VALUES (10); SELECT count(*) FROM people")
}

func TestMergeOffTheKeyReturnsWholeRows(t *testing.T) {
	c := inSchema(t, "merged_rows")
	version := c.Int("SHOW server_version_num") / 10000
	if version < 17 {
		t.Skip("RETURNING came to MERGE with PostgreSQL 17")
	}
	c.Run(`CREATE TABLE items (id int, sku text); CREATE TABLE feed (id int, sku text);
		SELECT create_distributed_table('items', 'id'), create_distributed_table('feed', 'id');
		INSERT INTO items VALUES (1, 'a'), (2, 'b'); INSERT INTO feed VALUES (7, 'b'), (3, 'c')`)
	const merge = "MERGE INTO items t USING feed s ON t.sku = s.sku WHEN NOT MATCHED THEN INSERT VALUES (s.*) "
	c.Want("1|none; 3|(3,c)", "WITH m AS (%s WHEN NOT MATCHED BY SOURCE THEN DELETE RETURNING t.id, coalesce(s::text, 'none')) TABLE m ORDER BY 1", merge)
	if version >= 18 {
		c.Want("b|bb; c|cc", "WITH m AS (%s WHEN MATCHED THEN UPDATE SET sku = t.sku || s.sku RETURNING old.sku AS was, new.sku) TABLE m ORDER BY 1", merge)
	}
}
