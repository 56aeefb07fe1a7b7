package globalkeys_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAWriterWaitsForAValueOnAnotherShard(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	other, here, there := s.cluster.Session(t, 1), s.clubOn(1), s.clubOn(2)
	for i, level := range levels {
		for _, c := range []struct{ first, end, code string }{
			{"INSERT INTO members VALUES (%d, 'a%d')", "ROLLBACK", ""},
			{"INSERT INTO members VALUES (%d, 'a%d')", "COMMIT", "23505"},
			{"DELETE FROM members WHERE club = %d AND email = 'a%d'", "ROLLBACK", "23505"},
			{"UPDATE members SET email = NULL WHERE club = %d AND email = 'a%d'", "COMMIT", ""},
		} {
			s.RunEach("BEGIN", fmt.Sprintf(c.first, here, i))
			other.RunEach("BEGIN ISOLATION LEVEL "+level, "SELECT 1")
			id, wait := other.ID(), other.Start("INSERT INTO members VALUES (%d, 'A%d')", there, i)
			s.AwaitBlocked(id)
			s.RunEach(c.end)
			if _, err := wait(); testcluster.SQLState(err) != c.code {
				t.Errorf("at %s, after %s and %s: %v", level, c.first, c.end, err)
			}
			other.RunEach("ROLLBACK")
		}
	}
	s.audit()
}

// The entry's shard may still be committing the insert.
func TestARowCanBeDeletedAsSoonAsItIsCommitted(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	other := s.cluster.Session(t, 1)
	other.RunEach("DELETE FROM members") // its gateway learns of the table
	before := other.Stat("silent_retries")
	for club := range 200 {
		s.Run("INSERT INTO members VALUES (%d, 'm%[1]d'), (0, NULL)", club+1)
		other.RunEach("BEGIN ISOLATION LEVEL " + levels[club%2])
		other.Want("DELETE 1", "DELETE FROM members WHERE club = %d", club+1)
		other.RunEach("COMMIT")
	}
	if n := other.Stat("silent_retries") - before; n > 0 {
		t.Errorf("%d attempts failed", n)
	}
	s.audit()
}

func TestLargeStatementsAreCheckedInPages(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	var input strings.Builder
	for i := range 12_000 {
		fmt.Fprintf(&input, "%d\tm%[1]d\n", i)
	}
	load := func(text string) error {
		_, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader(text), "COPY members (club, email) FROM STDIN")
		return err
	}
	elsewhere := s.clubOn((s.Int("SELECT sluice.shard_of(0)") + 1) % 3)
	testcluster.WantError(t, load(fmt.Sprintf("%s%d\tM0\n", &input, elsewhere)), "23505")
	testcluster.Check(t, load(input.String()))
	if rows, _, err := s.Rows("UPDATE members SET id = -id RETURNING repeat('x', 100)"); err != nil || len(rows) != 12_000 {
		t.Fatalf("got %d rows and %v", len(rows), err)
	}
	// Each value is given up on one shard and claimed on another, in any page.
	s.Want("UPDATE 12000", "UPDATE members SET club = club + 1")
	s.Want("DELETE 9000", "DELETE FROM members WHERE club > 3000")
	s.audit()
}

func TestNoRowLeavesBeforeTheCheck(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	s.Run("INSERT INTO members VALUES (%d, '9')", s.clubOn(0))
	insert := fmt.Sprintf("INSERT INTO members SELECT %d, g::text FROM generate_series(1, 9) g RETURNING repeat('x', 1000000)", s.clubOn(1))
	rows, _, err := s.Rows(insert)
	if testcluster.WantError(t, err, "23505"); len(rows) > 0 {
		t.Errorf("%d rows came before the error", len(rows))
	}

	firstRowOf := func(sql string) (replies []string) {
		wire := s.PgConn().Frontend()
		for _, m := range []pgproto3.FrontendMessage{&pgproto3.Parse{Query: sql}, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: 1}, &pgproto3.Sync{}} {
			wire.Send(m)
		}
		testcluster.Check(t, wire.Flush())
		for {
			m, err := wire.Receive()
			testcluster.Check(t, err)
			switch m := m.(type) {
			case *pgproto3.DataRow:
				replies = append(replies, "row")
			case *pgproto3.ErrorResponse:
				replies = append(replies, m.Code)
			case *pgproto3.ReadyForQuery:
				return replies
			}
		}
	}
	first := firstRowOf(insert)
	s.RunEach("DELETE FROM members")
	if got := append(first, firstRowOf(insert)...); !slices.Equal(got, []string{"23505", "row"}) {
		t.Errorf("with a row limit, the replies are %q", got)
	}
	s.Want("9", "SELECT count(*) FROM members")
	s.audit()
}

