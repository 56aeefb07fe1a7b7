package session

import (
	"slices"
	"strings"
	"testing"
)

// PostgreSQL evaluates a SELECT only as far as its rows are fetched, whatever functions it calls.
func TestARowLimitLimitsSideEffects(t *testing.T) {
	distribute(t, "spread_jobs", "k int primary key, done bool")
	c := connect(t, 0)
	c.Run(`create table jobs (k int primary key, done bool); create sequence job_numbers;
		create function finish(job int) returns int language sql as 'update jobs set done = true where k = job returning k';
		create function finish_as(job int) returns int language sql as $$select set_config('app.job', 'x', true); select finish(job)$$;
		create function finish_spread(job int) returns int language sql as 'update spread_jobs set done = true where k = job returning k';
		select create_distributed_function('finish_spread(int)', 'job');
		insert into jobs select generate_series(1, 50); insert into spread_jobs select generate_series(1, 50)`)
	defer c.Run("drop table jobs; drop sequence job_numbers; drop function finish, finish_as, finish_spread")
	const finished = "select (select count(done) from jobs) + (select count(done) from spread_jobs)"
	for _, test := range []struct{ sql, count string }{
		{"select finish(k) from jobs", finished},
		{"select finish(k) from generate_series(1, 50) k", finished},
		{"select finish(generate_series(1, 50))", finished},
		{"select finish(1)", finished},
		{"select finish_spread(k) from spread_jobs", finished},
		{"select nextval('job_numbers') from jobs", "select last_value from job_numbers"},
		{"select k from jobs where pg_try_advisory_xact_lock(k)", "select count(*) from pg_locks where locktype = 'advisory' and classid = 0 and objid <= 50"},
		{"select finish_as(k) from jobs", finished},
	} {
		for _, begin := range []string{"", "begin"} {
			if begin == "" && strings.Contains(test.sql, "advisory") {
				continue // the locks would be gone
			}
			c.Run("update jobs set done = null; update spread_jobs set done = null; select setval('job_numbers', 1, false)")
			w := dial(t, cluster.DSNs()[0])
			w.send("Q "+begin, "P - "+test.sql, "B - -", "E - 1", "S")
			w.until("Z")
			got := w.until("Z")
			if slices.ContainsFunc(got, func(m string) bool { return m[0] == 'E' }) {
				t.Errorf("%s; %s: got %q", begin, test.sql, got)
			}
			w.send("Q "+test.count, "Q rollback")
			if count := w.until("Z"); count[1] != "D 1" {
				t.Errorf("%s; %s: got %q, and then %q", begin, test.sql, got, count)
			}
			w.until("Z")
		}
	}
}

func TestACursorNotifiesOnlyForFetchedRows(t *testing.T) {
	c := connect(t, 0)
	c.Run("listen fetched")
	c.RunEach("begin", "declare c cursor for select pg_notify('fetched', n::text) from generate_series(1, 9) n", "fetch 1 from c", "commit")
	c.Run("notify fetched, 'end'")
	hear(c, "1")
	hear(c, "end")
}

// PostgreSQL runs the statement behind an EXECUTE to its end, and keeps its rows.
func TestARowLimitDoesNotLimitAnExecute(t *testing.T) {
	plain := besidePostgres(t)
	enter := inBoth(t, plain, `create table jobs (k int primary key, done bool); insert into jobs select generate_series(1, 9);
		create table spread (k int primary key, done bool); select create_distributed_table('spread', 'k'); insert into spread table jobs;
		create function finish(job int) returns int language sql as 'update jobs set done = true where k = job returning 1';
		create function finish_spread(job int) returns int language sql as 'update spread set done = true where k = job returning 1';
		select create_distributed_function('finish_spread(int)', 'job'); create sequence numbers`)
	for _, sql := range []string{
		"select finish(k) from jobs where k > $1",
		"select finish_spread(k) from spread where k > $1",
		"select nextval('numbers') * 0 from spread where k > $1",
		"select 0 / (9 - n) from generate_series($1, 9) n",
	} {
		for _, call := range []string{"execute p(1)", "execute p(1 + 1)"} {
			for _, begin := range []string{"Q ", "Q begin"} {
				t.Run(begin+call+sql, func(t *testing.T) {
					compare(t, plain, []string{
						enter, "Q update jobs set done = null; update spread set done = null; select setval('numbers', 1)", "Q prepare p(int) as " + sql,
						begin, "P - " + call, "B - -", "E - 1", "E - 2", "S", "Q commit",
						"Q select (select count(done) from jobs), (select count(done) from spread), nextval('numbers')",
					})
				})
			}
		}
	}
}

