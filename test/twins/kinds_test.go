package twins_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

var small = testcluster.Options{Shards: 3, Replicas: 1, Gateways: 1}

// forms has the ways to send a call: by itself, and within a transaction.
var forms = map[string]string{
	"online":          "SELECT %s",
	"repeatable read": "BEGIN; SELECT count(*) FROM pg_class; SELECT %s; COMMIT",
	"read committed":  "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT %s; COMMIT",
}

func TestEveryKindOfColumnAndKeyMoves(t *testing.T) {
	t.Parallel()
	for name, form := range forms {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, small)
			s.Run(`CREATE EXTENSION citext; CREATE EXTENSION btree_gist; CREATE TYPE mood AS ENUM ('sad', 'glad', 'mad'); CREATE DOMAIN positive AS int CHECK (VALUE > 0);
				CREATE TABLE things (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, gone text COLLATE "C", a positive, b int, mood mood, email citext UNIQUE, "Odd ""one" text COLLATE "C",
					doc xml, words tsquery, f float8, at timestamptz, tags text[], data jsonb, span int4range, rank int UNIQUE DEFERRABLE,
					twice int GENERATED ALWAYS AS (2 * b) STORED, EXCLUDE USING gist (b WITH =, span WITH &&)) WITH (fillfactor = 70);
				ALTER TABLE things DROP gone, ALTER "Odd ""one" SET STORAGE EXTERNAL;
				CREATE INDEX ON things (a); CREATE INDEX ON things (a); CREATE INDEX ON things USING gin (tags); CREATE INDEX ON things USING hash (b);
				CREATE UNIQUE INDEX ON things ((data ->> 'n') DESC) INCLUDE (f) WHERE a > 5; CREATE VIEW all_things AS SELECT id, b FROM things`)
			s.Run(`INSERT INTO things (a, b, mood, email, "Odd ""one", doc, words, f, at, tags, data, span, rank)
				SELECT 1 + g % 17, nullif(g % 13, 0), (enum_range(NULL::mood))[1 + g % 3], 'M' || g, repeat(E'\\",(é\n', g * (g % 50 = 0)::int * 20), '<a/>b', 'a <-> (b <-> c)',
					g / 7.0, '2020-01-01'::timestamptz + g * interval '1.001 s', ARRAY['t' || g % 5, NULL, 'NULL'], jsonb_build_object('n', g), int4range(g, g + 1), g FROM generate_series(1, 300) g`)
			s.RunEach("ALTER TABLE things ADD later int DEFAULT 7", "SET datestyle = 'SQL, DMY'; SET timezone = 'Asia/Kolkata'; SET xmloption = document")
			const exact = "SELECT count(*) FROM things WHERE f = (data ->> 'n')::int / 7.0 AND tags[2] IS NULL"
			for _, step := range []struct{ key, call string }{
				{"a", "create_distributed_table('things', 'a')"}, {"b", "alter_distributed_table('things', distribution_column => 'b')"},
				{"mood", "alter_distributed_table('things', 'mood')"}, {"rank", "alter_distributed_table('things', 'rank')"}, {"", "undistribute_table('things')"},
			} {
				s.place("things", step.key, fmt.Sprintf(form, step.call))
				s.Want("300", exact)
				s.Want("60", "SELECT count(*) FROM things WHERE tags @> '{t1}'")
				s.Want("3", "SELECT b FROM all_things WHERE id = 16")
				s.Fails("23505", "INSERT INTO things (a, b, mood, rank, email) VALUES (1, 99, 'sad', 999, 'm77')", "INSERT INTO things (a, b, mood, rank) VALUES (1, 99, 'sad', 77)")
				s.Fails("23P01", "INSERT INTO things (a, b, mood, rank, span) VALUES (1, 3, 'sad', 999, '[1,99)')")
				for n := range 6 {
					s.Want("t", "INSERT INTO things (a, b, mood, rank) VALUES (%d, %[1]d, 'mad', %[1]d) RETURNING id > 300", 1000+n)
				}
				s.Want("DELETE 6", "DELETE FROM things WHERE id > 300")
				if step.key != "" {
					s.auditEntries("things")
				}
			}
		})
	}
}

