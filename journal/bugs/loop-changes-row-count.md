# A loop that does its own fetching changed `ROW_COUNT`

Found by a model testing the [fix for lone loops](lone-block-runs-loop-ten-rows-ahead.md), which caused it.

**How it showed.** After an update of five rows and such a loop, `ROW_COUNT` was 1.

**Cause.** The loop's targets were assigned by `EXECUTE`, and the condition of an `EXIT` became a subquery. Both set the count, and a loop does not.

**Fix.** In code that mentions `ROW_COUNT`, a loop over the one row assigns the targets, and `FOUND` is put back. Putting the count back would take a query with that many rows, in each round. The condition is a subquery only if it has clauses.

**Test.** `lone_loops.sql` in `test/sql`.

**What is left.** Code that also declares a variable named `found` has the old form.
