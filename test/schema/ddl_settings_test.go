package schema_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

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
		if got := s.Run("SELECT current_setting('app.tenant'), count(*) FROM everywhere GROUP BY 1"); got != "2|30" {
			t.Errorf("after %s the rows saw the tenants %s", sql, got)
		}
		s.Run("ROLLBACK")
	}
	s.Run("DROP SCHEMA " + schemaOf(t) + " CASCADE")
}

func TestABlockLeavesNoSettingByAFunctionThatIsGone(t *testing.T) {
	s := begin(t)
	const (
		define = "CREATE OR REPLACE FUNCTION %s() RETURNS text LANGUAGE sql %s"
		sets   = "AS $f$SELECT set_config('app.tenant', '2', false)$f$"
		use    = "ALTER TABLE lone ALTER y TYPE text USING helper()"
		drop   = "DROP FUNCTION helper CASCADE"

		twoSided = "CREATE OR REPLACE FUNCTION helper(int, int) RETURNS text LANGUAGE sql RETURN enter()"
		operator = "CREATE OPERATOR ### (LEFTARG = int, RIGHTARG = int, FUNCTION = helper)"
	)
	setter, harmless := fmt.Sprintf(define, "helper", sets), fmt.Sprintf(define, "helper", "RETURN 'x'")
	s.RunEach("CREATE TABLE everywhere AS SELECT generate_series(1, 30) k", "CREATE TABLE lone AS SELECT min(k) k, '' y FROM everywhere WHERE sluice.shard_of(k) = 1",
		"SELECT create_distributed_table('everywhere', 'k'), create_distributed_table('lone', 'k')", fmt.Sprintf(define, "enter", sets))
	for _, c := range []struct{ before, block string }{
		{"", inBlock(setter, use, drop)},
		{"", inBlock(setter, use, harmless)},
		{"", inBlock(setter, use, "ALTER FUNCTION helper RENAME TO other")},
		{"", inBlock(setter, "ALTER TABLE lone ADD CHECK (helper() = '2')", drop)},
		{"", inBlock(setter, "ALTER TABLE lone ADD CONSTRAINT c CHECK (helper() = '2') NOT VALID", "ALTER TABLE lone VALIDATE CONSTRAINT c", drop)},
		{"", inBlock(fmt.Sprintf(define, "helper", "RETURN enter()"), use, drop)},
		{"", inBlock(fmt.Sprintf(define, "helper", "BEGIN ATOMIC SELECT set_config('app.tenant', '2', false); END"), use, drop)},
		{"", inBlock("CREATE FUNCTION helper(OUT x text) LANGUAGE plpgsql AS 'BEGIN SET app.tenant = 2; x := 1; END'", use, drop)},
		{"", inBlock("EXECUTE $q$"+setter+"$q$ || ''", use, drop)},
		{"", inBlock("ALTER TABLE lone ADD CONSTRAINT c CHECK (enter() = '2') NOT VALID", "ALTER TABLE lone VALIDATE CONSTRAINT c", "ALTER TABLE lone DROP CONSTRAINT c")},
		{twoSided, inBlock(operator, "ALTER TABLE lone ADD CHECK (k ### 1 = '2')", "DROP OPERATOR ### (int, int) CASCADE")},
		{"CREATE FUNCTION helper(int) RETURNS bytea LANGUAGE sql RETURN enter()::bytea", inBlock("CREATE DOMAIN d AS text CHECK (helper(1) IS NOT NULL)",
			"ALTER TABLE lone ADD CHECK (y::d IS NOT NULL)", "DROP DOMAIN d CASCADE")},
		{"CREATE FUNCTION helper(lone) RETURNS text LANGUAGE sql RETURN enter()", inBlock("ALTER TABLE lone ADD CHECK (lone.helper = '2')", drop)},
		{strings.Replace(twoSided, "enter()", "'2'", 1) + ";" + operator,
			inBlock(twoSided, "ALTER TABLE lone ADD CHECK (k ### 1 = '2')", "DROP OPERATOR ### (int, int) CASCADE")},
		{setter, inBlock(use, drop)},
		{setter, inBlock(use, harmless)},
	} {
		s.Run("SET app.tenant = 1; BEGIN; %s", c.before)
		_, err := s.Try("%s", c.block)
		if testcluster.SQLState(err) != "0A000" {
			testcluster.Check(t, err)
			if got := s.Run("SELECT current_setting('app.tenant'), count(*) FROM everywhere GROUP BY 1"); got != "2|30" {
				t.Errorf("after %s the rows saw the tenants %s", c.block, got)
			}
		}
		s.Run("ROLLBACK")
	}
	s.RunEach(inBlock(harmless, use, drop), inBlock(setter, "ALTER TABLE lone ADD z text DEFAULT lower('X'), ALTER y TYPE varchar(9)", drop),
		inBlock("CREATE FUNCTION helper(OUT x text) LANGUAGE plpgsql AS 'BEGIN x := 1; END'", use, drop),
		inBlock(fmt.Sprintf(define, "enter", sets+" STRICT"), harmless, use))
	s.Run("DROP SCHEMA " + schemaOf(t) + " CASCADE")
}