// PostgreSQL numbers only the rows that are fetched, but sorts and groups all of them first.
func TestARowLimitAcrossShards(t *testing.T) {
	plain := besidePostgres(t)
	enter := inBoth(t, plain, `create table jobs (k int primary key, done bool); select create_distributed_table('jobs', 'k');
		insert into jobs select generate_series(1, 9); create sequence numbers;
		create function finish(job int) returns int language sql as 'update jobs set done = true where k = job returning 1';
		select create_distributed_function('finish(int)', 'job')`)
	for _, sql := range []string{
		"select nextval('numbers') from jobs",
		"select nextval('numbers'), k from jobs where k > 1 order by k desc",
		"select nextval('numbers') from jobs limit 5",
		"select finish(k) from jobs order by 1",
		"select finish(k) as n from jobs order by n",
		"select distinct finish(k) from jobs",
		"select sum(finish(k)) from jobs group by k",
	} {
		for _, begin := range []string{"Q ", "Q begin isolation level read committed"} {
			t.Run(begin+sql, func(t *testing.T) {
				compare(t, plain, []string{
					enter, "Q update jobs set done = null; select setval('numbers', 1)", begin, "P - " + sql, "B - -", "E - 1", "E - 2", "S", "Q commit",
					"Q select (select count(done) from jobs), nextval('numbers')",
				})
			})
		}
	}
}

// On one shard, its plan decides whether all groups are made before the first is returned.
func TestARowLimitOnGroupsInTheOrderOfAnIndex(t *testing.T) {
	plain := besidePostgres(t)
	enter := inBoth(t, plain, `create table jobs (k int primary key, done bool); insert into jobs select generate_series(1, 9);
		create function finish(job int) returns int language sql as 'update jobs set done = true where k = job returning 1'`)
	compare(t, plain, []string{
		enter, "Q set enable_hashagg = off", "P - select k, max(finish(k)) from jobs group by k order by k", "B - -", "E - 1", "S", "Q select count(done) from jobs",
	})
}

func TestARowLimitOnAQuerySortedByAColumnOfItsStar(t *testing.T) {
	plain := besidePostgres(t)
	enter := inBoth(t, plain, `create table jobs (k int, rank int, done bool); insert into jobs select k, -k from generate_series(1, 9) k;
		create function finish(job int) returns int language sql as 'update jobs set done = true where k = job returning 1'`)
	compare(t, plain, []string{enter, "P - select *, finish(k) from jobs order by 2", "B - -", "E - 1", "S", "Q select count(done) from jobs"})
}

// PostgreSQL plans a portal for all its rows, and so hashes the groups. Only a cursor is planned for a fast start.
func TestARowLimitDoesNotChangeThePlan(t *testing.T) {
	plain := besidePostgres(t)
	enter := inBoth(t, plain, `create table jobs (k int primary key); insert into jobs select generate_series(1, 2000); create table claims (k int);
		create function claim(job int) returns int language sql as 'insert into claims values (job) returning 1'`)
	const fraction = "Q select count(*), current_setting('cursor_tuple_fraction') from claims"
	for _, set := range []string{"Q reset cursor_tuple_fraction", "Q set cursor_tuple_fraction = 0.01"} {
		compare(t, plain, []string{
			enter, "Q analyze jobs", set, "Q begin", "P - select max(claim(k)) from jobs group by k", "B - -", "E - 1", "S", fraction, "Q commit", fraction,
			"Q begin; declare c cursor for select max(claim(k)) from jobs group by k; fetch c; commit", fraction,
		})
	}
}
