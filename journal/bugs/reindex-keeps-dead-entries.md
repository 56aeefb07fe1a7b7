# REINDEX left a key's entries as they were

Found by a model testing keys across shards.

**How it showed.** Nothing but dropping the key removed an entry that a bug had left without its row.

**Cause.** `REINDEX` only ran on each shard.

**Fix.** It also builds the entries of the global keys that it covers, and gives 23505 for a duplicate. It changes no row.

**Cost.** Such a `REINDEX` reads the table again, and keeps its readers out meanwhile.

**Tests.** `TestReindexMakesAKeysEntriesAnew`.
