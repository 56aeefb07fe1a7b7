package schema_test

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

// PostgreSQL calls no domain's check in queries like these.
func TestGatheredValuesThatHoldADomain(t *testing.T) {
	admin, tenant := withTenant(t)
	tenant.RunEach(onlyAs(schemaOf(t)), "CREATE DOMAIN counted int CHECK (VALUE > watched())", "CREATE TYPE span AS RANGE (SUBTYPE = counted)", "CREATE TYPE pair AS (a counted)",
		"ALTER TABLE spread ADD one counted, ADD r span, ADD p pair, ADD many counted[]", "UPDATE spread SET one = k, r = span(k, 10), p = ROW(k), many = ARRAY[k]")
	defer tenant.Run("DROP FUNCTION watched CASCADE")
	for _, column := range []string{"one", "r", "p", "many"} {
		admin.Want("9", "SELECT count(DISTINCT "+column+") FROM spread")
		admin.Want("9", "SELECT cardinality(array_agg("+column+")) FROM spread")
		admin.Run("EXPLAIN SELECT array_agg(" + column + ") FROM spread")
	}
}

func TestOnlySluiceSkipsADomainsCheck(t *testing.T) {
	_, tenant := withTenant(t)
	tenant.Run("CREATE DOMAIN positive int CHECK (VALUE > 0)")
	for _, pass := range []string{"''", "NULL", "('{a}'::sluice.pass[])[1]"} {
		if _, err := tenant.Try("SELECT sluice.relabel(-1, '{}'::positive[], " + pass + ")"); testcluster.SQLState(err) != "42501" {
			t.Errorf("with the pass %s: %v", pass, err)
		}
	}
	tenant.Want("t", "SELECT sluice.relabel(-1, '{}'::positive[], ('{}'::sluice.pass[])[1]) IS NULL")
}

func TestNoticesBesideAGatheredDomain(t *testing.T) {
	s, _ := withTenant(t)
	s.RunEach("CREATE FUNCTION fine(int) RETURNS boolean LANGUAGE sql RETURN true", "CREATE DOMAIN counted int CHECK (fine(VALUE))", "ALTER TABLE spread ADD one counted DEFAULT 1",
		"CREATE FUNCTION speak(n int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE USING MESSAGE = n; RETURN n; END$$")
	defer s.Run("DROP FUNCTION fine CASCADE")
	config := s.Config().Config
	var heard []string
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { heard = append(heard, n.Message) }
	conn, err := pgconn.ConnectConfig(t.Context(), &config)
	testcluster.Check(t, err)
	defer conn.Close(t.Context())
	_, err = conn.Exec(t.Context(), "SET search_path = "+schemaOf(t)+"; SELECT speak(cardinality(array_agg(one))) FROM spread").ReadAll()
	if err != nil || !slices.Equal(heard, []string{"9"}) {
		t.Errorf("got the notices %v, and %v", heard, err)
	}
}
