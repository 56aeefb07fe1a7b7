package profiles_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

var (
	seed  = flag.Uint64("seed", 1, "the seed of TestSessionsGetTheirOwnAnswers")
	steps = flag.Int("steps", 1000, "how many steps it takes")
)

// Each function leaves, or reads, one kind of thing that a backend keeps.
const market = `
CREATE ROLE ada LOGIN PASSWORD 'ada'; CREATE ROLE ben LOGIN PASSWORD 'ben'; CREATE ROLE clerk ROLE ada, ben;
ALTER ROLE ben SET timezone = 'America/Halifax';
CREATE SCHEMA east; CREATE TABLE east.prices (price int); INSERT INTO east.prices VALUES (7);
CREATE SCHEMA west; CREATE TABLE west.prices (price numeric); INSERT INTO west.prices VALUES (1.75);
CREATE SCHEMA clerk; CREATE TABLE clerk.prices (price text); INSERT INTO clerk.prices VALUES ('0.5');
CREATE TABLE goods (id int PRIMARY KEY, seller text, shop text, label text);
SELECT create_distributed_table('goods', 'id');
INSERT INTO goods SELECT n, (ARRAY['ada', 'ben', 'clerk'])[1 + n % 3], 'shop' || n % 4 FROM generate_series(1, 48) n;
CREATE FUNCTION my_shop() RETURNS text LANGUAGE sql IMMUTABLE RETURN current_setting('market.shop', true);
CREATE POLICY visible ON goods USING (seller = current_user OR shop = my_shop());
ALTER TABLE goods ENABLE ROW LEVEL SECURITY;
CREATE FUNCTION label() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
	NEW.label := concat(current_user, ' ', current_setting('market.shop', true), ' ', '03/04/2031 10:00'::text::timestamptz AT TIME ZONE 'UTC');
	RETURN NEW;
END $$;
CREATE TRIGGER label BEFORE UPDATE ON goods FOR EACH ROW EXECUTE FUNCTION label();
SET check_function_bodies = off;
CREATE FUNCTION price() RETURNS text LANGUAGE plpgsql AS $$
	DECLARE p PRICE_TYPE; BEGIN SELECT price INTO p FROM prices; RETURN p || ' ' || pg_typeof(p); END $$;
CREATE FUNCTION due() RETURNS float8 LANGUAGE plpgsql AS $$ BEGIN RETURN extract(epoch FROM timestamptz '05/06/2031 12:00'); END $$;
CREATE FUNCTION mark(v text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN set_config('market.mark', v, false); END $$;
CREATE FUNCTION visit(shop text) RETURNS text LANGUAGE sql RETURN set_config('market.shop', shop, true);
CREATE FUNCTION stumble() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('market.stumbled', 'yes', true); RAISE 'oops'; END $$;
GRANT USAGE ON SCHEMA east, west, clerk TO PUBLIC;
GRANT ALL ON ALL TABLES IN SCHEMA east, west, clerk TO PUBLIC; GRANT ALL ON goods TO PUBLIC`

var (
	// On PostgreSQL, price and due keep the meaning that these gave them at their first call in a session.
	meaningChanges = []string{
		"search_path = east", "search_path = west", `search_path = "$user", west`, "ROLE clerk", "ROLE NONE",
		"timezone = 'Asia/Kathmandu'", "timezone = DEFAULT", "datestyle = 'ISO, DMY'", "datestyle = 'ISO, MDY'",
	}
	otherChanges = []string{
		"market.shop = shop0", "market.shop = shop1", "market.shop = shop2", "market.shop = DEFAULT", "market.extra = 1",
		"application_name = till", "work_mem = '2MB'", "lock_timeout = '1min'",
	}
	compilingQueries = []string{"SELECT public.price()", "SELECT public.due()"}
	queries          = []string{
		"SELECT count(*), min(shop), max(shop) FROM public.goods",
		"SELECT count(*) FROM public.goods WHERE id = #",
		"UPDATE public.goods SET label = '' WHERE id = # RETURNING label",
		"SELECT price FROM prices",
		"SELECT current_user, session_user, timestamptz '01/02/2031 08:00'",
		"SELECT current_setting('market.mark', true) IS NULL, current_setting('market.extra', true) IS NULL",
		"SELECT current_setting('market.stumbled', true) IS NULL",
		"SELECT current_setting('market.mark', true), current_setting('application_name'), current_setting('lock_timeout')",
		"SELECT public.mark('#')",
		"SELECT public.visit('shop' || # % 4)",
	}
)

