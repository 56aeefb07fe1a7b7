# COPY fired a statement trigger for each batch

**Found by** a model reading the manual's limits.

**How it showed.** A reference table's `AFTER` statement trigger ran three times for one `COPY` of 120,000 rows with a `serial` column, and saw a part of the rows in the first two.

**Cause.** Each batch of computed defaults was a `COPY` statement of its own.

**Fix.** Such rows are [staged](copy-mixes-snapshots.md), and each shard runs one statement. On a distributed table the trigger still runs on each shard, as it does for `INSERT`. There it may only raise an error or notify, and a listener gets equal notifications once.

**Test.** `TestCopyFiresAStatementTriggerAsInsertDoes` in `test/sql`.
