// Package incremental_test runs drawn DDL, and checks after each statement that the catalog is what a search of everything gives.
package incremental_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/confine"
	"github.com/sluicedb/sluice/test/testcluster"
)

var (
	seed   = flag.Uint64("seed", 0, "for TestDrawnDDL")
	length = flag.Int("statements", 40, "for TestDrawnDDL")
)

func TestDrawnDDL(t *testing.T) { run(t, *seed, *length) }

//test:search
func TestTenThousandDrawnDDLStatements(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) { run(t, seed+1, 500) })
	}
}

// scene has a client, and the superuser on each shard.
type scene struct {
	*testing.T
	client testcluster.Session
	shards []testcluster.Session
	// followed has been through every change, and whole has been read at once. Lagging follows only now and then, on the last shard.
	followed, whole, lagging *catalog.Catalog
}

func newScene(t *testing.T) *scene {
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	s := &scene{T: t, client: cluster.Session(t, 0)}
	for shard := range 2 {
		s.shards = append(s.shards, testcluster.Dial(t, cluster.SocketDSN(cluster.Primary(t, shard))))
		s.shards[shard].Run("SET search_path = pg_catalog; SET jit = off; SET plan_cache_mode = force_generic_plan")
	}
	s.client.Run("CREATE SCHEMA north; GRANT ALL ON SCHEMA north, public TO PUBLIC")
	s.whole = s.read(empty(), 0, false)
	s.followed, s.lagging = s.whole, s.whole
	return s
}

func empty() *catalog.Catalog { return catalog.New(0, 0, catalog.Contents{Prover: confine.Prover{}}) }

func (s *scene) read(from *catalog.Catalog, shard int, private bool) *catalog.Catalog {
	next, err := from.Apply([]byte(s.shards[shard].Run("SELECT sluice.changes(%d)", from.Revision())), private)
	testcluster.Check(s, err)
	return next
}

// run goes on until so many statements have changed the schema.
func run(t *testing.T, seed uint64, statements int) {
	s := newScene(t)
	random := rand.New(rand.NewPCG(seed, 0))
	succeeded := map[int]bool{}
	var history []string
	defer func() {
		if t.Failed() {
			t.Logf("seed %d, after:\n%s", seed, strings.Join(history[max(0, len(history)-12):], ";\n"))
		}
	}()
	for done := 0; done < statements; {
		transaction, used := generator{random, s.whole}.transaction()
		inBlock := false
		for i, statement := range transaction {
			history = append(history, statement)
			if inBlock = (inBlock || statement == "BEGIN") && statement != "COMMIT"; !s.try(statement) {
				history[len(history)-1] = "-- failed: " + statement
				break
			}
			if !inBlock {
				done++
				s.check(done%16 == 0)
			}
			for _, template := range used {
				succeeded[template] = succeeded[template] || i == len(transaction)-1
			}
		}
	}
	if idle := slices.DeleteFunc(slices.Clone(templates), func(text string) bool { return succeeded[slices.Index(templates, text)] }); statements >= 500 && len(idle) > len(templates)/5 {
		t.Errorf("too many kinds of statement never succeeded:\n%s", strings.Join(idle, "\n"))
	}
}

// try reports whether a statement succeeded. Many do not suit the schema, but none may meet an internal error.
func (s *scene) try(statement string) bool {
	_, _, err := s.client.Rows(statement)
	if code := testcluster.SQLState(err); err != nil && (code == "" || strings.HasPrefix(code, "XX")) {
		s.Fatalf("%s: %v", statement, err)
	} else if err != nil {
		s.client.Run("ROLLBACK")
	}
	return err == nil
}

func (s *scene) check(catchUp bool) {
	const digestSQL = "SELECT version, (SELECT md5(string_agg(key || description::text, ' ' ORDER BY key)) FROM sluice.objects) FROM sluice.schema_version"
	s.shards[1].Await(s.shards[0].Run(digestSQL), digestSQL)
	for shard := range s.shards {
		if missed := s.searchAll(shard); missed != "" {
			s.Fatalf("shard %d has missed: %s", shard, missed)
		}
	}
	before, wholeBefore := s.followed, s.whole
	s.whole = s.read(empty(), 0, false)
	if s.whole.StaleBody != nil {
		s.Fatalf("function %s has a stale body", s.whole.StaleBody.Name)
	}
	if s.whole.Revision()%2 == 0 {
		s.read(before, 0, true) // as the gateway that ran it has
	}
	s.followed = s.read(before, 0, false)
	s.wantSame("the new catalog", s.followed, s.whole)
	s.wantSame("the catalog before", before, wholeBefore)
	if catchUp {
		s.lagging = s.read(s.lagging, 1, false)
		s.wantSame("the lagging catalog", s.lagging, s.whole)
	}
}

