# Statements that lock several keys' rows

`UPDATE ... WHERE id IN (a, b)` goes to both shards at once. With 32 sessions on two rows, nearly every head of one queue waited in the other, and the cluster [committed 0.7 times a second](bugs/update-of-two-hot-rows-collapses.md). PostgreSQL has no deadlock there at all.

| Option | Verdict |
| --- | --- |
| Give each listed unique key its row's turn | It needs the planner, and helps only lists of unique keys: not an upsert, a prefix of a key or a scan. |
| Always send the parts shard after shard | Every such statement pays a round trip for each shard. At `REPEATABLE READ` the waiter still finds its row changed, and at `READ COMMITTED` it would hold commits back while it waits. |
| Give up after 30 ms of a lock's wait, and retry in order | Only a transaction's first statement can be retried. |
| **Queue for the shard keys in one order, once such statements collide** | Chosen. The router has the keys' hashes already, for any form of statement. |

Only the last was built.

**When.** One deadlock has a gateway order the next 512 such statements on those tables, since all who arrive meanwhile would join the tangle. If another follows soon after, the term grows eightfold. A retry after a conflict is always ordered.

**The first rule fed itself.** It kept the order for as long as statements waited for their turns, and a turn lasted until the commit. A model testing the change showed that after one deadlock 16 strangers with two shard keys in common went from 239 commits a second to 18, for good: they always waited for the turn. Now only deadlocks count, and a turn ends once its statement has its rows. Only a retry at `REPEATABLE READ` keeps it to the end.

**A turn for a shard key is coarser than a row.** Strangers may wait for each other, so the wait must never cost them more than time. It ends after a second without progress, takes no part in the search for deadlocks, and gives no error at `lock_timeout`. A statement that lists no keys queues only behind those with its very text and values. One turn for a whole shard would have put all of a table's writers in single file after one deadlock.

**A mistake.** At first a retry that had reserved its rows also queued for the order, whose holder was waiting for the reservation. Each such meeting cost a second, and 150 commits took 6.3 s. Such a retry now skips the order, and they take 1.3 s.

| On six cores of a crowded machine, single runs | Before | Now |
| --- | --- | --- |
| 32 sessions on two rows, as a share of the rate with a statement for each row | 0.2% | 77% |
| Attempts lost in 150 commits of 6 sessions, in seven forms of statement | not counted | 1 to 10 |

**Left.** The order is by shard, and not by key. So such a statement can still deadlock with a transaction that locks the same rows one by one in the order of their keys, where an index scan on PostgreSQL happens not to.
