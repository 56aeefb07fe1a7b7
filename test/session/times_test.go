package session

import (
	"slices"
	"testing"
)

// The gateway answers the first query itself, and a shard the second.
func TestTheGatewaysViewsSpellTimesAsShardsDo(t *testing.T) {
	s := connect(t, 0)
	for _, set := range []string{"timezone = 'UTC'", "timezone = 'Asia/Kolkata'", "timezone = 'America/Lima'", "timezone = 3", "datestyle = 'German'"} {
		s.Run("set " + set)
		results, err := s.PgConn().Exec(t.Context(), "select * from sluice.sessions; select connected from sluice.sessions where pid = pg_backend_pid()").ReadAll()
		if err != nil {
			t.Fatal(err)
		}
		want := string(results[1].Rows[0][0])
		if !slices.ContainsFunc(results[0].Rows, func(row [][]byte) bool {
			return slices.ContainsFunc(row, func(value []byte) bool { return string(value) == want })
		}) {
			t.Errorf("with %s, %q lacks %s", set, results[0].Rows, want)
		}
	}
}
