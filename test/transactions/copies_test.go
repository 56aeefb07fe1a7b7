package transactions

import (
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// withPrices adds the reference table @t_prices, whose trigger fills in the rate.
func (s *session) withPrices() *session {
	s.withRate().do("CREATE TABLE @t_prices (id int PRIMARY KEY, code int UNIQUE, rate int); SELECT create_reference_table('@t_prices')")
	s.trigger("BEFORE INSERT OR UPDATE", "@t_prices", "NEW.rate := (SELECT rate FROM @t_rates); RETURN NEW")
	return s
}

// wantEqualCopies returns an aggregate of a reference table, if that is the same on all shards.
func (s *session) wantEqualCopies(aggregate, table string) (first string) {
	s.T.Helper()
	for shard := range shards {
		got := s.do(fmt.Sprintf("SELECT %s FROM %s p, @t WHERE @t.id = @%d", aggregate, table, shard))
		if shard == 0 {
			first = got
		} else if got != first {
			s.T.Errorf("shard 0 has %.200q, and shard %d %.200q", first, shard, got)
		}
	}
	return first
}

func TestCopiesAgreeAfterOneOfThemWaited(t *testing.T) {
	s := setUp(t, withTurns).withPrices()
	holder, other := s.another(1), s.another(1)
	s.do("CREATE TABLE @t_sales (id int, price int REFERENCES @t_prices); SELECT create_distributed_table('@t_sales', 'id')")
	s.do("INSERT INTO @t_prices VALUES (1, 1)")
	for _, write := range []string{
		"UPDATE @t_prices SET code = code + 1",
		"INSERT INTO @t_prices VALUES (1) ON CONFLICT (id) DO UPDATE SET code = @t_prices.code + 1",
	} {
		holder.do("BEGIN; INSERT INTO @t_sales VALUES (@1, 1)") // which locks shard 1's copy alone
		s.do(readCommitted)
		id := s.ID()
		written := start(func() { s.send(write) })
		other.AwaitBlocked(id)
		other.do("UPDATE @t_rates SET rate = rate + 1")
		holder.do("COMMIT")
		written()
		s.do("COMMIT")
		s.wantEqualCopies("max(p.rate)", "@t_prices")
	}
}

// Each DELETE has got further on another shard, so each copy passes over one of the two rows.
func TestCopiesAgreeOnWhatAnUpsertPassesOver(t *testing.T) {
	s := setUp(t, withTurns)
	watcher := s.another(1)
	s.do("CREATE TABLE @t_tags (id int PRIMARY KEY); SELECT create_reference_table('@t_tags'); INSERT INTO @t_tags VALUES (0), (1)")
	s.do("CREATE TABLE @t_posts (id int, tag int REFERENCES @t_tags); SELECT create_distributed_table('@t_posts', 'id')")
	var finish []func()
	for tag := range 2 {
		users, deleter := s.another(1), s.another(1)
		users.do(fmt.Sprintf(readCommitted+"INSERT INTO @t_posts VALUES (@%d, %[1]d)", tag))
		if tag == 1 {
			users.do("INSERT INTO @t_posts VALUES (@2, 1)")
		}
		deleter.do(readCommitted)
		id := deleter.ID()
		deleted := start(func() { deleter.send(fmt.Sprintf("DELETE FROM @t_tags WHERE id = %d", tag)) })
		watcher.AwaitBlocked(id)
		finish = append(finish, func() {
			users.do("ROLLBACK")
			deleted()
			deleter.do("COMMIT")
		})
	}
	s.do(readCommitted)
	id := s.ID()
	inserted := start(func() { s.want("INSERT INTO @t_tags VALUES (0), (1) ON CONFLICT DO NOTHING", "", "") })
	for shard, f := range finish {
		watcher.Await("t", "SELECT count(*) > 0 FROM sluice.lock_waits WHERE transaction_id = '%s' AND shard = %d", id, 1-shard)
		f()
	}
	inserted()
	s.do("COMMIT")
	s.wantEqualCopies("string_agg(p.id::text, ' ' ORDER BY p.id)", "@t_tags")
}

// withSkewedRates gives @t_rates the rows 3 and 4, in another order on shard 1. Its session keeps off their index.
func (s *session) withSkewedRates() *session {
	s.withRate().do("UPDATE @t_rates SET rate = 1; ALTER TABLE @t_rates ADD PRIMARY KEY (rate)")
	// The UPDATE waits on shard 1 alone, so only there its row comes after the INSERT's.
	holder, other := s.another(1), s.another(1)
	s.do("CREATE TABLE @t_sales (id int, rate int REFERENCES @t_rates); SELECT create_distributed_table('@t_sales', 'id')")
	holder.do("BEGIN; INSERT INTO @t_sales VALUES (@1, 1)")
	s.do(readCommitted)
	id := s.ID()
	updated := start(func() { s.do("UPDATE @t_rates SET rate = 3 WHERE rate = 1") })
	other.Await("1", "SELECT count(*) FROM sluice.lock_waits WHERE transaction_id = '%s' AND shard = 1", id)
	other.do("INSERT INTO @t_rates VALUES (4)")
	holder.do("ROLLBACK")
	updated()
	s.do("COMMIT; SET enable_indexscan = off; SET enable_bitmapscan = off")
	return s
}

const firstRate = "SELECT rate INTO NEW.rate FROM @t_rates WHERE rate > NEW.id; RETURN NEW"

func TestCopiesDoNotGoByTheirOwnOrder(t *testing.T) {
	s := setUp(t, withTurns).withSkewedRates()
	s.do(`CREATE TABLE @t_kinds (id int PRIMARY KEY, rate int); CREATE TABLE @t_prices (id int PRIMARY KEY REFERENCES @t_kinds ON UPDATE CASCADE, rate int);
		SELECT create_reference_table('@t_kinds'), create_reference_table('@t_prices'); INSERT INTO @t_kinds VALUES (1), (3)`)
	s.do("CREATE TABLE @t_bare (id int PRIMARY KEY, rate int); SELECT create_reference_table('@t_bare'); INSERT INTO @t_bare VALUES (1)")
	s.trigger("BEFORE INSERT OR UPDATE", "@t_prices", firstRate)
	s.want("INSERT INTO @t_prices VALUES (3) RETURNING rate", "4", "")
	const merge = "MERGE INTO @t_prices p USING (SELECT %d AS id) n ON p.id = n.id WHEN MATCHED THEN UPDATE SET rate = 0 WHEN NOT MATCHED THEN INSERT VALUES (n.id)"
	for _, level := range []string{"BEGIN;", readCommitted, "BEGIN; SAVEPOINT s;"} {
		s.want(level+fmt.Sprintf(merge, 3)+"; COMMIT", "", "")
		for _, write := range []string{
			"INSERT INTO @t_prices VALUES (1)",
			fmt.Sprintf(merge, 1),
			"UPDATE @t_kinds SET id = 2 WHERE id = 3",
			"INSERT INTO @t_bare VALUES (1) ON CONFLICT (id) DO UPDATE SET rate = (SELECT rate FROM @t_rates WHERE rate > excluded.id LIMIT 1)",
		} {
			s.want(level+write, "", "0A000")
			s.do("ROLLBACK")
		}
	}
	_, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader("1\n"), s.names.Replace("COPY @t_prices (id) FROM STDIN"))
	testcluster.WantError(t, err, "0A000")
	s.do("ALTER TABLE @t_prices ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY open ON @t_prices USING (true)")
	s.want("INSERT INTO @t_prices VALUES (1)", "", "0A000")
	s.wantEqualCopies("sum(p.rate)", "@t_prices")
}

