# Rows left while a write was only beginning, and cost it its silent retry

**Found by** `sluice verify`, once in 62 faults of the kind `in-doubt`, on PostgreSQL 18. That run was meant only to show that a stall under a planted bug does not occur without it, which it did not.

**How it showed.** A batch of `SELECT set_config(...)`, a write to a reference table and `COMMIT` met a failover, and got 40001 with no retry.

**Cause.** Rows leave after 500 ms if their transaction has only read. The write began by asking a slow shard for the role's rights, so the transaction had sent no write yet. A write that first gathers rows did the same. My first guess was a fault of the checker, which does not record that first statement. A build that logged each such sending showed nine in two minutes, all from the question about rights.

**Fix.** A transaction stops counting as a reader when the executor takes up its write, or when a shard is asked to describe one.

The first fix had only the former, and `sluice verify` failed in the same way again, once in 618 faults, on a connection's second transaction. Logging showed nothing this time. But a connection prepares each statement at its first use, and a description that waits for a second moves into the transaction, where rows fall due. A test that forces this showed rows leaving. That it caused the second failure is likely, and not proved.

**Cost.** The rows before such a write now wait for it, as they do for any other. So do those of a transaction that prepares a write and never runs it.

**Tests.** `TestRowsStayWhileAWriteOnlyReads` and `TestRowsStayWhileAWriteIsPrepared` in `test/session`.
