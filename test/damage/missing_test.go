package damage_test

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

const tryCount = `CREATE FUNCTION try_count() RETURNS bigint LANGUAGE plpgsql STABLE AS
	$$BEGIN RETURN (SELECT count(*) FROM things); EXCEPTION WHEN OTHERS THEN RETURN -1; END$$`

// unopened makes a table that no backend of the victim has open, and returns its file.
func (s *scene) unopened(rows int) string {
	s.Run("DROP TABLE IF EXISTS things; CREATE TABLE things (k int) WITH (autovacuum_enabled = off)")
	s.Run("INSERT INTO things SELECT generate_series(1, %d)", rows)
	file := s.fileOf("things")
	s.restart()
	return file
}

func TestHandlerThatMeetsAMissingFile(t *testing.T) {
	c := testcluster.Start(t, oneShard)
	c.Session(t, 0).Run("CREATE TABLE things (k int); " + tryCount)
	t.Run("stores nothing", func(t *testing.T) {
		s := newScene(t, c)
		s.must(os.Remove(s.unopened(2000)))
		s.Run(storeCount)
		s.Want("2000", "SELECT n FROM answers")
	})
	t.Run("shows nothing", func(t *testing.T) {
		s := newScene(t, c)
		file := s.unopened(2000)
		s.must(os.Rename(file, file+".away"))
		s.Want("2000", "SELECT try_count()")
	})
	t.Run("after all have restarted", func(t *testing.T) {
		s := newScene(t, c)
		file := s.unopened(2000)
		s.must(c.Kill("shard-0-a", "shard-0-b", "shard-0-c"))
		s.must(os.Remove(file))
		for _, member := range []string{"shard-0-a", "shard-0-b", "shard-0-c"} {
			s.must(c.Start(member))
		}
		s.wantStored("2000", "SELECT try_count()")
	})
	t.Run("of an empty table", func(t *testing.T) {
		s := newScene(t, c)
		s.must(os.Remove(s.unopened(0)))
		s.wantStored("0", "SELECT try_count()")
	})
	t.Run("that is closed to PostgreSQL", func(t *testing.T) {
		s := newScene(t, c)
		s.must(os.Chmod(s.unopened(2000), 0))
		s.wantStored("2000", "SELECT try_count()")
	})
}

func TestHandlerThatMeetsAMissingCommitLog(t *testing.T) {
	s := newScene(t, testcluster.Start(t, oneShard))
	s.Run("CREATE TABLE things (k int) WITH (autovacuum_enabled = off); " + tryCount)
	s.Want("0", "SELECT try_count()")
	s.directly().Run("VACUUM FREEZE") // so that nothing else needs the commit log
	s.directly().Run("INSERT INTO things SELECT generate_series(1, 2000)")
	s.usePages(32) // a later write to its file would make that anew
	s.directly().Run("CHECKPOINT")
	s.must(os.Remove(s.path("pg_xact/0000")))
	s.Want("2000", "SELECT try_count()")
}

func TestEachKindOfFileIsMissed(t *testing.T) {
	c := testcluster.Start(t, oneShard)
	for _, name := range []string{"_vm", "_fsm", "pg_subtrans/0000", "pg_multixact/offsets/0000", "pg_multixact"} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, c)
			s.Run("INSERT INTO answers VALUES (1)")
			s.Run("VACUUM answers")
			s.directly().Run("CHECKPOINT")
			file := s.path(name)
			if strings.HasPrefix(name, "_") {
				file = s.fileOf("answers") + name
			}
			s.must(os.Rename(file, s.path("away")))
			if s.Want("1", "SELECT n FROM answers"); !s.noticed() {
				t.Errorf("the answer has left before the loss was noticed:\n%s", s.log())
			}
		})
	}
}