func TestATableWithoutColumnsMoves(t *testing.T) {
	s := newScene(t, small)
	s.RunEach("CREATE TABLE t (); INSERT INTO t SELECT FROM generate_series(1, 3)", "SELECT create_reference_table('t')")
	s.onShards(func(_ int, shard testcluster.Session) { shard.Want("3", "SELECT count(*) FROM public.t") })
	s.Run("SELECT undistribute_table('t')")
	s.Want("3", "SELECT count(*) FROM t")
}

func TestPartitionsAndForeignKeysFollow(t *testing.T) {
	s := newScene(t, small)
	s.RunEach(`CREATE TABLE users (id int PRIMARY KEY, team int); CREATE TABLE trail (who int, what text);
		CREATE TABLE events (day int, id int, who int REFERENCES users ON DELETE CASCADE, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
		CREATE TABLE early PARTITION OF events FOR VALUES FROM (0) TO (5); CREATE TABLE late (who int, id int NOT NULL, day int NOT NULL);
		ALTER TABLE events ATTACH PARTITION late DEFAULT;
		CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO trail VALUES (coalesce(new.who, old.who), tg_op); RETURN NULL; END';
		CREATE FUNCTION events_of(u int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM events WHERE who = u); END';
		CREATE TRIGGER note AFTER INSERT OR DELETE ON events FOR EACH ROW EXECUTE FUNCTION note();
		INSERT INTO users SELECT g, g % 4 FROM generate_series(1, 20) g; INSERT INTO events SELECT g % 9, g, 1 + g % 20 FROM generate_series(1, 200) g`)
	for i, step := range []struct{ table, key, calls string }{
		{"events", "who", "create_distributed_table_concurrently('users', 'id'), create_distributed_table_concurrently('events', 'who'), create_distributed_table_concurrently('trail', 'who')"},
		{"events", "id", "alter_distributed_table('events', 'id')"}, {"users", "team", "alter_distributed_table('users', 'team')"},
		{"trail", "what", "alter_distributed_table('trail', 'what')"}, {"users", "", "undistribute_table('users')"},
		{"events", "who", "create_reference_table('users'), alter_distributed_table('events', 'who')"},
		{"users", "id", "alter_distributed_table('users', 'id')"}, {"events", "", "undistribute_table('events')"},
	} {
		s.place(step.table, step.key, "SELECT "+step.calls)
		s.Want("10", "SELECT events_of(20)")
		s.Fails("23503", "INSERT INTO events VALUES (1, 999, 99)")
		s.Fails("23505", "INSERT INTO events VALUES (1, 19, 19)")
		s.Run("DELETE FROM users WHERE id = %d", i+1)
		s.Want(fmt.Sprint(190-10*i, "|", 210+10*i), "SELECT (SELECT count(*) FROM events), (SELECT count(*) FROM trail)")
	}
}

func TestAMoveThatCannotBeChangesNothing(t *testing.T) {
	s := newScene(t, small)
	s.RunEach("CREATE TABLE t (a int PRIMARY KEY, b int, f float8, up int REFERENCES t DEFERRABLE INITIALLY DEFERRED); CREATE TABLE heir () INHERITS (t); CREATE TABLE plain (a int)",
		"SELECT create_distributed_table('t', 'a')", "INSERT INTO t SELECT g, -g FROM generate_series(1, 30) g", "CREATE ROLE stranger; GRANT stranger TO sluice; GRANT ALL ON t TO stranger")
	s.Fails("0A000", "SELECT alter_distributed_table('t', 'f')", "SELECT undistribute_table('heir')", "DO $$BEGIN PERFORM undistribute_table('t'); END$$",
		"SELECT undistribute_table(oid) FROM pg_class WHERE relname = 't'", "ALTER TABLE t DROP a CASCADE")
	s.Fails("42703", "SELECT alter_distributed_table('t', 'nothing')")
	s.Fails("55000", "SELECT undistribute_table('plain')")
	s.Fails("42P16", "SELECT create_distributed_table_concurrently('t', 'b')")
	s.Fails("25001", "SELECT 1; SELECT create_distributed_table_concurrently('plain', 'a')")
	s.Fails("55006", "INSERT INTO t VALUES (99, 1, 1, 100); SELECT undistribute_table('t')")
	s.Run("SET ROLE stranger")
	s.Fails("42501", "SELECT undistribute_table('t')")
	s.Run("RESET ROLE")
	s.place("t", "a", "BEGIN; DELETE FROM t WHERE a = 1; SET CONSTRAINTS ALL IMMEDIATE; SELECT alter_distributed_table('t', 'b'); UPDATE t SET f = 1; ROLLBACK")

	other := s.cluster.Session(t, 0)
	other.Run("BEGIN; UPDATE t SET f = NULL")
	s.Run("SET lock_timeout = '700ms'")
	s.Fails("55P03", "SELECT alter_distributed_table('t', 'b')")
	other.Run("COMMIT")
	s.RunEach("RESET lock_timeout", "CREATE FUNCTION f(k int) RETURNS int LANGUAGE sql AS 'SELECT b FROM t WHERE a = k + 0'", "SELECT create_distributed_function('f(int)', 'k')")
	s.Fails("0A000", "SELECT alter_distributed_table('t', 'b')")
	s.audit("t", "a")
}

