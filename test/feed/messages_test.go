package feed_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

// A paragraph of the script is a name, and then a statement on each line. The slot is made at the line SLOT.
// Changes are compared in their order if the name ends in "in order", and else as each transaction's set.
func TestMessagesAreThoseOfPostgreSQL(t *testing.T) {
	script, err := os.ReadFile("testdata/messages.sql")
	testcluster.Check(t, err)
	dsn := plainpg.Start(t)
	for paragraph := range strings.SplitSeq(strings.TrimSpace(string(script)), "\n\n") {
		lines := strings.Split(paragraph, "\n")
		t.Run(strings.TrimPrefix(lines[0], "-- "), func(t *testing.T) {
			plain := testcluster.Dial(t, dsn)
			plain.RunEach("DROP PUBLICATION IF EXISTS p, q", "DROP SCHEMA public CASCADE", "CREATE SCHEMA public")
			ordinary := slices.DeleteFunc(slices.Clone(lines), func(l string) bool { return strings.HasPrefix(l, "SELECT create_") || strings.Contains(l, "sluice.") })
			want, got := messagesOf(plain, dial(t, dsn), ordinary), messagesOf(fresh(t), dial(t, cluster.DSNs()[1]), lines)
			if len(want) == 0 || len(got) != len(want) {
				t.Errorf("got %d transactions, and PostgreSQL %d", len(got), len(want))
			}
			for i := range min(len(got), len(want)) {
				if got[i] != want[i] {
					t.Fatalf("transaction %d is\n%.3000s\nwhere PostgreSQL has\n%.3000s", i, got[i], want[i])
				}
			}
		})
	}
}

func messagesOf(s testcluster.Session, c *consumer, lines []string) (transactions []string) {
	for _, line := range lines[1:] {
		sql, input, copies := strings.Cut(line, " <<< ")
		switch {
		case line == "SLOT":
			c.Run("CREATE_REPLICATION_SLOT s TEMPORARY LOGICAL pgoutput NOEXPORT_SNAPSHOT")
		case copies:
			_, err := s.PgConn().CopyFrom(s.T.Context(), strings.NewReader(strings.ReplaceAll(input, " ", "\n")), sql)
			testcluster.Check(s.T, err)
		case strings.HasSuffix(line, "-- extended"):
			testcluster.Check(s.T, s.PgConn().ExecParams(s.T.Context(), line, nil, nil, nil, nil).Read().Err)
		default:
			s.Run(line)
		}
	}
	for _, txn := range c.start("s", 0, s.Run("SELECT string_agg(pubname, ',') FROM pg_publication")).readTo(position(s)) {
		if !strings.HasSuffix(lines[0], "in order") {
			slices.Sort(txn.changes)
		}
		transactions = append(transactions, strings.Join(txn.changes, "\n"))
	}
	c.stop(0)
	c.Run("DROP_REPLICATION_SLOT s")
	return transactions
}
