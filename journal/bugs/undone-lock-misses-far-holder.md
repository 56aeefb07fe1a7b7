# A LOCK that a handler rolled back missed holders that changed nothing

Found by a model among 1,249 drawn pairs of a holder and a taker.

**How it showed.** A function waited for a table by `LOCK`, and its handler rolled that back. The holder's `DELETE` there had matched no row, and its sale lay on another shard. The taker counted without that sale, and sold the seat again.

**Wrong guess.** The node asked only its log of commits about such locks, so the first fix had it ask its table of weak locks too. A test of 15 pairs then still failed in 12. A holder's weak locks reach only the shards of its commit, and this one's commit was not on the lock's shard at all. That fix stays, since it closed four other pairs: holders that had only read the table, in a cluster with nothing spread.

**Cause.** A strong lock finds such holders by being announced to every shard. The gateway announces what PostgreSQL lists after the statement, and a lock that is gone is not listed.

| Way | Fault |
| --- | --- |
| Announce every table that a body with a handler may lock | The mode is unknown, and so is whether that branch ran. `IF full THEN TRUNCATE` would restart the table's readers at every call. |
| Only ask the shards for past holders | A reader that is still open keeps no lock, so only an announcement stops it. |
| Have the code tell of each lock as it takes it (chosen) | Bodies with `LOCK` or `TRUNCATE` get a guard. |

**Fix.** The guard sends the backend's strong locks in a notice. Those that are gone at the end come to the gateway as `Done.Undone`, and are announced and then forgotten. An announcement restarts other sessions, so the node takes the notice only if its context begins with Sluice's own function.

**Test.** `TestALockThatIsGoneFollowsHoldersThatChangedNothing` in `test/lockrule`. It has partitions, SQL functions, dynamic SQL, blocks, open readers, strangers and a forged notice.
