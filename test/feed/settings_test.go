package feed_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

func TestValuesFollowTheConsumersSettings(t *testing.T) {
	lines := strings.Split(`-- in order
CREATE DOMAIN due AS timestamptz; CREATE TYPE mood AS ENUM ('a b'); CREATE TYPE stay AS (since due, days interval[], note text, mood mood, mark bytea); CREATE TYPE span AS RANGE (subtype = interval)
CREATE TABLE t (day date PRIMARY KEY, at timestamptz, local timestamp, takes interval, mark bytea, marks bytea[], price money, during tstzmultirange, due due, stays stay[], span span, note text)
CREATE TABLE u (k int PRIMARY KEY, at timestamptz); ALTER TABLE u REPLICA IDENTITY FULL
SELECT create_distributed_table('t', 'day')
CREATE PUBLICATION p FOR ALL TABLES
SLOT
INSERT INTO t VALUES ('2024-02-03', '2024-07-01 12:00+02', '0044-03-15 BC', '-1 year 2 days -03:00', '\x00615c22', '{"\\x61",NULL}', 12.5, '{[2024-01-01,2024-08-01)}', 'infinity', ARRAY[('2024-01-05', '{1 day,-1 hour}', '2024-01-05 "x"', 'a b', ''), NULL, (NULL, NULL, '', NULL, NULL)]::stay[], '[1 day,2 mons)', '2024-02-03')
INSERT INTO t (day, due, mark) VALUES ('2024-12-01', '1999-12-31 23:00', '')
INSERT INTO u SELECT g, to_timestamp(g * 86400) FROM generate_series(1, 3000) g
UPDATE u SET at = at + '1 day' WHERE k = 1; DELETE FROM u WHERE k = 2; DELETE FROM t WHERE day = '2024-12-01'; TRUNCATE u
ALTER TABLE u ALTER at TYPE text; INSERT INTO u VALUES (1, '2024-02-03')`, "\n")
	dsn := plainpg.Start(t)
	for _, settings := range []string{
		"SET TimeZone = 'America/St_Johns'", "SET IntervalStyle = iso_8601; SET bytea_output = escape",
		"SET DateStyle = 'German'; SET IntervalStyle = sql_standard", "SET DateStyle = 'SQL, DMY'; SET TimeZone = '<+03>-3'; SET IntervalStyle = postgres_verbose",
	} {
		t.Run(settings, func(t *testing.T) {
			plain, ours, theirs := testcluster.Dial(t, dsn), dial(t, cluster.DSNs()[1]), dial(t, dsn)
			plain.RunEach("DROP PUBLICATION IF EXISTS p", "DROP SCHEMA public CASCADE", "CREATE SCHEMA public")
			ours.Run(settings)
			theirs.Run(settings)
			want := messagesOf(plain, theirs, slices.Delete(slices.Clone(lines), 4, 5))
			if got := messagesOf(fresh(t), ours, lines); !slices.Equal(got, want) {
				t.Errorf("got\n%.3000s\nwhere PostgreSQL has\n%.3000s", strings.Join(got, "\n"), strings.Join(want, "\n"))
			}
		})
	}
}

func TestAValueOfATypeThatHasChangedSinceIsSentAsCaptured(t *testing.T) {
	s, c := fresh(t), dial(t, cluster.DSNs()[1])
	s.RunEach("CREATE TYPE grown AS (day date); CREATE TYPE retyped AS (note text)", "CREATE TABLE t (a grown, b retyped)", "CREATE PUBLICATION p FOR TABLE t", createSlot,
		"INSERT INTO t VALUES ('(2024-02-03)', '(soon)')", "ALTER TYPE grown ADD ATTRIBUTE n int", "ALTER TYPE retyped DROP ATTRIBUTE note, ADD ATTRIBUTE day date")
	c.Run("SET DateStyle = German")
	if got := c.start("s", 0, "p").readTo(position(s))[0].changes[0]; !strings.Contains(got, "(2024-02-03)") || !strings.Contains(got, "(soon)") {
		t.Errorf("got %s", got)
	}
}

func TestATableThatIsMadeAgainHasItsOwnOID(t *testing.T) {
	s := published(t)
	s.Run(createSlot)
	streaming := dial(t, cluster.DSNs()[1]).start("s", 0, "p")
	s.Run("SELECT pg_create_logical_replication_slot('behind', 'pgoutput')")
	var want []string
	for _, making := range []string{
		"SELECT", "CREATE UNIQUE INDEX ON t (k, v)", "ALTER TABLE t RENAME TO old; CREATE TABLE t (LIKE old INCLUDING ALL)", "SELECT create_distributed_table('t', 'k')",
		"DO 'BEGIN DROP TABLE t; CREATE TABLE t (k int PRIMARY KEY, v text); END'; SELECT create_distributed_table('t', 'k')", "DROP TABLE t; ALTER TABLE old RENAME TO t",
		// These two are distributed in one version.
		"CREATE TABLE rebuilt (LIKE t INCLUDING ALL); DROP TABLE t; CREATE TABLE t (LIKE rebuilt INCLUDING ALL); SELECT create_distributed_table('t', 'k'), create_distributed_table('rebuilt', 'k')",
		"ALTER TABLE t RENAME TO old; ALTER TABLE rebuilt RENAME TO t",
	} {
		s.RunEach(making, "DELETE FROM t")
		insert(s, 1, 9, 1)
		want = append(want, slices.Repeat([]string{s.Run("SELECT 't'::regclass::oid")}, 9)...)
	}
	for _, c := range []*consumer{streaming, dial(t, cluster.DSNs()[0]).start("behind", 0, "p")} {
		var got []string
		for _, x := range c.readTo(position(s)) {
			got = append(got, x.inserted...)
		}
		if !slices.Equal(got, want) {
			t.Errorf("rows came for the tables %v, want %v", got, want)
		}
	}
	ids := "SELECT string_agg(DISTINCT encode(substr(tgargs, 1, 16), 'escape'), ' ') FROM pg_trigger WHERE tgrelid = 't'::regclass AND tgname ~ 'publishes'"
	testcluster.Dial(t, cluster.SocketDSN(cluster.Primary(t, 1))).Want(testcluster.Dial(t, cluster.SocketDSN(cluster.Primary(t, 0))).Run(ids), ids)
}

func TestAConsumerSetsItsOwnTimeout(t *testing.T) {
	s, c := published(t), dial(t, cluster.DSNs()[1])
	s.Run(createSlot)
	c.Want("1min|60000", "SELECT current_setting('wal_sender_timeout'), setting FROM pg_settings WHERE name = 'wal_sender_timeout'")
	c.Run("SET wal_sender_timeout = 300")
	began := time.Now()
	c.start("s", 0, "p")
	for {
		m, err := c.receive()
		if _, isData := m.(*pgproto3.CopyData); !isData {
			testcluster.WantError(t, err, "08006")
			break
		}
	}
	if took := time.Since(began); took >= time.Minute { // which is the default
		t.Errorf("it was cut off after %v", took)
	}
}
