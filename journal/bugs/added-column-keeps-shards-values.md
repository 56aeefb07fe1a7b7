# A new column keeps each shard's own transaction ID

**Still open.** It stores values that PostgreSQL would not, with no error. The last release has it too.

**Found by** a model trying to break recent fixes.

**How it shows.** A distributed table with rows gets a column with `DEFAULT txid_current() || '-' || nextval('q')`. The old rows hold one transaction ID for each shard, where PostgreSQL gives all of them the same. `txid_current()` alone is refused with 0A000.

**Cause.** `misfill` refuses a default that only shard 0 can compute. A call of `nextval` is of that kind too, but [shards take turns with the sequence](added-column-keeps-dummy-numbers.md), so the test is skipped for any default that draws. That lets the rest of the expression through unexamined.

**What to try.** Analyze the default with its `nextval` calls replaced by constants, and refuse it if the rest still needs shard 0. This has not been tried.

**Test.** `TestANewColumnWithTheTransactionsIDBesideNextval` in `test/schema`.
