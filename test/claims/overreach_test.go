package claims_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/shard/overreach"
	"github.com/sluicedb/sluice/test/testcluster"
)

// Each claim is made too narrow by giving a trigger's function another body on the shards, of which the gateway knows nothing.
func TestAStatementFailsIfItUsesMoreThanItClaimed(t *testing.T) {
	t.Setenv(overreach.Switch, "on")
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	s := cluster.Session(t, 0)
	s.Run(`CREATE TABLE t (k int PRIMARY KEY, v int); CREATE TABLE other (k int PRIMARY KEY);
		CREATE TABLE parted (k int) PARTITION BY LIST (k); CREATE TABLE part PARTITION OF parted DEFAULT;
		SELECT create_distributed_table(name, 'k') FROM unnest('{t, other, parted}'::text[]) name;
		INSERT INTO t SELECT g, 0 FROM generate_series(1, 20) g; INSERT INTO other SELECT generate_series(1, 20);
		CREATE FUNCTION hook() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
		CREATE TRIGGER hook AFTER INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION hook()`)
	var shards []testcluster.Session
	for shard := range 2 {
		shards = append(shards, testcluster.Dial(t, cluster.SocketDSN(cluster.Primary(t, shard))))
	}
	plant := func(code string) {
		for _, shard := range shards {
			shard.Run("UPDATE pg_proc SET prosrc = $$BEGIN IF pg_trigger_depth() = 1 THEN %s; END IF; RETURN NEW; END$$ WHERE proname = 'hook'", code)
		}
	}
	const update, insert = "UPDATE t AS a%d SET v = v + 1 WHERE k = %d", "INSERT INTO t AS a%d VALUES (100 + %d)"
	for i, test := range []struct{ code, sql, unclaimed string }{
		{"PERFORM FROM other", update, "open public.other"},
		{"PERFORM FROM other WHERE k = NEW.k", "DELETE FROM parted; SELECT count(*) FROM other; " + update, "scan public.other"},
		{"PERFORM FROM t WHERE k = NEW.k", insert, "scan public.t"},
		{"PERFORM FROM other FOR SHARE", update, "lock public.other"},
		{"INSERT INTO parted VALUES (NEW.k)", update, "write public.part"},
		{"LOCK other IN SHARE MODE", update, "exclude public.other"},
		{"UPDATE t SET v = 7 WHERE k <> NEW.k", update, "key public.t"},
		{"DELETE FROM t WHERE k <> NEW.k", update, "key public.t"},
		{"PERFORM FROM t WHERE k <> NEW.k FOR SHARE", update, "key public.t"},
		{"DELETE FROM t WHERE k = NEW.k", update, "remove public.t"},
		{"PERFORM pg_advisory_xact_lock(1)", update, "advise"},
	} {
		for _, shard := range shards {
			sql := fmt.Sprintf(test.sql, i, shard.Int("SELECT min(k) FROM t"))
			plant("NULL")
			s.Run("BEGIN; %s; ROLLBACK", sql)
			plant(test.code)
			var err error
			if strings.HasPrefix(test.unclaimed, "key") {
				// Rows are compared only if nothing commits meanwhile, as the shard's upkeep may. Each new text is audited.
				try := 0
				testcluster.Eventually(t, test.code+" is caught", func() bool {
					try++
					_, err = s.Try("BEGIN; %s RETURNING v AS try%d; ROLLBACK", sql, try)
					return err != nil
				})
			} else {
				_, err = s.Try("BEGIN; %s; COMMIT", sql)
			}
			if e := testcluster.WantError(t, err, "XX000"); e.Message != overreach.Message || !strings.Contains(e.Detail, test.unclaimed) {
				t.Errorf("%s\nsetting off %s\ngave %q with %q, want %q", sql, test.code, e.Message, e.Detail, test.unclaimed)
			}
			s.Run("ROLLBACK")
		}
	}
	s.Want("20|0", "SELECT count(*), sum(v) FROM t")

	found, err := cluster.Mistakes()
	if testcluster.Check(t, err); len(found) != len(shards) {
		t.Errorf("the logs tell of %q", found)
	}
	for _, n := range cluster.Nodes() { // or they would fail this test too
		testcluster.Check(t, os.Truncate(cluster.LogFile(n.Name), 0))
	}
}
