package differential

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

// TestGuardedStatements runs the generator's statements as a role with random rights, among policies, triggers and
// views of other owners. Some call writing functions, and some wait for a second session. Each write is followed
// by a comparison of all that it could have changed.
func TestGuardedStatements(t *testing.T) {
	onClusters(t, "g", *statements, func(p *pair, schema string) func(*generator, *tally) int {
		w := &world{pair: p, owner: schema + "_owner", author: schema + "_author", clerk: schema + "_clerk"}
		w.create(schema)
		return w.round
	})
}

// world is a schema with three roles. The owner has the tables, the author may have views, and the clerk runs the statements.
type world struct {
	*pair
	owner, author, clerk string
	// rival is the session that holds locks.
	rival *pair
	// undo removes the present rights, policies and triggers.
	undo []string
	// guards is the DDL that made them, for reports.
	guards string
	rounds int
}

var roundsAlike = flag.Int("alike", 3, "rounds of 100 statements that share their rights, policies and triggers; DDL is slow")

// code leaves its traces in trail, beside the key, and in ledger on shard 0.
const code = `
	CREATE FUNCTION mark(key bigint) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN INSERT INTO trail VALUES (key, ''mark''); RETURN key; END';
	CREATE FUNCTION post(n bigint) RETURNS bigint LANGUAGE sql AS 'INSERT INTO ledger VALUES (n) RETURNING n';
	CREATE FUNCTION stock() RETURNS numeric LANGUAGE sql STABLE AS 'SELECT sum(price) FROM items';
	CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
		IF TG_OP = 'DELETE' THEN INSERT INTO trail VALUES (OLD.k, OLD::text); ELSE INSERT INTO trail VALUES (NEW.k, TG_OP || NEW::text); END IF;
		RETURN NULL; END$$;
	CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.price := abs(NEW.price); RETURN NEW; END';
	CREATE FUNCTION veto() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
		IF OLD.k % 4 = 0 AND current_user LIKE '%clerk' THEN RETURN NULL; END IF;
		RETURN coalesce(NEW, OLD); END$$`

var triggers = map[string][]string{
	"AFTER INSERT OR UPDATE OR DELETE ON %s FOR EACH ROW EXECUTE FUNCTION audit()": {"customers", "orders", "visits"},
	"BEFORE INSERT OR UPDATE ON %s FOR EACH ROW EXECUTE FUNCTION tidy()":           {"orders", "shelves", "items"},
	"BEFORE UPDATE OR DELETE ON %s FOR EACH ROW EXECUTE FUNCTION veto()":           {"tags", "items", "memos"},
}

func (w *world) create(schema string) {
	roles := strings.Join([]string{w.owner, w.author, w.clerk}, ", ")
	w.both("DROP ROLE IF EXISTS " + roles)
	w.both(fmt.Sprintf("CREATE ROLE %s; CREATE ROLE %s ROLE %[1]s; CREATE ROLE %[3]s", w.owner, w.author, w.clerk))
	w.both(fmt.Sprintf("GRANT %[1]s TO CURRENT_USER; GRANT ALL ON SCHEMA %s TO %[1]s; SET ROLE %[3]s", roles, schema, w.owner))
	w.createSchema()
	w.both("CREATE TABLE trail (k bigint, what text); CREATE TABLE ledger (n bigint); CREATE TABLE probes (k int); GRANT ALL ON trail, ledger TO PUBLIC")
	w.must(w.sluice, "SELECT create_distributed_table('trail', 'k'), create_distributed_table('probes', 'k')")
	for _, row := range w.must(w.sluice, "SELECT min(g) FROM generate_series(1, 200) g GROUP BY sluice.shard_of(g)") {
		w.both("INSERT INTO probes VALUES (" + string(row[0]) + ")")
	}
	w.both(code)
	w.rival = w.another()
	w.rival.both("SET ROLE " + w.owner)
}

