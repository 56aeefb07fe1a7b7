# The placement ignored the old search path

**Found by** a model testing the operator's tools.

**How it showed.** `--check` passed, and the import got 42P01 for a table's name without a schema.

**Cause.** The rehearsal had the old database's path, and the real run the cluster's.

**Fix.** Both have the former.

**Cost.** None.

**Test.** `TestAPlacementFindsItsTablesOnTheOldSearchPath` in `test/movein`.
