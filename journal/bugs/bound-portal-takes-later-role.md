# A bound portal took a later role, saw later writes, or was lost

Found by a model testing drivers. asyncpg binds a cursor when it is opened, and executes it at the first fetch.

## How it showed

- Bound under a tenant's role and fetched after `RESET ROLE`, it gave the rows that row security hides.
- If its query called a writing function, it saw what its transaction wrote in between. So did any query if the write came from a `FETCH`, or from an argument of `set_config`.
- With `FOR UPDATE`, it got 34000 after a write in a savepoint that was rolled back.

## Cause

PostgreSQL starts a query at Bind. The gateway starts it at its first Execute, or before the next queued statement that may write. The check of what had changed meanwhile left out the role, and was made for Execute but not for `FETCH` or that early start. The early start passed over writing queries, and could fall within a savepoint.

## Fix

The rules are now together, in `bound.go`. Every start checks the role and the settings. Bound queries are also started before a fetch that writes and, if they lock or draw, before a savepoint. Starting all there made a plain query's error that of the `SAVEPOINT`. A writing query is started only before a write to its tables, and as `DECLARE` would, as a shard's cursor that computes nothing yet. One that was not started before a write to its tables is refused.

A writing query that is started within a savepoint is still lost with it, which is a known issue. Starting each portal at its Bind would need none of this, but would cost every statement a round trip of its own.

## Cost

None for a portal that is executed next.

## Test

`bound_test.go` in `test/session`.