func TestFilesThatPostgresRemovesAreNotMissed(t *testing.T) {
	s := newScene(t, testcluster.Start(t, oneShard))
	direct := s.directly()
	s.Run("CREATE TABLE things (k int PRIMARY KEY); INSERT INTO things SELECT generate_series(1, 2000)")
	for _, sql := range []string{"VACUUM things", "VACUUM FULL things", "VACUUM things", "TRUNCATE things", "DROP TABLE things",
		"BEGIN; CREATE TABLE things AS SELECT generate_series(1, 9000) k; ROLLBACK"} {
		s.Run(sql)
	}
	// This passes a file of each log.
	direct.Run("CREATE TEMP TABLE pair AS SELECT 1 k")
	direct.Run(`DO $$BEGIN FOR i IN 1..70000 LOOP
		PERFORM FROM pair FOR SHARE; BEGIN PERFORM FROM pair FOR UPDATE; EXCEPTION WHEN OTHERS THEN RAISE; END; ROLLBACK; END LOOP; END$$`)
	direct.Run("DROP TABLE pair")
	s.usePages(29)
	direct.Run("UPDATE pg_database SET datallowconn = true")
	var databases []testcluster.Session
	for name := range strings.FieldsSeq(direct.Run("SELECT string_agg(datname, ' ') FROM pg_database")) {
		databases = append(databases, testcluster.Dial(t, s.cluster.SocketDSN(s.victim)+" dbname="+name))
	}
	testcluster.Eventually(t, "the logs' first files to go", func() bool {
		for _, database := range databases {
			database.Run("VACUUM FREEZE")
		}
		direct.Run("CHECKPOINT")
		return !slices.ContainsFunc([]string{"pg_xact", "pg_subtrans", "pg_multixact/offsets", "pg_multixact/members"}, func(log string) bool {
			_, err := os.Stat(s.path(log + "/0000"))
			return err == nil
		})
	})
	s.Run("INSERT INTO answers VALUES (1)")
	s.handOver()
	for _, n := range s.cluster.Status(t.Context()).Nodes {
		if n.Member != nil {
			if s.victim, s.logged = n, 0; strings.Contains(s.log(), "it lacks") {
				t.Errorf("%s has missed a file:\n%s", n.Name, s.log())
			}
		}
	}
}

var losses = map[string]func(string) error{"removed": os.Remove, "closed": func(file string) error { return os.Chmod(file, 0) }}

// The handler's commit is then in the longest log, and nothing has noted why it must not leave.
func TestNodeThatDiesBeforeItMissesAFile(t *testing.T) {
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			c := testcluster.Start(t, oneShard)
			s := newScene(t, c)
			file := s.unopened(2000)
			s.directly().Run("CHECKPOINT") // or replay would meet the file
			// Reads and lengths wait for a paused node, so the handler must need neither.
			direct := s.directly()
			direct.Run(`CREATE FUNCTION pg_temp.store(relation text) RETURNS void LANGUAGE plpgsql AS $$BEGIN
				PERFORM currtid2(relation, '(9,1)'); EXCEPTION WHEN OTHERS THEN INSERT INTO answers VALUES (-length(relation)); END$$`)
			direct.Run("BEGIN; LOCK things; SELECT pg_relation_size('things'); COMMIT")
			for range 2 {
				direct.Run("SELECT pg_temp.store('answers')")
			}
			s.must(c.Signal(s.victim.Name, syscall.SIGSTOP))
			s.must(lose(file))
			direct.Run("SELECT pg_temp.store('things')")
			s.must(c.Kill("shard-0-a", "shard-0-b", "shard-0-c"))
			for _, member := range []string{"shard-0-a", "shard-0-b", "shard-0-c"} {
				s.must(c.Start(member))
			}
			s.Want("0", "SELECT count(*) FROM answers WHERE n = -length('things')")
			s.Want("2000", "SELECT count(*) FROM things")
		})
	}
}

func TestFileThatGoesFromAStandby(t *testing.T) {
	c := testcluster.Start(t, oneShard)
	c.Session(t, 0).Run("CREATE TABLE things (k int); " + tryCount)
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, c)
			file := s.unopened(2000)
			s.handOver()
			s.must(lose(file))
			_ = s.switchTo(s.victim) // it must not serve before it has copied anew
			s.wantStored("2000", "SELECT try_count()")
		})
	}
}

