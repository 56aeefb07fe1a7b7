package twins_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

var (
	firstDraw = flag.Uint64("first-draw", 1, "the seed of the first table with drawn indexes")
	draws     = flag.Uint64("draws", 3, "how many such tables move")
)

// What these functions mean depends on the search path: the first two compare as citext only with its schema in it.
const indexedSchema = `CREATE SCHEMA ext; CREATE EXTENSION citext SCHEMA ext; CREATE EXTENSION pg_trgm SCHEMA ext; SET search_path = public, ext;
	CREATE TYPE mood AS ENUM ('sad', 'glad');
	CREATE FUNCTION is_open(s citext) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RETURN s = 'open'; END$$;
	CREATE FUNCTION is_done(s citext) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RETURN NOT is_open(s); END$$;
	CREATE FUNCTION fold(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower($1)'`

const indexedRows = `INSERT INTO %s (id, a, b, state, status, name, mood, tags, data)
	SELECT g, g %% 11, nullif(g %% 7, 0), (ARRAY['new', 'paid', 'void'])[1 + g %% 3], (ARRAY['Open', 'open', 'DONE', NULL])[1 + g %% 4], 'Name' || g,
		(enum_range(NULL::mood))[1 + g %% 2], ARRAY['t' || g %% 5], jsonb_build_object('n', g %% 9) FROM generate_series(%d, %d) g`

// indexPart is what an index can have for a column, with a condition that it serves. A % stands for the table.
type indexPart struct{ method, part, lookup string }

var indexParts = []indexPart{
	{"btree", "a DESC NULLS LAST", "a = 3"}, {"btree", "b", "b IS NULL"}, {"btree", "mood", "mood = 'glad'"}, {"btree", "status", "status = 'OPEN'"},
	{"btree", `name COLLATE "C"`, `name COLLATE "C" > 'Name7'`}, {"btree", "name text_pattern_ops", "name LIKE 'Name1%%'"},
	{"btree", "lower(name)", "lower(name) = 'name77'"}, {"btree", "fold(name)", "fold(name) < 'name2'"}, {"btree", "((data ->> 'n')::int)", "(data ->> 'n')::int = 4"},
	{"btree", "(CASE status WHEN 'open' THEN 0 ELSE 1 END)", "CASE status WHEN 'open' THEN 0 ELSE 1 END = 0"},
	{"btree", "nullif(status, 'done')", "nullif(status, 'done') IS NULL"}, {"btree", "(status IS DISTINCT FROM 'open')", "(status IS DISTINCT FROM 'open') = false"},
	{"btree", "is_done(status)", "is_done(status) = false"}, {"btree", "label(%)", "label(%) = 'Name5/5'"},
	{"hash", "status", "status = 'done'"}, {"hash", "(a + b)", "a + b = 7"}, {"gin", "tags", "tags @> '{t1}'"}, {"gin", "data jsonb_path_ops", `data @> '{"n": 2}'`},
	{"gin", "name gin_trgm_ops", "name LIKE '%%me12%%'"}, {"gist", "name gist_trgm_ops (siglen = 32)", "name LIKE '%%me12%%'"},
	{"gist", "int4range(a, a + 3)", "int4range(a, a + 3) @> 5"}, {"spgist", "name", "name = 'Name9'"}, {"brin", "a", "a = 2"},
}

var predicates = []string{
	"true", "true", "true", "state IN ('new', 'paid')", "state NOT IN ('void', 'x')", "a BETWEEN 1 AND 9 AND id > 2", "status IS DISTINCT FROM 'done'", "is_open(status)",
	"(status, a) <= ('open', 5)",
}

// drawIndexes gives a table indexes, and returns a condition that each serves, by its name.
func (s scene) drawIndexes(table string, random *rand.Rand) map[string]string {
	lookups := map[string]string{}
	named := strings.NewReplacer("%%", "%", "%", table)
	for i, n := range random.Perm(len(indexParts))[:12] {
		p, predicate, name := indexParts[n], predicates[random.IntN(len(predicates))], fmt.Sprint(table, "_", i)
		unique, more := "", ""
		if p.method == "btree" {
			more = []string{")", ", id)", ") INCLUDE (name)", ") WITH (fillfactor = 50)"}[random.IntN(4)]
		}
		// A global key takes neither a whole row nor an operator that is not printed.
		if more == ", id)" && !strings.ContainsAny(p.part, "%'") && (!strings.Contains(predicate, "status") || predicate == "is_open(status)") {
			unique = "UNIQUE"
		}
		s.Run("CREATE %s INDEX %s ON %s USING %s (%s%s WHERE %s", unique, name, table, p.method, named.Replace(p.part), cmp.Or(more, ")"), predicate)
		lookups[name] = named.Replace(p.lookup) + " AND " + predicate
	}
	return lookups
}

