# A trigger that read nothing made an UPDATE restart

**Found by** a model trying to break [the fix for a trigger's reads](trigger-misses-row-locks-holder.md), which caused it.

**How it showed.** With a trigger that only sets a time, an `UPDATE` of some rows got 40001 because another transaction had locked and changed a different one. Of 332 such cases, 55 had passed before.

**Cause.** The fix checked all that the statement reads, and that includes the search of its own table.

**Fix.** A claim tells which tables only the statement itself searches (`Direct`). They are left out of that check. It costs one more number in each claim.

**Test.** `TestTriggerThatReadsNothingTakesOverNothing` in `test/transactions`.
