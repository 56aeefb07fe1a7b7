package split_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/txid"
	"github.com/sluicedb/sluice/test/testcluster"
)

// keyOn returns a number below 1000 that lies on a shard once 1 has become 2.
func keyOn(s testcluster.Session, shard int) int {
	return s.Int("SELECT min(g) FROM generate_series(1, 999) g WHERE (sluice.key_hash(g) < 0)::int = %d", shard)
}

func TestTheChildOfShardZeroIsAnOrdinaryShard(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s, holder, listener := c.Session(t, 0), c.Session(t, 1), c.Session(t, 1)
	s.RunEach(
		"CREATE EXTENSION citext", "CREATE TYPE mood AS ENUM ('sad', 'glad')",
		"CREATE TABLE log (line text)", "INSERT INTO log VALUES ('a'), ('a')", "CREATE MATERIALIZED VIEW lines AS SELECT * FROM log",
		"SELECT lo_from_bytea(4242, 'large')",
		"CREATE TABLE kinds (id int PRIMARY KEY)", "SELECT create_reference_table('kinds')", "INSERT INTO kinds VALUES (1), (2)",
		"CREATE TABLE users (id int PRIMARY KEY, n bigint GENERATED ALWAYS AS IDENTITY, m mood, kind int REFERENCES kinds)",
		"SELECT create_distributed_table('users', 'id')",
		"CREATE TABLE posts (id int REFERENCES users ON DELETE RESTRICT, day int) PARTITION BY RANGE (day)",
		"CREATE TABLE early PARTITION OF posts FOR VALUES FROM (0) TO (9)", "SELECT create_distributed_table('posts', 'id')",
		"CREATE TABLE names (name citext PRIMARY KEY)", "SELECT create_distributed_table('names', 'name')",
		"CREATE FUNCTION forbid() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'deleted'; END$$",
		"CREATE TRIGGER keep BEFORE DELETE ON names FOR EACH ROW EXECUTE FUNCTION forbid()",
		"CREATE FUNCTION redirect() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.id := coalesce(-NEW.day, NEW.id); RETURN NEW; END$$",
		"CREATE TABLE notes (id int, day int)", "SELECT create_distributed_table('notes', 'id')",
		"CREATE TRIGGER redirect BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION redirect()",
		"INSERT INTO users (id, m, kind) SELECT g, 'sad', 1 FROM generate_series(1, 999) g", "INSERT INTO posts SELECT id, 1 FROM users",
		"INSERT INTO names SELECT 'Name' || g FROM generate_series(1, 999) g",
	)
	low, high := keyOn(s, 0), keyOn(s, 1)

	s.Run("ALTER TABLE names ENABLE ALWAYS TRIGGER keep")
	holder.Run("SELECT pg_advisory_lock(7)")
	listener.Run("LISTEN news")
	s.Run("NOTIFY news, 'before'")
	unused := holder.ID()
	s.Want("aborted", "SELECT sluice.transaction_outcome('%s')", unused)
	split(t, c, 0, "--force") // the trigger is meant to fail afterwards

	s.Want("999|999|999", "SELECT (SELECT count(*) FROM users), (SELECT count(*) FROM posts), (SELECT count(*) FROM names)")
	s.Want("0|1", "SELECT sluice.shard_of(%d), sluice.shard_of(%d)", low, high)
	for i := range 20 {
		s.Want("1", "SELECT count(*) FROM names WHERE name = 'NAME%d'", i+1)
	}
	s.Fails("23505", fmt.Sprintf("INSERT INTO users (id) VALUES (%d)", high))
	s.Want("f", "SELECT pg_try_advisory_lock(7)")
	_, err := holder.Try("SELECT sluice.transaction_id() FROM users WHERE id = %d FOR UPDATE", high)
	testcluster.WantError(t, err, "40001")

	// Values are drawn on shard 0, in order.
	last := s.Int("SELECT last_value FROM users_n_seq")
	for i := range 20 {
		s.Want(fmt.Sprint(last+1+i), "INSERT INTO users (id) VALUES (%d) RETURNING n", 1000+i)
	}
	if got := testcluster.Value[string](t, s.Conn, "UPDATE users SET m = $1 WHERE id = $2 RETURNING m::text", "glad", high); got != "glad" {
		t.Errorf("an enum came back as %s", got)
	}
	// Each half guards its own range.
	s.Run("INSERT INTO notes VALUES (%d, NULL), (%d, NULL)", low, high)
	s.Fails("0A000", fmt.Sprintf("INSERT INTO notes VALUES (%d, -%d)", low, high), fmt.Sprintf("INSERT INTO notes VALUES (%d, -%d)", high, low))

	behind(t, c, 1).Want("0|0|f", "SELECT (SELECT count(*) FROM log), (SELECT count(*) FROM pg_largeobject), relispopulated FROM pg_class WHERE relname = 'lines'")
	s.Want("2|2|large", "SELECT (SELECT count(*) FROM log), (SELECT count(*) FROM lines), convert_from(lo_get(4242), 'UTF8')")
	s.RunEach("TRUNCATE log", "REFRESH MATERIALIZED VIEW lines", "CREATE UNIQUE INDEX ON log (line)", "CREATE UNIQUE INDEX ON lines (line)",
		"CREATE TYPE pair AS (a int, b mood)", "ALTER TABLE users ADD p pair, ADD s serial", "DELETE FROM kinds WHERE id = 2", "SELECT create_distributed_table('log', 'line')")
	s.Want("1019", "SELECT count(DISTINCT s) FROM users")

	s.Run("SELECT pg_notify('news', 'after') FROM users WHERE id = %d", high)
	for _, want := range []string{"before", "after"} {
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
		defer cancel()
		if got, err := listener.WaitForNotification(ctx); err != nil || got.Payload != want {
			t.Fatalf("heard %v, %v, want %s", got, err, want)
		}
	}
}

