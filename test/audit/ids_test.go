package audit

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestWhatUsesAnIDAndWhatIsRecorded(t *testing.T) {
	s, other := connect(t, 0), connect(t, 1)
	s.table("ids")
	s.Run(`CREATE SEQUENCE ids_sequence; CREATE TABLE ids_plain (v text); CREATE TABLE ids_shared (k int PRIMARY KEY); SELECT create_reference_table('ids_shared');
		CREATE FUNCTION ids_write() RETURNS void LANGUAGE sql AS 'INSERT INTO ids_plain VALUES (1)'; PREPARE ids_none AS DELETE FROM ids WHERE k = $1`)
	for sql, outcomes := range map[string]string{
		"BEGIN; COMMIT":                             "aborted",
		"BEGIN; COMMIT; BEGIN; ROLLBACK":            "aborted aborted",
		"COMMIT":                                    "",
		"SET work_mem = '5MB'":                      "",
		"SHOW sluice.transaction_id":                "",
		"SELECT * FROM sluice.stats":                "",
		"SELECT 1; SELECT 2":                        "",
		"SELECT * FROM missing":                     "",
		"EXPLAIN DELETE FROM ids":                   "",
		"SELECT * FROM ids FOR UPDATE":              "",
		"SELECT nextval('ids_sequence')":            "",
		"SELECT pg_advisory_xact_lock(1)":           "",
		"SELECT 1, set_config('jit', 'off', false)": "",
		"SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL":                  "",
		"SELECT * FROM information_schema.key_column_usage":                                  "",
		"PREPARE ids_other AS DELETE FROM ids":                                               "",
		"SELECT pg_notify('ids', 'x')":                                                       "committed",
		"SELECT lo_unlink(lo_create(0))":                                                     "committed",
		"SELECT nextval('ids_sequence'); SET work_mem = '6MB'; SELECT * FROM ids FOR UPDATE": "",
		"SELECT 1; PREPARE ids_late AS DELETE FROM ids_plain; EXECUTE ids_late":              "committed",
		"SELECT 1; PREPARE ids_ask AS SELECT sluice.transaction_id(); EXECUTE ids_ask":       "committed",
		"NOTIFY ids": "committed",
		"SELECT 1; SET work_mem = '6MB'; DELETE FROM ids_plain": "committed",
		// What the client sent counts, not how far it got.
		"INSERT INTO missing VALUES (1)":                               "aborted",
		"INSERT INTO ids VALUES (":                                     "aborted",
		"WITH d AS (DELETE FROM missing RETURNING k) TABLE d":          "aborted",
		"SELECT * FROM missing; SET work_mem = '6MB'; DELETE FROM ids": "aborted",
		"SELECT 1/0; SET work_mem = '6MB'; DELETE FROM ids":            "aborted",
		"INSERT INTO ids VALUES (0, NULL)":                             "aborted",
		// Statements that write count even if no row or no shard is left.
		"UPDATE ids SET n = 1 WHERE k = NULL":                                 "committed",
		"UPDATE ids SET n = 1 WHERE k = 1 AND k = 2":                          "committed",
		"UPDATE ids SET n = 1 WHERE k = ANY ('{}')":                           "committed",
		"UPDATE ids SET k = k + 1 WHERE false":                                "committed",
		"DELETE FROM ids WHERE n < 0":                                         "committed",
		"DELETE FROM ids_shared":                                              "committed",
		"DELETE FROM ids_plain WHERE false":                                   "committed",
		"EXECUTE ids_none(NULL)":                                              "committed",
		"INSERT INTO ids SELECT n + 9 FROM ids WHERE false":                   "committed",
		"INSERT INTO ids SELECT generate_series(1, 0)":                        "committed",
		"INSERT INTO ids_shared SELECT k FROM ids WHERE false":                "committed",
		"WITH d AS (DELETE FROM ids WHERE false RETURNING k) TABLE d":         "committed",
		"COPY (DELETE FROM ids WHERE k = 0 RETURNING k) TO STDOUT":            "committed",
		"COPY ids FROM STDIN":                                                 "committed",
		"EXPLAIN ANALYZE DELETE FROM ids WHERE k = 0":                         "committed",
		"SELECT ids_write()":                                                  "committed",
		"DO 'BEGIN INSERT INTO ids_plain VALUES (2); END'":                    "committed",
		"CREATE TABLE IF NOT EXISTS ids ()":                                   "committed",
		"TRUNCATE ids_plain":                                                  "committed",
		"BEGIN; SAVEPOINT a; DELETE FROM ids; ROLLBACK TO a; COMMIT":          "committed",
		"BEGIN READ ONLY; SELECT sluice.transaction_id(); COMMIT":             "committed",
		"BEGIN; SELECT sluice.transaction_id(); ROLLBACK":                     "aborted",
		"SELECT sluice.transaction_id() FROM ids":                             "committed",
		"SELECT sluice.transaction_id() AS id, count(*) FROM ids":             "committed",
		"BEGIN; SELECT sluice.transaction_id(); TABLE ids; COMMIT; TABLE ids": "committed",
	} {
		id := s.ID()
		var err error
		if strings.HasSuffix(sql, "STDIN") {
			_, err = s.PgConn().CopyFrom(t.Context(), strings.NewReader(""), sql)
		} else {
			_, err = s.Try(sql)
		}
		for want := range strings.FieldsSeq(outcomes) {
			if got := other.Outcome(id); got != want {
				t.Errorf("%s (error %v): %s, want %s", sql, err, got, want)
			}
			id = testcluster.Later(id, 1)
		}
		if s.ID() != id {
			t.Errorf("%s: the next id is %s, want %s", sql, s.ID(), id)
		}
	}
	id := s.ID()
	s.Want(id+"|"+id, "INSERT INTO ids_plain VALUES (sluice.transaction_id()) RETURNING v, sluice.transaction_id()")
}

