# The wait for a split used up the time for retries

**Found by** the gate, once, in `TestARowMovesBackWhileASplitHasLeftItsCopy`.

**How it showed.** An update that had waited for a split's deletion got 40001, "the schema has changed", in its second attempt.

**Cause,** from the log and the code. The first attempt met an old copy and started the clock. The second waited, and usually ends by the error that starts the clock again. If the split's last change of the catalog came first, it ended by another, with no time left.

**Fix.** The first attempt's error now says that the next will wait, and that one's time does not count.

**Test.** `TestTheWaitForASplitUsesNoTimeForRetries` in `internal/gateway/txn/attempt`.
