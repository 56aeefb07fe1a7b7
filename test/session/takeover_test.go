package session

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The value does not tell whether code has made a local setting the session's.
func TestCodeSetsForTheSessionWhatWasSetLocally(t *testing.T) {
	c := connect(t, 0)
	c.Run(`create schema doors; set search_path = doors;
		create function enter(t int) returns void language plpgsql as $$begin
			if t < 0 then raise 'no such tenant'; end if;
			perform set_config('app.tenant', t::text, false); end$$;
		create function visit(t int) returns void language sql as 'select doors.enter(t)';
		create procedure second() language plpgsql as 'begin set app.tenant = 2; end';
		create function enter_if(really bool) returns void language plpgsql as $$begin
			if not really then return; end if;
			perform set_config('app.tenant', '2', false); end$$`)
	defer c.Run("drop schema doors cascade")
	for sql, want := range map[string]string{
		"select enter(2)":                  "2",
		"select * from visit(2)":           "2",
		"call second()":                    "2",
		"do 'begin perform enter(2); end'": "2",
		"select enter_if(false)":           "1",
		"select enter(2) where false":      "1",
	} {
		c.RunEach("set app.tenant = 1", "begin", "set local app.tenant = 2", sql, "commit")
		if got := c.Run("select current_setting('app.tenant')"); got != want {
			t.Errorf("after %s the tenant is %s, want %s", sql, got, want)
		}
	}
}

// Whatever statement runs the code, and whether or not that sets anything, every shard then has PostgreSQL's value.
func TestSettingsMadeByCodeMatchPostgres(t *testing.T) {
	plain := besidePostgres(t)
	enter := inBoth(t, plain, `
		create function enter(really bool) returns int language plpgsql as $$begin
			if really and current_setting('app.tenant') in ('1', '2') then perform set_config('app.tenant', '2', false); end if;
			return 1; end$$;
		create function guarded(really bool) returns int language plpgsql as $$begin
			set app.tenant = 2; assert really; return 1; exception when assert_failure then return 1; end$$;
		create function on_write() returns trigger language plpgsql as $$begin perform enter(tg_argv[0]::bool); return new; end$$;
		create procedure migrate(really bool) language plpgsql as $$begin create table made (); perform enter(really); end$$;
		create table spread_true (k int); select create_distributed_table('spread_true', 'k'); insert into spread_true values (1);
		create table spread_false (k int); select create_distributed_table('spread_false', 'k'); insert into spread_false values (1);
		create table plain_true (k int); create table plain_false (k int);
		create trigger w before insert on spread_true for each row execute function on_write('true');
		create trigger w before insert on spread_false for each row execute function on_write('false');
		create trigger w before insert or truncate on plain_true execute function on_write('true');
		create trigger w before insert or truncate on plain_false execute function on_write('false')`)
	const seen = "Q select string_agg(current_setting('app.tenant') || k, ' ' order by k), count(*) from t where current_setting('app.tenant') || k = '2' || k"
	for _, sql := range []string{
		"select enter(REALLY)",
		"select guarded(REALLY)",
		"do 'begin if REALLY then set app.tenant = 2; end if; end'",
		"do 'begin create table made (); if REALLY then set app.tenant = 2; end if; end'",
		"insert into spread_REALLY values (2)",
		"insert into plain_REALLY values (2)",
		"truncate plain_REALLY",
		"call migrate(REALLY)",
		"create table made as select enter(REALLY)",
		"select enter(REALLY) into made",
		"create materialized view made_view as select enter(REALLY)",
		"alter table spread_REALLY add made int default enter(REALLY)",
		"alter table spread_REALLY add constraint made check (enter(REALLY) + k > 0)",
		"alter table spread_REALLY add constraint made check (enter(REALLY) + k > 0) not valid; alter table spread_REALLY validate constraint made",
		"prepare p(int) as select $1; execute p(enter(REALLY))",
		"select set_config('app.other', enter(REALLY)::text, false)",
		"copy (select enter(REALLY)) to stdout",
	} {
		const setLocal = "set local app.tenant = 2"
		for _, test := range []struct{ really, local string }{{"true", ""}, {"true", setLocal}, {"false", setLocal}} {
			sql := strings.ReplaceAll(sql, "REALLY", test.really)
			lines := []string{
				enter, "Q set client_min_messages = warning; set app.tenant = 1", "Q begin;" + test.local, "Q " + sql,
				seen, "Q commit", seen, "Q set app.tenant = 1", seen,
			}
			if strings.Contains(sql, "made") || strings.Contains(sql, "migrate") {
				lines = append(lines, "Q drop table if exists made; drop materialized view if exists made_view; "+
					"alter table spread_"+test.really+" drop if exists made, drop constraint if exists made")
			}
			t.Run(test.local+sql, func(t *testing.T) { compare(t, plain, lines) })
		}
	}
}

