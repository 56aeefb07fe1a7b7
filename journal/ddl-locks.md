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

Shard 0 runs the statement in a savepoint. The other shards get 50 ms for the same locks. If one fails, all roll back, and the DDL queues on that shard alone, in an ordinary wait. Those who queue behind it there may hold the table elsewhere, so steady traffic could keep it out for ever: after three rounds it holds on, as it used to. `LOCK TABLE` does the same, but with `SET LOCAL lock_timeout` and a savepoint of the gateway's, since a function call would take the snapshot that must follow the lock.

## A migration that reads first

`SELECT ...; ALTER TABLE t ...; UPDATE t ...` in one batch took its snapshot, waited for the writers of `t`, and then had to see their commits. The snapshot could not move, since the first read was of a busy table too. Every attempt went that way, about 70 in 10 s.

| Option | Against |
| --- | --- |
| Hold commits back from the snapshot until the lock | The lock's holders are among them. |
| Also lock what the first statements read | It stops writers that PostgreSQL would not stop, and needs rights. |
| **The retry begins with `LOCK TABLE` on what the DDL locked last time** | Chosen. One retry was enough in every run of the test. |

`LOCK TABLE` fixes the snapshot on all shards, so it is used only if a lock had come after the snapshot. Under `sluice verify` a migration with `RENAME` still starved. I blamed that fixed snapshot, and was wrong. A shard could not tell which tables the DDL had locked, so it made the migration see all writers' commits, and some of those ran code that might have written any table. With `RENAME` among the statements that [declare their tables](#which-tables-ddl-concerns), none of 88 migrations took over 2.6 s on an overloaded machine. Other DDL beside such code can still starve.

The schema lock also has a turn now, so a retry queues behind other DDL before its snapshot.

That did nothing for a `DO` block, which I had not expected. Its body counted as reading everything, so any commit on shard 0 failed it, before its locks were even known. A block that uses no rows now needs no snapshot. One that does use rows can still starve.

## Which tables DDL concerns

To a shard, DDL and `LOCK TABLE` wrote everything. In doubt they stopped the shard. And a statement across shards restarted whenever it met the old version on one shard and the new on another: 2 to 11% of them, beside a loop of DDL on another table.

A shard cannot work the tables out from its own locks, since its OIDs are not shard 0's, and `GRANT` or `CREATE FUNCTION` change what statements do without locking any table. So the gateway declares them, from shard 0's new locks and the difference of the catalogs. It does so only for the common kinds of statement on tables and for [most new functions](bugs/unrelated-ddl-restarts-statement.md#what-was-fixed), on tables without heirs other than partitions, where no user's function can write and no new name can hide an old one.

Declaring alone made the restarts more common, because statements no longer waited for the DDL's commit to land everywhere. So the parts of a statement now pass over versions that changed only other tables. Then none restarted, except on a table whose OID fell on the bit that also stood for unknown tables. Those now have their own. Two other ways were weighed:

| Option | Against |
| --- | --- |
| A savepoint around every write across shards at `READ COMMITTED` | It covers all DDL, but costs a subtransaction for each statement, and PostgreSQL slows down past 64. |
| Have the shards that ran undo their part | They have a savepoint only if the DDL had reached them, and only for the last step. |

## The schema lock

`BEGIN; DROP TABLE IF EXISTS nothing` let any role stop all DDL. Releasing the lock when a statement changed nothing is not enough, since every role can change its own password or default privileges. So a role with no right that DDL needs gets its answer from a savepoint that is rolled back, and keeps no lock.

`REFRESH MATERIALIZED VIEW` held the lock because it swapped the view's file, which older snapshots must not see. Taking the lock only at the end would deadlock with DDL on the view's tables. It now deletes and inserts, so it is no change of schema at all. The price is dead rows for vacuum, and rows no longer stored in the query's order.

## Statements outside transactions

`CREATE INDEX CONCURRENTLY` commits on each shard by itself, so its id read as `aborted`. A last small transaction now commits under that id, and if a lookup has fenced it the index is dropped. That transaction also [gives the index its name](bugs/concurrent-index-twice.md). A drop cannot be undone in that way. It first marks the index invalid on all shards at once, and removes it from shard 0 last, so a failure leaves what PostgreSQL would. Its id then reads as `aborted`, although the index is invalid.

## Under load on many shards

`ADD COLUMN` [never ended](bugs/alter-table-starves-under-load.md) at half of capacity on 64 shards. Each polite round waited for one shard's slowest holder, and let new ones into all the others. And the DDL was the youngest in every deadlock, so it began again from the first round.

| Option | Verdict |
| --- | --- |
| Always insist | One holder that goes on to a further shard would get 40001 on an idle cluster. |
| Hold new users of the table at the gateways, and let its holders pass | Nobody would restart. But every gateway must take part in each `ALTER`, and know which tables each transaction has. |
| Insist if over three shards are busy | One checkout may hold eight. |
| **Be polite while at most eight shards are busy, and each round's first busy shard lies past the last one's** | Chosen. Old holders only leave, so an earlier shard that is busy again means steady traffic. `LOCK` learns only of the first busy shard, and can use the same rule. |

DDL that insists at once keeps shard 0's work, where it used to run twice. From its first wait it counts as older than any ordinary transaction, and makes way only for a shard that is silent. A move does neither, since it is meant to give way and come again.

On 24 shards behind 40 ms, on six crowded cores, three `ALTER`s took 3.9, 9.2 and 4.2 s, in one run. Before, most got 40001 or had not ended after 20 s. What remains is the wait for holders that stand in a hot row's queue. The aim of 5 s on separate machines is [missed](limits.md).