func TestAPipelinesIDsAreKnownAhead(t *testing.T) {
	s := connect(t, 0)
	s.Run("CREATE TABLE pipelined ()")
	id, pipeline := s.ID(), s.PgConn().StartPipeline(t.Context())
	for range 20 {
		pipeline.SendPrepare("", "DELETE FROM pipelined", nil)
		pipeline.SendPipelineSync()
		pipeline.SendQueryParams("TABLE pipelined", nil, nil, nil, nil)
		pipeline.SendPipelineSync()
		pipeline.SendQueryParams("SELECT sluice.transaction_id()", nil, nil, nil, nil)
		pipeline.SendPipelineSync()
	}
	testcluster.Check(t, pipeline.Flush())
	for n := 0; n < 20; {
		result, err := pipeline.GetResults()
		testcluster.Check(t, err)
		reader, ok := result.(*pgconn.ResultReader)
		if !ok {
			continue
		}
		for _, row := range reader.Read().Rows {
			if got := string(row[0]); got != testcluster.Later(id, n) {
				t.Errorf("transaction %d after %s has the id %s", n, id, got)
			}
			n++
		}
	}
	if testcluster.Check(t, pipeline.Close()); s.ID() != testcluster.Later(id, 20) {
		t.Errorf("20 transactions after %s the next id is %s", id, s.ID())
	}
}

func TestLookups(t *testing.T) {
	s, other := connect(t, 0), connect(t, 1)
	keys := s.table("lookups")
	for _, running := range []string{
		"UPDATE lookups SET n = 1 WHERE k = " + keys[1], "UPDATE lookups SET n = 1", "SELECT sluice.transaction_id()", "ALTER TABLE lookups ADD m int",
	} {
		id := s.ID()
		s.Run("BEGIN; %s", running)
		other.Want("aborted", "SELECT sluice.transaction_outcome('%s')", id)
		_, err := s.Try("COMMIT")
		testcluster.WantError(t, err, "40001")
		other.Want("aborted", "SELECT sluice.transaction_outcome('%s')", id)
	}
	other.Want("0; 0", "SELECT n FROM lookups")

	// The fence on a later id leaves those before it alone.
	id := s.ID()
	other.Want("aborted", "SELECT sluice.transaction_outcome('%s')", testcluster.Later(id, 1))
	s.Run("UPDATE lookups SET n = 2")
	_, err := s.Try("UPDATE lookups SET n = 3")
	testcluster.WantError(t, err, "40001")

	result := other.PgConn().ExecParams(t.Context(), "SELECT sluice.transaction_outcome($1::text) AS o", [][]byte{[]byte(id)}, nil, nil, []int16{1}).Read()
	if testcluster.Check(t, result.Err); string(result.Rows[0][0]) != "committed" {
		t.Errorf("as a parameter the id gives %q", result.Rows)
	}
	other.Want("committed; committed", "BEGIN READ ONLY; SELECT sluice.transaction_outcome('%[1]s'); SELECT sluice.transaction_outcome('%[1]s'::text); COMMIT", id)
	other.Want("", "SELECT sluice.transaction_outcome(NULL)")
	for _, malformed := range []string{"", "-", id + "-", id + "x", id + strings.Repeat("9", 30), strings.Repeat("1-", 5000)} {
		_, err := other.Try("SELECT sluice.transaction_outcome('" + malformed + "')")
		testcluster.WantError(t, err, "22023")
	}
}
