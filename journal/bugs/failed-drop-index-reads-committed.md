# A failed DROP INDEX CONCURRENTLY read as committed, and could come back on some shards

A model comparing the documents with each other found the first, and a model testing migrations the second.

## How it showed

`DROP INDEX CONCURRENTLY` was cancelled or timed out while it waited for a transaction. The index was left invalid, and the statement's id read `committed`.

By then some shards could have dropped theirs. `REINDEX TABLE`, or a change of a column's type, made the rest valid again, and the unique index then let 8 of 20 keys be stored twice. A restore to a point during the drop left the same state.

## Cause

As in PostgreSQL, the statement was several transactions, and nothing recorded that it had begun on some shards.

## Fix

It first waits for the table's present users, which a cancel or timeout ends with nothing changed. One transaction under the client's id then renames the index to a scaffold on all shards. From there on the statement succeeds, and the reaper drops whatever it could not. An upgrade makes scaffolds of the invalid indexes that only some shards have.

| Option | Against |
| --- | --- |
| Commit the id last | That was the first design. The id then read `aborted`, although the index had become invalid. |
| Make the index valid again after a failure | A shard that has passed its first wait has stopped maintaining it. |
| Stop enforcing uniqueness at the commit | Open transactions may have cached plans that rely on it, which is why PostgreSQL waits. |

## Cost

One more wait. If the statement is cancelled or loses its gateway after the commit, a unique index rejects duplicates until the transactions that had its table then have ended, and for up to 5 s more.

## Test

`TestAConcurrentDropThatIsCancelled` in `test/schema`, and `TestAnUpgradeDropsAHalfDroppedIndex` in `test/upgrade`.
