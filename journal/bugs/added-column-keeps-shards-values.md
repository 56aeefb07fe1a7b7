# A new column keeps each shard's own transaction ID

It stores values that PostgreSQL would not, with no error. The last release has it too.

**Found by** a model trying to break recent fixes.

**How it shows.** A distributed table with rows gets a column with `DEFAULT txid_current() || '-' || nextval('q')`. The old rows hold one transaction ID for each shard, where PostgreSQL gives all of them the same. `txid_current()` alone is refused with 0A000.

**Cause.** `misfill` refuses a default that only shard 0 can compute. A call of `nextval` is of that kind too, but [shards take turns with the sequence](added-column-keeps-dummy-numbers.md), so the test is skipped for any default that draws. That lets the rest of the expression through unexamined.

**Fix.** The default is also analyzed with a constant in place of each `nextval` and `currval`, and refused if the rest needs shard 0. Giving every shard shard 0's ID would need a second way to bind values in a command's text, for SQL that is very rare.

**Cost.** That refusal also meets a default that calls `nextval` beside a catalog function that would have given one value.

**Test.** `TestANewColumnWithTheTransactionsIDBesideNextval` in `test/schema`.
