# Why did a queue's claim take thirty times as long as in PostgreSQL?

**Its workers asked the shards for each other's rows, and its write went to all shards.** Without both it takes about half the processor time. It is still at 13 times PostgreSQL's time or more, where the aim was 8.

## The problem

`UPDATE jobs SET done = true WHERE id = (SELECT id FROM jobs WHERE NOT done ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)` lists the first rows of each shard, sorts them on one, and tries to lock one after the other. All workers list the same rows, and neighbouring ids lie on different shards. So the nth worker makes about n round trips, where PostgreSQL spends a microsecond on each held row.

`EXPLAIN ANALYZE` showed a second cause. A step that follows a claim was never narrowed by the keys that it had gathered, so the `UPDATE` opened a transaction on every shard.

## Options

| | Verdict |
| --- | --- |
| Give a shard all its candidates, with the `LIMIT` | One trip, but it may take a later job while an earlier one is free on another shard. |
| Lock several at once in a savepoint, and give back the rest | Each worker then holds rows that the others must skip, so the order is lost too. |
| Have the list say which rows have an `xmax` | That may be a finished locker or a multixact, and workers that list together still collide. |
| **The gateway notes which rows its transactions are locking** | Chosen. Package `intent` has the argument. |
| **Narrow the steps after a claim as any other** | Chosen. The keys come from the same gathered rows as the step's parameters. |

An intent only spares a question, and the shards still grant each lock. These cases would have skipped a row that PostgreSQL returns, so intents do not count in them:

- The transaction may hold the row itself, since it has written or locked before. The rival's try is then bound to fail.
- The locks are shared, or of different strengths. `FOR KEY SHARE` keeps out `FOR UPDATE`, but not `FOR NO KEY UPDATE`.
- A policy may hide the row from the rival's lock.
- The rival's transaction or savepoint ended before the query began, or its intent is a second old. An idle session does not learn of a failover.

## Figures

Eight `pgbench` clients at `READ COMMITTED`, and four shards of one member, beside one PostgreSQL on the same four cores of a crowded machine. Each figure is one fresh cluster, as a multiple of PostgreSQL's.

| | Processor time | Time for a claim |
| --- | --- | --- |
| 6a0b8132 | 22, 22, 21, 18, 26 | 37, 39, 49, 40, 22 |
| With intents | 14 | 20 |
| With both | 10, 8, 15 | 23, 13, 20 |

A wrong guess: the first version counted a transaction as holding rows from the moment its `UPDATE` began, and so never skipped.

## What is left

A claim is now eight requests on four shards: four lists, the sort, the lock, the query's own `ORDER BY` and `LIMIT` over the one locked row, and the write. The gateway could do both sorts. Each list is planned anew, since its `LIMIT` is a parameter, and that is about a seventh of the time with the page guard's part. Workers on different gateways still meet each other's rows.
