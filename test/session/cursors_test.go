package session

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// PostgreSQL spells a row when it is fetched, under the settings of that moment.
func TestCursorsFollowSettings(t *testing.T) {
	plain := besidePostgres(t)
	const values = `select n, date '2020-01-05', timestamptz '2020-01-05 10:00Z', array[timestamptz '2020-01-05 10:00Z'],
		interval '-1 day -2 hours', 0.1::float8 + 0.2, 'x'::bytea from generate_series(1, 9) n`
	const change = `Q set datestyle = 'German, DMY'; set timezone = 'Asia/Shanghai'; set intervalstyle = postgres;
		set bytea_output = escape`
	for _, first := range []string{
		"Q set timezone = 'UTC'",
		"Q set datestyle = 'SQL, MDY'; set timezone = 'Asia/Kolkata'; set intervalstyle = sql_standard",
	} {
		binary := []string{"P - fetch 1 from c", "b - -", "E -", "S"}
		for _, lines := range [][]string{
			append([]string{"Q declare c cursor with hold for " + values}, append(binary, "Q fetch 1 from c", change, "Q fetch 1 from c")...),
			append([]string{"Q begin; declare c cursor for " + values + "; fetch 1 from c", change, "Q fetch 1 from c"}, binary...),
			append([]string{"Q begin; declare c cursor for " + values}, append(binary, "Q fetch 1 from c")...),
			{"Q begin", "P s " + values, "B p s", "E p 1", "S", change, "E p 1", "S"},
		} {
			compare(t, plain, append([]string{first}, lines...))
		}
	}
}

func fill(t *testing.T, table string, rows int) {
	distribute(t, table, "k int primary key, pad text")
	connect(t, 0).Run("insert into %s select k, repeat('x', 1000) from generate_series(1, %d) k", table, rows)
}

func TestIdleCursorsLeaveBackendsToOthers(t *testing.T) {
	few := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1, ShardFlags: []string{"--max-backends=16"}})
	c := few.Session(t, 0)
	c.Run(`create table docs (k int primary key, pad text); select create_distributed_table('docs', 'k');
		insert into docs select k, repeat('x', 1000) from generate_series(1, 1000) k`)
	var readers []testcluster.Session
	for range 24 {
		readers = append(readers, few.Session(t, 0))
		readers[len(readers)-1].Run("begin; declare c cursor for select k, pad from docs; fetch 1 from c")
	}
	c.Want("UPDATE 2", "update docs set pad = '' where k < 3")
	for _, reader := range readers {
		reader.Want("MOVE 999", "move all in c")
	}
}

func TestUnreadRowsOfCursorsAreInTheBuffer(t *testing.T) {
	const cursors, rows = 40, 60 // each shard's rows come without credit
	fill(t, "docs", rows)
	c := connect(t, 0)
	held := func() int { return c.Stat("buffer_bytes") + c.Stat("spilled_bytes") }
	before, batch := held(), "begin"
	for i := range cursors {
		batch += fmt.Sprintf("; declare c%d cursor for select * from docs order by k; fetch 1 from c%[1]d", i)
	}
	c.Run(batch)
	if got := held() - before; got < cursors*rows*1000/2 {
		t.Errorf("the buffer holds %d bytes more", got)
	}
	c.Want(fmt.Sprint("MOVE ", rows-1), "move all in c0")
	c.Run("commit")
}

func TestALockBesideOwnCursor(t *testing.T) {
	fill(t, "docs", 20000)
	c := connect(t, 0)
	c.Run("begin; declare c cursor for select * from docs; fetch 1 from c; lock docs")
	c.Want("MOVE 19999", "move all in c")
	c.Run("commit")
}

func TestAShortStatementBesideOwnSlowCursor(t *testing.T) {
	fill(t, "docs", 8)
	c := connect(t, 0)
	c.Run(`begin; update docs set pad = '' where k = 1;
		declare c cursor for select repeat('x', 4000), pg_sleep(0.01) from docs, generate_series(1, 3000) where k = 1`)
	c.Run("fetch 1 from c; set local statement_timeout = '2s'")
	_, err := c.Try("select k from docs where k = 1")
	testcluster.KnownBug(t, "statement-waits-for-own-cursor", testcluster.SQLState(err) == "57014")
	c.Run("rollback")
}

func TestACursorsFunctionAfterSetRole(t *testing.T) {
	c := connect(t, 0)
	const setUp = `begin; create role fetcher; grant fetcher to sluice;
		create function fetched_by() returns text stable language plpgsql as 'begin return current_user; end';
		create table fetched (k int, owner name); insert into fetched values (1, 'sluice'), (2, 'fetcher'), (3, 'fetcher');
		create view own_fetched as select k from fetched where owner = current_user;
		alter table fetched enable row level security; create policy own on fetched using (owner = current_user);
		grant all on fetched to fetcher;`
	for _, declare := range []string{
		"declare c cursor for select fetched_by() from generate_series(1, 2); set local role fetcher",
		"declare c cursor for select current_user from generate_series(1, 2); set local role fetcher",
		"declare c cursor for select has_table_privilege('own_fetched', 'select') from generate_series(1, 2); set local role fetcher",
		"declare c cursor for table own_fetched; set local role fetcher",
		"set local role fetcher; declare c cursor for table fetched; reset role",
	} {
		c.Run(setUp + declare)
		c.Fails("0A000", "fetch 1 from c")
		c.Run("rollback")
	}
	for declare, want := range map[string]string{
		"declare c cursor for select generate_series(1, 2); set local role fetcher":          "1",
		"declare c cursor for select fetched_by(); set local role fetcher; reset role":       "sluice",
		"declare c cursor for select fetched_by(); set local role sluice":                    "sluice",
		"declare c cursor for select fetched_by() from fetched for update; set role fetcher": "fetcher",
	} {
		c.Run(setUp + declare)
		c.Want(want, "fetch 1 from c")
		c.Run("rollback")
	}

	// A held cursor is computed at the commit.
	c.Run("create role holder; grant holder to sluice")
	c.Run("begin; set local role holder; declare c cursor with hold for select current_user; commit")
	c.Want("holder", "fetch 1 from c")
	c.Run("begin; declare d cursor with hold for select current_user; set local role holder; commit")
	c.Fails("0A000", "fetch 1 from d")
	c.Run("close all; drop role holder")
}

