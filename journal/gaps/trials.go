package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

var f = fmt.Sprintf

func fixed(name string, count int, sql string) trial {
	return trial{name, count, func(c *client) { c.query(sql) }}
}

func (c *client) people(n int) []int64 { return many(n, func(int) int64 { return c.person() }) }
func (c *client) peopleText(n int) string {
	return list(n, ",", func(int) string { return fmt.Sprint(c.person()) })
}

const byID, readCommitted = "SELECT * FROM people WHERE id = $1", "BEGIN ISOLATION LEVEL READ COMMITTED"

var reads = []trial{
	{"point, prepared", 300, func(c *client) { c.query(byID, c.person()) }},
	{"point, unnamed", 300, func(c *client) { c.query(byID, pgx.QueryExecModeExec, c.person()) }},
	{"point, described first", 300, func(c *client) { c.query(byID, pgx.QueryExecModeDescribeExec, c.person()) }},
	{"point, literal", 300, func(c *client) { c.ask(f("SELECT * FROM tenants WHERE id = '%s'", c.tenant())) }},
	{"point, literal with a new comment", 200, func(c *client) {
		c.ask(f("SELECT id, name FROM people WHERE id = %d /*traceparent='%s'*/", c.person(), c.word()))
	}},
	{"point, unnamed with a new comment", 200, func(c *client) { c.query(byID+f(" /*traceparent='%s'*/", c.word()), pgx.QueryExecModeExec, c.person()) }},
	{"point, new shape", 200, func(c *client) { c.ask(f("SELECT name AS n%s FROM people WHERE id = %d", c.word(), c.person())) }},
	{"point, key is an expression", 200, func(c *client) {
		c.query("SELECT * FROM readings WHERE device = lower($1) ORDER BY at LIMIT 1", c.device())
	}},
	{"point, off the key", 200, func(c *client) { c.query("SELECT * FROM people WHERE name = $1", f("person %d", c.person())) }},
	{"500 reads, one Sync", 5, func(c *client) { c.batch(500, func(int) (string, []any) { return byID, []any{c.person()} }) }},
	{"500 reads, READ COMMITTED", 5, func(c *client) {
		c.transaction(readCommitted, 500, func(int) (string, []any) { return byID, []any{c.person()} })
	}},
	{"500 reads, a Sync each", 2, func(c *client) { c.pipeline(500, byID, func() []any { return []any{c.person()} }) }},
	{"IN, 2 to 30 literals", 100, func(c *client) { c.ask("SELECT * FROM people WHERE id IN (" + c.peopleText(2+c.IntN(29)) + ")") }},
	{"IN, 100 to 500 literals", 30, func(c *client) { c.ask("SELECT * FROM people WHERE id IN (" + c.peopleText(100+c.IntN(400)) + ")") }},
	{"IN, 5,000 literals", 3, func(c *client) { c.ask("SELECT * FROM people WHERE id IN (" + c.peopleText(5000) + ")") }},
	{"ANY, 20 keys", 100, func(c *client) { c.query("SELECT * FROM people WHERE id = ANY ($1)", c.people(20)) }},
	{"ANY, 5,000 keys", 5, func(c *client) { c.query("SELECT * FROM people WHERE id = ANY ($1)", c.people(5000)) }},
	{"ANY, 2,000 literals in ARRAY", 3, func(c *client) { c.ask("SELECT * FROM people WHERE id = ANY (ARRAY[" + c.peopleText(2000) + "])") }},
	{"IN, 1,000 pairs", 2, func(c *client) {
		c.ask("SELECT * FROM follows WHERE (follower, author) IN (" + list(1000, ",", func(int) string { return "(" + c.peopleText(2) + ")" }) + ")")
	}},
	{"OR, 500 to 1,000 pairs", 2, func(c *client) {
		c.ask("SELECT * FROM follows WHERE " + list(500+c.IntN(500), " OR ", func(int) string { return f("follower = %d AND author = %d", c.person(), c.person()) }))
	}},
	{"UNION ALL, 50 to 100 reads", 2, func(c *client) {
		c.ask(list(50+c.IntN(50), " UNION ALL ", func(int) string { return f("SELECT * FROM people WHERE id = %d", c.person()) }))
	}},
	{"DISTINCT and ORDER BY", 50, func(c *client) {
		c.query("SELECT DISTINCT name FROM people WHERE id BETWEEN $1 AND $1 + 99 ORDER BY name", c.person())
	}},
	{"join with unnest, 500 keys", 10, func(c *client) {
		c.query("SELECT p.* FROM unnest($1::bigint[]) k JOIN people p ON p.id = k", c.people(500))
	}},
	{"top 20", 100, func(c *client) {
		c.query("SELECT * FROM issues WHERE opened > $1 ORDER BY opened LIMIT 20", c.moment())
	}},
	fixed("top 20 at offset 5,000", 5, "SELECT * FROM issues ORDER BY opened LIMIT 20 OFFSET 5000"),
	fixed("3 groups", 2, "SELECT status, count(*), sum(cost), round(avg(cost), 2) FROM issues GROUP BY status"),
	{"7 groups of 700 rows, literal", 50, func(c *client) {
		at := c.moment().Format(time.RFC3339)
		c.ask(f("SELECT date_trunc('day', at), kind, avg(value) FROM readings WHERE at >= '%s' AND at < timestamptz '%[1]s' + interval '700 s' GROUP BY 1, 2", at))
	}},
	fixed("5,000 groups", 1, "SELECT date_trunc('minute', at), avg(value), max(value) FROM readings GROUP BY 1"),
	fixed("top 10 of 200,000 groups", 1, "SELECT title, count(*) FROM issues GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10"),
	fixed("count(DISTINCT)", 1, "SELECT count(DISTINCT author) FROM follows"),
	fixed("median", 1, "SELECT kind, percentile_cont(0.5) WITHIN GROUP (ORDER BY value) FROM readings GROUP BY 1"),
	fixed("window on the key", 1, "SELECT sum(d) FROM (SELECT value - lag(value) OVER (PARTITION BY device ORDER BY at) d FROM readings) s"),
	fixed("window off the key", 1, "SELECT * FROM (SELECT id, rank() OVER (PARTITION BY status ORDER BY opened) r FROM issues) s WHERE r < 4"),
	fixed("colocated and reference join", 1, "SELECT p.name, sum(cost) FROM issues i JOIN tenants t ON t.id = i.tenant JOIN plans p ON p.id = t.plan GROUP BY 1"),
	{"lookup through another table", 100, func(c *client) {
		c.query("SELECT b.name FROM people a JOIN people b ON b.id = a.score WHERE a.id = $1", c.person())
	}},
	{"feed: join off the key", 30, func(c *client) {
		c.query("SELECT p.* FROM follows f JOIN posts p ON p.author = f.author WHERE f.follower = $1 ORDER BY p.id DESC LIMIT 20", c.person())
	}},
	{"feed: IN subquery", 30, func(c *client) {
		c.query("SELECT * FROM posts WHERE author IN (SELECT author FROM follows WHERE follower = $1) ORDER BY id DESC LIMIT 20", c.person())
	}},
	{"feed: lateral", 10, func(c *client) {
		c.query("SELECT p.* FROM follows f, LATERAL (SELECT * FROM posts WHERE author = f.author ORDER BY id DESC LIMIT 2) p WHERE f.follower = $1", c.person())
	}},
	{"feed: left join", 10, func(c *client) {
		c.query("SELECT f.author, p.name FROM follows f LEFT JOIN people p ON p.id = f.author WHERE f.follower = $1", c.person())
	}},
	{"feed: scalar subquery", 5, func(c *client) {
		c.query("SELECT f.author, (SELECT count(*) FROM posts p WHERE p.author = f.author) FROM follows f WHERE f.follower = $1", c.person())
	}},
	{"followers: join off the key", 10, func(c *client) {
		c.query("SELECT p.name FROM people a JOIN follows f ON f.author = a.id JOIN people p ON p.id = f.follower WHERE a.name = $1", f("person %d", c.person()))
	}},
	{"friends of friends", 5, func(c *client) {
		c.query("SELECT DISTINCT p.name FROM follows a JOIN follows b ON b.follower = a.author JOIN people p ON p.id = b.author WHERE a.follower = $1", c.person())
	}},
	fixed("large join off the key", 1, "SELECT p.score, count(*) FROM follows f JOIN people p ON p.id = f.author GROUP BY 1"),
	{"cursor, 10 rows at a time", 1, func(c *client) { c.cursor(10, 500) }},
	{"cursor, 10,000 rows at a time", 1, func(c *client) { c.cursor(10000, 20) }},
	{"cursor, closed after 10 rows", 20, func(c *client) { c.cursor(10, 1) }},
	fixed("value of 8 MB", 2, "SELECT repeat(name, 1000000) FROM people WHERE id = 1"),
}

