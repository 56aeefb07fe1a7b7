package session

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

const outdatedSchema = `create schema outdated; create schema outdated_too; set search_path = outdated;
	create table items (k int primary key, tenant text, at timestamptz); create table prices (k int primary key, n int);
	create table days (day date); insert into days select '2020-01-02' from generate_series(1, 3);
	create view late_items as select at > date '2020-01-02' as late from items;
	create function day_of(at timestamptz) returns date stable language plpgsql as 'begin return at; end';
	create table notes (k int); create table rates (n int); create table outdated_too.rates (n int);
	create view own_items as select k from items where tenant = current_setting('app.tenant');
	create function tenant() returns text stable language plpgsql as $$begin return current_setting('App.Tenant'); end$$;
	create function price(key int) returns int language plpgsql as 'begin return (select n from prices where k = key); end';
	create function stable_price(key int) returns int stable language plpgsql as 'begin return (select n from prices where k = key); end';
	create function wrapped_price(key int) returns int stable language plpgsql as 'begin return price(key); end';
	create function rate() returns bigint language plpgsql as 'begin return (select sum(n) from rates); end';
	create function scratched() returns bigint language plpgsql as 'begin return (select count(*) from scratch); end';
	create function raise_rate() returns trigger language plpgsql as 'begin update rates set n = n + 1; return null; end';
	create table raises (k int); create trigger raise after insert on raises execute function raise_rate();
	insert into items select g, 'a', '2020-01-01 23:00Z' from generate_series(1, 3) g;
	insert into prices select generate_series(1, 3), 10; insert into rates values (1); insert into outdated_too.rates values (2)`

// A fetch gives PostgreSQL's row, or is refused where PostgreSQL's has changed.
func TestACursorRefusesOnlyOutdatedRows(t *testing.T) {
	c, plain := cluster.Session(t, 0), testcluster.Dial(t, plainpg.Start(t))
	c.Run(outdatedSchema + "; select create_distributed_table('items', 'k'); select create_distributed_table('prices', 'k')")
	plain.Run(outdatedSchema)
	t.Cleanup(func() { c.Run("rollback; drop schema outdated, outdated_too cascade") })
	fetchAfter := func(s testcluster.Session, query, change string) (string, error) {
		defer s.Run("rollback")
		s.Run("begin; set local app.tenant = 'a'; set local timezone = 'UTC'")
		if query == "select scratched() from generate_series(1, 3)" {
			s.Run("create temp table scratch (k int) on commit drop")
		}
		s.Run("declare c cursor for %s; fetch 1 from c; %s", query, change)
		return s.Try("fetch 1 from c")
	}
	const tenantB, reprice, tokyo = "set local app.tenant = 'b'", "update prices set n = 11", "set local timezone = 'Asia/Tokyo'"
	for query, changes := range map[string][]string{
		"select current_setting('app.tenant') from items": {
			tenantB, "select set_config('app.tenant', 'b', true)", "reset app.tenant",
			"set local app.step = 1", tenantB + "; set local app.tenant = 'a'", "savepoint s;" + tenantB + "; rollback to s",
		},
		"select current_setting('app.' || 'tenant') from items":           {tenantB},
		"select 1 from own_items":                                         {tenantB, "update items set tenant = 'b'"},
		"select tenant() from items":                                      {tenantB, "set local statement_timeout = '1min'", "set local search_path = public"},
		"select at::date from items":                                      {tokyo, tenantB},
		"select to_char(at, 'HH24') from items":                           {tokyo},
		"select at > day from items, days":                                {tokyo, tenantB},
		"select at > date '2020-01-02' from items":                        {tokyo},
		"select x > y from (select at, day from items, days) s (x, y)":    {tokyo},
		"select day > timestamptz '2020-01-01 23:00Z' from days":          {tokyo},
		"select greatest(at, day) = at from items, days":                  {tokyo},
		"select timezone('UTC', day) from days":                           {tokyo},
		"select late from late_items":                                     {tokyo},
		"select day_of(at) from items":                                    {tokyo},
		"select xmlelement(name a, at) from items":                        {tokyo},
		"select at::name from items":                                      {tokyo},
		"select day::name from days":                                      {"set local datestyle = german"},
		"select day from days union all select at from items where false": {tokyo},
		"select upper(tenant) from items where k > 0 and at > '2020-01-01' and at is not null order by at": {tokyo},
		"select g * 0 from generate_series(1, 3) g":                                                        {tokyo},
		"select n from prices":                                {reprice, "delete from prices"},
		"select stable_price(k) from items":                   {reprice},
		"select wrapped_price(k) from items":                  {reprice},
		"select xmlelement(name a, tenant::bytea) from items": {"set local xmlbinary = hex"},
		"select quote_ident(tenant) from items":               {"set local quote_all_identifiers = on"},
		`select jsonb_path_match_tz(case when k > -9 then jsonb '"2020-03-08"' end, '$.datetime() < "2020-03-07 23:30:00+00".datetime()') from items`: {tokyo},
		"select price(k) from items": {
			reprice, "delete from prices", "truncate prices", "explain analyze " + reprice, "savepoint s;" + reprice + "; release s",
			reprice + "; savepoint s; rollback to s", "savepoint s;" + reprice + "; rollback to s", "explain " + reprice,
			"update items set tenant = 'b' where k = 1", "insert into notes values (1)", "select from prices for update",
			"lock notes", "select pg_advisory_xact_lock(1)", "create table more (k int)", "set constraints all immediate",
		},
		"select rate() from generate_series(1, 3)": {
			"insert into raises values (1)", "do 'begin delete from rates; end'", "set local search_path = outdated_too",
			"do 'begin delete from notes; end'", reprice,
		},
		"select scratched() from generate_series(1, 3)": {"insert into scratch values (1)", "insert into notes values (1)"},
	} {
		unchanged, err := fetchAfter(plain, query, "select")
		testcluster.Check(t, err)
		for _, change := range changes {
			want, err := fetchAfter(plain, query, change)
			testcluster.Check(t, err)
			got, err := fetchAfter(c, query, change)
			if right := err == nil && got == want || testcluster.SQLState(err) == "0A000" && want != unchanged; !right {
				t.Errorf("%s, after %s: got %q, %v; want %q", query, change, got, err, want)
			}
		}
	}
}

