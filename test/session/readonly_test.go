package session

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestAReadOnlySessionChangesNoIndex(t *testing.T) {
	distribute(t, "seats", "k int")
	c := connect(t, 0)
	c.RunEach("create unique index once on seats (k)", "set default_transaction_read_only = on")
	c.Fails("25006", "drop index concurrently once", "create index concurrently on seats (k)")
	c.Run("vacuum seats")
}

func TestReadOnlyModeMatchesPostgres(t *testing.T) {
	plain := besidePostgres(t)
	enter := inBoth(t, plain, `create table plain (k int);
		create function by_config() returns text language sql as $$select set_config('transaction_read_only', 'on', true)$$;
		create function by_set(really bool) returns void language plpgsql as 'begin if really then set transaction read only; end if; end';
		create function by_default() returns void language plpgsql as 'begin set default_transaction_read_only = on; end'`)
	const write, lock = "Q update t set v = 'new'", "Q select pg_advisory_xact_lock(1)"
	for _, lines := range [][]string{
		{"Q begin; select by_config()", "Q show transaction_read_only", write},
		{"Q begin; select by_config(), current_setting(lower('TRANSACTION_ISOLATION'))", "Q show transaction_read_only", write},
		{"Q begin; select by_set(true)", "Q show transaction_read_only", write},
		{"Q begin; insert into plain values (1)", "Q select by_config() from plain", "Q commit", "Q delete from plain"},
		{"Q select by_default(), current_setting(lower('TRANSACTION_ISOLATION'))", write},
		{"Q begin; select by_set(false)", write, "Q commit"},
		{"Q begin", write, "Q select by_config()", "Q commit"},
		{"Q begin", write, "Q savepoint a; select by_set(true); release a", write, "Q commit"},
		{"Q select by_default()", write},
		{"Q begin; savepoint a; set transaction read only", write, "Q rollback to a", write, "Q commit"},
		{"Q begin; savepoint a; set transaction read only", lock, "Q select count(*) from t", "Q release a", write, "Q commit"},
		{"Q begin", write, "Q set transaction read only", lock, "Q select by_set(false)", write},
	} {
		t.Run(fmt.Sprint(lines), func(t *testing.T) {
			compare(t, plain, append(append([]string{enter}, lines...), "Q rollback; select count(*) from t where v = 'new'; set default_transaction_read_only = off"))
		})
	}
	c := connect(t, 0)
	c.Run("create sequence twin.numbers")
	for _, sql := range []string{"select from t for share", "select nextval('twin.numbers')", "with w as (delete from t) select"} {
		c.Run("begin; select from t; set transaction read only")
		c.Fails("25006", sql)
		c.Run("rollback")
	}
}

// Such a transaction has an xid, and so gets an outcome row.
func TestAReadOnlyTransactionThatHoldsSomethingCommits(t *testing.T) {
	distribute(t, "seats", "k int")
	c := connect(t, 0)
	for _, sql := range []string{"select pg_advisory_xact_lock(1)", "select txid_current()", "analyze seats"} {
		c.RunEach("begin read only", sql, "commit")
		c.RunEach("begin read only", sql, "savepoint s")
		c.Fails("25006", "insert into seats values (1), (2), (3)")
		c.Run("rollback to s; release s")
		c.Fails("25006", "insert into seats values (1), (2), (3)")
		c.Run("rollback")
		c.RunEach("set default_transaction_read_only = on", sql, "reset default_transaction_read_only")
	}
}

// Shards judge each statement, however the transaction came to be read-only.
func TestALateReadOnlyModeJudgesAsPostgresDoes(t *testing.T) {
	plain := besidePostgres(t)
	enter := inBoth(t, plain, `create table plain (k int); insert into plain values (1), (2), (3); create sequence numbers;
		create table copies (k int); select create_reference_table('copies'); create materialized view kept as select 1;
		create table serials (k serial); select create_distributed_table('serials', 'k');
		create function freeze_it() returns void language plpgsql as 'begin set transaction read only; end';
		create function maybe(n int) returns int language plpgsql as 'begin if n > 1 then delete from plain; end if; return n; end';
		create procedure perhaps(n int) language plpgsql as 'begin perform maybe(n); end'`)
	for _, start := range []string{
		"begin; savepoint a; set transaction read only",
		"begin; update t set v = v; savepoint a; set transaction read only",
		"begin isolation level read committed; update t set v = v; update plain set k = k; set transaction read only; savepoint a",
		"begin; select freeze_it(); savepoint a",
	} {
		for _, sql := range []string{
			"select maybe(1)", "select maybe(2)", "call perhaps(1)", "call perhaps(2)", "do 'begin perform 1; end'",
			"do 'begin delete from plain; end'", "do 'begin create table made (); end'", "lock t, plain", "lock t in access share mode",
			"insert into t values (7), (8)", "insert into copies values (1)", "insert into serials default values", "delete from t where false",
			"update t set k = 9 where k = 1", "insert into t select k + 10 from plain", "select nextval('numbers')", "select setval('numbers', 5)",
			"select lo_create(0) > 0", "select from t for share", "truncate t", "create table made ()", "create temp table made ()", "refresh materialized view kept",
			"explain (analyze, costs off, timing off, summary off) delete from t", "copy (select maybe(2)) to stdout", "select set_config('a.b', maybe(2)::text, true)",
			"declare c cursor for select maybe(k) from plain; fetch c", "declare c cursor for select maybe(k) from plain; fetch c; fetch c",
			"select maybe(1); release a; update t set v = 'released'",
		} {
			for _, end := range []string{"commit", "rollback to a; update t set v = 'later'; commit"} {
				t.Run(start+"; "+sql+"; "+end, func(t *testing.T) {
					lines := []string{enter, "Q " + start, "Q " + sql, "Q " + end, "Q rollback", "Q select min(v), count(*), (select count(*) from plain) from t"}
					want, got := play(t, plain, lines), play(t, cluster.DSNs()[0], lines)
					if !slices.EqualFunc(got, want, sameButForWording) {
						t.Errorf("\nSluice:     %q\nPostgreSQL: %q", got, want)
					}
				})
			}
		}
	}
}

func sameButForWording(a, b string) bool {
	return a == b || strings.HasPrefix(a, "E 25006") && strings.HasPrefix(b, "E 25006")
}
