# A lock passes to a stranger's row

**How it showed.** In `test/disjoint`, a transaction that had lasted for thousands of commits got 40001, once or twice in a run of 100,000.

**Cause.** An update carries others' `FOR KEY SHARE` locks on to the new version, and so does the history that [examinations](../conflicts.md) ask. If the update is rolled back, PostgreSQL frees that version's place at once, whatever snapshots are open. The history kept the lock on the place. So it lay on the next row there, and on all that row's later versions.

**How it was found.** Reading the code gave five suspects, and none was right: expired pins, a history that was too short, unsigned subtransactions, habits, and pages that vacuum had locked. A build that logged each upheld doubt showed two within eight minutes, both for a lock on a row of another client. Nodes now log why an examination has failed, which rules out most of the five at a glance.

**Fix.** A rollback ends the locks on the versions that it undoes. Those already recorded are passed over when they match.

**Test.** `TestThePlaceOfAnUndoneUpdatePassesOnNoLock` in `shard/takeover`.