// compareLookups has each shard answer each condition by its index, with all others set aside, and by a scan.
func (s scene) compareLookups(table string, lookups map[string]string) (found int) {
	s.T.Helper()
	s.onShards(func(number int, shard testcluster.Session) {
		for index, condition := range lookups {
			query := fmt.Sprintf("SELECT id FROM %s WHERE %s", table, condition)
			shard.Run(`BEGIN; SET LOCAL search_path = public, ext; SET LOCAL enable_seqscan = off; SET LOCAL jit = off;
				UPDATE pg_index SET indisvalid = false WHERE indrelid = '%s'::regclass AND indexrelid <> '%s'::regclass`, table, index)
			if plan := strings.Join(s.rows(shard, "EXPLAIN "+query), "\n"); !strings.Contains(plan, index) {
				s.T.Fatalf("%s does not use %s:\n%s", query, index, plan)
			}
			indexed := s.rows(shard, query)
			shard.Run("SET LOCAL enable_seqscan = on; SET LOCAL enable_indexscan = off; SET LOCAL enable_bitmapscan = off")
			if scanned := s.rows(shard, query); !slices.Equal(indexed, scanned) {
				s.T.Fatalf("on shard %d, %s gives %d rows by %s, and %d by a scan", number, query, len(indexed), shard.Run("SELECT pg_get_indexdef('%s'::regclass)", index), len(scanned))
			}
			found += len(indexed)
			shard.Run("ROLLBACK")
		}
	})
	return found
}

func TestDrawnIndexesFindWhatScansDo(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	s.addGates()
	s.Run(indexedSchema)
	writer := s.cluster.Session(t, 0)
	writer.Run("SET search_path = public, ext")
	for n := *firstDraw; n < *firstDraw+*draws; n++ {
		t.Logf("seed %d", n)
		random, table := rand.New(rand.NewPCG(n, 0)), fmt.Sprint("t", n)
		s.Run(`CREATE TABLE %s (id int NOT NULL, gone text, a int, b int, state varchar(9), status citext, name text, mood mood, tags text[], data jsonb);
			ALTER TABLE %[1]s DROP gone; CREATE FUNCTION label(r %[1]s) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RETURN r.name || '/' || r.a; END$$`, table)
		lookups := s.drawIndexes(table, random)
		s.Run(indexedRows, table, 1, 200)
		for round, call := range []string{"create_distributed_table_concurrently('%s', 'a')", "alter_distributed_table('%s', 'name')", "undistribute_table('%s')"} {
			if call = fmt.Sprintf(call, table); round > 0 && random.IntN(3) == 0 {
				s.Run("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT %s; COMMIT", call)
			} else {
				open, wait := s.startHeld(following, call)
				writer.Run(indexedRows, table, 201+20*round, 220+20*round)
				writer.Run("UPDATE %s SET status = 'oPEN', b = b + 1 WHERE id %% 9 = %d; DELETE FROM %[1]s WHERE id %% 31 = %[2]d", table, round)
				open()
				_, err := wait()
				testcluster.Check(t, err)
			}
			if s.compareLookups(table, lookups) == 0 {
				t.Fatal("no lookup has found a row")
			}
		}
	}
}

func TestAKeysFunctionRunsUnderItsWritersPath(t *testing.T) {
	s := newScene(t, small)
	s.Run(indexedSchema)
	const rows, index = "INSERT INTO %s SELECT g, 'user' || g, 'OPEN' FROM generate_series(1, 12) g", "CREATE UNIQUE INDEX %s ON %s (lower(login)) WHERE %s(status)"
	s.Run(`CREATE FUNCTION inlined(s citext) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$SELECT s = 'open'$$`)
	// The key's own expression must still mean what it was made with.
	const trap = `CREATE FUNCTION concat(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RAISE 'an overload was called'; END$$`
	s.Run(trap)
	orders := [][]string{
		{"index", "rows", "SELECT create_distributed_table('%s', 'id')"}, {"index", "rows", "SELECT create_distributed_table_concurrently('%s', 'id')"},
	}
	if s.Int("SHOW server_version_num") < 170000 { // PostgreSQL itself has built under another path since
		orders = append(orders, []string{"SELECT create_distributed_table('%s', 'id')", "rows", "index"}, []string{"SELECT create_distributed_table('%s', 'id')", "rows", "concurrently"})
	}
	for i, order := range orders {
		for _, function := range []string{"is_open", "inlined"} {
			table := fmt.Sprint(function, i)
			s.Run("CREATE TABLE %s (id int PRIMARY KEY, login text, status citext)", table)
			for _, step := range order {
				switch step {
				case "index", "concurrently":
					s.Run(index, strings.TrimPrefix(step, "index"), table, function)
				case "rows":
					s.Run(rows, table)
				default:
					s.Run(step, table)
				}
			}
			for n := 1; n <= 12; n++ {
				s.Fails("23505", fmt.Sprintf("INSERT INTO %s VALUES (%d, 'User%d', 'Open')", table, 100+n, n))
			}
		}
	}
}