func TestCopiesAreComparedAfterALimitWithoutAnOrder(t *testing.T) {
	s := setUp(t, withTurns).withSkewedRates()
	s.do("CREATE TABLE @t_prices (id int, rate int); SELECT create_reference_table('@t_prices')")
	s.trigger("BEFORE INSERT", "@t_prices", "NEW.rate := (SELECT rate FROM @t_rates LIMIT 1); RETURN NEW")
	s.want("INSERT INTO @t_prices VALUES (1)", "", "0A000")
	s.do("DELETE FROM @t_rates WHERE rate = 3")
	s.want("INSERT INTO @t_prices VALUES (1) RETURNING rate", "4", "")
	s.wantEqualCopies("sum(p.rate)", "@t_prices")
}

func TestCopiesThatTheWriterMayNotRead(t *testing.T) {
	s := setUp(t, withTurns).withSkewedRates()
	s.do("CREATE TABLE @t_prices (id int, rate int); SELECT create_reference_table('@t_prices')")
	s.trigger("BEFORE INSERT", "@t_prices", firstRate)
	s.do("CREATE ROLE @t_clerk; GRANT @t_clerk TO sluice; GRANT INSERT ON @t_prices TO @t_clerk; GRANT SELECT ON @t_rates TO @t_clerk")
	t.Cleanup(func() { s.do("RESET ROLE; DROP OWNED BY @t_clerk; DROP ROLE @t_clerk") })
	write := func() {
		s.do("SET ROLE @t_clerk")
		s.do("INSERT INTO @t_prices VALUES (3)")
		s.want("INSERT INTO @t_prices VALUES (1)", "", "0A000")
	}
	write()
	s.want("BEGIN; INSERT INTO @t_prices VALUES (3); TABLE @t_prices", "", "42501")
	s.want("ROLLBACK; SELECT FROM sluice.written('public', '@t_prices', '')", "", "42501")
	s.do(`RESET ROLE; GRANT SELECT ON @t_prices TO @t_clerk; CREATE POLICY blind ON @t_prices FOR INSERT WITH CHECK (true);
		ALTER TABLE @t_prices ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`)
	write()
	s.want("INSERT INTO @t_prices VALUES (3); TABLE @t_prices", "", "")
	s.do("RESET ROLE; ALTER TABLE @t_prices DISABLE ROW LEVEL SECURITY")
	if sum := s.wantEqualCopies("sum(p.rate)", "@t_prices"); sum != "12" {
		t.Errorf("the rates add up to %s", sum)
	}
}

