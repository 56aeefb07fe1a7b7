package sql_test

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestFunctionSpeaksOnlyForTheRowsReturned(t *testing.T) {
	c := connect(t)
	c.table("spoken", 12)
	c.Run("CREATE FUNCTION speak(n int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE USING MESSAGE = n; RETURN n; END$$")
	config := c.Config().Config
	var heard []string
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { heard = append(heard, n.Message) }
	conn, err := pgconn.ConnectConfig(t.Context(), &config)
	testcluster.Check(t, err)
	defer conn.Close(t.Context())
	_, err = conn.Exec(t.Context(), "SELECT speak(k), coalesce(1, (SELECT sum(speak(id)) FROM spoken)) FROM spoken ORDER BY k DESC LIMIT 3").ReadAll()
	testcluster.Check(t, err)
	if want := []string{"12", "11", "10"}; !slices.Equal(heard, want) {
		t.Errorf("got the notices %v, want %v", heard, want)
	}
}
