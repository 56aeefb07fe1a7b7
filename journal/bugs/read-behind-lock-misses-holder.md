# A read that had waited for LOCK still missed its holder

The mechanism below has been replaced by [one rule for table locks](../table-locks.md), which closes `closed-cursor-misses-locker` and `two-reads-miss-locker`. A read across shards now takes a new snapshot after the wait.

**Found by** a model trying to break [the first fix for such reads](lock-misses-prepared-reader.md), which was incomplete, and caused `old-lock-fails-later-readers`.

**How it showed.** A seller locks a table, counts the orders and closes the sale. A buyer's read waits for that lock, still finds the sale open, and its order commits uncounted. That took a join of the locked table with a row on another shard, or a buyer that had written on the read's shard. The other way round, a seller that had counted the orders once, long ago, made later buyers get 40001 beside lockers that had read nothing.

**Cause.** A shard called a read outdated only if the locker had changed what it read on that very shard, and said so only for a read off its branch. An outdated read then counted as earlier than every lock there had ever been.

**Fix.** A read of several parts is outdated if its snapshot lacks any commit that barred its tables and wrote rows anywhere. At first that held for a read on one shard too, which an older test caught: there the shard can see that nothing has changed. It then counts as earlier than those lockers alone: it gets the shard's clock at their first statement. The time of their lock would not do, since the reader's commit compares it on another shard, whose clock may be behind. Reads on a branch report this too.

Across shards such a read still gives the rows from before the locker's commit, at `READ COMMITTED` too. What is prevented is that its transaction writes what the locker has read.

A model trying to break that showed `advisory-reader-fails-at-commit`: to its shard, a transaction with an advisory lock may have written anything. The gateway now names no reads for one that has only locked.

Another model then showed two more. In `write-with-commit-misses-locker` the commit came in the same request as the outdated statement, so the gateway could not name it: the shard now adds it itself. In `long-transaction-meets-ancient-lock`, a snapshot older than the 8,192 remembered commits again counted as earlier than every lock: that now takes a forgotten locker.

**What stayed open.** A read on one shard is not outdated if the locker changed nothing that it reads, although the transaction's other statements share its snapshot. Calling it outdated fails readers that have missed nothing, since no shard knows what the locker wrote elsewhere. By reading, a commit that comes with its statements also escapes if they wait on one shard and write on another. Both need the locker's writes carried to every shard, and that was not built.

A cursor that is closed before its end gets no final answer from its shard, so its gateway never learns that it was outdated. Counting every such cursor as outdated would bring back the second bug for all of them. Failing it on the shard would end exports that merely follow a migration.

That model also saw a `STABLE` SQL function miss the holder at `READ COMMITTED`, once its transaction had written. That is PostgreSQL's own answer. Its manual gives such a function the snapshot of the calling query, and the function takes its table's lock later. I played nine kinds of call on distributed and plain tables, beside one PostgreSQL 15:

| The call sees the holder's commit | PostgreSQL, as text | PostgreSQL, with a kept plan | Sluice, first in its transaction | Sluice, after a write on that shard |
| --- | --- | --- | --- | --- |
| `STABLE`, a quoted SQL body, in `SELECT`, `INSERT` or `UPDATE` | yes | no | yes | no |
| `STABLE`, PL/pgSQL or `RETURN` | no | no | yes | no |
| `STABLE`, a set that is inlined | yes | no | yes | yes |
| `VOLATILE` | yes | yes | yes | yes |

The first "yes" is an accident: the planner parses the body to see whether it can be inlined, and so waits before the snapshot is taken. A shard keeps its plans, and so answers as the second column does. A scan that called the function on all shards twice kept its old snapshot, and its commit then got 40001, as the rule says. Failing the other cases too would give 40001 where PostgreSQL never does, and planning each call anew would mend one row of the table. So it stays, and the manual says so. `TestFunctionBehindALockAnswersAsPostgresCan` compares both servers.

**Cost.** A transaction whose snapshot is older than such a locker's commit, and that reads the locked table across shards and writes what the locker read, gets 40001 even if the locker changed nothing that it saw.

**Tests.** `TestWriterThatReadsBehindALockMeetsItsHolder`, `TestALockFailsOnlyReadersWhoseSnapshotLacksIt`, `TestReaderWithAnAdvisoryLockCommitsAfterALocker`, `TestWriteThatComesWithItsCommitMeetsALocker`, `TestALongTransactionMeetsOnlyLocksFromItsOwnTime`, `TestReadThatHasWaitedForALockSeesItsHolder`, `TestClosedCursorBehindALock` and `TestLaterStatementBehindALock` in `test/transactions`. The first passed without the fix until its buyer had written on every shard, and used the seller's gateway.