// PostgreSQL does not call a strict function for a NULL, nor work out its other arguments.
func TestCodeThatIsNotCalledSetsNothing(t *testing.T) {
	plain := besidePostgres(t)
	enter := inBoth(t, plain, `
		create function enter(t text) returns text language sql as $$select set_config('app.tenant', '2', false), set_config('work_mem', '2MB', false); select t$$;
		create function enter_strictly(t text) returns text strict language sql as 'select enter(t)'`)
	for _, sql := range []string{"select enter_strictly(null)", "select left(enter('a'), null)", "select enter(null)"} {
		compare(t, plain, []string{
			enter, "Q set app.tenant = 1; set work_mem = '1MB'", "Q begin; set local app.tenant = 2; set local work_mem = '2MB'", "Q " + sql,
			"Q commit; show app.tenant; show work_mem",
		})
	}
}

func TestCodeSetsThePathUnderACondition(t *testing.T) {
	c := connect(t, 0)
	c.Run(`create function wander(really bool) returns text language plpgsql as $$begin
		if really then set search_path = far, public; end if;
		return current_setting('search_path') || (select setting from pg_settings where name = 'search_path'); end$$`)
	defer c.Run("drop function wander")
	for really, want := range map[bool]string{true: "far, public", false: "public"} {
		c.RunEach("set search_path = public", "begin", "set local search_path = far, public")
		c.Want("far, publicfar, public", "select wander(%t)", really)
		c.Want(want, "commit; show search_path")
	}
}

// SHOW and FROM CURRENT read a backend's own value, which must therefore not be marked.
func TestCodeShowsWhatWasSetLocally(t *testing.T) {
	c := connect(t, 0)
	c.Run(`create function look() returns text language plpgsql as $$declare seen text; begin
		show app.tenant into seen; set app.tenant = 2; return seen; end$$`)
	defer c.Run("drop function look")
	c.Want("2; 2", "begin; set local app.tenant = 2; select look(); commit; show app.tenant")
}

func TestSettingsOfAReferenceTablesTriggerAreChecked(t *testing.T) {
	c := connect(t, 0)
	c.Run("create table switches (k int); select create_reference_table('switches')")
	defer c.Run("rollback; drop table switches; drop function flip")
	trigger := `create or replace function flip() returns trigger language plpgsql as $$begin SET; return new; end$$;
		create or replace trigger flip before insert on switches for each row execute function flip()`
	c.Run(strings.Replace(trigger, "SET", "set local app.switch = 'on'", 1))
	c.Want("on", "begin; insert into switches values (1); show app.switch; commit")
	c.Want("", "show app.switch")
	c.Run("create table seen (k int); select create_distributed_table('seen', 'k'); insert into seen select generate_series(1, 30)")
	defer c.Run("drop table seen")
	c.Want("30", `begin; insert into switches values (1); set local app.switch = '';
		select count(*) from seen where current_setting('app.switch') || k = k::text; commit`)
	c.Run(strings.Replace(trigger, "SET", "set local debug_print_plan = on", 1))
	c.Fails("0A000", "insert into switches values (2)", "explain analyze insert into switches values (2)")
	w := dial(t, cluster.DSNs()[0])
	w.send("Q copy switches from stdin", "d 2", "c")
	if got := w.until("Z"); !strings.HasPrefix(got[len(got)-2], "E 0A000") {
		t.Errorf("COPY gave %q", got)
	}
}

