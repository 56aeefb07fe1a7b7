# A check added beside a new column does not merge with a partition's

It loses nothing. The last release runs the statement.

**Found by** a model trying to break recent fixes.

**How it shows.** One `ALTER TABLE` adds a column with `DEFAULT CURRENT_DATE`, and a named `CHECK` that uses `CURRENT_DATE` too. If a partition or child already has that check, the statement gets 42710. PostgreSQL merges the two.

**Cause.** PostgreSQL merges only checks whose expressions are equal. `wrapKeywords` wraps every such keyword of an `ALTER TABLE` that [fills rows by the clock](added-column-reads-shards-clocks.md), so that its checks see the same time. `unbindChecks` meanwhile unwraps the partition's check, to match a new one that it expects to be bare.

**Fix.** If the statement's keywords are wrapped, the old check's stay so. PostgreSQL's comparison ignores whether a call is written out or implicit.

**Cost.** None.

**Test.** `TestACheckBesideANewColumnMergesWithAPartitions` in `test/schema`.