func (s *scene) wantSame(what string, got, want *catalog.Catalog) {
	if where := difference(got, want); where != "" {
		s.Fatalf("%s%s", what, where)
	}
}

// searchSQL has a shard reconcile and describe all objects, and fails with what that has changed.
const searchSQL = `DO $$
DECLARE
	counts bigint[] := pg_sluice.write_counts();
	stored jsonb := (SELECT jsonb_object_agg(key, description) FROM sluice.objects);
	triggers text[] := ARRAY(SELECT concat(tgrelid::regclass, ' ', tgname) FROM pg_trigger);
BEGIN
	PERFORM pg_sluice.reconcile(pg_sluice.everything(), pg_sluice.catalogs());
	PERFORM pg_sluice.describe('anew', pg_sluice.everything(), pg_sluice.catalogs(), '{}') WHERE sluice.own_shard() = 0;
	RAISE USING ERRCODE = 'SL000', MESSAGE = concat(nullif(pg_sluice.grown(counts, pg_sluice.write_counts()), '{}'),
		(SELECT string_agg(concat(' ', 'dropped ' || old, 'made ' || new), '') FROM unnest(triggers) old
			FULL JOIN (SELECT concat(tgrelid::regclass, ' ', tgname) FROM pg_trigger) AS now (new) ON old = new WHERE old IS NULL OR new IS NULL),
		(SELECT string_agg(format(E'\n%s was\n%s\nand is\n%s', key, value, description), '') FROM jsonb_each(stored) FULL JOIN sluice.objects USING (key)
			WHERE value IS DISTINCT FROM description));
END $$`

func (s *scene) searchAll(shard int) (missed string) {
	_, _, err := s.shards[shard].Rows(searchSQL)
	return testcluster.WantError(s, err, "SL000").Message
}

func TestTheSearchFindsWhatWasMissed(t *testing.T) {
	s := newScene(t)
	s.client.RunEach("CREATE TABLE t (k int, a int)", "SELECT create_distributed_table('t', 'k')")
	s.check(true)
	s.shards[0].Run("UPDATE pg_attribute SET attnotnull = true WHERE attrelid = 'public.t'::regclass AND attname = 'a'")
	s.shards[1].Run("SELECT pg_sluice.drop_trigger(oid) FROM pg_trigger WHERE tgrelid = 'public.t'::regclass")
	for shard, want := range []string{`"NotNull": true`, "pg_trigger"} {
		if missed := s.searchAll(shard); !strings.Contains(missed, want) {
			t.Errorf("shard %d: found %q, want %q", shard, missed, want)
		}
	}
	if other := s.read(empty(), 0, true); difference(other, s.whole) == "" {
		t.Error("a private catalog passes for a committed one")
	}
}

func TestAGatewayFarBehindLearnsOfDrops(t *testing.T) {
	s := newScene(t)
	s.client.RunEach("CREATE TABLE early (k int)", "CREATE TABLE late (k int)", "CREATE TABLE kept (k int)")
	s.check(true)
	s.client.Run("DROP TABLE early")
	s.check(false)
	for _, shard := range s.shards {
		shard.Run("UPDATE sluice.schema_version SET version = version + 2000")
	}
	s.client.Run("DROP TABLE late")
	s.check(true)
	for _, shard := range s.shards {
		shard.Want("3", "SELECT count(*) FROM sluice.dropped_objects") // the table, its row type, and the array of that
	}
	if got := len(s.lagging.Relations()); got != 1 {
		t.Errorf("%d relations are left", got)
	}
}

func TestADefaultOutlivesATableInItsArrayOfNames(t *testing.T) {
	s := newScene(t)
	s.client.RunEach("CREATE TABLE gone (k int)", "CREATE TABLE t (k int, a int DEFAULT cardinality('{gone}'::regclass[]))",
		"SELECT create_distributed_table('t', 'a')", "DROP TABLE gone")
	s.check(true)
	s.client.Want("1", "INSERT INTO t (k) VALUES (1) RETURNING a")
}

func TestATriggerThatCallsGoesWithItsFunction(t *testing.T) {
	s := newScene(t)
	s.client.RunEach("CREATE TABLE t (k int); CREATE TABLE log (k int)", "SELECT create_distributed_table('t', 'k')",
		"CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (NEW.k); RETURN NEW; END'",
		"CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION f()")
	s.check(true)
	s.client.Run("DROP FUNCTION f CASCADE")
	s.check(true)
}
