# After a cancelled batch, `ROLLBACK TO` gave 40001

Found by a model testing what clients send.

**How it showed.** In a savepoint, a batch with a write and a slow statement was cancelled. `ROLLBACK TO` then often failed with "a statement failed before its savepoint was set".

**Cause.** A savepoint reaches a shard ahead of the next statement, and the gateway took its reply among the rows as the proof. A shard drops the rows of a cancelled Request if they cannot leave at once, as when another's commit is not yet on two disks. The finder's script depends on timing, and did not show the fault again. With both standbys paused across the cancel, it showed in 4 of 5 rounds before the fix, and in none after.

**Fix.** A failed Request's `Done` says how many of its statements had ended and were not undone, whatever became of their rows. It costs a byte in each answer.

**Tests.** `TestASavepointCountsThoughItsReplyWasDropped` in `gateway/txn/attempt`. `TestASavepointOutlastsTheCancelOfItsBatch` in `test/transactions` runs the finder's batch beside other commits, but passed without the fix too.
