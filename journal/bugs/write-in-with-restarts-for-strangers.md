# A write in WITH restarted for strangers' commits

**Found by** a model running a job queue on the release 0.6.0.

**How it showed.** At `REPEATABLE READ`, after an insert, a statement updated its own row in `WITH` and also scanned that table. Up to a third of such transactions got 40001 while others committed other rows on several shards.

**Cause.** A branch that imports a snapshot first waits for the commits that may belong in it, on any key. It did not while its transaction held commits back on another shard, lest the two wait for each other. A later step then found such a commit missing.

**Fix.** It waits then too. It asks an undecided commit's home at once, which breaks that circle, and gives up after half the time for which a gate lasts. Waiting only for what the later steps read was proposed, but the transaction's later statements would have had the same fault.

That alone changed nothing in the script. The gateway also lets an import skip those commits if such transactions have the habit of reading nothing after their first write, and it did not count a statement's later steps as reading. Now it does.

**Cost.** The wait that every other import has, mostly one round trip.

**Test.** `TestImportWaitsForACommitOnOtherKeysWhileItsAttemptHoldsOthersBack` in `internal/shard/core`, and `TestALaterStepThatScansCountsAsReadingAfterAWrite` in `internal/gateway/txn/attempt`.
