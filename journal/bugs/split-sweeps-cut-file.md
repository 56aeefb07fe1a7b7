# A deletion over a cut file left duplicates for good

**Found by** a model testing the operator's tools.

**How it showed.** A table's file was cut short on the primary just before a split committed. The primary deleted over the pages that it had, and recorded the end. Then it noticed the damage, and a sound standby took over, with the other half's rows on all later pages.

**Cause.** The deletion trusted the primary's files, and the next look at them came up to a second later.

**Fix.** Before it records the end, a primary that has standbys reads all its files, as it does after it has been copied. If they are damaged, the next primary deletes again.

**Cost.** Each half reads its data once more, and DDL waits for that.

**Test.** `TestADeletionOverACutFileDoesNotCount` in `test/split`, which first counted 7,351 rows of 5,000.