// A stored value is not checked again, so one that a later check would refuse can still be fetched.
func TestCursorsDoNotCheckDomains(t *testing.T) {
	plain := besidePostgres(t)
	enter := inBoth(t, plain, `create domain day as date; create domain word as text; create domain days as day[];
		create type stay as (arrived day, gone int, note word, nights days, paid timestamptz); alter type stay drop attribute gone;
		create table stays (k int, one stay, many stay[], grid day[], words word[]);
		insert into stays select k, s, array[s, null], '[0:1][2:3]={{2020-01-05,null},{2020-02-06,2020-03-07}}', '{"","null",a,"{b}"}'
			from generate_series(1, 4) k, cast(row('2020-01-05', e'a "b" \\ (c),\n', '{2020-01-06}', '2020-01-05 10:00Z') as stay) s;
		insert into stays values (5, row(null, '', '{}', null), '{}', null, '{null}'), (6, null, null, null, null);
		create type span as range (subtype = day); create type lexical as range (subtype = word); create domain frame as box;
		alter table stays add during span, add often span_multirange, add letters lexical[], add frames frame[];
		update stays set during = span('2020-01-05', '2020-02-06', '(]'), often = '{(,2020-01-05],[2020-02-06,2020-03-07),(2020-04-08,)}', frames = '{{(1,2),(0,0);null};{(3,4),(0,0);(5,6),(0,0)}}',
			letters = array[lexical('', e'a "b" \\ ],[c'), lexical('empty', null), 'empty', '(,)'] where k < 4;
		update stays set during = 'empty', often = '{}', frames = '{}' where k = 4;
		alter domain frame add check (false) not valid; alter domain day add check (value > '2021-01-01') not valid; alter domain word add check (false) not valid`)
	const declare = "Q begin isolation level read committed; declare c cursor for select *, stays from stays order by k"
	all := []string{"P - fetch all from c", "B - -", "E -"} // a description would show the types' OIDs
	compare(t, plain, append([]string{enter, "Q set datestyle = 'SQL, MDY'; set timezone = 'Asia/Kolkata'", declare}, all...))
	compare(t, plain, append([]string{enter, declare, "Q move 1 in c; set datestyle = 'German, DMY'; set timezone = 'Asia/Shanghai'"}, all...))

	// Binary values hold their types' OIDs, so they are compared with those of a plain query.
	w := dial(t, cluster.DSNs()[0])
	fetch := func(sql string) []string {
		w.send("P - "+sql, "b - -", "E -", "S")
		return slices.DeleteFunc(w.until("Z"), func(m string) bool { return m[0] != 'D' && m[0] != 'E' })
	}
	w.send(enter + "; " + declare[2:])
	w.until("Z")
	if got, want := fetch("fetch all from c"), fetch("select *, stays from stays order by k"); !slices.Equal(got, want) {
		t.Errorf("got  %q\nwant %q", got, want)
	}
}

func TestAParameterThatSaysNowIsTheTransactionsTimeInAnyStatement(t *testing.T) {
	plain := besidePostgres(t)
	enter := inBoth(t, plain, `create table stamps (k int, at timestamptz); select create_distributed_table('stamps', 'k');
		insert into stamps select generate_series(1, 8)`)
	const query = "select $1::timestamptz = now() as same from stamps"
	for name, lines := range map[string][]string{
		"cursor":       {"P - declare c cursor for " + query, "B - - now", "E -", "S", "Q fetch all c"},
		"table":        {"P - create table made as " + query, "B - - now", "E -", "S", "Q select bool_and(same) from made"},
		"bound portal": {"P s " + query, "B p s now", "S", "Q delete from stamps", "E p", "S"},
		"fetch":        {"P s " + query, "B p s now", "S", "Q fetch all p"},
	} {
		t.Run(name, func(t *testing.T) {
			compare(t, plain, slices.Concat([]string{enter, "Q begin"}, lines, []string{"Q rollback"}))
		})
	}
	c := connect(t, 0)
	c.Run("begin; set local search_path = twin")
	if _, err := c.PgConn().ExecParams(t.Context(), "explain analyze update stamps set at = $1", [][]byte{[]byte("now")}, nil, nil, nil).Close(); err != nil {
		t.Error(err)
	}
	c.Want("t", "select bool_and(at = now()) from stamps")
	c.Run("rollback")
}
