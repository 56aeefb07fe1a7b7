package transactions

import (
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

const (
	distributeLoaded = "SELECT create_distributed_table('@t_in', 'id')"
	copyLoaded       = "SELECT create_reference_table('@t_in')"
)

func (s *session) load(sql, input string) error {
	_, err := s.PgConn().CopyFrom(s.T.Context(), strings.NewReader(input), s.names.Replace(sql))
	return err
}

// withPlainRate adds a rate that only shard 0 has.
func (s *session) withPlainRate() *session {
	s.do("CREATE TABLE @t_plain AS SELECT 0 AS rate; CREATE FUNCTION @t_plain_rate() RETURNS int STABLE LANGUAGE sql AS 'SELECT rate FROM @t_plain'")
	return s
}

// loadBesideRises runs a COPY at READ COMMITTED while the rates keep rising together. It cannot be retried silently.
func (s *session) loadBesideRises(sql, input string) error {
	var done atomic.Bool
	other := s.another(1)
	rising := start(func() {
		for !done.Load() {
			other.send("UPDATE @t_rates SET rate = rate + 1; UPDATE @t_plain SET rate = rate + 1")
		}
	})
	s.Await("t", s.names.Replace("SELECT @t_rate() > 0"))
	s.do(readCommitted + "SELECT 1")
	err := s.load(sql, input)
	s.do("COMMIT")
	done.Store(true)
	rising()
	return err
}

func TestCopyJudgesAllRowsByOneState(t *testing.T) {
	const rows = 120004 // several batches of defaults
	var keyed strings.Builder
	for id := range rows - 1 {
		fmt.Fprintf(&keyed, "2020-01-01 00:00:00.%06d+00\t1\n", id)
	}
	keyed.WriteString("Jan 2 2020\t1\n") // which PostgreSQL must read
	for name, c := range map[string]struct{ columns, place, also, options, input string }{
		"default":          {columns: "id serial, rate int DEFAULT @t_rate()", place: distributeLoaded},
		"partly volatile":  {columns: "id serial, rate int DEFAULT @t_rate() + 0 * random()", place: distributeLoaded},
		"inlined":          {columns: "id serial, rate int DEFAULT @t_inlined()", place: distributeLoaded},
		"plain table":      {columns: "id serial, rate int DEFAULT @t_plain_rate() + 0 * random()", place: distributeLoaded},
		"key":              {columns: "id int DEFAULT @t_rate(), rate int GENERATED ALWAYS AS (id) STORED", place: distributeLoaded},
		"reference":        {columns: "id serial, rate int DEFAULT @t_plain_rate()", place: copyLoaded},
		"odd key":          {columns: "id timestamptz, rate int DEFAULT @t_rate()", place: distributeLoaded, options: "(id, n) FROM STDIN", input: keyed.String()},
		"stable trigger":   {columns: "id serial, rate int", place: distributeLoaded, also: "CREATE TRIGGER t BEFORE INSERT ON @t_in FOR EACH ROW EXECUTE FUNCTION @t_stamp()"},
		"where":            {columns: "id serial, rate int", place: distributeLoaded, options: "(n) FROM STDIN WHERE @t_rate() % 2 = 0"},
		"trigger's filter": {columns: "id serial, rate int", place: distributeLoaded, also: "CREATE TRIGGER t BEFORE INSERT ON @t_in FOR EACH ROW WHEN (@t_rate() % 2 = 0) EXECUTE FUNCTION @t_skip()"},
	} {
		t.Run(name, func(t *testing.T) {
			s := setUp(t, withTurns).withRate().withPlainRate()
			s.do(`CREATE FUNCTION @t_inlined() RETURNS int LANGUAGE sql AS 'SELECT @t_rate()';
				CREATE FUNCTION @t_stamp() RETURNS trigger STABLE LANGUAGE plpgsql AS 'BEGIN NEW.rate := @t_rate(); RETURN NEW; END';
				CREATE FUNCTION @t_skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'`)
			s.do("CREATE TABLE @t_in (n int, " + c.columns + "); " + c.place + "; " + c.also)
			if c.options == "" {
				c.options = "(n) FROM STDIN"
			}
			if c.input == "" {
				c.input = strings.Repeat("1000000000\n", rows)
			}
			testcluster.Check(t, s.loadBesideRises("COPY @t_in "+c.options, c.input))
			if got := s.do("SELECT count(DISTINCT rate), count(*) FROM @t_in"); strings.Contains(c.options+c.also, "% 2") {
				s.want("SELECT count(*) IN (0, 120004) FROM @t_in", "t", "")
			} else if got != "1|120004" {
				t.Errorf("rates and rows: %s", got)
			}
		})
	}
}

// The rate changes once, for certain, after the first rows have been numbered and before the last have been sent.
func TestCopyGivesAllRowsOneValueOfAStableDefault(t *testing.T) {
	for _, place := range []string{distributeLoaded, copyLoaded} {
		s := setUp(t, withTurns).withRate()
		other := s.another(1)
		s.do("CREATE TABLE @t_in (id serial, n int, rate int DEFAULT @t_rate()); " + place)
		s.do(readCommitted)
		input, feed := io.Pipe()
		var err error
		copied := start(func() {
			_, err = s.PgConn().CopyFrom(t.Context(), input, s.names.Replace("COPY @t_in (n) FROM STDIN"))
			input.Close()
		})
		_, _ = io.WriteString(feed, strings.Repeat("1000000000\n", 120000))
		other.Await("t", s.names.Replace("SELECT last_value > 1000 FROM @t_in_id_seq"))
		other.do("UPDATE @t_rates SET rate = rate + 1")
		_, _ = io.WriteString(feed, "1\n2\n3\n4\n")
		feed.Close()
		copied()
		testcluster.Check(t, err)
		s.want("COMMIT; SELECT count(DISTINCT rate), count(rate) FROM @t_in", "1|120004", "")
	}
}

// Shard 0 computes one column and each row's shard the other.
func TestCopyGivesDefaultsAndShardsOneState(t *testing.T) {
	s := setUp(t, withTurns).withRate().withPlainRate()
	s.do("CREATE TABLE @t_in (id serial, n int, rate int DEFAULT @t_rate(), plain int DEFAULT @t_plain_rate()); " + distributeLoaded)
	stored := 0
	for _, rows := range []int{30, 30, 30, 30, 30, 120000} {
		if err := s.loadBesideRises("COPY @t_in (n) FROM STDIN", strings.Repeat("1\n", rows)); testcluster.SQLState(err) != "40001" {
			testcluster.Check(t, err)
			stored++
		}
		s.want("SELECT count(DISTINCT rate) < 2, count(*) FILTER (WHERE rate <> plain) FROM @t_in", "t|0", "")
		s.do("DELETE FROM @t_in")
	}
	if stored == 0 {
		t.Error("every COPY had to restart")
	}
}

func TestALongCopyWhoseDefaultsAndShardsBothRead(t *testing.T) {
	s := setUp(t, withTurns).withRate().withPlainRate()
	other := s.another(1)
	s.do("CREATE TABLE @t_in (id serial, n int, rate int DEFAULT @t_rate(), plain int DEFAULT @t_plain_rate()); " + distributeLoaded)
	s.do(readCommitted + "SELECT 1")
	input, feed := io.Pipe()
	var err error
	copied := start(func() {
		_, err = s.PgConn().CopyFrom(t.Context(), input, s.names.Replace("COPY @t_in (n) FROM STDIN"))
		input.Close()
	})
	_, _ = io.WriteString(feed, strings.Repeat("1000000000\n", 120000))
	other.Await("t", s.names.Replace("SELECT last_value > 1000 FROM @t_in_id_seq"))
	other.do("UPDATE @t_rates SET rate = 1")
	feed.Close()
	copied()
	if err == nil {
		s.want("SELECT max(rate) FROM @t_in", "0", "")
	}
	s.do("ROLLBACK")
	testcluster.KnownBug(t, "long-copy-restarts", testcluster.SQLState(err) == "40001")
}

// A role that may not insert into the serial column makes the shards take turns.
func TestCopyInTurnsSeesOneState(t *testing.T) {
	s := setUp(t, withTurns).withRate().withPlainRate()
	s.do("CREATE TABLE @t_in (id int, n serial, rate int DEFAULT @t_rate()); " + distributeLoaded)
	s.do("CREATE ROLE @t_loader; GRANT @t_loader TO CURRENT_USER; GRANT INSERT (id), SELECT, DELETE ON @t_in TO @t_loader; GRANT SELECT ON @t_rates TO @t_loader")
	s.do("GRANT USAGE ON @t_in_n_seq TO @t_loader; SET ROLE @t_loader")
	stored := 0
	for range 5 {
		if err := s.loadBesideRises("COPY @t_in (id) FROM STDIN", s.names.Replace(strings.Repeat("@0\n@1\n@2\n", 5))); testcluster.SQLState(err) != "40001" {
			testcluster.Check(t, err)
			s.want("SELECT count(DISTINCT rate), count(*) FROM @t_in", "1|15", "")
			s.do("DELETE FROM @t_in")
			stored++
		}
	}
	if stored == 0 {
		t.Error("every COPY had to restart")
	}
}

func TestCopyLetsAVolatileFunctionSeeLaterCommits(t *testing.T) {
	s := setUp(t, withTurns).withRate()
	other := s.another(1)
	s.do(`CREATE FUNCTION @t_latest() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN @t_rate(); END';
		CREATE TABLE @t_in (id int, rate int DEFAULT @t_latest(), first int DEFAULT @t_rate()); ` + distributeLoaded)
	s.do(readCommitted)
	input, feed := io.Pipe()
	copied := start(func() {
		_, err := s.PgConn().CopyFrom(t.Context(), input, s.names.Replace("COPY @t_in (id) FROM STDIN"))
		if input.Close(); err != nil {
			t.Error(err)
		}
	})
	const measure = "SELECT pg_relation_size('@t_in')"
	size := other.do(measure)
	_, _ = io.WriteString(feed, strings.Repeat("1000000000\n", 120000))
	testcluster.Eventually(t, "rows are being stored", func() bool { return other.do(measure) != size })
	other.do("UPDATE @t_rates SET rate = 1")
	_, _ = io.WriteString(feed, "1\n2\n3\n4\n")
	feed.Close()
	copied()
	s.want("COMMIT; SELECT count(DISTINCT rate), count(DISTINCT first), count(*) FROM @t_in", "2|1|120004", "")
}

func TestCopyOfSeveralBatchesIsOneStatement(t *testing.T) {
	input := strings.Repeat("1\t120000\n", 120000)
	for _, begin := range []string{"BEGIN;", readCommitted} {
		for _, c := range []struct{ place, also, where string }{
			{copyLoaded, "ALTER TABLE @t_in ADD FOREIGN KEY (k, parent) REFERENCES @t_in (k, n)", ""},
			{distributeLoaded, "ALTER TABLE @t_in ADD FOREIGN KEY (id, parent) REFERENCES @t_in (id, n)", ""},
			{distributeLoaded, "SELECT", "WHERE @t_is_new(id)"},
		} {
			s := setUp(t, withTurns)
			s.do("CREATE TABLE @t_in (id int, k int DEFAULT 1, n serial, parent int, UNIQUE (id, n))")
			if c.place == copyLoaded {
				s.do("ALTER TABLE @t_in ADD UNIQUE (k, n)")
			}
			s.do(c.place)
			s.do("CREATE FUNCTION @t_is_new(key int) RETURNS bool STABLE LANGUAGE sql AS 'SELECT NOT EXISTS (SELECT FROM @t_in WHERE id = key AND n = 1)'")
			s.do(c.also)
			s.do(begin)
			testcluster.Check(t, s.load("COPY @t_in (id, parent) FROM STDIN "+c.where, input))
			s.want("COMMIT; SELECT count(*), max(n) FROM @t_in", "120000|120000", "")
		}
	}
}

func TestCopyReadsAKeyWhileTheShardsGoOn(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("CREATE TABLE @t_in (id timestamptz, n int, parent int, UNIQUE (id, n), FOREIGN KEY (id, parent) REFERENCES @t_in (id, n)); " + distributeLoaded)
	s.do("BEGIN; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL DateStyle = 'ISO, DMY'")
	var input strings.Builder
	for n := range 50000 {
		fmt.Fprintf(&input, "2020-02-01 00:00:00+00\t%d\t-1\n", n)
	}
	testcluster.Check(t, s.load("COPY @t_in FROM STDIN", input.String()+"01/02/2020 09:00\t-1\t-1\nnow\t0\t0\n"))
	s.want("SELECT count(*) FROM @t_in WHERE id = now(); SELECT count(*) FROM @t_in WHERE id = '2020-02-01 00:00:00+00'; COMMIT", "1 50001", "")
}

func TestCopyGivesAKeyTheTransactionsTime(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("CREATE TABLE @t_in (id timestamptz); " + distributeLoaded)
	s.do("BEGIN")
	testcluster.Check(t, s.load("COPY @t_in FROM STDIN", "now\n NOW\ntomorrow 10:00\n"))
	s.want("SELECT id = now(), id = current_date + 1 + time '10:00' FROM @t_in ORDER BY id; COMMIT", "t|f t|f f|t", "")
}

func TestStagedCopyNamesTheLineOfAnError(t *testing.T) {
	s := setUp(t, withTurns).withRate()
	s.do("CREATE TABLE @t_in (id serial, n int CHECK (n > @t_rate()), note text); " + distributeLoaded)
	s.do(readCommitted)
	good := strings.Repeat("1,\"two\nlines\"\n", 60000)
	err := s.load("COPY @t_in (n, note) FROM STDIN (FORMAT csv, HEADER)", "n,note\n"+good+"0,\n"+good)
	if e := testcluster.WantError(t, err, "23514"); !strings.Contains(e.Where, "line 120002") {
		t.Errorf("the error is in %q", e.Where)
	}
	s.want("ROLLBACK; SELECT value::int8 < 1e6 FROM sluice.stats WHERE name = 'buffer_bytes'", "t", "")
}

func TestCopyWithAStableDefaultThatFailsOrIsEmpty(t *testing.T) {
	s := setUp(t, withTurns)
	s.do(`CREATE TABLE @t_config (name text, value text); SELECT create_reference_table('@t_config'); INSERT INTO @t_config VALUES ('empty', '');
		CREATE FUNCTION @t_config_of(n text) RETURNS text STABLE LANGUAGE plpgsql AS $$DECLARE v text; BEGIN
			SELECT value INTO STRICT v FROM @t_config WHERE name = n; RETURN v; END$$;
		CREATE TABLE @t_in (id int, v text); CREATE TABLE @t_copied (LIKE @t_in); SELECT create_reference_table('@t_copied'); ` + distributeLoaded)
	defer s.do("DROP FUNCTION @t_config_of CASCADE")
	for _, c := range []struct{ table, name, options, input, want string }{
		{"@t_in", "missing", "", "", "0"}, {"@t_copied", "missing", "", "", "0"}, {"@t_in", "empty", "(NULL '')", "1\n2\n", "2"},
	} {
		s.do("ALTER TABLE " + c.table + " ALTER v SET DEFAULT @t_config_of('" + c.name + "')")
		for _, begin := range []string{"BEGIN;", readCommitted} {
			s.do(begin)
			testcluster.Check(t, s.load("COPY "+c.table+" (id) FROM STDIN "+c.options, c.input))
			s.want("SELECT count(*) FROM "+c.table+" WHERE v = ''; ROLLBACK", c.want, "")
		}
	}
}