// PostgreSQL computes the rest of a held cursor at the commit.
func TestAHeldCursorGoesByTheSettingsAtItsCommit(t *testing.T) {
	c := cluster.Session(t, 0)
	const declare = "begin; set local app.tenant = 'a'; declare %s cursor with hold for select current_setting('app.tenant');"
	c.Run(declare+"commit; set app.tenant = 'b'", "c")
	c.Want("a", "fetch 1 from c")
	c.Run(declare+"set local app.tenant = 'b'; commit", "d")
	c.Fails("0A000", "fetch 1 from d")
}

func TestAPortalWithARowLimitRefusesOutdatedRows(t *testing.T) {
	c := cluster.Session(t, 0)
	exchange := func(messages ...pgproto3.FrontendMessage) (answer string) {
		wire := c.PgConn().Frontend()
		for _, m := range append(messages, &pgproto3.Execute{Portal: "p", MaxRows: 1}, &pgproto3.Sync{}) {
			wire.Send(m)
		}
		testcluster.Check(t, wire.Flush())
		for {
			m, err := c.PgConn().ReceiveMessage(t.Context())
			testcluster.Check(t, err)
			switch m := m.(type) {
			case *pgproto3.DataRow:
				answer += string(m.Values[0])
			case *pgproto3.ErrorResponse:
				answer += m.Code
			case *pgproto3.ReadyForQuery:
				return answer
			}
		}
	}
	c.Run("begin; set local app.tenant = 'a'")
	got := exchange(&pgproto3.Parse{Query: "select current_setting('app.tenant') from generate_series(1, 3)"}, &pgproto3.Bind{DestinationPortal: "p"})
	c.Run("set local app.step = 1")
	got += " " + exchange()
	c.Run("set local app.tenant = 'b'")
	if got += " " + exchange(); got != "a a 0A000" {
		t.Errorf("got %s", got)
	}
}

// Its shard computes each row at the fetch, and so needs the settings of that moment.
func TestALockingCursorFollowsTheSettings(t *testing.T) {
	const schema = `create schema followed; set search_path = followed;
		create table t as select k, timestamptz '2020-01-02 23:00Z' as at from generate_series(1, 9) k`
	c, plain := cluster.Session(t, 0), testcluster.Dial(t, plainpg.Start(t))
	t.Cleanup(func() { c.Run("rollback; drop schema followed cascade") })
	for _, sql := range []string{
		schema, "begin; set local app.tenant = 'a'; set local timezone = 'UTC'",
		"declare c cursor for select current_setting('app.tenant'), at::date, at from t for update", "fetch c",
		"set local app.tenant = 'b'", "fetch c", "savepoint s; set local timezone = 'Asia/Tokyo'; fetch c", "set local datestyle = 'SQL, DMY'; fetch c",
		"rollback to s", "fetch c", "select set_config('app.tenant', 'c', true)", "fetch all from c",
	} {
		if got, want := c.Run(sql), plain.Run(sql); got != want {
			t.Errorf("%s gave %q, want %q", sql, got, want)
		}
	}
}
