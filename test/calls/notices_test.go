package calls

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestTheNoticesOfABlockThatFails(t *testing.T) {
	openBank(t, cluster)
	config, err := pgconn.ParseConfig(cluster.DSNs()[0])
	testcluster.Check(t, err)
	var notices []string
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { notices = append(notices, n.Message) }
	config.RuntimeParams["search_path"] = schemaOf(t)
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	testcluster.Check(t, err)
	defer conn.Close(t.Context())
	for _, work := range []string{"NULL", "PERFORM FROM accounts", "CREATE TABLE made ()"} {
		notices = nil
		testcluster.WantError(t, conn.Exec(t.Context(), "DO $$ BEGIN RAISE NOTICE 'first'; "+work+"; RAISE WARNING 'second'; RAISE 'last'; END $$").Close(), "P0001")
		if !slices.Equal(notices, []string{"first", "second"}) {
			t.Errorf("a block with %s gave the notices %q", work, notices)
		}
	}
}
