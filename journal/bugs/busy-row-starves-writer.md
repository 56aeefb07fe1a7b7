# A writer of a busy row without a unique key can starve

**Still open,** except for migrations. It loses nothing and answers nothing wrongly.

**Found by** the project's own test of migrations, which was then given a primary key so that it passed. The strict form is back.

**How it shows.** At `REPEATABLE READ`, a transaction updates a row that others keep locked, and does not name it by a unique key. It gets 40001 for as long as that load lasts, silent retries included. PostgreSQL does the same at that level, but its default is `READ COMMITTED`.

**Cause.** Each attempt takes its snapshot, waits for the row's holder, and finds the row changed. A named row has a turn, which a retry takes before its snapshot. A retry also takes a turn for the shard key of any other write, but first attempts do not, so they keep coming between.

**Fix for migrations.** A transaction whose DDL has locked a table already [locks ahead](../ddl-locks.md) when it is retried. Once it has lost three attempts, it also takes `SHARE ROW EXCLUSIVE` on the tables in which it changes rows without naming them. Their writers then wait until it commits. Doing that for every transaction would let a crowd on one row lock bystanders out of the whole table.

**Not tried yet.** A retry could lock the rows first, by the statement's own condition, and take its snapshot afterwards. Newcomers that hold nothing could wait while a retry has their key's turn. The retry would also have to wait for the present holders before it takes its snapshot, and the shard does not know who they are until PostgreSQL is asked.

**Test.** `TestMigrationThatEndsWithABusyRowWithoutAKey` in `test/transactions`. `TestWriterOfABusyRowWithoutAKey` shows what is open.
