# One deadlock put strangers in single file for good

**Found by** a model testing the order for [listed keys](../listed-keys.md). No release has it.

**How it showed.** Sessions that shared two shard keys and no row went from 239 commits a second to 18.

**Cause.** A turn for a shard key lasted until the commit, and a wait for it counted as a reason to keep the order.

**Fix.** The turn ends with its statement, and only deadlocks prolong the order.

**Cost.** Hot rows tangle again at the end of each term, which grows eightfold each time.

**Test.** `TestAnOrderEndsByItselfAndLastsLongerAfterARelapse` in `internal/gateway/txn`, and `TestABriefTurnEndsWithItsStatement` in `internal/shard/core`.
