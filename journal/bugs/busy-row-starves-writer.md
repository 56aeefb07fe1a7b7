# A writer of a busy row without a unique key can starve

**Found by** the project's own test of migrations, which was then given a primary key so that it passed. The strict form is back.

**How it shows.** At `REPEATABLE READ`, a transaction updates a row that others keep locked, and does not name it by a unique key. It gets 40001 for as long as that load lasts, silent retries included. PostgreSQL does the same at that level, but its default is `READ COMMITTED`.

**Cause.** Each attempt takes its snapshot, waits for the row's holder, and finds the row changed. A named row has a turn, which a retry takes before its snapshot. A retry also takes a turn for the shard key of any other write, but first attempts do not, so they keep coming between.

**Fix for migrations.** A transaction whose DDL has locked a table already [locks ahead](../ddl-locks.md) when it is retried. Once it has lost three attempts, it also takes `SHARE ROW EXCLUSIVE` on the tables in which it changes rows without naming them. Their writers then wait until it commits. Doing that for every transaction would let a crowd on one row lock bystanders out of the whole table.

**Fix for the rest.** From its second retry on, a transaction reserves the tables and shard keys of such writes (`shard/core/reserve.go`). The shard knows what each open branch may have locked. The retry waits for those, for up to a second, and takes its snapshot afterwards. New writers wait until its statements have run. It takes no lock, so bystanders are only delayed, and never restarted.

The first form waited for holders that waited for its turns, and the simulation found a second's standstill in 18 schedules of 3,000. Such waits now send probes, and end as soon as one reaches them.

Locking the rows first, by the statement's own condition, was not built. The lock gives the backend an xid, after which it can import no snapshot.

A statement that comes after the client has had results is not retried, and can still lose each time, as on PostgreSQL at that level.

**Test.** `TestMigrationThatEndsWithABusyRowWithoutAKey` and `TestWriterOfABusyRowWithoutAKey` in `test/transactions`.