func TestAPipelineFailsAtTheStatementWithTheDuplicate(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	for _, emails := range [][]string{{"a", "b", "c", "d", "a", "e"}, {"a", "b", "c", "d", "e", "f"}} {
		var batch pgx.Batch
		for i, email := range emails {
			batch.Queue("INSERT INTO members VALUES ($1, $2)", s.clubOn(i%3), email)
		}
		results := s.SendBatch(t.Context(), &batch)
		for i, email := range emails {
			_, err := results.Exec()
			if slices.Contains(emails[:i], email) {
				testcluster.WantError(t, err, "23505")
				break
			}
			testcluster.Check(t, err)
		}
		_ = results.Close() // it repeats the error
	}
	s.Want("abcdef", "SELECT string_agg(email, '' ORDER BY id) FROM members")
	s.audit()
}

func TestANewKeyCoversRowsThatItsSnapshotLacks(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	other := s.cluster.Session(t, 1)
	s.RunEach("CREATE TABLE log (k int)", "SELECT create_distributed_table('log', 'k')")
	for _, level := range levels {
		s.RunEach("TRUNCATE members", "BEGIN ISOLATION LEVEL "+level, "UPDATE log SET k = k")
		other.Run("INSERT INTO members VALUES (%d), (%d)", s.clubOn(1), s.clubOn(2))
		s.Fails("23505", "ALTER TABLE members ADD UNIQUE (visits)")
		s.RunEach("ROLLBACK")
	}
	s.audit()
}

func TestAnIndexThatWouldBeReadBackAsAnotherIsRefused(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	for _, index := range []string{
		"(visits) WHERE email IS DISTINCT FROM 'a'", "(nullif(email, 'a'))", "((CASE email WHEN 'a' THEN 1 END))", "(visits) WHERE (id, email) > (1, 'a')",
	} {
		s.Fails("0A000", "CREATE UNIQUE INDEX ON members "+index)
	}
	s.RunEach("CREATE UNIQUE INDEX ON members (nullif(visits, 0))", "CREATE UNIQUE INDEX ON members (visits) WHERE email IN ('a', 'b')")
	s.Fails("23505", fmt.Sprintf("INSERT INTO members VALUES (%d, 'A'), (%d, 'B')", s.clubOn(1), s.clubOn(2)))
}

func TestOnlyTheValueThatWasFreedCountsAsALock(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	other := s.cluster.Session(t, 1)
	s.RunEach("INSERT INTO members VALUES (1, 'a'), (2, 'b')", "BEGIN", "SELECT count(*) FROM members")
	other.RunEach("DELETE FROM members WHERE email = 'a'")
	s.RunEach("INSERT INTO members VALUES (3, 'c')")
	s.Want("3", "SELECT count(*) FROM members")
	s.Fails("40001", "INSERT INTO members VALUES (3, 'a'); SELECT count(*) FROM members")
}

func TestEachFetchOfAWritingFunctionIsChecked(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	s.Run("INSERT INTO members VALUES (%d, '3')", s.clubOn(1))
	s.RunEach("CREATE FUNCTION enrol(c int, e text) RETURNS citext LANGUAGE sql AS 'INSERT INTO members VALUES (c, e) RETURNING email'")
	declare := fmt.Sprintf("DECLARE c CURSOR FOR SELECT enrol(%d, g::text) FROM generate_series(1, 9) g", s.clubOn(2))
	s.RunEach("BEGIN", declare, "FETCH 2 FROM c")
	s.Fails("23505", "FETCH c")
	s.RunEach("ROLLBACK", "BEGIN", declare, "FETCH c", "INSERT INTO members VALUES (1, 'x')", "FETCH c", "COMMIT")
	s.Want("123x", "SELECT string_agg(email, '' ORDER BY email) FROM members")
	s.audit()
}