func TestReferenceWriteWaitsForARowThatItsTriggerMayRead(t *testing.T) {
	s := setUp(t, withTurns)
	holder := s.another(1)
	s.do("CREATE TABLE @t_tree (id int PRIMARY KEY, n int); SELECT create_reference_table('@t_tree'); INSERT INTO @t_tree VALUES (1, 0), (2, 0)")
	s.trigger("AFTER UPDATE", "@t_tree", "PERFORM FROM @t_tree WHERE id = 1; RETURN NEW")
	holder.do("BEGIN; UPDATE @t_tree SET n = 1 WHERE id = 2")
	s.do(readCommitted + "SELECT FROM @t")
	id := s.ID()
	written := start(func() {
		s.want("INSERT INTO @t_tree VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET n = @t_tree.n + 1", "", "")
	})
	s.another(1).AwaitBlocked(id)
	holder.do("COMMIT")
	written()
	s.do("COMMIT")
	s.wantEqualCopies("sum(p.n)", "@t_tree")
}

func TestReferenceWriteGetsThroughBesideWritersOfWhatItReads(t *testing.T) {
	s := setUp(t, withTurns).withPrices()
	s.do("INSERT INTO @t_prices SELECT generate_series(1, 4000)")
	var done atomic.Bool
	other := s.another(1)
	updating := start(func() {
		for !done.Load() {
			other.send("UPDATE @t_rates SET rate = rate + 1")
		}
	})
	s.want(readCommitted+"UPDATE @t_prices SET code = id", "", "")
	s.do("COMMIT")
	done.Store(true)
	updating()
	s.wantEqualCopies("sum(p.rate)", "@t_prices")
}

func TestCopyIntoAReferenceTableSeesOneState(t *testing.T) {
	s := setUp(t, withTurns).withPrices()
	other := s.another(1)
	s.do(readCommitted)
	input, feed := io.Pipe()
	var err error
	copied := start(func() {
		_, err = s.PgConn().CopyFrom(t.Context(), input, s.names.Replace("COPY @t_prices (id) FROM STDIN"))
		input.Close()
	})
	var rows strings.Builder
	for id := range 50000 {
		fmt.Fprintln(&rows, id)
	}
	size := other.do("SELECT pg_relation_size('@t_prices')")
	_, _ = io.WriteString(feed, rows.String())
	testcluster.Eventually(t, "rows are being stored", func() bool { return other.do("SELECT pg_relation_size('@t_prices')") != size })
	other.do("UPDATE @t_rates SET rate = 1")
	_, _ = io.WriteString(feed, "-1\n")
	feed.Close()
	copied()
	if err != nil {
		testcluster.WantError(t, err, "40001")
	}
	s.do("COMMIT")
	if rates := s.wantEqualCopies("count(DISTINCT p.rate)", "@t_prices"); err == nil && rates != "1" {
		t.Errorf("the rows have %s rates", rates)
	}
}

func TestComparedWriteBesideAnOpenGrant(t *testing.T) {
	s := setUp(t, withTurns).withPrices()
	s.do("ALTER TABLE @t_prices ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY open ON @t_prices USING (true)")
	migration := s.another(1)
	migration.do("BEGIN; GRANT SELECT ON @t_prices TO PUBLIC")
	s.do("SET lock_timeout = '100ms'")
	_, code := s.send("INSERT INTO @t_prices VALUES (1)")
	migration.do("ROLLBACK")
	testcluster.KnownBug(t, "reference-write-waits-for-grant", code == "55P03")
}
