package transactions

import (
	"fmt"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// An open snapshot slows every update of a hot row, so a cursor must not keep one for as long as its client takes.
func TestAnIdleCursorIsFetchedAhead(t *testing.T) {
	const rows = 4000
	s := setUp(t, withTurns)
	reader, leaver := s.another(0), s.another(0)
	for _, c := range []*session{reader, leaver} {
		c.do("BEGIN ISOLATION LEVEL READ COMMITTED")
		c.do(fmt.Sprintf("DECLARE c CURSOR FOR SELECT g + n, repeat('x', 1000) FROM @t, generate_series(1, %d) g ORDER BY g", rows))
		c.do("MOVE 1 IN c")
	}
	s.do("UPDATE @t SET n = 1000000")
	testcluster.Eventually(t, "both results were on disk", func() bool { return s.Stat("spilled_bytes") > 2*shards*rows*900 })

	testcluster.Check(t, leaver.Close(t.Context()))
	if n := reader.int("SELECT n FROM @t WHERE id = @0"); n != 1000000 {
		t.Errorf("a later statement saw %d", n)
	}
	rest, err := reader.PgConn().Exec(t.Context(), "FETCH ALL FROM c").ReadAll()
	testcluster.Check(t, err)
	if n := len(rest[0].Rows); n != shards*rows-1 {
		t.Fatalf("%d rows were left", n)
	}
	for i, row := range rest[0].Rows {
		if string(row[0]) != fmt.Sprint((i+1)/shards+1) {
			t.Fatalf("row %d is %s", i, row[0])
		}
	}
	reader.do("COMMIT")
	testcluster.Eventually(t, "the disk was free", func() bool { return s.Stat("spilled_bytes") == 0 })
}
