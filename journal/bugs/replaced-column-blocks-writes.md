# A replaced column stopped all writes to a published table

**Found by** a model testing the import and the feed.

**How it showed.** After `DROP COLUMN c, ADD COLUMN c`, they got 42703.

**Cause.** The hidden triggers' id had the columns' names and types, but their conditions go by numbers.

**Fix.** The id has the numbers too.

**Cost.** None.

**Test.** `TestAPublishedTablesColumnIsReplaced` in `test/feed`.
