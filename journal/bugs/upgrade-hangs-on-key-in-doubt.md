# An upgrade waits for a transaction that waits for the upgrade

Found by a model testing the operator's tools. No release had this bug.

**How it showed.** 0.4.0 was stopped with a write to a table with a global key in doubt. The new program's shard never served, with 55P03 in its log. The meta nodes had raised the level by then, so the old program refused the cluster too.

**Cause.** A fix for keys added a column to `sluice.key_notes` by `ALTER TABLE`, in a step that runs before the shard serves. The prepared transaction had a lock on that table. The comment on the steps forbids just this, but no test had a key across shards in doubt.

**Fix.** The table never holds a committed row. The step renames it in the catalogs, which takes no lock, and makes a new one. The old one is dropped as retired views are, once nothing locks it.

**Cost.** An empty table may stay until the next upgrade.

**Test.** `TestAWriteOfKeysInDoubtDoesNotStopTheUpgrade` in `test/upgrade`. Its transaction also refers across shards, moves rows, publishes and notifies, so it guards those tables against later steps.
