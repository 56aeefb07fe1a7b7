package session

import (
	"fmt"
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
	for _, sql := range []string{"select from t for share", "select nextval('twin.numbers')", "with w as (delete from t) select", "select lo_create(0)"} {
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