func TestPrintedCodeKeepsItsOperators(t *testing.T) {
	s := newScene(t, small)
	const isOpen = "CASE 'OPEN'::citext WHEN 'open' THEN 1 ELSE 0 END + (random() * 0)::int"
	s.Run("ALTER DATABASE sluice SET search_path = public, ext")
	s.RunEach(indexedSchema, "CREATE TABLE t (id int, login text, status citext); CREATE UNIQUE INDEX ON t (login) WHERE is_open(status)",
		"CREATE TABLE keyed (k int DEFAULT "+isOpen+"); CREATE TABLE copied (k int DEFAULT "+isOpen+")",
		"SELECT create_distributed_table('t', 'id'), create_distributed_table('keyed', 'k'), create_reference_table('copied')",
		"INSERT INTO t SELECT g, 'user' || g, 'OPEN' FROM generate_series(1, 12) g",
		"CREATE FUNCTION opened() RETURNS bigint LANGUAGE sql RETURN (SELECT sum(CASE status WHEN 'open' THEN 1 ELSE 0 END) FROM t)",
		"CREATE FUNCTION spelled() RETURNS bigint LANGUAGE sql RETURN (SELECT count(nullif(id, 0)) FROM t WHERE status = 'open')")
	s.Want("UPDATE 12", "UPDATE t SET id = id + 1000")
	s.Want("12|12", "DELETE FROM t; INSERT INTO t SELECT g, 'user' || g, 'OPEN' FROM generate_series(1, 12) g; SELECT opened(), spelled()")
	inserts := []string{"INSERT INTO keyed DEFAULT VALUES RETURNING k", "INSERT INTO copied DEFAULT VALUES RETURNING k"}
	for _, insert := range inserts {
		s.Want("1", "%s", insert)
	}
	s.Run("SET search_path = public")
	s.Fails("0A000", append(inserts, "SELECT opened()")...)
	s.Want("12", "SELECT spelled()")
}

func TestATableMovesAfterACancelledReindex(t *testing.T) {
	s := newScene(t, small)
	s.RunEach("CREATE TABLE t (a int PRIMARY KEY, b int, body text)", "SELECT create_distributed_table('t', 'a')", "INSERT INTO t SELECT g, -g, 'x' FROM generate_series(1, 30) g")
	writer := s.cluster.Session(t, 0)
	writer.Run("BEGIN; UPDATE t SET body = body")
	s.Run("SET lock_timeout = '200ms'")
	s.Fails("55P03", "REINDEX TABLE CONCURRENTLY t")
	s.Run("RESET lock_timeout")
	writer.Run("ROLLBACK")
	left := 0
	s.onShards(func(_ int, shard testcluster.Session) {
		left += shard.Int("SELECT count(*) FROM pg_index JOIN pg_class t ON reltoastrelid = indrelid WHERE relname = 't' AND NOT indisvalid")
	})
	if left == 0 {
		t.Fatal("the REINDEX has left nothing")
	}
	s.Run("SELECT alter_distributed_table('t', 'b')")
	s.Want("30|7", "SELECT count(*), (SELECT a FROM t WHERE b = -7) FROM t")
}

func TestAnIndexMayUseASchemaThatItsOwnerMayNot(t *testing.T) {
	s := newScene(t, small)
	s.RunEach(`CREATE SCHEMA ext; CREATE EXTENSION pg_trgm SCHEMA ext; CREATE ROLE keeper; GRANT keeper TO sluice; GRANT CREATE ON SCHEMA public TO keeper`,
		`CREATE TABLE t (a int, name text); CREATE INDEX ON t USING gin (name ext.gin_trgm_ops); INSERT INTO t SELECT g, 'name' || g FROM generate_series(1, 30) g;
		ALTER TABLE t OWNER TO keeper`)
	s.place("t", "a", "SELECT create_distributed_table_concurrently('t', 'a')")
}