// PostgreSQL calls such a function wherever it likes, so no plan names it.
func TestAnImmutableFunctionLeavesNoSettingToOthers(t *testing.T) {
	c := connect(t, 0)
	c.Run(`create function gap(a int, b int) returns float8 language plpgsql immutable as
			$$begin perform set_config('app.left', 'behind', false); return a - b; end$$;
		create type span as range (subtype = int, subtype_diff = gap);
		create table spans (s span); create index on spans using gist (s)`)
	defer c.Run("drop table spans; drop type span; drop function gap")
	for range 3 {
		connect(t, 0).Run("insert into spans select span(i, i + 5) from generate_series(1, 2000) i")
		connect(t, 0).Want("", "select current_setting('app.left', true) from spans limit 1")
	}
}

// The gateway learns only from the shard that the function has changed, and has planned the statement as one that sets nothing.
func TestASettingOfAFunctionJustReplacedIsTakenOver(t *testing.T) {
	c, other := connect(t, 0), connect(t, 1)
	defer other.Run("drop function choose")
	c.Run("set app.tenant = none")
	for tenant := range 3 {
		other.Run("create or replace function choose() returns text language sql as $$select 'nobody'$$")
		c.Run("select choose()")
		other.Run("create or replace function choose() returns text language sql as $$select set_config('app.tenant', '%d', false)$$", tenant)
		c.Want(fmt.Sprintf("%d; %[1]d", tenant), "begin isolation level read committed; select choose(); show app.tenant; commit")
	}
}

// Sluice changes settings on backends for its own steps of DDL. None of that may pass for the code's doing.
func TestDDLWhoseCodeSetsNothingKeepsTheSettings(t *testing.T) {
	plain := besidePostgres(t)
	enter := inBoth(t, plain, `
		create function idle() returns int language plpgsql as $$begin
			if false then
				set search_path = far; set role none; set lock_timeout = 1; set timezone = 'Asia/Tokyo'; set datestyle = german; set jit = on;
			end if;
			return 1; end$$;
		create table spread (k int, n int); select create_distributed_table('spread', 'k'); insert into spread values (1, 1), (2, 2);
		alter table spread add check (idle() + n > 0);
		create table copied (k int, n int); select create_reference_table('copied'); insert into copied values (1, 1)`)
	const seen = "Q show search_path; show role; show lock_timeout; show timezone; show datestyle"
	for _, sql := range []string{
		"alter table spread alter n type bigint",
		"alter table spread add a int default idle(), add b serial, add c timestamptz default now()",
		"alter table copied add a int default idle(), add b serial",
		"create table made as select idle()",
	} {
		compare(t, plain, []string{enter, "Q set timezone = 'UTC'; begin", "Q " + sql, seen, "Q commit", seen})
	}
}

// These take no mark, so the commit tells.
func TestCodeSetsUnderAConditionWhatWasSetLocally(t *testing.T) {
	for _, s := range []struct{ name, lasting, local, other string }{
		{"work_mem", "1MB", "2MB", "3MB"},
		{"enable_sort", "on", "off", "on"},
		{"timezone", "Asia/Tokyo", "Europe/Paris", "UTC"},
		{"role", "none", "sluice", "none"},
		{"statement_timeout", "1h", "2h", "3h"},
		{"app.shown", "1", "2", "3"},
	} {
		fill := strings.NewReplacer("NAME", s.name, "LASTING", s.lasting, "LOCAL", s.local, "OTHER", s.other).Replace
		t.Run(s.name, func(t *testing.T) {
			plain := besidePostgres(t)
			enter := inBoth(t, plain, fill(`
				create function enter(really bool) returns int language plpgsql strict as $$begin
					if really then set NAME = 'LOCAL'; end if; return 1; end$$;
				create function undone() returns int language plpgsql as $$begin
					set NAME = 'LOCAL'; assert false; exception when assert_failure then return 1; end$$;
				create function look() returns text language plpgsql as $$declare seen text; begin show app.shown into seen; return seen; end$$;
				create function on_write() returns trigger language plpgsql as $$begin
					if new.really then perform set_config('NAME', 'LOCAL', false); end if; return new; end$$;
				create table spread (k int, really bool); select create_distributed_table('spread', 'k');
				create trigger w before insert on spread for each row execute function on_write()`))
			for _, block := range []string{
				"select enter(REALLY)",
				"select undone()",
				"do 'begin if REALLY then set NAME = ''LOCAL''; end if; end'",
				"insert into spread values (1, REALLY)",
				"insert into spread values (1, false); insert into spread values (2, REALLY); insert into spread values (3, false)",
				"update t set v = v; select enter(REALLY); update t set v = v",
				"set transaction read only; select enter(REALLY)",
				"savepoint a; select enter(REALLY); release a",
				"savepoint a; select enter(true); rollback to a; select enter(REALLY)",
				"select enter(REALLY); savepoint a; set NAME = 'OTHER'; rollback to a",
				"select enter(REALLY); set local NAME = 'OTHER'; select enter(false)",
				"select enter(REALLY); set NAME = 'OTHER'; set local NAME = 'LOCAL'; select enter(false)",
				"select enter(REALLY); rollback; begin",
				"create table made as select enter(REALLY); drop table made",
			} {
				for _, really := range []string{"true", "false"} {
					sql := fill(strings.ReplaceAll(block, "REALLY", really))
					lines := []string{enter, "Q set NAME = 'LASTING'", "Q begin; set local NAME = 'LOCAL'", "Q " + sql, "Q show NAME", "Q commit", "Q show NAME"}
					lines = append(lines, "Q select distinct current_setting('NAME') from t")
					for i := range lines {
						lines[i] = fill(lines[i])
					}
					t.Run(sql, func(t *testing.T) { compare(t, plain, lines) })
				}
			}
		})
	}
}