func TestNothingMeetsTheOtherHalfsRows(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s, old, writer, during := c.Session(t, 0), c.Session(t, 1), c.Session(t, 1), c.Session(t, 0)
	s.RunEach(
		"CREATE TABLE kinds (id int PRIMARY KEY)", "SELECT create_reference_table('kinds')", "INSERT INTO kinds VALUES (1), (2)",
		"CREATE TABLE t (id int PRIMARY KEY, v int REFERENCES kinds)", "SELECT create_distributed_table('t', 'id')",
		"INSERT INTO t SELECT g, 1 FROM generate_series(1, 999) g", "CREATE VIEW visible AS TABLE t",
		"CREATE TABLE copied (LIKE t)", "SELECT create_distributed_table('copied', 'id')", "CREATE TABLE plain (a int)",
		"CREATE TABLE loaded (id int)", "SELECT create_distributed_table('loaded', 'id')",
		"CREATE TABLE watched (id int)", "SELECT create_distributed_table('watched', 'id')",
		"CREATE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM FROM t WHERE id = NEW.id; RETURN NEW; END$$",
		"CREATE TRIGGER watch BEFORE INSERT ON watched FOR EACH ROW EXECUTE FUNCTION watch()",
		"CREATE FUNCTION v_of(key int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT v FROM t WHERE id = key); END$$",
	)
	low, high := keyOn(s, 0), keyOn(s, 1)
	s.Run("UPDATE t SET v = 2 WHERE id = %d", high) // as the parent keeps it
	for range 3 {
		s.Want("2", "SELECT v FROM t WHERE id = %d", high) // the shard keeps this read
	}
	old.Want("999", "BEGIN; SELECT count(*) FROM t")
	writer.Run("BEGIN; UPDATE t SET v = 2 WHERE id = %d", low)

	// This keeps the parent from finishing its deletion.
	obstacle := behind(t, c, 0)
	obstacle.Run("BEGIN; SELECT FROM public.t WHERE id = %d FOR SHARE", high)
	finished := make(chan error)
	go func() {
		_, err := trySplit(c, 0)
		finished <- err
	}()
	obstacle.Await("t", "SELECT strays FROM sluice.layout")

	writer.Fails("40001", "COMMIT")
	s.Run("UPDATE t SET v = 1 WHERE id = %d", high)
	s.Want("1; 1; 2; 0", "SELECT v FROM t WHERE id = %d; SELECT v FROM t WHERE id = %d; SELECT count(*) FROM kinds; SELECT count(*) FROM plain", high, low)
	during.Want("1", "BEGIN; SELECT v FROM t WHERE id = %d FOR UPDATE", low)
	during.Want("1", "SELECT count(*) FROM t WHERE id = %d", low)

	// These skip the parent's stale row, on which some would fail.
	s.Run("SET statement_timeout = '10s'")
	for sql, want := range map[string]string{
		"SELECT count(*) FROM t WHERE 1 / (2 - v) = 1":                                              "999",
		fmt.Sprintf("SELECT count(*) FROM t WHERE id IN (%d, %d)", low, high):                       "2",
		"BEGIN ISOLATION LEVEL READ COMMITTED; SELECT sum(v) FROM t; COMMIT":                        "999",
		"SELECT count(*) FROM t a FULL JOIN t b (key, w) ON a.id = key AND 1 / (2 - w) = 1":         "999",
		"SELECT count(*) FROM t a WHERE NOT EXISTS (SELECT FROM t WHERE id = a.id AND v = 1)":       "0",
		"SELECT k.id, count(t.id) FROM kinds k LEFT JOIN t ON v = k.id GROUP BY 1 ORDER BY 1":       "1|999; 2|0",
		"SELECT count(*) FROM (SELECT id, v FROM public.t GROUP BY id UNION ALL SELECT * FROM t) u": "1998",
		"SELECT id FROM t WHERE v = 2 FOR UPDATE":                                                   "",
		"SELECT count(*) FROM t TABLESAMPLE bernoulli (100)":                                        "999",
		"SELECT count(t) FROM ONLY t NATURAL JOIN t u":                                              "999",
		"WITH t AS (SELECT * FROM t) SELECT count(*) FROM t":                                        "999",
		"DELETE FROM t WHERE v = 2":                                                                 "DELETE 0",
		"BEGIN; INSERT INTO copied SELECT * FROM t; SELECT count(*), sum(v) FROM copied; ROLLBACK":  "999|999",
	} {
		s.Want(want, "%s", sql)
	}
	s.Want("1; 1", "SELECT v_of(%d); SELECT v_of(%d)", low, high)
	if _, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader(fmt.Sprintf("%d\n%d\n", low, high)), "COPY loaded FROM STDIN"); err != nil {
		t.Error(err)
	}
	if tag, err := s.PgConn().CopyTo(t.Context(), io.Discard, "COPY t TO STDOUT"); tag.RowsAffected() != 999 {
		t.Errorf("COPY gave %v, %v", tag, err)
	}

	waiting := map[string]string{
		"DELETE FROM kinds WHERE id = 2": "DELETE 1",
		"UPDATE copied SET v = 1":        "UPDATE 0",
	}
	answers := map[string]func() (string, error){}
	for sql := range waiting {
		answers[sql] = c.Session(t, 0).Start(sql)
	}
	s.Run("INSERT INTO watched VALUES (%d)", low)
	_, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader(fmt.Sprintln(low)), "COPY watched FROM STDIN")
	testcluster.Check(t, err)
	s.Want("999; 999", "SELECT count(*) FROM visible; SELECT count(xmin) FROM t")
	s.Run("SET statement_timeout = '300ms'")
	s.Fails("57014", "DELETE FROM kinds WHERE id = 2", "CREATE INDEX ON t (v)")
	obstacle.Run("ROLLBACK")
	for sql, want := range waiting {
		if got, err := answers[sql](); got != want {
			t.Errorf("%s gave %s, %v, want %s", sql, got, err, want)
		}
	}
	testcluster.Check(t, <-finished)

	// Their snapshots still show the deleted rows.
	old.Fails("40001", "SELECT count(*) FROM t")
	if got, err := during.Try("SELECT count(*) FROM t"); got != "999" && testcluster.SQLState(err) != "40001" {
		t.Errorf("a snapshot from before the deletion counts %s, %v", got, err)
	}
}

