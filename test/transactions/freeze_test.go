package transactions

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// COPY FREEZE marks its rows as those of a transaction that ended long ago.
func TestCopiesAreComparedAfterCopyFreeze(t *testing.T) {
	s := setUp(t, withTurns).withSkewedRates()
	s.do("CREATE TABLE @t_prices (id int, rate int); SELECT create_reference_table('@t_prices')")
	s.trigger("BEFORE INSERT", "@t_prices", firstRate)
	load := func(row string) error {
		s.do("BEGIN; TRUNCATE @t_prices")
		_, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader(row), s.names.Replace("COPY @t_prices (id) FROM STDIN (FREEZE)"))
		s.do("COMMIT")
		return err
	}
	testcluster.WantError(t, load("1\n"), "0A000")
	testcluster.Check(t, load("3\n"))
	s.wantEqualCopies("sum(p.rate)", "@t_prices")
}