// A cursor's code runs with each fetch, and so may its settings change.
func TestSettingsAreTakenOverAfterEachFetch(t *testing.T) {
	plain := besidePostgres(t)
	enter := inBoth(t, plain, `create table jobs (k int); insert into jobs values (1), (2), (3); create table claims (k int);
		create function claim(job int) returns int language plpgsql as $$begin
			insert into claims values (job); perform set_config('app.job', job::text, false), set_config('work_mem', job || 'MB', false); return job; end$$;
		create function note(job int) returns int language sql as $$select set_config('app.job', job::text, false)::int$$`)
	const seen = "Q select current_setting('app.job'), current_setting('work_mem'), count(*) from claims, t where t.k = 3 or t.k = 4"
	for _, query := range []string{
		"select claim(k) from jobs", "select claim(k) from jobs order by 1", "select distinct claim(k) from jobs order by 1",
		"select claim(k) from jobs order by k", "select note(k) from jobs for update", "select note(n) from t, generate_series(1, 3) n where k = 5 for update of t",
	} {
		for _, local := range []string{"", "set local app.job = 2; set local work_mem = '2MB'"} {
			for _, steps := range [][]string{
				{"P - " + query, "B p -", "E p 1", "S", seen, "E p 1", "S", seen},
				{"P - " + query, "B p -", "E p 1", "E p 1", "E p 5", "S", seen},
				{"Q declare c cursor for " + query, seen, "Q fetch c", seen, "Q savepoint a; move c; rollback to a", seen, "Q fetch all c", seen},
				{"Q declare c cursor for " + query, "Q fetch relative 2 c", seen},
			} {
				lines := append([]string{enter, "Q set app.job = 0; delete from claims", "Q begin;" + local}, steps...)
				t.Run(local+steps[0], func(t *testing.T) { compare(t, plain, append(lines, "Q commit", seen)) })
			}
		}
	}
	compare(t, plain, []string{enter, "Q delete from claims", "Q begin; declare c no scroll cursor with hold for select claim(k) from jobs; fetch c; commit", seen})
}

func TestASettingThatWasLostWithACommitsAnswerIsNotGuessed(t *testing.T) {
	small := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 3, Gateways: 1, CrashPoints: true})
	c := small.Session(t, 0)
	c.RunEach("create table visits (k int); create role guest; grant guest to sluice", "begin; insert into visits values (1); set local role guest",
		"do 'begin if true then set role guest; end if; end'")
	crashed := small.CrashAt(t, "home-after-commit")
	if c.Run("commit"); !crashed() {
		t.Fatal("the home has not crashed")
	}
	c.Fails("55000", "select current_user", "show role", "table visits")
	c.Run("reset role")
	c.Want("1", "table visits")
}