// CREATE INDEX CONCURRENTLY goes from shard to shard without the schema's lock.
func TestAnIndexBuiltAcrossASplitIsOnEveryShard(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Splits: 1})
	s, obstacle := c.Session(t, 0), behind(t, c, 1)
	s.RunEach("CREATE TABLE t (id int)", "SELECT create_distributed_table('t', 'id')")
	obstacle.Run("BEGIN; LOCK public.t IN ROW EXCLUSIVE MODE")
	built := s.Start("CREATE UNIQUE INDEX CONCURRENTLY once ON t (id)")
	behind(t, c, 1).Await("1", "SELECT count(*) FROM pg_stat_progress_create_index")
	split(t, c, 0)
	obstacle.Run("ROLLBACK")
	_, err := built()
	testcluster.Check(t, err)
	for shard := range 3 {
		behind(t, c, shard).Want("t", "SELECT indisvalid FROM pg_index WHERE indexrelid = 'public.once'::regclass")
	}
}

func TestALookupThatDoesNotKnowOfASplitFindsTheChild(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	dialer := link.NewDialer(c.Secret)
	defer dialer.Close()
	records := topology.NewClient(c.MetaAddrs(), dialer)
	go records.Run(t.Context()) //nolint:errcheck // it returns only nil
	_, err := records.Await(t.Context())
	testcluster.Check(t, err)
	stale := shards.New(records, c.Secret) // without Run, it keeps the count that it began with

	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE t (id int)", "SELECT create_distributed_table('t', 'id')")
	high := keyOn(s, 1)
	split(t, c, 0)
	id, err := txid.Parse(s.ID())
	testcluster.Check(t, err)
	s.Run("INSERT INTO t VALUES (%d)", high)
	if outcome, err := stale.Outcome(t.Context(), id); outcome != shards.Committed {
		t.Errorf("a commit on the child reads as %q, %v", outcome, err)
	}
}
