# A move ran a tenant's function as the superuser

Found by a model that read what the code assumes of PostgreSQL.

## How it showed

An ordinary role distributed its own table online. A function in the table's statistics set `search_path` for the session. Sluice then called the role's function `cardinality` as `postgres`.

## Cause

`read_rows` ran a query as the owner, and went on as the superuser. A `SET` that is not `LOCAL` outlasts the `SET` clause of every function above it. `take_changes` and `write_twin` had the same form. `make_twin` also lent the owner `CREATE` on the schema `sluice` while it ran the owner's code.

## Fix

No function of a move goes on after a user's code. One prepares a statement, `sluice.run_for_twin` runs it as the owner and does nothing else, and a third takes the result. The gateway nests the calls in one statement, so each begins with its own path and there is no further round trip. Making a twin runs no user's code at all, since [its indexes are copied](../index-copies.md).

## Cost

Two more function calls for each 2 MiB of rows.

## Test

`TestNoCodeRunsAfterAnOwnersWithOtherRights` in `test/twins`.
