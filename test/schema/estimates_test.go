package schema_test

import "testing"

func TestCodeGetsTheEstimatesOfAllShards(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE t AS SELECT generate_series(1, 3000) k", "SELECT create_distributed_table('t', 'k')", "ANALYZE t",
		"CREATE FUNCTION fixed() RETURNS real LANGUAGE sql AS $$SELECT reltuples FROM pg_class WHERE oid = 't'::regclass$$",
		`CREATE FUNCTION named(text) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
		DECLARE n bigint; BEGIN SELECT reltuples INTO n FROM pg_class WHERE oid = to_regclass($1); RETURN n; END $$`,
		"CREATE FUNCTION given(r regclass) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT reltuples FROM pg_class WHERE oid = r); END'",
		"CREATE FUNCTION by_id(relation oid) RETURNS real LANGUAGE sql STABLE AS 'SELECT reltuples FROM pg_class WHERE oid = relation'",
		`CREATE FUNCTION listed() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE c record; BEGIN
		FOR c IN SELECT oid, reltuples FROM pg_class WHERE relnamespace = current_schema()::regnamespace LOOP RETURN NEXT c.oid::regclass || ' ' || c.reltuples; END LOOP; END $$`)
	for _, call := range []string{"fixed()", "named('t')", "given('t')", "by_id('t'::regclass)", "by_id(oid) FROM pg_class WHERE oid = 't'::regclass", "named('t') FROM t WHERE k = 7"} {
		s.Want("3000", "SELECT %s", call)
	}
	s.Want("t 3000", "SELECT listed()")
}

func TestCodeThatCallsNamesTheObjectsThatItLooksUp(t *testing.T) {
	s := begin(t)
	s.Run("BEGIN; CREATE TEMP TABLE skew (n int) ON COMMIT DROP; COMMIT")
	s.RunEach("CREATE TABLE t (k int, seen text)", "CREATE TABLE tally (n int)", "SELECT create_distributed_table('t', 'k'), create_distributed_table('tally', 'n')",
		`CREATE FUNCTION named() RETURNS text LANGUAGE plpgsql AS $$ DECLARE c record; r regclass; BEGIN
		PERFORM count(*) FROM tally; SELECT oid INTO c FROM pg_class WHERE oid = 't'::regclass; r := c.oid; RETURN c.oid::regclass || ' ' || r; END $$`,
		`CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE c record; BEGIN
		SELECT oid INTO c FROM pg_class WHERE oid = 'tally'::regclass; NEW.seen := c.oid::regclass; RETURN NEW; END $$`,
		"CREATE TRIGGER see BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION see()", "INSERT INTO t SELECT generate_series(1, 12)")
	s.Want("tally|t t", "SELECT DISTINCT seen, named() FROM t")
	for range 8 {
		s.Want("t t", "SELECT named()")
	}
}

func TestCodeThatCannotCallStillReadsEstimates(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE t (k int); SELECT create_distributed_table('t', 'k'); CREATE TABLE notes AS SELECT 1 AS n; ANALYZE notes",
		"CREATE FUNCTION size_of_notes() RETURNS real STABLE LANGUAGE sql AS $$SELECT reltuples FROM pg_class WHERE oid = 'notes'::regclass$$",
		"CREATE FUNCTION has_room() RETURNS boolean STABLE LANGUAGE plpgsql AS 'BEGIN RETURN size_of_notes() < 9; END'",
		"CREATE POLICY cap ON notes USING (has_room())", "ALTER TABLE notes ADD CHECK (has_room()), ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
		"INSERT INTO notes VALUES (2)", `CREATE FUNCTION filled() RETURNS name LANGUAGE plpgsql AS $$ DECLARE c record; BEGIN
		SELECT * INTO c FROM pg_class WHERE relnamespace = current_schema()::regnamespace AND relpages > 0; RETURN c.relname; END $$`)
	s.Want("2|notes", "SELECT count(*), filled() FROM notes")
}