// furnish draws new rights, policies, triggers and owners of views.
func (w *world) furnish(g *generator) {
	undo := w.undo
	var ddl []string
	w.undo = nil
	add := func(do, undo string) { ddl, w.undo = append(ddl, do), append(w.undo, undo) }
	var all []string
	for _, t := range relations[2:] {
		all = append(all, t.name)
	}
	add("GRANT ALL ON "+strings.Join(all, ", ")+" TO "+w.clerk+", "+w.author, "REVOKE ALL ON "+strings.Join(all, ", ")+" FROM "+w.clerk)
	for range g.IntN(5) {
		t, right := pick(g, relations...), pick(g, "SELECT", "SELECT", "INSERT", "UPDATE", "UPDATE", "DELETE")
		ddl = append(ddl, fmt.Sprintf("REVOKE %s ON %s FROM %s", right, t.name, pick(g, w.clerk, w.clerk, w.clerk, w.author)))
		if right != "DELETE" && g.chance(60) {
			hidden := g.IntN(len(t.columns))
			shown := slices.Delete(slices.Clone(t.columns), hidden, hidden+1)
			ddl = append(ddl, fmt.Sprintf("GRANT %s (%s) ON %s TO %s", right, names(shown), t.name, w.clerk))
		}
	}
	for _, i := range g.Perm(len(tables))[:g.IntN(3)] {
		name := tables[i].name
		add("ALTER TABLE "+name+" ENABLE ROW LEVEL SECURITY", "ALTER TABLE "+name+" DISABLE ROW LEVEL SECURITY")
		add(fmt.Sprintf("CREATE POLICY wide ON %s USING (%s) WITH CHECK (true)", name, pick(g, "true", "k % 5 <> 1")), "DROP POLICY wide ON "+name)
		add(fmt.Sprintf("CREATE POLICY narrow ON %s AS RESTRICTIVE FOR %s USING (k %% 3 <> %d)", name, pick(g, "SELECT", "UPDATE", "DELETE"), g.IntN(3)),
			"DROP POLICY narrow ON "+name)
	}
	for i, definition := range slices.Sorted(maps.Keys(triggers)) {
		if name := pick(g, triggers[definition]...); g.chance(50) {
			add(fmt.Sprintf("CREATE TRIGGER t%d ", i)+fmt.Sprintf(definition, name), fmt.Sprintf("DROP TRIGGER t%d ON %s", i, name))
		}
	}
	for _, view := range []string{"sales", "totals"} {
		ddl = append(ddl, fmt.Sprintf("ALTER VIEW %s SET (security_barrier = %t, security_invoker = %t), OWNER TO %s", view, g.chance(30), g.chance(20), pick(g, w.owner, w.author)))
	}
	w.both(strings.Join(append(undo, ddl...), "; "))
	w.guards = strings.Join(ddl[1:], "; ")
}

func (w *world) round(g *generator, seen *tally) (n int) {
	if w.rounds%*roundsAlike == 0 {
		func() {
			seen.schema.Lock()
			defer seen.schema.Unlock()
			w.furnish(g)
		}()
	}
	// A wrapped write needs the right to read, so more of them fail. Only long runs have them.
	g.wraps = w.rounds >= 10
	w.rounds++
	w.reload(g.Rand)
	w.both("DELETE FROM trail; DELETE FROM ledger; SET ROLE " + w.clerk)
	defer w.both("SET ROLE " + w.owner)
	for sound := true; n < reloadEvery && sound; n++ {
		switch roll := g.IntN(100); {
		case roll < 3:
			sound = w.compareWait(g, seen)
		case roll < 13:
			sound = w.compare(g, seen, g.withEffects(), customers, items)
		default:
			s, writes := g.next()
			if writes == nil {
				sound = w.compare(g, seen, s)
			} else {
				sound = w.compare(g, seen, s, writes)
			}
		}
	}
	return n
}

// compare runs a statement that may write these tables. It reports whether the round can go on.
func (w *world) compare(g *generator, seen *tally, s statement, writes ...*table) bool {
	begin := pick(g, "", "", "", "", "", "", "BEGIN ISOLATION LEVEL REPEATABLE READ", "BEGIN ISOLATION LEVEL READ COMMITTED")
	run := func(conn *pgconn.PgConn, send func(statement) answer) answer {
		if begin != "" {
			w.must(conn, begin)
			defer w.must(conn, "COMMIT")
		}
		a := send(s)
		a.modifiers = nil // TestStatements compares them
		return a
	}
	got := run(w.sluice, func(s statement) answer { return w.run(w.sluice, s) })
	want := got
	if !got.refused() {
		want = run(w.plain, w.audited)
	}
	if got.err != nil && want.err != nil && !got.equals(want) && w.agreesRowByRow(s, got.err) {
		want = got
	}
	seen.count(s, got)
	small := true
	if got.equals(want) && writes != nil { // even after an error or refusal, which must have changed nothing
		got, want = w.run(w.rival.sluice, contents(writes)), w.run(w.rival.plain, contents(writes))
		small = len(want.rows) < 4*maxRows
		s.sql += "; then the contents"
	}
	if !got.equals(want) {
		seen.differ(w.report(begin, s, got, want))
	}
	return got.equals(want) && small
}

// agreesRowByRow judges a MERGE that fails on both servers with different errors, since SQL leaves the order of its source's
// rows open. Each row alone must give the same answer on both, and one of them Sluice's error.
func (w *world) agreesRowByRow(s statement, e *pgconn.PgError) (found bool) {
	before, after, isMerge := strings.Cut(s.sql, mergeSourceEnd)
	alone := func(conn *pgconn.PgConn) answer {
		w.must(conn, "BEGIN")
		defer w.must(conn, "ROLLBACK")
		return w.run(conn, s)
	}
	for row := 0; isMerge && row < maxRows; row++ {
		s.sql = fmt.Sprintf("%s%s ORDER BY c1 LIMIT 1 OFFSET %d%s", before, mergeSourceEnd, row, after)
		got, want := alone(w.sluice), alone(w.plain)
		if !got.equals(want) || got.err != nil && got.err.Code != want.err.Code {
			return false
		}
		found = found || want.err != nil && want.err.Code == e.Code && want.err.Message == e.Message
	}
	return found
}

