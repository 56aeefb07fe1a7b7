# A table's code changed the settings of its rows' move

**Found by** a model reading [an earlier fix](moving-row-turns-others-triggers-off.md).

**How it could show.** Evicting and storing a row are no restricted operations, so a setting that the owner's code makes there stays. With `extra_float_digits` it could round the rows that were about to leave, other owners' too. With `sluice.arriving` it could turn off their foreign keys' checks.

**Cause.** Only the search path was compared afterwards.

**Fix.** `pg_sluice.write_as_owner` compares all the settings that a move depends on, and gives 0A000. Comparing all of `pg_settings` would miss the custom ones. Any other setting is the owner's to change, as in PostgreSQL, and [reaches no other session](folded-code-leaves-traces.md).

**Cost.** Two small queries on each shard that rows leave or reach.

**Test.** `TestNoCodeWritesPastAnothersTriggers` in `test/rights`.
