# A trigger that names an absent table called for each row

Found by a model testing the [fix for temporary tables](code-misses-temporary-table.md), which caused it.

**How it showed.** An insert of 3,000 rows took over 12 s in place of 0.13 s. A `COPY` of over 64 MiB was refused.

**Cause.** The statement that names the table was a call, whether or not the transaction had made one.

**Fix.** The trigger gets two bodies, as one does that an upsert may fire elsewhere. Shards are told the names of the transaction's temporary tables, and run the user's own body if none is among them. The planner then leaves the statement without calls too.

**Test.** `TestATriggerMakesNoCallsWhileItsTemporaryTableIsAbsent` in `test/calls`.

**Cost.** On a crowded machine the 3,000 rows took 0.28 s, and 45 s without the fix.
