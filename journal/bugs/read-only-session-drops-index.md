# A read-only session dropped an index concurrently

Found by a model testing sessions.

## How it showed

With `default_transaction_read_only`, `DROP INDEX CONCURRENTLY` and `CREATE INDEX CONCURRENTLY` ran.

## Cause

Shards learn the mode with `BEGIN`, and these run outside any block.

## Fix

The session refuses both with 25006. `VACUUM`, `REINDEX` and `CLUSTER` still run, as in PostgreSQL.

## Cost

None.

## Test

`TestAReadOnlySessionChangesNoIndex` in `test/session`.
