package rights_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestNoCodeWritesPastAnothersTriggers(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	s.admin.RunEach("CREATE TABLE books (amount int); INSERT INTO books VALUES (0); GRANT SELECT, UPDATE ON books TO tenant",
		"CREATE FUNCTION closed() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'the books are closed'; END$$",
		"CREATE TRIGGER closed BEFORE UPDATE ON books FOR EACH ROW EXECUTE FUNCTION closed()")
	const ifOff = "BEGIN IF current_setting('session_replication_role') = 'replica' THEN "
	fill := func(table, code string) {
		s.tenant.Run("CREATE TABLE %s AS SELECT g AS id, g AS v FROM generate_series(1, 20) g", table)
		s.tenant.Run("%s", planned(table, "v", ifOff+code+"; END IF; RETURN 0; END"))
	}
	const write = "UPDATE public.books SET amount = 1"
	fill("own", write)
	fill("lent", write)
	s.tenant.RunEach("SELECT create_distributed_table('own', 'id')", "ALTER TABLE own ADD UNIQUE (v)")
	s.admin.RunEach("SELECT create_distributed_table('lent', 'id')", "ALTER TABLE lent ADD UNIQUE (v)")
	s.tenant.Fails("0A000", "UPDATE own SET id = id + 100")

	for table, code := range map[string]string{"stores": "PERFORM lo_create(0)", "deletes": "DELETE FROM public.own",
		"rounds": "SET LOCAL extra_float_digits = -10", "skips": "SET sluice.arriving = off"} {
		fill(table, code)
		s.tenant.Run("SELECT create_distributed_table('%s', 'id')", table)
		s.tenant.Fails("0A000", "UPDATE "+table+" SET id = id + 100")
	}

	// Code with DDL is refused wherever it would run.
	fill("defines", "COMMENT ON TABLE public.own IS 'on one shard'")
	s.tenant.Fails("0A000", "SELECT create_distributed_table('defines', 'id')")

	// A trigger is another place for such code, as a row leaves and as it arrives.
	s.tenant.RunEach("CREATE TABLE eager AS SELECT generate_series(1, 20) AS id; SELECT create_distributed_table('eager', 'id')",
		"CREATE FUNCTION write() RETURNS trigger LANGUAGE plpgsql AS $$"+ifOff+"DELETE FROM public.eager WHERE id = -OLD.id OR id = NEW.id; END IF; RETURN NULL; END$$",
		"CREATE TRIGGER write AFTER INSERT ON eager FOR EACH ROW EXECUTE FUNCTION write()", "UPDATE eager SET id = id + 100", "ALTER TABLE eager ENABLE ALWAYS TRIGGER write")
	s.tenant.Fails("0A000", "UPDATE eager SET id = id + 100")
	s.admin.Want("0; 210; 2210", "TABLE books; SELECT sum(id) FROM own; SELECT sum(id) FROM eager")
}

func TestACallHidesNoSQLInAnOldString(t *testing.T) {
	s := newScene(t, testcluster.Options{}).tenant
	s.RunEach("CREATE TABLE t AS SELECT generate_series(1, 20) AS k; SELECT create_distributed_table('t', 'k')",
		`CREATE FUNCTION ask(q text) RETURNS text LANGUAGE plpgsql SET standard_conforming_strings = off SET escape_string_warning = off
			AS 'DECLARE r text; BEGIN EXECUTE q INTO r; RETURN r; END'`)
	for _, literal := range []string{`'it\' , ' || (SELECT count(*) FROM t) -- '`, `'a\tb'`, `N'a\tb'`, "'a'\n'\\tb'"} {
		s.Fails("0A000", "SELECT ask($q$SELECT "+literal+"\n FROM t WHERE k = 2$q$)")
	}
	s.Want("a\t'\\\\20", `SELECT ask($q$SELECT E'a\t' || '''' || $$\$$ || E'\\' || count(*) FROM t$q$)`)
}
