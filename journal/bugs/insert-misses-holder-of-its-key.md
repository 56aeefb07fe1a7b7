# An insert waited for its key's deleter, and missed that commit

Its cost, once listed as `unnamed-key-restarts`, has ended since shards [ask the WAL](../conflicts.md).

**Found by** a model reading the [fix for upserts](row-lock-waits-without-lock-rule.md).

**How it showed.** A table serves as a mutex. One client deletes its row and adds an order. Another's `INSERT` of that key waits, goes on, and counts no order. So did `DO NOTHING`, `COPY`, `MERGE`, and an `UPDATE` that gives its row the key.

**Cause.** Only an upsert counted as taking a key over, and [dynamic SQL](dynamic-upsert-misses-holder.md) was judged by its words.

**Fix.** Every write that may store a key `Seizes` its table. Taken alone, that makes each `DELETE` the holder of each later insert's lock. Four things narrow it.

| Narrowing | Spares |
| --- | --- |
| A key with a column straight from a sequence or a generator of UUIDs is new. | Job queues and logs. |
| A claim names the column values of the keys that it stores and frees, also beside triggers and cascades on other tables. One column that differs tells them apart. | Keys that clients choose, mutexes of different names, and the children of different parents. |
| The catalog lists the columns in an index's expressions and predicate. | Other updates of a table with a unique index on `lower(email)`. |
| After dynamic SQL the shard reads PostgreSQL's counts of inserted, deleted and updated rows, less heap-only updates and those of keyed statements that assign no key. | Audit triggers. |

**What went wrong on the way.**

- The old test for two different rows does not carry over. An update of row 2 can take the key that row 1 had, so what is stored needs names of its own.
- A row has one name by way of a partition and another by way of its parent, so the two looked like different keys. A partition's statements now name nothing.
- PostgreSQL's counts include a backend's earlier transactions, for up to a second. That errs on the safe side. The query asks for a flush, so that one dynamic transaction does not count for the next.
- A tester found that ordinary work now restarted. With six clients on their own rows, about half of all transactions failed in two loads. One replaced a post's tags: claims named only whole keys, so `DELETE WHERE post = 2` freed them all. Names by column replaced those. The other updated an indexed column under an audit trigger with `EXECUTE`: that is not heap-only, so it counted as a new key. Such updates now count only if PostgreSQL has made more than the branch's keyed statements account for.
- The same tester found a miss. A deferred key waits in `SET CONSTRAINTS`, after its insert was judged. A statement that may run deferred checks now takes all its branch's keys again.

**Cost.** Two transactions each read their own rows by a column that is no key, write, and read again. That is the worst case, since such a snapshot cannot move past any write to the table. Their statements ran in all 20 orders.

| One writes | The other | Orders with 40001 at 55ffa9f | With the fix |
| --- | --- | --- | --- |
| Inserts with a serial key, itself or in a function | Deletes | 0 | 0 |
| Inserts given keys, also with `DO NOTHING`, an audit trigger, a cascade or one shard key for all | Deletes by key | 0 | 0 |
| Updates a column beside a partial index on an expression | The same | 0 | 0 |
| Inserts, with an audit trigger that uses `EXECUTE` | Updates | 0 | 0 |
| The same | Deletes | 0 | 3 |
| Inserts a given key | Deletes without naming a key | 0 | 3 |
| Inserts a unique name | Deletes by id | 0 | 3 |
| Sets all columns, a unique one among them, as ORMs do | The same | 0 | 6 |

The last four are needless, and not rare: with six clients, the third failed 38% of transactions. So do a `VALUES` of eight rows or more beside deletes, and under a trigger with `EXECUTE` an update of several rows. No text says which values a removed row had. Ending them takes the keys themselves, from the WAL or from a trigger on every table.

**Sequences.** The first narrowing was wrong for them, and was listed as `drawn-key-misses-holder`. A sequence may be behind its table: it was set back, or a client chose a key ahead of it. An insert then gets 23505, unless that very row was just removed, and in that case it missed the remover's commit. No text shows it. Marking a sequence at `setval` would restart job queues after each restore of a dump, and would miss chosen keys. So a drawn key now counts as any other, and only UUIDs are new. That adds inserts with a serial key beside deletes to the needless restarts, in 3 orders of 20.

**Tests.** `TestEveryWayToStoreAKeySeesWhoFreedIt`, `TestADeferredCheckSeesWhoFreedItsKey`, `TestWritesOfOtherKeysRestartNobody`, `TestAKeyFromASequenceThatIsBehindItsTable` and `TestWritesOfKeysThatClaimsCannotTellApart` in `test/transactions`.
