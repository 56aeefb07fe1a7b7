package transactions

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/test/testcluster"
)

const bump = "UPDATE @t SET n = n + 1 WHERE id = @0 RETURNING n"

// conflict runs batch, whose bump waits for a rival that then commits.
func (s *session) conflict(batch, rows, code string) {
	s.T.Helper()
	rival, watcher := s.another(1), s.another(1)
	rival.do("BEGIN; UPDATE @t SET n = n + 10 WHERE id = @0")
	ctx, cancel := context.WithTimeout(s.T.Context(), testcluster.Patience)
	defer cancel()
	results := s.PgConn().Exec(ctx, s.names.Replace(batch))
	watcher.awaitBlocked()
	// The rows of a batch that is to fail must have left before the conflict. Others must not need to.
	commit := sync.OnceFunc(func() { rival.do("COMMIT") })
	if rows == "" || code == "" {
		commit()
	}
	var got []string
	for results.NextResult() {
		for r := results.ResultReader(); r.NextRow(); commit() {
			got = append(got, string(r.Values()[0]))
		}
	}
	if err := results.Close(); strings.Join(got, " ") != rows || testcluster.SQLState(err) != code || (err == nil) != (code == "") {
		s.T.Errorf("%.200s\n gave %.200q, %v\n want %.200q, %q", batch, got, err, rows, code)
	}
}

func wide(bytes int) (query, row string) {
	return fmt.Sprintf("SELECT repeat('x', %d) FROM @t WHERE id = @1", bytes), strings.Repeat("x", bytes)
}

func TestBoundary(t *testing.T) {
	const buffer, rowFraming, tag = 4096, 11, 14
	under, underRow := wide(buffer - rowFraming - tag)
	over, overRow := wide(buffer - rowFraming + 1)
	for name, c := range map[string]struct{ before, batch, rows, code, after string }{
		"before any result":      {"", "BEGIN; SELECT n FROM @t WHERE id = @0; " + bump + "; COMMIT", "10 11", "", "11 0 0"},
		"after only BEGIN":       {"BEGIN; SET LOCAL work_mem = '5MB'", "SELECT n FROM @t WHERE id = @0; " + bump + "; COMMIT", "10 11", "", "11 0 0"},
		"after a row":            {"BEGIN; SELECT n FROM @t WHERE id = @1", bump, "", "40001", "10 0 0"},
		"after a row count":      {"BEGIN; UPDATE @t SET n = 5 WHERE id = @1", bump, "", "40001", "10 0 0"},
		"just within the buffer": {"", "BEGIN; " + under + "; " + bump + "; COMMIT", underRow + " 11", "", "11 0 0"},
		"just over the buffer":   {"", "BEGIN; " + over + "; " + bump + "; COMMIT", overRow, "40001", "10 0 0"},
		"after an earlier commit": {"", "BEGIN; UPDATE @t SET n = n + 1 WHERE id = @1 RETURNING n; COMMIT; BEGIN; " + bump + "; COMMIT",
			"1 11", "", "11 1 0"},
		"a scatter in autocommit": {"", "UPDATE @t SET n = n + 1", "", "", "11 1 1"},
		"time has run out":        {"SET sluice.retry_timeout = 0", "BEGIN; " + bump + "; COMMIT", "", "40001", "10 0 0"},
	} {
		t.Run(name, func(t *testing.T) {
			s := setUp(t, withoutTurns)
			s.do(fmt.Sprint("SET sluice.result_buffer = ", buffer))
			s.do(c.before)
			s.conflict(c.batch, c.rows, c.code)
			s.do("ROLLBACK")
			s.want(values, c.after, "")
		})
	}
}

func TestWaitingRowsOfAReaderLeave(t *testing.T) {
	s := setUp(t, withTurns)
	rival := s.another(1)
	rival.do("CREATE TABLE @t_gate (n int)")
	s.do("SELECT * FROM @t_gate")
	rival.do("BEGIN; LOCK @t_gate")
	results := s.PgConn().Exec(t.Context(), s.names.Replace("SELECT n FROM @t WHERE id = @1; SELECT * FROM @t_gate"))
	// The second statement cannot end before the rival does, so only the delay can send this row.
	if !results.NextResult() || !results.ResultReader().NextRow() {
		t.Fatal("no row came", results.Close())
	}
	rival.do("ROLLBACK")
	if err := results.Close(); err != nil {
		t.Error(err)
	}
}

func TestStalledReadersHoldNoBackendAndMoveNoBoundary(t *testing.T) {
	const readers, rows = 2 * backends, 8000
	s := setUp(t, withoutTurns)
	query := s.names.Replace(fmt.Sprintf("SELECT g, repeat('x', 1000) FROM @t, generate_series(1, %d) g WHERE id = @0", rows))
	var stalled []*pgproto3.Frontend
	for i := range readers {
		f := s.another(0).PgConn().Frontend()
		f.SendQuery(&pgproto3.Query{String: query})
		if err := f.Flush(); err != nil {
			t.Fatal(err)
		}
		stalled = append(stalled, f)
		// One by one, since a reader that queued for a backend on a slow machine would rightly be refused.
		testcluster.Eventually(t, "a result was on its way to disk", func() bool { return s.Stat("spilled_bytes") > i*rows*900+rows*450 })
	}
	testcluster.Eventually(t, "the results were on disk", func() bool { return s.Stat("spilled_bytes") > readers*rows*900 })

	query, row := wide(200_000)
	s.conflict("BEGIN; "+query+"; "+bump+"; COMMIT", row+" 11", "")
	var reading sync.WaitGroup
	for _, f := range stalled {
		reading.Go(func() {
			if n, err := countRows(f); n != rows || err != nil {
				t.Errorf("a stalled reader got %d rows in order, then %v", n, err)
			}
		})
	}
	reading.Wait()
	testcluster.Eventually(t, "the disk was free", func() bool { return s.Stat("spilled_bytes") == 0 })
	if n := s.Stat("early_flushes"); n != 0 {
		t.Errorf("%d early flushes", n)
	}
}

func countRows(f *pgproto3.Frontend) (n int, err error) {
	for {
		m, err := f.Receive()
		switch m := m.(type) {
		case nil:
			return n, err
		case *pgproto3.ErrorResponse:
			return n, fmt.Errorf("%s: %s", m.Code, m.Message)
		case *pgproto3.DataRow:
			if n++; string(m.Values[0]) != fmt.Sprint(n) {
				return n - 1, fmt.Errorf("row %s", m.Values[0])
			}
		case *pgproto3.ReadyForQuery:
			return n, nil
		}
	}
}
