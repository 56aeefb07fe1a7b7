# DDL's locks

The options here were weighed by reasoning, and the chosen ones are tested in `test/schema/waits_test.go`.

## A table on all shards or none

In PostgreSQL a transaction that has a table may use it again while `ALTER TABLE` waits. Here the `ALTER` held it on three shards and waited on the fourth, so the holder's next statement deadlocked, and one of them got 40001.

| Option | Against |
| --- | --- |
| Work out the locks from the statement, and take them first | It repeats PostgreSQL's rules, and misses cascades and `DO` blocks. |
| Try all shards with a short timeout, again and again | Each try can still meet the holder, and under steady traffic none succeeds. |
| Poll until the holders are gone | The deadlock detector and `lock_timeout` do not see that wait. |
| **Read the locks that shard 0 took** | Chosen. Its work is done twice if another shard is busy. |

Shard 0 runs the statement in a savepoint. The other shards get 50 ms for the same locks. If one fails, all roll back, and the DDL queues on that shard alone, in an ordinary wait. Those who queue behind it there may hold the table elsewhere, so steady traffic could keep it out for ever: after three rounds it holds on, as it used to. `LOCK TABLE` does not do this yet.

## The schema lock

`BEGIN; DROP TABLE IF EXISTS nothing` let any role stop all DDL. Releasing the lock when a statement changed nothing is not enough, since every role can change its own password or default privileges. So a role with no right that DDL needs gets its answer from a savepoint that is rolled back, and keeps no lock.

`REFRESH MATERIALIZED VIEW` held the lock because it swapped the view's file, which older snapshots must not see. Taking the lock only at the end would deadlock with DDL on the view's tables. It now deletes and inserts, so it is no change of schema at all. The price is dead rows for vacuum, and rows no longer stored in the query's order.

## Statements outside transactions

`CREATE INDEX CONCURRENTLY` commits on each shard by itself, so its id read as `aborted`. A last small transaction now commits under that id, and if a lookup has fenced it the index is dropped. A drop cannot be undone in that way. It first marks the index invalid on all shards at once, and removes it from shard 0 last, so a failure leaves what PostgreSQL would. Its id then reads as `aborted`, although the index is invalid.