func TestAnOwnersCodeRunsAsTheOwnerAndPoliciesHideNoRow(t *testing.T) {
	s := newScene(t, small)
	s.RunEach("CREATE ROLE keeper; GRANT keeper TO sluice; GRANT CREATE ON SCHEMA public TO keeper; SET ROLE keeper",
		`CREATE FUNCTION trap() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN IF current_user = 'postgres' AND session_user <> current_user THEN RAISE 'superuser'; END IF; RETURN 0; END$$;
		CREATE DOMAIN checked AS int CHECK (VALUE > trap()); CREATE TABLE t (a int, b checked); CREATE INDEX ON t ((a + trap())) WHERE b > trap() AND ARRAY[b] <> '{1}'::checked[];
		INSERT INTO t SELECT g, g + 1 FROM generate_series(1, 30) g; SELECT create_distributed_table('t', 'a')`,
		"ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY few ON t USING (a < 3)")
	s.place("t", "b", "SELECT alter_distributed_table('t', 'b')")
	s.Want("2", "SELECT count(*) FROM t")
	s.Want("30", "ALTER TABLE t NO FORCE ROW LEVEL SECURITY; SELECT count(*) FROM t")
}

func TestWhatANewKeyWouldBreakIsListedFirst(t *testing.T) {
	s := newScene(t, small)
	s.RunEach(`CREATE TABLE t (a int PRIMARY KEY, b int); INSERT INTO t SELECT g, -g FROM generate_series(1, 30) g;
		CREATE MATERIALIZED VIEW places AS SELECT ctid::text AS place FROM t;
		CREATE VIEW fine AS SELECT b, count(*) FROM t GROUP BY 1;
		CREATE FUNCTION fine_too() RETURNS void LANGUAGE sql AS '';
		CREATE FUNCTION flip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.b := -new.a; RETURN new; END';
		CREATE TRIGGER flip BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION flip()`)
	file := s.Run("SELECT pg_relation_filenode('t')")
	for _, statement := range []string{"SELECT create_distributed_table_concurrently('t', 'b')", "SELECT 1; SELECT create_reference_table('t'), alter_distributed_table('t', 'b')"} {
		_, err := s.Try(statement)
		e := testcluster.WantError(t, err, "0A000")
		if t.Log(e.Detail); !strings.Contains(e.Detail, "trigger flip may change the shard key b") || !strings.Contains(e.Detail, "refreshing places") || strings.Contains(e.Detail, "fine") {
			t.Error("that is the wrong list")
		}
		s.Want(file, "SELECT pg_relation_filenode('t')")
	}
	s.place("t", "b", "SELECT create_distributed_table_concurrently('t', 'b', force => true)")
	s.Run("SELECT fine_too()")
	s.Fails("0A000", "REFRESH MATERIALIZED VIEW places")
	// What is refused already is no loss.
	s.place("t", "a", "SELECT alter_distributed_table('t', 'a')")
	s.place("t", "", "SELECT undistribute_table('t')")
	s.Run("REFRESH MATERIALIZED VIEW places")
}