func (c *client) cursor(size, fetches int) {
	c.ask("BEGIN; DECLARE c CURSOR FOR SELECT * FROM issues ORDER BY opened")
	for range fetches {
		c.ask(f("FETCH %d FROM c", size))
	}
	c.ask("COMMIT")
}

const (
	addNote = "INSERT INTO notes VALUES ($1, $2, $3, 0)"
	upsert  = " ON CONFLICT (tenant, id) DO UPDATE SET n = notes.n + 1"
)

func (c *client) noteArgs() []any { return []any{c.tenant(), c.next(), c.word()} }

func (c *client) noteRows(n int, row string) string {
	return "INSERT INTO notes VALUES " + list(n, ",", func(int) string { return f(row, c.noteArgs()...) })
}

func (c *client) addNotes(n int, tail string) {
	rows := list(n, ",", func(i int) string { return f("($%d, $%d, $%d, 0)", 3*i+1, 3*i+2, 3*i+3) })
	c.query("INSERT INTO notes VALUES "+rows+tail, slices.Concat(many(n, func(int) []any { return c.noteArgs() })...)...)
}

func (c *client) unnest(n int, tail string) {
	c.query("INSERT INTO notes SELECT *, 0 FROM unnest($1::uuid[], $2::bigint[], $3::text[])"+tail,
		many(n, func(int) string { return c.tenant() }), many(n, func(int) int64 { return c.next() }), many(n, func(int) string { return c.word() }))
}

