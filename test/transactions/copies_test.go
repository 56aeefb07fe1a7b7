package transactions

import (
	"fmt"
	"io"
	"strings"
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
