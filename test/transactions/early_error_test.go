package transactions

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The batch's insert reaches its shard while the lock before it is still awaited on another. The lock's holder then frees the key.
func TestAnErrorDoesNotRunAheadOfTheLockBeforeIt(t *testing.T) {
	const advisory = "SELECT pg_advisory_xact_lock(71325)"
	for name, c := range map[string]struct{ earlier, ahead, lock string }{
		"row":                   {earlier: "SELECT n FROM @t WHERE id = @0", lock: "SELECT FROM @t WHERE id = @1 FOR UPDATE"},
		"advisory":              {earlier: "SELECT n FROM @t WHERE id = @0", lock: advisory},
		"before the snapshot":   {earlier: "SELECT pg_advisory_xact_lock(71326)", ahead: "INSERT INTO @t VALUES (-5, 0); ", lock: advisory},
		"with a silent restart": {lock: "SELECT FROM @t WHERE id = @1 FOR UPDATE"},
	} {
		for _, frees := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", frees), func(t *testing.T) {
				s := setUp(t, withTurns)
				var code string
				pipeline := func() { code = s.pipelineCode(c.ahead + c.lock + "; INSERT INTO @t VALUES (@2, 1)") }
				pipeline()
				holder := s.another(1)
				holder.do("BEGIN; " + c.lock)
				s.do("BEGIN; " + c.earlier)
				id := s.ID()
				wait := start(pipeline)
				s.another(0).AwaitBlocked(id)
				allowed := "23505"
				if frees {
					holder.do("DELETE FROM @t WHERE id = @2; COMMIT")
					allowed = "40001"
				} else {
					holder.do("ROLLBACK")
				}
				wait()
				if code != allowed && (code != "" || !frees) || c.earlier == "" && strings.HasPrefix(code, "40") {
					t.Errorf("the batch ended with %q", code)
				}
				s.do("ROLLBACK")
			})
		}
	}
}

// PostgreSQL would run the second insert after the commit that freed both keys.
func TestAnInsertDoesNotFailAheadOfOneThatWaitsForItsKey(t *testing.T) {
	for name, begin := range map[string]string{
		"read committed":           "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT n FROM @t WHERE id = @0",
		"read committed, silently": "BEGIN ISOLATION LEVEL READ COMMITTED",
		"before the snapshot":      "BEGIN; SELECT pg_advisory_xact_lock(71327)",
		"with a snapshot":          "BEGIN; SELECT n FROM @t WHERE id = @0",
	} {
		for _, frees := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", frees), func(t *testing.T) {
				s := setUp(t, withTurns)
				var code string
				pipeline := func() { code = s.pipelineCode("INSERT INTO @t VALUES (@1, 1); INSERT INTO @t VALUES (@2, 1)") }
				s.do("DELETE FROM @t WHERE id <> @0")
				pipeline()
				holder := s.another(1)
				holder.do("BEGIN; DELETE FROM @t WHERE id = @1")
				s.do(begin)
				id := s.ID()
				wait := start(pipeline)
				s.another(0).AwaitBlocked(id)
				allowed := []string{"23505"}
				if frees {
					holder.do("DELETE FROM @t WHERE id = @2")
					allowed = []string{""}
				}
				if strings.Contains(begin, "SELECT") {
					allowed = append(allowed, "40001")
				}
				holder.do("COMMIT")
				if wait(); !slices.Contains(allowed, code) {
					t.Errorf("the batch ended with %q", code)
				}
				s.do("ROLLBACK")
				s.do(begin)
				if pipeline(); code != allowed[0] {
					t.Errorf("its rerun ended with %q", code)
				}
				s.do("ROLLBACK")
			})
		}
	}
}

// pipelineCode sends statements as one pipeline, and returns its error's code. They go to their shards together only once they have been described.
func (s *session) pipelineCode(statements string) string {
	var batch pgconn.Batch
	for sql := range strings.SplitSeq(statements, "; ") {
		batch.ExecParams(s.names.Replace(sql), nil, nil, nil, nil)
	}
	_, err := s.PgConn().ExecBatch(s.T.Context(), &batch).ReadAll()
	return testcluster.SQLState(err)
}