func (w *world) report(begin string, s statement, got, want answer) string {
	return fmt.Sprintf("%s %v\nSluice:     %v\nPostgreSQL: %v\nafter %s", begin, s, got.without(want), want.without(got), w.guards)
}

// contents lists the rows of some tables, of those that their triggers and cascades write, and of each copy of a reference table.
func contents(written []*table) statement {
	sql := "SELECT 'trail' || t::text FROM trail t UNION ALL SELECT 'ledger' || t::text FROM ledger t"
	for _, t := range written {
		if t.placement == "reference" {
			sql += fmt.Sprintf(" UNION ALL SELECT '%s' || p.k || t::text FROM probes p, %[1]s t", t.name)
		} else {
			sql += fmt.Sprintf(" UNION ALL SELECT '%s' || t::text FROM %[1]s t", t.name)
		}
		if t == customers {
			sql += " UNION ALL SELECT 'visits' || t::text FROM visits t"
		}
	}
	return statement{sql: sql}
}

// without leaves out the rows that both have, if they differ, so that a report shows the difference.
func (a answer) without(b answer) answer {
	if a.equals(b) {
		return a
	}
	a.rows = slices.Clone(a.rows)
	for _, row := range b.rows {
		if i := slices.Index(a.rows, row); i >= 0 {
			a.rows = slices.Delete(a.rows, i, i+1)
		}
	}
	return a
}

// effects are statements in which PostgreSQL calls {f} for rows that no plan can change. {w} is a condition on customers, and {n} a small number.
var effects = []string{
	"SELECT {f}(k) FROM customers c {w}",
	"SELECT {f}(k) FROM customers c {w} ORDER BY k LIMIT {n}",
	"SELECT {f}(k) FROM customers c {w} ORDER BY k DESC LIMIT {n} OFFSET {n}",
	"SELECT {f}(k) FROM (SELECT k FROM customers c {w} ORDER BY k LIMIT {n}) first",
	"SELECT region, sum({f}(k)) FROM customers c {w} GROUP BY region",
	"SELECT sum({f}(k)), sum({f}(k)) FROM customers c {w}",
	"SELECT DISTINCT {f}(k) % 3 FROM customers c {w}",
	"SELECT {f}(c.k) FROM customers c JOIN orders o ON o.item = c.region {w}",
	"SELECT {f}(k) FROM customers c {w} UNION SELECT {f}(k) FROM visits",
	"SELECT coalesce(nullif({n}, 1), (SELECT count({f}(k)) FROM customers c {w}))",
	"SELECT CASE WHEN {n} > 1 THEN (SELECT max({f}(k)) FROM customers c {w}) END",
	"WITH called AS (SELECT {f}(k) AS n FROM customers c {w}) SELECT count(*) FROM called a JOIN called b USING (n)",
	"WITH unused AS (SELECT {f}(k) FROM customers c {w}) SELECT {n}",
	"UPDATE customers c SET region = {f}(k) % 9 {w}",
	"UPDATE customers c SET k = k + 0, region = {n} {w}",
	"DELETE FROM customers c {w} RETURNING {f}(k)",
	"INSERT INTO ledger SELECT {f}(k) FROM customers c {w}",
	"WITH gone AS (DELETE FROM customers c {w} RETURNING k) INSERT INTO trail SELECT k + {n}, 'gone' FROM gone",
	"WITH gone AS (DELETE FROM customers c {w} RETURNING k) SELECT (SELECT count(*) FROM gone), count(*) FROM visits",
	"WITH dearer AS (UPDATE items SET price = price + {n} RETURNING id) SELECT id, stock() FROM dearer",
	"WITH dearer AS (UPDATE items SET price = {n}) UPDATE customers c SET balance = (SELECT max(price) FROM items) {w}",
	"UPDATE items SET price = (random() * 0)::int + {n} WHERE id > {n}",
	"DELETE FROM items WHERE id = {n} AND random() < 2",
}

func (g *generator) withEffects() statement {
	g.statement, g.budget, g.scans = statement{extended: g.chance(50)}, g.IntN(3), 0
	var s scope
	for _, c := range customers.columns {
		s = append(s, column{"c." + c.name, c.kind})
	}
	sql := pick(g, effects...)
	if before, after, ok := strings.Cut(sql, "{w}"); ok { // where may add parameters
		sql = before + g.where(s) + after
	}
	g.sql = g.fill(strings.ReplaceAll(sql, "{f}", pick(g, "mark", "post")))
	return g.statement
}

// fill puts a small number in place of each {n}.
func (g *generator) fill(sql string) string {
	for strings.Contains(sql, "{n}") {
		sql = strings.Replace(sql, "{n}", fmt.Sprint(g.IntN(6)), 1)
	}
	return sql
}