func (c *client) sampleLines(n int, delimiter string) string {
	return list(n, "", func(int) string {
		return f("%s%s%s%[2]s%[4]d\n", c.device(), delimiter, c.moment().Format(time.RFC3339), c.IntN(1000))
	})
}

func (c *client) transaction(begin string, n int, statement func(int) (string, []any)) {
	c.batch(n+2, func(i int) (string, []any) {
		switch i {
		case 0:
			return begin, nil
		case n + 1:
			return "COMMIT", nil
		}
		return statement(i)
	})
}

func (c *client) upsertNote(int) (string, []any) { return addNote + upsert, c.noteArgs() }

var writes = []trial{
	{"write 1 row", 50, func(c *client) { c.query(addNote, c.noteArgs()...) }},
	{"write 1 row with a serial column", 50, func(c *client) { c.query("INSERT INTO changes (tenant, body) VALUES ($1, $2)", c.tenant(), c.word()) }},
	{"write 1 row with a serial key", 50, func(c *client) { c.query("INSERT INTO signups (name) VALUES ($1)", c.word()) }},
	{"write 500, one Sync", 3, func(c *client) { c.batch(500, func(int) (string, []any) { return addNote, c.noteArgs() }) }},
	{"write 500, READ COMMITTED", 3, func(c *client) {
		c.transaction(readCommitted, 500, func(int) (string, []any) { return addNote, c.noteArgs() })
	}},
	{"write 500, a Sync each", 1, func(c *client) { c.pipeline(500, addNote, c.noteArgs) }},
	{"write 500 with a serial column", 1, func(c *client) {
		c.batch(500, func(int) (string, []any) {
			return "INSERT INTO changes (tenant, body) VALUES ($1, $2)", []any{c.tenant(), c.word()}
		})
	}},
	{"write 500 with a serial key", 1, func(c *client) {
		c.batch(500, func(int) (string, []any) { return "INSERT INTO signups (name) VALUES ($1)", []any{c.word()} })
	}},
	{"write 500 upserts", 2, func(c *client) { c.transaction("BEGIN", 500, c.upsertNote) }},
	{"write 500 upserts, READ COMMITTED", 2, func(c *client) { c.transaction(readCommitted, 500, c.upsertNote) }},
	{"write 500 in one Query", 2, func(c *client) {
		c.ask(list(500, ";", func(int) string { return c.noteRows(1, "('%s', %d, '%s', 0)") }))
	}},
	{"write 100 with savepoints", 1, func(c *client) {
		c.ask("BEGIN;" + list(100, "", func(int) string { return "SAVEPOINT s;" + c.noteRows(1, "('%s', %d, '%s', 0)") + ";RELEASE s;" }) + "COMMIT")
	}},
	{"write VALUES, 10 rows of parameters", 20, func(c *client) { c.addNotes(10, "") }},
	{"write VALUES, 1,000 rows of parameters", 4, func(c *client) { c.addNotes(1000, "") }},
	{"write VALUES, 1,000 upserts, RETURNING", 4, func(c *client) { c.addNotes(1000, upsert+" RETURNING id") }},
	{"write VALUES, 1,000 DO NOTHING, RETURNING", 2, func(c *client) { c.addNotes(1000, " ON CONFLICT DO NOTHING RETURNING id") }},
	{"write VALUES, 50 to 150 literal rows", 20, func(c *client) { c.ask(c.noteRows(50+c.IntN(100), "('%s', %d, '%s', 0)")) }},
	{"write VALUES, 5,000 literal rows", 2, func(c *client) { c.ask(c.noteRows(5000, "('%s', %d, '%s', 0)")) }},
	{"write VALUES, 2,000 rows with calls", 1, func(c *client) { c.ask(c.noteRows(2000, "('%s', %d, upper('%s'), DEFAULT)")) }},
	{"write VALUES, 1,000 rows with a serial key", 2, func(c *client) {
		c.ask("INSERT INTO signups (name) VALUES " + list(1000, ",", func(int) string { return f("('%s')", c.word()) }))
	}},
	{"write unnest, 10 rows", 20, func(c *client) { c.unnest(10, "") }},
	{"write unnest, 5,000 rows", 2, func(c *client) { c.unnest(5000, "") }},
	{"write UPDATE from 1,000 literal VALUES", 2, func(c *client) {
		c.ask("UPDATE people p SET score = v.score FROM (VALUES " + list(1000, ",", func(int) string {
			id := c.next() % people
			return f("(%d, %d)", id, id%100)
		}) + ") v (id, score) WHERE p.id = v.id")
	}},
	{"write UPDATE with CASE, 500 to 1,000 rows", 2, func(c *client) {
		ids := c.people(500 + c.IntN(500))
		c.ask("UPDATE people SET score = CASE " + list(len(ids), " ", func(i int) string { return f("WHEN id = %d THEN %d", ids[i], ids[i]%100) }) +
			" END WHERE id IN (" + list(len(ids), ",", func(i int) string { return fmt.Sprint(ids[i]) }) + ")")
	}},
	fixed("write SELECT, colocated", 1, "INSERT INTO notes SELECT tenant, id, title FROM issues WHERE status = 'open'"),
	fixed("write SELECT, off the key", 1, "INSERT INTO samples SELECT title, opened, cost FROM issues WHERE status = 'open'"),
	{"write UPDATE and DELETE on all shards", 10, func(c *client) {
		c.unnest(200, "")
		c.query("UPDATE notes SET n = n + 1 WHERE id % 2 = 0")
		c.query("DELETE FROM notes WHERE n > 1")
	}},
	{"write a reference table", 20, func(c *client) { c.query("UPDATE plans SET name = name WHERE id = $1", c.IntN(20)) }},
	{"write COPY, 10 rows", 20, func(c *client) { c.copyIn("COPY samples FROM STDIN", c.sampleLines(10, "\t")) }},
	{"write COPY, 100,000 text rows", 1, func(c *client) { c.copyIn("COPY samples FROM STDIN", c.sampleLines(100000, "\t")) }},
	{"write COPY, 100,000 CSV rows", 1, func(c *client) { c.copyIn("COPY samples FROM STDIN CSV", c.sampleLines(100000, ",")) }},
	{"write COPY, 100,000 binary rows", 1, func(c *client) {
		rows := many(100000, func(int) []any { return []any{c.device(), c.moment(), 1.5} })
		c.time(func() error {
			_, err := c.CopyFrom(ctx, pgx.Identifier{"samples"}, []string{"device", "at", "value"}, pgx.CopyFromRows(rows))
			return err
		})
	}},
	{"write COPY, 10,000 wide CSV rows", 1, func(c *client) {
		c.copyIn("COPY forms FROM STDIN CSV", list(10000, "", func(int) string { return f("%d%s\n", c.next(), strings.Repeat(`,"`+c.word()+`"`, 30)) }))
	}},
	{"write COPY, 20,000 rows with a serial key", 1, func(c *client) {
		c.copyIn("COPY signups (name) FROM STDIN", list(20000, "", func(int) string { return c.word() + "\n" }))
	}},
	{"write a value of 4 MB", 2, func(c *client) { c.query(addNote, c.tenant(), c.next(), strings.Repeat(c.word(), 1<<18)) }},
	{"write a literal of 4 MB", 1, func(c *client) {
		c.ask(f("INSERT INTO notes VALUES ('%s', %d, '%s')", c.tenant(), c.next(), strings.Repeat(c.word(), 1<<18)))
	}},
}

