# `REINDEX` late in a transaction is refused

Found by a model testing the fixes to keys.

**How it showed.** After a transaction's first statement, `REINDEX` of a global key got 55006 beside a pending deferred check, and 0A000 if a column had the table's row type. PostgreSQL accepts both, and so did Sluice before `REINDEX` rebuilt a key's entries.

**Cause.** `reindexes` in `ddl/globalkeys.go` takes the path of a new key, which rewrites the table if the transaction has a snapshot.

**Fix.** `canRebuild` first asks the shards whether they would alter the table. If not, `REINDEX` rebuilds their indexes, leaves the entries as they are, and warns of that. A deferrable key with checks pending had the same error at `READ COMMITTED`.

**Tests.** `TestReindexLateInATransaction`.