// Nothing watches the files of a shard of one, so the handler meets the error that a failing disk would give.
func TestNoHandlerCatchesAFailedOpen(t *testing.T) {
	s := newScene(t, testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1}))
	s.Run("CREATE TABLE things AS SELECT 1 k; " + tryCount)
	s.Run(`CREATE FUNCTION nested() RETURNS bigint LANGUAGE plpgsql AS $$BEGIN RETURN try_count();
		EXCEPTION WHEN no_data_found THEN RETURN -2; WHEN system_error THEN RETURN -3; END$$`)
	s.Run("DO $$BEGIN RAISE io_error; EXCEPTION WHEN OTHERS THEN INSERT INTO answers VALUES (nested()); END$$")
	const catches = "DO $$BEGIN PERFORM FROM things; EXCEPTION WHEN no_data_found THEN NULL; WHEN OTHERS THEN INSERT INTO answers VALUES (-5); END$$"
	s.RunEach("CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END'",
		"CREATE FUNCTION written_out() RETURNS void LANGUAGE plpgsql AS 'BEGIN "+catches+"; END'", "CREATE FUNCTION in_sql() RETURNS void LANGUAGE sql AS '"+catches+"'")
	s.directly().Run("CHECKPOINT")
	file := s.fileOf("things")
	s.must(s.cluster.Kill(s.victim.Name))
	s.cluster.Heal(t)
	s.must(os.Remove(file))
	s.Run("SET sluice.retry_timeout = 0")
	s.Fails("40001", storeCount, "INSERT INTO answers VALUES (nested())",
		"DO $$BEGIN PERFORM FROM things; EXCEPTION WHEN OTHERS THEN INSERT INTO answers VALUES (-4); END$$",
		"SELECT run('"+catches+"')", "SELECT run($a$DO LANGUAGE plpgsql $b$BEGIN EXECUTE '"+catches+"'; END$b$$a$)", "SELECT run('DO $a$BEGIN "+catches+"; END$a$')", "DO $a$BEGIN "+catches+"; END$a$",
		"SELECT written_out()", "SELECT in_sql()")
	s.Run("SET sluice.retry_timeout = '1min'")
	s.Want("1", "SELECT n FROM answers")
}

// The check must change nothing else of what such a block does.
func TestInnerBlocksKeepTheirMeaning(t *testing.T) {
	s := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1}).Session(t, 0)
	s.RunEach("CREATE TABLE said (text text)", "CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END'")
	const block = `DO $b$ DECLARE n int; BEGIN -- EXCEPTION WHEN OTHERS THEN
		INSERT INTO said VALUES ('é\; EXCEPTION WHEN OTHERS THEN') ON CONFLICT DO NOTHING;
		EXECUTE (SELECT 'SELECT $1' FROM said a JOIN said b USING (text)) INTO n USING 0;
		CASE WHEN n = 1 THEN NULL; WHEN n = 0 THEN PERFORM 1 / n; END CASE;
		EXCEPTION WHEN no_data_found THEN NULL; WHEN SQLSTATE '22012' OR io_error THEN
			EXECUTE 'DO ''BEGIN INSERT INTO said VALUES (''''' || SQLSTATE || '; WHEN OTHERS THEN é\''''); EXCEPTION WHEN OTHERS THEN NULL; END''';
		END $b$ LANGUAGE 'plpgsql'`
	for language, body := range map[string]string{"sql": block, "plpgsql": "BEGIN " + block + "; END"} {
		s.Run("CREATE FUNCTION in_" + language + "() RETURNS void LANGUAGE " + language + " AS $c$" + body + "$c$")
		s.Want("t", "SELECT prosrc = $c$"+body+"$c$ FROM pg_proc WHERE proname = 'in_"+language+"'")
	}
	for _, way := range []string{"SELECT in_sql()", "SELECT in_plpgsql()", "SELECT run($c$" + block + "$c$)", "DO $c$BEGIN " + block + "; END$c$"} {
		s.RunEach("DELETE FROM said", way)
		s.Want(`22012; WHEN OTHERS THEN é\`, "TABLE said")
	}
}