// twin is a session on the cluster, with its counterpart on a PostgreSQL connection of its own.
type twin struct {
	shared, alone testcluster.Session
	// compiled says that the session has run one of compilingQueries.
	compiled bool
	log      []string
}

func (w *twin) run(sql string) {
	w.log = append(w.log, sql)
	answer := func(s testcluster.Session) string {
		rows, err := s.Try(sql)
		if err != nil {
			s.Run("ROLLBACK")
			return testcluster.SQLState(err)
		}
		return rows
	}
	if got, want := answer(w.shared), answer(w.alone); got != want {
		w.shared.T.Fatalf("seed %d, in the session\n%s\n got %q\nwant %q", *seed, strings.Join(w.log, ";\n"), got, want)
	}
}

// statement draws a query or a change of settings.
func (w *twin) statement(r *rand.Rand, set string) string {
	pick := func(from []string) string { return from[r.IntN(len(from))] }
	switch n := r.IntN(10); {
	case n < 2 && !w.compiled:
		return set + pick(meaningChanges)
	case n < 4:
		return set + pick(otherChanges)
	case n < 6:
		w.compiled = true
		return pick(compilingQueries)
	}
	return strings.ReplaceAll(pick(queries), "#", fmt.Sprint(1+r.IntN(48)))
}

// transaction draws several statements for one message, with local settings and perhaps a savepoint.
func (w *twin) transaction(r *rand.Rand) string {
	var statements []string
	for range 2 + r.IntN(4) {
		statements = append(statements, w.statement(r, "SET LOCAL "))
	}
	if !w.compiled && r.IntN(2) == 0 {
		statements = slices.Insert(statements, len(statements)-1, "ROLLBACK TO s")
		statements = slices.Insert(statements, r.IntN(len(statements)-1), "SAVEPOINT s")
	}
	return "BEGIN; " + strings.Join(statements, "; ") + []string{"; COMMIT", "; ROLLBACK"}[r.IntN(2)]
}

// Backends are shared more freely if no function declares a variable by a name that depends on the search path.
//
//test:search
func TestSessionsGetTheirOwnAnswers(t *testing.T) {
	for name, declaration := range map[string]string{"by path": "prices.price%TYPE", "portable": "numeric"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			compareSessions(t, strings.Replace(market, "PRICE_TYPE", declaration, 1))
		})
	}
}

func compareSessions(t *testing.T, schema string) {
	c, plain := testcluster.Start(t, crowded), plainpg.Start(t)
	testcluster.Dial(t, plain).RunEach("CREATE FUNCTION create_distributed_table(text, text) RETURNS int RETURN 0", schema)
	c.Session(t, 0).Run(schema)

	r := rand.New(rand.NewPCG(*seed, 0))
	connect := func() *twin {
		role := []string{"ada", "ben"}[r.IntN(2)]
		w := &twin{shared: testcluster.Dial(t, dsnOf(t, c, r.IntN(2), role)), alone: testcluster.Dial(t, plain+" user="+role), log: []string{"-- " + role}}
		w.run("SET " + meaningChanges[r.IntN(3)])
		return w
	}
	twins := []*twin{connect(), connect(), connect(), connect(), connect()}
	for range *steps {
		i := r.IntN(len(twins))
		w := twins[i]
		leaves := r.IntN(12) == 0
		switch n := r.IntN(40); {
		case n == 0: // This defines a setting of which the gateway never hears. No later session may find it.
			w.run("SELECT public.stumble()")
			leaves = true
		case n < 10:
			was := w.compiled
			w.run(w.transaction(r))
			// If it compiled under a local setting, it would go on with stale types on PostgreSQL.
			leaves = leaves || w.compiled && !was
		default:
			w.run(w.statement(r, "SET "))
		}
		if leaves {
			testcluster.Check(t, errors.Join(w.shared.Close(t.Context()), w.alone.Close(t.Context())))
			twins[i] = connect()
		}
	}
}
