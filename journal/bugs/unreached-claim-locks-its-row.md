# A claim under LIMIT 0 or a false AND locked its row

**Found by** a model testing [the fix for unused claims](unused-claim-locks-jobs.md).

**How it showed.** `SELECT (claim) LIMIT 0` kept a job from other workers until its transaction ended. So did a claim behind a false `AND` in a select list, or in a clause of `ON CONFLICT` or `MERGE` that was not taken.

**Cause.** A locking subquery is an earlier step, and those were not among the conditions that guard it.

**Fix.** The limits of the queries around it, the earlier operands of `AND`, and constant operands on either side are now guards too. Only a row's values choose a clause of `ON CONFLICT` or `MERGE`, so those are refused, as such a `CASE` is.

**Cost.** A claim under a limit that is no constant has one more condition.

**Test.** `TestAClaimThatIsNeverReached` in `test/sql`.
