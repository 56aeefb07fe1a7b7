package profiles_test

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The index holds the rows in the opposite order from the table, so the first row shows which of them a plan read.
func TestLiteralIsPlannedForItself(t *testing.T) {
	s := newSession(t, `CREATE TABLE jobs (id int, state text);
		INSERT INTO jobs SELECT n, CASE WHEN n > 299995 THEN 'open' ELSE 'closed' END FROM generate_series(1, 300000) n;
		CREATE INDEX ON jobs (state, id DESC); ANALYZE jobs`)
	const first = "SELECT (array_agg(id))[1] FROM jobs WHERE state = '%s'"
	s.Want("300000", first, "open")
	for range 20 {
		s.Want("1", first, "closed")
	}
	s.Want("300000", first, "open")
}

// An index that is built over an updated row lacks the row's old version.
func TestOldSnapshotDoesNotUseAPlanOnANewerIndex(t *testing.T) {
	s := newSession(t, `CREATE TABLE pegs (id int PRIMARY KEY); SELECT create_distributed_table('pegs', 'id');
		CREATE TABLE racks (id int, size int) PARTITION BY LIST (id); CREATE TABLE rack PARTITION OF racks DEFAULT WITH (fillfactor = 40);
		SELECT create_distributed_table('racks', 'id'); INSERT INTO racks SELECT 1, generate_series(1, 10000); ANALYZE racks`)
	elsewhere := s.Run("SELECT min(n) FROM generate_series(2, 99) n WHERE sluice.shard_of(n) <> sluice.shard_of(1)")
	const read = "SELECT count(*) FROM racks WHERE id = 1 AND size = 7"
	old := newSession(t, "BEGIN", "SELECT * FROM pegs WHERE id = "+elsewhere)
	s.RunEach("INSERT INTO pegs VALUES ("+elsewhere+")", "UPDATE racks SET size = 0 WHERE id = 1 AND size = 7", "CREATE INDEX ON rack (size)")
	for range 8 {
		s.Want("0", "BEGIN; "+read+"; COMMIT")
	}
	if got, err := old.Try(read); got != "1" && testcluster.SQLState(err) != "40001" {
		t.Errorf("the old snapshot got %q and %v, want its row or 40001", got, err)
	}
}

func unnamed(t *testing.T, s testcluster.Session, sql, value string) string {
	t.Helper()
	result := s.PgConn().ExecParams(t.Context(), sql, [][]byte{[]byte(value)}, nil, nil, nil).Read()
	testcluster.Check(t, result.Err)
	return string(result.Rows[0][0])
}

func TestUnnamedStatementIsPlannedForItself(t *testing.T) {
	s := newSession(t, `CREATE TABLE chores (id int, state text);
		INSERT INTO chores SELECT n, CASE WHEN n > 299995 THEN 'open' ELSE 'closed' END FROM generate_series(1, 300000) n;
		CREATE INDEX ON chores (state, id DESC); ANALYZE chores`)
	const first = "SELECT (array_agg(id))[1] FROM chores WHERE state = $1"
	for range 20 {
		unnamed(t, s, first, "closed")
	}
	if got := unnamed(t, s, first, "open"); got != "300000" {
		t.Errorf("the rare value was read with the common one's plan, which gave %s first", got)
	}
}

func TestUnpreparedStatementsPassALockedPartition(t *testing.T) {
	s := newSession(t, `CREATE TABLE scans (gate int, month int, n int, PRIMARY KEY (gate, month)) PARTITION BY LIST (month);
		CREATE TABLE scans_1 PARTITION OF scans FOR VALUES IN (1); CREATE TABLE scans_2 PARTITION OF scans DEFAULT;
		CREATE VIEW all_scans AS TABLE scans; SELECT create_distributed_table('scans', 'gate')`, "SET lock_timeout = '2s'")
	holder := newSession(t, "BEGIN", "LOCK scans_1")
	defer holder.Run("ROLLBACK")
	for month := 2; month < 22; month++ {
		s.Run("INSERT INTO scans VALUES (3, %d, 0)", month)
		s.Run("UPDATE scans SET n = n + 1 WHERE gate = 3 AND month = %d", month)
		s.Want("1", "SELECT n FROM scans WHERE gate = 3 AND month = %d", month)
		s.Want("1", "SELECT max(n) FROM all_scans WHERE month = %d", month)
		s.Want("1", "SELECT count(*) FROM scans a JOIN scans b USING (n) WHERE a.month = 2 AND b.month = %d", month)
		if got := unnamed(t, s, "UPDATE scans SET n = 1 WHERE gate = 3 AND month = $1 RETURNING n", strconv.Itoa(month)); got != "1" {
			t.Errorf("the row of month %d had %s", month, got)
		}
	}
}

func TestKeptPlansAreBoundedByTheirMemory(t *testing.T) {
	s := newSession(t, "CREATE TABLE sales (price int)",
		"CREATE FUNCTION surcharge() RETURNS text IMMUTABLE LANGUAGE sql RETURN repeat('x', 1000000)")
	// Each plan holds the function's result.
	for step := range 150 {
		s.Run("PREPARE report AS SELECT price / %d, surcharge() FROM sales; EXECUTE report; DEALLOCATE report", step+1)
	}
	postmaster := cluster.Primary(t, 0).PostgresPID
	children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", postmaster))
	testcluster.Check(t, err)
	largest := 0
	for pid := range strings.FieldsSeq(string(children)) {
		var size, resident, shared int
		pages, _ := os.ReadFile("/proc/" + pid + "/statm") // it may have ended
		_, _ = fmt.Sscan(string(pages), &size, &resident, &shared)
		largest = max(largest, (resident-shared)*os.Getpagesize()>>20)
	}
	if largest == 0 || largest > 80 {
		t.Errorf("the largest backend has %d MiB", largest)
	}
	t.Log(largest)
}
