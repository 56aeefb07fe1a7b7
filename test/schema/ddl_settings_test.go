package schema_test

import "testing"

func TestDDLLeavesNoSettingOnOneShard(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE everywhere AS SELECT generate_series(1, 30) k", "CREATE TABLE lone AS SELECT min(k) k FROM everywhere WHERE sluice.shard_of(k) = 1",
		"SELECT create_distributed_table('everywhere', 'k'), create_distributed_table('lone', 'k')",
		"CREATE FUNCTION enter(name text) RETURNS text LANGUAGE sql AS $$SELECT set_config(name, '2', false)$$",
		"CREATE FUNCTION enter_two() RETURNS text LANGUAGE sql AS $$SELECT set_config('app.tenant', '2', false)$$",
		"CREATE DOMAIN unnamed AS text DEFAULT enter('app.tenant'); CREATE DOMAIN named AS text DEFAULT enter_two()",
		"CREATE TABLE emptied (); CREATE TABLE parted (n text) PARTITION BY LIST (n)",
		"CREATE FUNCTION on_emptying() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM enter('app.tenant'); RETURN NULL; END$$",
		"CREATE TRIGGER on_emptying AFTER TRUNCATE ON emptied EXECUTE FUNCTION on_emptying()",
		"CREATE PROCEDURE migrate() LANGUAGE plpgsql AS $$BEGIN INSERT INTO emptied DEFAULT VALUES; PERFORM enter('app.tenant'); CREATE TABLE made (); END$$",
		"ALTER TABLE lone ADD y text, ALTER y SET DEFAULT enter('app.tenant'), ADD CONSTRAINT later CHECK (enter('app.tenant') = '2') NOT VALID")
	s.refuses("ALTER TABLE lone VALIDATE CONSTRAINT later", "TRUNCATE emptied", "CALL migrate()", "ALTER TABLE lone ADD z unnamed",
		"ALTER TABLE lone ADD z text DEFAULT enter('app.tenant')", "ALTER TABLE lone ADD CHECK (enter('app.tenant') = '2')",
		"ALTER TABLE lone ADD z text DEFAULT set_config('app.' || 'tenant', '2', false)", "CREATE TABLE part PARTITION OF parted FOR VALUES IN (enter('app.tenant'))")
	s.Run("ALTER TABLE lone DROP CONSTRAINT later")
	s.refuses("ALTER TABLE lone ALTER y TYPE text USING enter('app.tenant')", inBlock("ALTER TABLE lone ADD z text DEFAULT enter('app.tenant')"),
		inBlock("ALTER TABLE lone ADD z named"), inBlock("EXECUTE 'ALTER TABLE lone ADD z text DEFAULT enter_' || 'two()'"))
	for _, sql := range []string{
		"ALTER TABLE lone ADD z named", "ALTER TABLE lone ADD z text DEFAULT set_config('app.tenant', '2', false)",
		"ALTER TABLE lone ALTER y TYPE text USING enter_two()",
	} {
		s.RunEach("SET app.tenant = 1", "BEGIN", sql)
		if got := s.Run("SELECT string_agg(DISTINCT current_setting('app.tenant'), ' ') FROM everywhere"); got != "2" {
			t.Errorf("after %s the rows saw the tenants %s", sql, got)
		}
		s.Run("ROLLBACK")
	}
	s.Run("DROP SCHEMA " + schemaOf(t) + " CASCADE")
}
