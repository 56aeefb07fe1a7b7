package differential

import (
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// A web is a few tables whose foreign keys form chains and diamonds, with any actions, ages and placements.
// Row n of a table refers only to rows n of others, so that no answer depends on the order of the rows.

const webTables, webRows = 5, 8

var webSteps = flag.Int("web-steps", 40, "writes to each web; making one takes as long as a few hundred")

type web struct {
	*generator
	// shardKeys is "" for a plain table.
	shardKeys [webTables]string
	// tangled adds triggers that log each change, MERGE, and statements of several writes.
	tangled bool
	// counted adds triggers that log each statement.
	counted bool
	// restless adds moves, and other DDL than that of foreign keys.
	restless bool
}

func TestWebsOfKeys(t *testing.T)   { onClusters(t, "w", *statements/2, webs(web{})) }
func TestWebsOfWrites(t *testing.T) { onClusters(t, "x", *statements/2, webs(web{tangled: true})) }

//test:search
func TestWebsOfStatementTriggers(t *testing.T) {
	onClusters(t, "y", *statements/2, webs(web{tangled: true, counted: true}))
}

//test:search
func TestWebsThatMove(t *testing.T) {
	onClusters(t, "z", *statements/2, webs(web{tangled: true, restless: true}))
}

func webs(kind web) workload {
	return func(p *pair, _ string) func(*generator, *tally) int {
		p.both(`CREATE TABLE marks (k int, id int PRIMARY KEY);
			CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
				BEGIN INSERT INTO marks VALUES (NEW.id, NEW.id % 3); EXCEPTION WHEN unique_violation THEN NULL; END; RETURN NEW; END $$;
			CREATE TABLE trail (k int, id int, op int);
			CREATE FUNCTION trace() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
				INSERT INTO trail VALUES (ascii(right(tg_table_name, 1)), coalesce(NEW.id, OLD.id), ascii(tg_op)); RETURN coalesce(NEW, OLD); END $$;
			CREATE FUNCTION count_up() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE ids int := 0; BEGIN
				IF tg_nargs > 0 THEN SELECT coalesce(sum(id), 0) INTO ids FROM written; END IF;
				INSERT INTO trail VALUES (-ascii(right(tg_table_name, 1)), ids, ascii(tg_op) + ascii(tg_when)); RETURN NULL; END $$`)
		p.must(p.sluice, "SELECT create_distributed_table('marks', 'k'), create_distributed_table('trail', 'k')")
		return func(g *generator, seen *tally) int {
			seen.schema.Lock()
			defer seen.schema.Unlock()
			w := kind
			w.generator = g
			return p.weave(&w, seen)
		}
	}
}

func (p *pair) weave(w *web, seen *tally) (n int) {
	var history, contents []string
	both := func(sql string) { p.both(sql); history = append(history, sql) }
	for i := range webTables {
		both(fmt.Sprintf("CREATE TABLE t%d (id int PRIMARY KEY, k int, u int UNIQUE, r0 int, r1 int, r2 int)", i))
		if w.shardKeys[i] = pick(w.generator, "k", "k", "id", "id", "r0", "r0", ""); w.shardKeys[i] != "" {
			history = append(history, fmt.Sprintf("SELECT create_distributed_table('t%d', '%s')", i, w.shardKeys[i]))
			p.must(p.sluice, history[len(history)-1])
		}
		contents = append(contents, fmt.Sprintf("SELECT %d, * FROM t%[1]d", i))
	}
	defer p.both("DROP TABLE t0, t1, t2, t3, t4; DELETE FROM marks; DELETE FROM trail")
	for _, slot := range w.Perm(3 * (webTables - 1))[:8] {
		both(w.foreignKey(1+slot/3, slot%3))
	}
	both(fmt.Sprintf("CREATE TRIGGER mark %s INSERT ON t%d FOR EACH ROW EXECUTE FUNCTION mark()", pick(w.generator, "BEFORE", "AFTER"), w.IntN(webTables)))
	for i := 0; i < webTables && w.tangled; i++ {
		if w.chance(30) {
			both(fmt.Sprintf("CREATE TRIGGER trace %s ON t%d FOR EACH ROW EXECUTE FUNCTION trace()", pick(w.generator, "AFTER INSERT OR UPDATE OR DELETE", "AFTER DELETE", "BEFORE DELETE"), i))
		}
	}
	for i := 0; i < webTables && w.counted; i++ {
		when := pick(w.generator, "AFTER INSERT OR UPDATE OR DELETE ON t%d EXECUTE FUNCTION count_up()", "BEFORE INSERT OR UPDATE OR DELETE ON t%d EXECUTE FUNCTION count_up()",
			"AFTER INSERT ON t%d REFERENCING NEW TABLE written EXECUTE FUNCTION count_up(rows)", "AFTER DELETE ON t%d REFERENCING OLD TABLE written EXECUTE FUNCTION count_up(rows)")
		// A transition table is refused beside an action across shards.
		if sql := "CREATE TRIGGER count " + fmt.Sprintf(when, i); w.chance(50) && !p.run(p.sluice, statement{sql: sql}).refused() {
			p.must(p.plain, sql)
			history = append(history, sql)
		}
	}
	contents = append(contents, "SELECT -1, id, 0, 0, 0, 0, 0 FROM marks", "SELECT -2, k, id, op, count(*), 0, 0 FROM trail GROUP BY k, id, op")
	check := statement{sql: strings.Join(contents, " UNION ALL ")}
	for step := range *webSteps {
		write := statement{sql: w.write(), extended: w.chance(50)}
		if step%20 < webTables {
			write.sql = w.fill(step % 20)
		} else if w.restless && w.chance(4) {
			move, err := p.move(w)
			if history = append(history, move); err != nil {
				seen.differ(fmt.Sprintf("%s\nSluice: %v", strings.Join(history, ";\n"), err))
				return n
			}
		} else if w.restless && w.chance(6) {
			write = statement{sql: w.migration()}
		} else if w.tangled && w.chance(75) {
			write.sql = pick(w.generator, w.together, w.together, w.chain, w.mergeRows)()
		}
		for _, s := range []statement{write, check} {
			got := p.run(p.sluice, s)
			want := got
			if !got.refused() {
				want = p.run(p.plain, s)
			}
			n++
			if seen.count(s, got); w.restless && p.tookFreedValue(s, got, want) {
				p.t.Logf("a unique value was taken before it was freed: %s", s.sql)
				return n
			} else if !got.equals(want) {
				seen.differ(fmt.Sprintf("%s;\n%s\nSluice:     %v\nPostgreSQL: %v", strings.Join(history, ";\n"), write.sql, got, want))
				return n
			}
		}
		if history = append(history, write.sql); !p.entriesFit() {
			seen.differ("the entries are not those of the rows after\n" + strings.Join(history, ";\n"))
			return n
		}
	}
	return n
}

// tookFreedValue reports whether PostgreSQL has failed only because one row of a MERGE came before the one that frees its unique value.
// That is the known bug value-is-taken-before-it-is-freed.
func (p *pair) tookFreedValue(s statement, got, want answer) bool {
	if got.err != nil || want.err == nil || want.err.Code != "23505" || !strings.HasPrefix(s.sql, "MERGE") {
		return false
	}
	condition := strings.TrimSuffix(strings.TrimPrefix(want.err.Detail, "Key "), " already exists.")
	holders := statement{sql: fmt.Sprintf("SELECT id, u FROM %s WHERE %s", want.err.TableName, condition)}
	before, after := p.run(p.plain, holders).rows, p.run(p.sluice, holders).rows
	return len(before) == 1 && len(after) == 1 && before[0] != after[0]
}

func (w *web) foreignKey(child, column int) string {
	actions := []string{"NO ACTION", "NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "CASCADE", "CASCADE", "SET NULL"}
	parent := w.IntN(child)
	if column == 0 && w.shardKeys[child] == "r0" { // an action cannot take a shard key away
		actions = actions[:len(actions)-1]
	}
	return fmt.Sprintf("ALTER TABLE t%d DROP CONSTRAINT IF EXISTS t%[1]d_r%d_fkey, ADD FOREIGN KEY (r%[2]d) REFERENCES t%d ON DELETE %s ON UPDATE %s",
		child, column, parent, pick(w.generator, actions...), pick(w.generator, "NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "CASCADE", actions[len(actions)-1]))
}

// move gives a table another placement, unless that is refused.
func (p *pair) move(w *web) (sql string, err error) {
	table, key := w.IntN(webTables), pick(w.generator, "k", "id", "u", "r0", "")
	switch w.shardKeys[table] {
	case key:
		return "SELECT", nil
	case "":
		sql = fmt.Sprintf("SELECT create_distributed_table%s('t%d', '%s')", pick(w.generator, "", "_concurrently"), table, key)
	default:
		if sql = fmt.Sprintf("SELECT alter_distributed_table('t%d', '%s')", table, key); key == "" {
			sql = fmt.Sprintf("SELECT undistribute_table('t%d')", table)
		}
	}
	switch got := p.run(p.sluice, statement{sql: sql}); {
	case got.refused():
		return "-- " + sql, nil
	case got.err != nil:
		return sql, got.err
	}
	w.shardKeys[table] = key
	return sql, nil
}

// migration leaves a table's columns their names and their order.
func (w *web) migration() string {
	return strings.ReplaceAll(pick(w.generator,
		"ALTER TABLE $t ADD extra int DEFAULT 7; ALTER TABLE $t DROP extra",
		"ALTER TABLE $t DROP r2 CASCADE; ALTER TABLE $t ADD r2 int",
		"ALTER TABLE $t ALTER "+pick(w.generator, "k", "u", "r1")+" TYPE "+pick(w.generator, "int", "bigint"),
		"ALTER TABLE $t RENAME u TO was; ALTER TABLE $t RENAME was TO u",
		"ALTER TABLE $t RENAME TO was; ALTER TABLE was RENAME TO $t",
		"ALTER TABLE $t DROP CONSTRAINT $t_u_key, ADD CONSTRAINT $t_u_key UNIQUE (u)",
		"DROP INDEX IF EXISTS $t_more; CREATE INDEX $t_more ON $t ("+pick(w.generator, "r0", "r1", "k, u", "abs(u)")+")",
		"ALTER TABLE $t "+pick(w.generator, "DISABLE", "ENABLE", "ENABLE")+" TRIGGER USER",
		"DROP TRIGGER IF EXISTS trace ON $t",
		"CREATE OR REPLACE TRIGGER trace AFTER INSERT OR UPDATE OR DELETE ON $t FOR EACH ROW EXECUTE FUNCTION trace()",
		"TRUNCATE $t CASCADE",
		"REINDEX TABLE $t",
	), "$t", fmt.Sprint("t", w.IntN(webTables)))
}

// fill gives a table the rows that it lacks. It fails if a parent is missing.
func (w *web) fill(table int) string {
	reference := func() string { return fmt.Sprintf("CASE WHEN (g + %d) %% %d > 0 THEN g END", w.IntN(5), 1+w.IntN(4)) }
	return fmt.Sprintf("INSERT INTO t%d SELECT g, g * %d, 100 * g, %s, %s, %s FROM generate_series(1, %d) g ON CONFLICT DO NOTHING",
		table, w.IntN(9), reference(), reference(), reference(), webRows)
}

func (w *web) write() string {
	table, id := w.IntN(webTables), 1+w.IntN(webRows)
	root := min(table, w.IntN(webTables))
	some := pick(w.generator, "id = "+strconv.Itoa(id), "id = "+strconv.Itoa(id), fmt.Sprintf("id IN (%d, %d)", id, 1+w.IntN(webRows)))
	switch n := w.IntN(100); {
	case n < 35:
		return fmt.Sprintf("DELETE FROM t%d WHERE %s RETURNING *", root, some)
	case n < 50:
		return fmt.Sprintf("UPDATE t%d SET id = id + %d WHERE %s RETURNING *", root, 10*(1+w.IntN(1000)), some)
	case n < 58:
		return fmt.Sprintf("UPDATE t%d SET k = k + %d WHERE %s RETURNING *", table, w.IntN(9), some)
	case n < 66:
		return fmt.Sprintf("UPDATE t%d SET r%d = %s WHERE %s RETURNING *", table, w.IntN(3), pick(w.generator, "NULL", "id"), some)
	case n < 72: // two rows swap their values, if they have them
		other := 1 + w.IntN(webRows)
		return fmt.Sprintf("UPDATE t%d SET u = %d - u WHERE u IN (%d, %d) RETURNING *", table, 100*(id+other), 100*id, 100*other)
	case n < 78:
		return fmt.Sprintf("UPDATE t%d SET u = -u WHERE %s RETURNING *", table, some)
	case n < 82:
		return w.foreignKey(1+w.IntN(webTables-1), w.IntN(3))
	}
	return fmt.Sprintf("INSERT INTO t%d VALUES (%d, %d, %d) ON CONFLICT %s RETURNING *", table, id, w.IntN(9), 100*(1+w.IntN(webRows+4)),
		pick(w.generator, "DO NOTHING", "(id) DO UPDATE SET u = excluded.u", "(id) DO UPDATE SET k = excluded.k", "(u) DO NOTHING"))
}

// together is a statement of writes that do not use each other's rows. PostgreSQL runs them whole, one after another.
func (w *web) together() string {
	var queries, read []string
	for i := range 2 + w.IntN(2) {
		queries = append(queries, fmt.Sprintf("w%d AS (%s)", i, w.rowsWrite()))
		if w.chance(60) {
			read = append(read, fmt.Sprintf("SELECT %d, * FROM w%[1]d", i))
		}
	}
	if w.chance(30) {
		return "WITH " + strings.Join(queries, ", ") + " " + strings.TrimSuffix(w.rowsWrite(), pick(w.generator, "", " RETURNING *"))
	}
	read = append(read, fmt.Sprintf("SELECT -1, * FROM t%d WHERE id < 4%s", w.IntN(webTables), pick(w.generator, "", " AND k > 0")))
	w.Shuffle(len(read), func(i, j int) { read[i], read[j] = read[j], read[i] })
	return "WITH " + strings.Join(queries, ", ") + " " + strings.Join(read, " UNION ALL ")
}

// chain is a write that takes all the rows of another before its first.
func (w *web) chain() string {
	table, all := w.IntN(webTables), "(SELECT * FROM w ORDER BY id) w"
	return "WITH w AS (" + w.rowsWrite() + ") " + pick(w.generator,
		fmt.Sprintf("INSERT INTO t%d SELECT id, k + %d, u, %s FROM %s ON CONFLICT DO NOTHING RETURNING *", table, w.IntN(3), pick(w.generator, "NULL", "id"), all),
		fmt.Sprintf("INSERT INTO t%d SELECT id, k, u + 1 FROM %s ON CONFLICT (id) DO UPDATE SET u = excluded.u", table, all),
		fmt.Sprintf("DELETE FROM t%d WHERE id = ANY (ARRAY(SELECT id FROM w)) RETURNING *", table),
		fmt.Sprintf("UPDATE t%d SET r%d = %s WHERE id = ANY (ARRAY(SELECT id FROM w))", table, w.IntN(3), pick(w.generator, "NULL", "id")),
		fmt.Sprintf("SELECT id FROM t%d WHERE id <> ALL (ARRAY(SELECT id FROM w)) FOR UPDATE", table))
}

// mergeRows matches two rows on any column, and inserts those that are missing.
func (w *web) mergeRows() string {
	first := 1 + w.IntN(webRows-1)
	return fmt.Sprintf("MERGE INTO t%d t USING (VALUES (%d), (%d)) s (n) ON %s WHEN MATCHED THEN %s WHEN NOT MATCHED THEN INSERT VALUES (n, n * %d, 100 * n, %s)",
		w.IntN(webTables), first, first+1, pick(w.generator, "id = n", "u = 100 * n", "r0 = n", "id % 10 = n"),
		pick(w.generator, "DELETE", "DELETE", "UPDATE SET k = k + 1", "UPDATE SET id = id + 10", "UPDATE SET r1 = NULL, u = -u"), w.IntN(9), pick(w.generator, "NULL", "n"))
}

// rowsWrite is a write that is no DDL, and that more often than not is about the first rows, so that several meet.
func (w *web) rowsWrite() string {
	for {
		sql := w.write()
		if !strings.HasPrefix(sql, "ALTER") && (w.chance(30) || strings.Contains(sql, "id = 1 ") || strings.Contains(sql, "(1, ")) {
			return sql
		}
	}
}

// entriesFit compares the digests that the keys of a web have with those of its rows.
func (p *pair) entriesFit() bool {
	if p.shards == nil {
		return true
	}
	p.awaitLanding()
	queries := p.must(p.shards[0], `SELECT string_agg(format('SELECT 1, %1$L, pg_sluice.digest(ARRAY[%2$s]::text) FROM %3$s WHERE %2$s IS NOT NULL
			UNION ALL SELECT 0, %1$L, digest FROM %4$s', k ->> 'ID', k #>> '{Parts, 0, SQL}', oid::regclass, pg_sluice.entries(k ->> 'ID')), ' UNION ALL ')
		FROM pg_class, jsonb_array_elements(sluice.describe_global_keys(oid)) k WHERE relnamespace = current_schema::regnamespace AND relkind = 'r'`)
	var sides [2][]string
	for _, shard := range p.shards {
		for _, row := range p.must(shard, string(queries[0][0])) {
			side := row[0][0] - '0'
			sides[side] = append(sides[side], string(row[1])+string(row[2]))
		}
	}
	slices.Sort(sides[0])
	slices.Sort(sides[1])
	return slices.Equal(sides[0], sides[1])
}
