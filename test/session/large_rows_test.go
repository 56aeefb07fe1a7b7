package session

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestLargeRows(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1})
	s := c.Session(t, 0)
	s.Run("CREATE TABLE docs (id int PRIMARY KEY, size int); INSERT INTO docs VALUES (1, 10), (2, 8e6), (3, 40e6), (4, 10)")
	const read = "SELECT repeat('x', size) FROM docs WHERE id = %d"
	expect := func(t *testing.T, size int, got string, err error) {
		t.Helper()
		if testcluster.Check(t, err); len(got) != size || strings.Trim(got, "x") != "" {
			t.Errorf("got %d bytes, want %d", len(got), size)
		}
	}

	t.Run("take less of their node than one copy of all", func(t *testing.T) {
		const readers = 48
		for range 20 { // so that the statement counts as quick
			s.Run(read, 1)
		}
		pid := c.Primary(t, 0).PID
		before := statusMiB(t, pid, "VmHWM")
		var reads []func() (string, error)
		for range readers {
			reads = append(reads, c.Session(t, 0).Start(read, 2))
		}
		for _, wait := range reads {
			got, err := wait()
			expect(t, 8e6, got, err)
		}
		if grown := statusMiB(t, pid, "VmHWM") - before; grown > readers*8 {
			t.Errorf("the node has grown by %d MiB", grown)
		}
	})

	t.Run("pass one whose end waits for their own lock", func(t *testing.T) {
		locker := c.Session(t, 0)
		s.Run("BEGIN; SELECT FROM docs WHERE id = 4 FOR UPDATE")
		locked := locker.Start("SELECT repeat('x', size) FROM (SELECT * FROM docs WHERE id >= 3 ORDER BY id FOR UPDATE) d")
		testcluster.Dial(t, c.SocketDSN(c.Primary(t, 0))).Await("1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
		got, err := s.Try(read, 2)
		expect(t, 8e6, got, err)
		s.Run("COMMIT")
		if got, err = locked(); err != nil || len(got) != 40e6+len("; ")+10 {
			t.Errorf("got %d bytes and %v", len(got), err)
		}
	})

	t.Run("leave their transaction whole if they are cancelled", func(t *testing.T) {
		s.Run("BEGIN; UPDATE docs SET size = 11 WHERE id = 1; SAVEPOINT before")
		rows, _ := s.Query(t.Context(), "SELECT repeat('y', 2000000 + g) FROM generate_series(1, 100000) g")
		if rows.Next() {
			testcluster.Check(t, s.PgConn().CancelRequest(t.Context()))
		}
		rows.Close()
		testcluster.WantError(t, rows.Err(), "57014")
		s.Run("ROLLBACK TO before; COMMIT")
		s.Want("11", "SELECT size FROM docs WHERE id = 1")
	})
}
