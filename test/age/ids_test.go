package age

import (
	"fmt"
	"testing"

	"github.com/sluicedb/sluice/test/ageing"
	"github.com/sluicedb/sluice/test/testcluster"
)

func TestFrozenRowsAreNotThoseOfTheTransactionThatHasTheirIDAgain(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	c.Session(t, 0).RunEach("CREATE TABLE prices (n int PRIMARY KEY, v int)", "SELECT create_reference_table('prices')")
	awaitSettled(t, c)
	// Each row gets an id of its own.
	for shard := range 2 {
		behind(t, c, shard).Run("DO $$ BEGIN FOR i IN 1..3000 LOOP BEGIN INSERT INTO public.prices VALUES (i, i); EXCEPTION WHEN division_by_zero THEN END; END LOOP; END $$")
	}
	first := behind(t, c, 0).Int("SELECT xmin FROM public.prices WHERE n = 1")
	stopAndAge(t, c, ageing.Counters{Transaction: 1<<32 + uint64(first)})
	c.Heal(t)

	b := behind(t, c, 0)
	b.RunEach("BEGIN", "INSERT INTO public.prices VALUES (-1)", "SAVEPOINT s", "INSERT INTO public.prices VALUES (-2)", "RELEASE s")
	b.Want("2", "SELECT count(*) FROM public.prices WHERE xmin = pg_current_xact_id()::xid")
	b.Want("-2; -1", "SELECT n FROM public.prices WHERE sluice.is_own(tableoid, ctid, xmin) ORDER BY 1")
	b.Run("ROLLBACK")

	// The gateway compares what the copies have written.
	s := c.Session(t, 0)
	s.Want("MERGE 1", "MERGE INTO prices p USING (SELECT max(n) AS n FROM prices) m ON p.n = m.n WHEN MATCHED THEN UPDATE SET v = 0")
}

func TestDDLLeavesOldTablesAlone(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	c.Session(t, 0).Run("CREATE TABLE old (n int DEFAULT 1 CHECK (n > 0)); CREATE VIEW seen AS TABLE old")
	awaitSettled(t, c)
	stopAndAge(t, c, pastHalf, pastHalf)
	c.Heal(t)
	for shard := range 2 {
		behind(t, c, shard).Run("BEGIN; LOCK public.old")
	}
	c.Session(t, 0).RunEach("SET lock_timeout = '10s'", "CREATE TABLE offers (label text DEFAULT 'buy now')")
}

func TestAViewKeepsItsFunctionAfterObjectIDsHaveWrappedAround(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	const overload = "CREATE FUNCTION label(%s) RETURNS text LANGUAGE sql IMMUTABLE RETURN 'captured'"
	stopAndAge(t, c, ageing.Counters{Object: 4_000_000_000})
	c.Heal(t)
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE t AS SELECT generate_series(1, 100) k", "SELECT create_distributed_table('t', 'k')",
		"CREATE FUNCTION label(anyelement) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT $1::text'", fmt.Sprintf(overload, "boolean"),
		"CREATE VIEW total AS SELECT label(sum(k)) FROM t")
	awaitSettled(t, c)
	stopAndAge(t, c, ageing.Counters{Object: 3_000_000_000})
	c.Heal(t)

	s = c.Session(t, 0)
	s.Run("CREATE VIEW later AS SELECT label(sum(k)) FROM t")
	s.Want("5050; 5050", "TABLE total; TABLE later")
	s.Run(overload, "bigint")
	s.Fails("0A000", "TABLE total")
}
