# A statement that had met new DDL in a later step failed again when it was rerun

**Found by** a model writing a test for [another bug](analyze-restarts-unrelated-writes.md), which it first blamed.

**How it showed.** Another gateway builds an index. `INSERT ... SELECT` into that table gets 40001, "the schema has changed", and so does each rerun for up to two seconds. A silent retry went round in the same way.

**Cause.** The steps that read pass over DDL on other tables. The step that writes is refused, too late to plan the statement again. Only planning again made the gateway read the catalog.

**Fix.** Such a restart makes it read the catalog too. The first 40001 [stays](unrelated-ddl-restarts-statement.md) if a result has left.

**Cost.** One small read for each such restart.

**Test.** `TestRerunAfterALaterStepMetNewDDL` in `test/transactions`.
