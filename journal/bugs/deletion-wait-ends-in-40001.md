# A statement waited for a split's deletion, and then got 40001

**Found by** a model testing the operator's tools.

**How it showed.** An autocommit scan through a view, or an `UPDATE` of a whole table, waited 35 s for the deletion. At its very end it got `the transaction's snapshot has expired`, though it had shown nothing and could now have run at once.

**Cause.** Each half lets such a statement wait, and then refuses its snapshot, which still shows the deleted rows. The first half's refusal started the ten seconds of `sluice.retry_timeout`. The retry spent them waiting for the other half, whose refusal was then final.

**Fix.** That refusal now starts the time for retries again, and [so does any wait](wait-for-split-uses-up-retries.md). A half can give it only once to a transaction, since the next attempt has a later snapshot.

**Cost.** None.

**Test.** `TestTheWaitForTheDeletionUsesUpNoTimeForRetries` in `test/split`. Its first two versions passed without the fix, and the order of the halves was wrongly suspected. An idle half's clock stands still, so the waiting snapshot lay after its deletion and was not refused. The test now writes to both halves meanwhile.
