# After a migration, holds waited for every commit

**Found by** a model, running migrations under load on [64 shards and separate machines](../limits.md).

**How it showed.** From a migration's commit on, 1,000 to 8,000 sessions waited for "other commits", for 15 s and more. The next migration waited for them. `sluice.lock_waits` showed nearly all of them at the first statement of a hold, for 0.2 to 0.4 s on average.

**Cause.** A gateway learns which transactions read nothing after their first write, and those need not wait for commits on other keys. One that proves it wrong costs the next 4,096 their trust. A first statement that met the new schema was planned and sent again, and then seemed to follow a write.

**Fix.** An attempt that has had statements taken back does not count against its like. With it, those waits were back at their usual few hundred between migrations.

**Cost.** None.

**Test.** `TestAStatementThatIsPlannedAnewDoesNotFollowItsOwnWrite`.
