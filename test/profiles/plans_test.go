package profiles_test

import (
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
