# One transaction made all three sound members call themselves damaged

Found by a model testing the core, with no fault. [An earlier fix](index-error-marks-all-damaged.md) had left it.

**How it showed.** A transaction truncated and filled a table with an SP-GiST index twice. Through a fault of PostgreSQL's it read behind the index's end. The primary handed over, the silent retry did the same to each successor, and the shard took five new copies.

**Cause.** Such a read was believed to be damage, since it was the only sign of a cut that came before a file's growth was measured.

**Fix.** It is damage only if [the WAL](../written-pages.md), read to its end, has put that page or a later one into the file. Otherwise the client gets PostgreSQL's error.

**Cost.** A shard of one reads no WAL, so its client gets that error for a real cut too, until the sizes show it.

**Tests.** `TestStatementsOwnReadBehindAFilesEndIsNoDamage` in `test/failover`, and `TestReadBehindAFilesEndIsDamageOnlyWhereAPageWasLogged` in `internal/shard/postgres`.
