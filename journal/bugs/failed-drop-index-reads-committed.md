# A failed DROP INDEX CONCURRENTLY reads as committed

Found by a model comparing the documents with each other. It is open.

## How it shows

`DROP INDEX CONCURRENTLY` is cancelled or times out while it waits for a transaction. The client gets 57014, the index is left invalid, and the statement's id reads `committed`. A client that lost its connection and looks the id up would take the index for gone. Running the statement again ends the job, and no row is affected.

## Cause

As in PostgreSQL, the statement is several transactions. The first marks the index invalid on all shards, and commits under the client's id. Neither `aborted` nor `committed` is true of what follows a failure.

## What was weighed

| Option | Against |
| --- | --- |
| Commit the id last | That was the first design. The id then read `aborted`, although the index had become invalid. |
| Make the index valid again after a failure | Shards drop at the same time. One that has passed its first wait has stopped maintaining the index. |
| Rename it to a scaffold in the first transaction, answer success, and let the reaper finish | A unique index would go on rejecting rows after its drop was acknowledged. Clearing its uniqueness at once would mislead the plans that open transactions have cached, which is why PostgreSQL waits. |
| Keep the error, and let the reaper finish | Running the statement again, as PostgreSQL's manual advises, would then sometimes fail with 42704. |

These were reasoned about, and none was built.

## Test

`TestAConcurrentDropThatIsCancelled` in `test/schema`, marked as a known bug.
