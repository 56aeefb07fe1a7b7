# Three ways in which a timeout or cancel lost a savepoint

**Found by** a model testing what clients send. Each ended a transaction that PostgreSQL lets go on. None stored anything wrong.

| Script | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `timeout-behind-table-lock-loses-savepoint` | `ROLLBACK TO` gave 40001 after a timeout behind a table's lock. | The shard undoes a Request that waits so, and its `SAVEPOINT` with it. | A failed branch that began inside the savepoint is dropped. |
| `short-timeout-ends-rollback-to` | The same under a `statement_timeout` below 200 ms, or beside a slow cursor. | `ROLLBACK TO` waits for the failed statement to end, and its own timeout ran meanwhile. It also waited for results from before the savepoint. | A timeout or cancel lets it go on for up to 2 s. It no longer waits for such results. |
| `cancel-after-lock-dooms-savepoint` | Every `ROLLBACK TO` gave 57014. | The first query after `LOCK` takes the snapshot on all shards, which cannot be undone in part. The cancel then stayed as the transaction's error. | Inside a savepoint that step gets the same 2 s. If it still fails, `ROLLBACK TO` gives 40001. |

**Cost.** A cancel or timeout in those two steps can take 2 s longer, if a shard hangs.

**Tests.** `rewind_test.go` in `test/transactions`. `TestASavepointCountsThoughItsReplyWasDropped` now begins its branch before the savepoint, since it would otherwise be dropped.