func TestNotesThatWereUndoneAreNotReadAgain(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 1})
	const insert = "INSERT INTO public.members SELECT g, NULL, g FROM generate_series(1, 10000) g"
	const pages = "SELECT pg_stat_get_xact_blocks_fetched(indexrelid) FROM pg_index WHERE indrelid = 'sluice.key_notes'::regclass"
	shard := s.superuser(0)
	shard.RunEach("BEGIN", "SAVEPOINT s", insert, "ROLLBACK TO s")
	first := shard.Int(pages)
	shard.RunEach(insert)
	if second := shard.Int(pages) - first; second > 2*first {
		t.Errorf("the same insert read %d pages of notes, and then %d", first, second)
	}
}

// Two writers of the same values could otherwise get one each, and deadlock.
func TestKeysAreClaimedInOrder(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	other := s.cluster.Session(t, 1)
	for i := range 5 {
		s.RunEach("BEGIN", fmt.Sprintf("INSERT INTO members VALUES (%d, NULL, %d)", s.clubOn(1), i))
		id, wait := other.ID(), other.Start("INSERT INTO members VALUES (%d, 'm%d', %[2]d)", s.clubOn(2), i)
		s.AwaitBlocked(id)
		s.RunEach("SET LOCAL lock_timeout = '20ms'", fmt.Sprintf("INSERT INTO members VALUES (%d, 'm%d', -1 - %[2]d)", s.clubOn(1), i), "COMMIT")
		_, err := wait()
		testcluster.WantError(t, err, "23505")
	}
}

func TestGroupsByAKeyThatIsNotValidYetSpanShards(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	s.RunEach("CREATE TABLE p (id int NOT NULL, k int) PARTITION BY LIST (id)", "CREATE TABLE rest PARTITION OF p DEFAULT",
		"SELECT create_distributed_table('p', 'k')", "INSERT INTO p SELECT 1, generate_series(1, 9)", "ALTER TABLE ONLY p ADD PRIMARY KEY (id)")
	s.Want("1|9", "SELECT id, count(*) FROM p GROUP BY id")
}

func TestDDLOnAKeyHoldsUpNoOtherTable(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	s.RunEach("CREATE TABLE log (k int)", "SELECT create_distributed_table('log', 'k')")
	other, done := s.cluster.Session(t, 1), make(chan error)
	other.RunEach("TABLE log")
	go func() {
		var err error
		for i := 0; i < 30 && err == nil; i++ {
			_, err = s.Try("%s", []string{"TRUNCATE members", "CREATE UNIQUE INDEX v ON members (visits)", "DROP INDEX v"}[i%3])
		}
		done <- err
	}()
	for {
		for _, sql := range []string{"BEGIN ISOLATION LEVEL READ COMMITTED", "INSERT INTO log VALUES (1)", "UPDATE log SET k = k", "DELETE FROM log", "COMMIT"} {
			if _, err := other.Try("%s", sql); err != nil {
				t.Errorf("%s: %v", sql, err)
			}
		}
		select {
		case err := <-done:
			testcluster.Check(t, err)
			return
		default:
		}
	}
}

func TestADeferredKeyIsCheckedInALateReadOnlyMode(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	s.RunEach("CREATE TABLE t (id int, e int UNIQUE DEFERRABLE INITIALLY DEFERRED)", "SELECT create_distributed_table('t', 'id')")
	s.RunEach("BEGIN", "INSERT INTO t VALUES (1, 1)", "SET TRANSACTION READ ONLY", "COMMIT")
	s.RunEach("BEGIN", "INSERT INTO t VALUES (2, 2)", "SET TRANSACTION READ ONLY", "SET CONSTRAINTS ALL IMMEDIATE", "COMMIT")
	s.RunEach("BEGIN", "INSERT INTO t VALUES (3, 2)", "SET TRANSACTION READ ONLY")
	s.Fails("23505", "SET CONSTRAINTS t_e_key IMMEDIATE")
	s.Want("2", "ROLLBACK; SELECT count(*) FROM t")
}
