# Distributing a table voided its transaction's deferred checks

**Found by** a model testing the operator's tools.

**How it showed.** At `READ COMMITTED`, a transaction wrote a plain table with a deferred key, distributed it, and committed a repeated primary key or orphans.

**Cause.** The checks waited on shard 0, found their rows gone, and passed. At `REPEATABLE READ` the table is rewritten first, which PostgreSQL refuses while its own checks wait. But a deleted parent's check waits on the parent, and looks at the child, so distributing the child voided it at either level.

**Fix.** Rows do not leave shard 0 while a check waits on their table, or on the other table of one of its foreign keys. The statement gets 55006, as `ALTER TABLE` does in PostgreSQL, and the hint is to run `SET CONSTRAINTS ALL IMMEDIATE`. No view shows waiting checks, so an `ALTER TABLE` is tried and rolled back. A new reference table keeps its rows on shard 0, so its checks still hold. Users' own triggers cannot be deferred.

The first version passed over every table that was no longer plain. That missed a parent which the same transaction had just made a reference table, with its check on shard 0 alone.

Running the checks early was not built. It would change the transaction's modes, and still fail one that mends its rows later.

**Cost.** Such a transaction fails even if its checks would have passed, and so does one with an open cursor on such a table.

**Test.** `TestNoRowsMoveFromUnderADeferredCheck` in `test/schema`.
