package profiles_test

import "testing"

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