var sessions = []trial{
	{"SET LOCAL of a new value, and a read", 100, func(c *client) {
		c.ask(f("BEGIN; SET LOCAL app.tenant = '%s'; SELECT * FROM people WHERE id = %d; COMMIT", c.word(), c.person()))
	}},
	{"set_config of a new value, and a read", 100, func(c *client) {
		c.query("SELECT set_config('app.tenant', $1, false)", c.word())
		c.query(byID, c.person())
	}},
	{"SET search_path, and a read", 100, func(c *client) {
		c.ask(f("SET search_path = t%d, public", c.zipf.Uint64()))
		c.query(byID, c.person())
		c.ask("RESET search_path")
	}},
	{"SELECT 1", 300, func(c *client) { c.ask("SELECT 1") }},
	{"connect and read", 10, func(c *client) {
		c.time(func() error { c.connect(); return c.err })
		c.query(byID, c.person())
	}},
	{"DDL: create, alter and drop 20 tables", 1, func(c *client) {
		names := many(20, func(int) string { return f("t%d", c.next()) })
		for _, name := range names {
			c.create(name, "id", "id bigint PRIMARY KEY, body text")
			c.ask("ALTER TABLE " + name + " ADD n int")
		}
		c.ask("DROP TABLE " + strings.Join(names, ","))
	}},
}
