# Behind PgBouncer, the examples noted an old id

Found by a model following the manual as a new team would.

## How it showed

In session mode, the Python example printed `committed` with an earlier client's id, and no money had moved.

## Cause

PgBouncer greets every client with the parameter statuses of its first login. It does pass on later announcements.

## Fix

The client notes the id before the gateway has heard of it, so no gateway can mend this. The examples and the manual now use up an id on each new connection, with `START TRANSACTION; ROLLBACK`, which reaches no shard. Asking `sluice.transaction_id()` inside the block was the other way, but that is a result, and would end silent retries.

## Why it stays a limit

The contract lets a client read its id from the greeting, before it sends anything. A pooler replays one greeting to many clients, so they all hold one id, and the gateway gets no message between the greeting and the transaction.

| Way | Fault |
| --- | --- |
| Never use the greeting's id | A lookup would say `aborted` for a payment that committed, and direct clients would lose their first id. |
| Leave it out of a pooler's greeting | PgBouncer's login looks like any other. |
| Announce the id after `DISCARD ALL` | The pooler has no client then, and keeps its old greeting. |
| Refuse lookups of a session's first id once it has been reset | The first client, whose id it is, could no longer ask, and drivers' own pools reset too. |

## Cost

A round trip for each new connection. Programs that do not take this step stay wrong behind such a pooler.

## Test

`TestExamplesKnowTheirIDBehindAPooler` in `test/session`, with a proxy that repeats a greeting.
