# An INSERT that may skip rows ran as several statements on one shard

**Found by** a model testing what clients send.

**How it showed.** With `ON CONFLICT DO NOTHING RETURNING` and rows for shards A, B and A, an `AFTER` trigger stored a sum of only the first row. A child before its parent got 23503.

**Cause.** To tell which rows were skipped, each run of rows for one shard was a statement of its own. Gathered rows had a check for whether that can be noticed, and `VALUES` did not use it.

**Fix.** Both use one check, which now also covers policies that read. If it fails, each shard gets one statement whose rows are numbered.

**Cost.** One more round trip for such an `INSERT`.

**Test.** `test/sql/testdata/skipping_inserts.sql`.
