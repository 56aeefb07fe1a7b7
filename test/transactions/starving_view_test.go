package transactions

import "testing"

// The pause lets a writer commit after each attempt's snapshot, unless the attempt has locked the table.
func TestMigrationThatReachesABusyRowIndirectly(t *testing.T) {
	const count = "UPDATE @t_busy SET n = n + 1"
	const trigger = "CREATE TABLE @t_log (id int PRIMARY KEY, n int); INSERT INTO @t_log VALUES (1, 0);" +
		"CREATE FUNCTION @t_count() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN " + count + "; RETURN NULL; END';" +
		"CREATE TRIGGER count AFTER INSERT OR UPDATE ON @t_log FOR EACH ROW EXECUTE FUNCTION @t_count()"
	for name, c := range map[string]struct{ schema, write string }{
		"view":                 {"CREATE VIEW @t_view AS TABLE @t_busy", "UPDATE @t_view SET n = n + 1"},
		"function":             {"CREATE FUNCTION @t_count() RETURNS void LANGUAGE sql AS '" + count + "'", "SELECT @t_count()"},
		"trigger of insert":    {trigger, "INSERT INTO @t_log VALUES (2, 0)"},
		"trigger of named row": {trigger, "UPDATE @t_log SET n = 1 WHERE id = 1"},
	} {
		t.Run(name, func(t *testing.T) {
			s := setUp(t, withTurns)
			s.do("CREATE TABLE @t_busy (n int); INSERT INTO @t_busy VALUES (0);" + c.schema)
			const holder = "BEGIN ISOLATION LEVEL READ COMMITTED; " + count + "; SELECT pg_sleep(0.2)"
			defer s.beside(holder, holder, holder)()
			s.Await("t", s.names.Replace("SELECT n > 0 FROM @t_busy"))
			s.do("BEGIN; ALTER TABLE @t ADD c int; SELECT count(*) FROM @t; SELECT pg_sleep(0.3); " + c.write + "; COMMIT")
		})
	}
}
