package session

import "testing"

func TestAReadOnlySessionChangesNoIndex(t *testing.T) {
	distribute(t, "seats", "k int")
	c := connect(t, 0)
	c.RunEach("create unique index once on seats (k)", "set default_transaction_read_only = on")
	c.Fails("25006", "drop index concurrently once", "create index concurrently on seats (k)")
	c.Run("vacuum seats")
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
