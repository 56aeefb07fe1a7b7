# A split ran users' code as the superuser

**Found by** a model testing splits.

**How it showed.** A function in a partial index's predicate ran as `postgres` during the deletion.

**Cause.** The node planned its `DELETE` on its own connection, and planning evaluates constant calls in an index's definition.

**Fix.** The deletion [runs no user's code](deletion-never-ends.md), and goes through `sluice.run_as_owner` all the same. That is the one way in which Sluice runs a statement of its own on a user's table.

| Way to take the owner's rights | Why not |
| --- | --- |
| `SET ROLE` | A function can undo it. |
| A `SECURITY DEFINER` function alone | The code can leave a setting, a temporary table, a prepared statement or a held cursor, which the superuser's session then uses. |
| `REFRESH` of a materialized view that the owner owns | The code could put statistics on that view, which the superuser plans when it reads the result. |
| **Such a function, called while a view of the superuser's is filled** | Chosen. PostgreSQL fills a materialized view as a security-restricted operation. |

An owner may have revoked its own rights, or forced row security on itself. The wrapper lifts both for the length of the call.

**Cost.** Each call makes and drops a function and a view.

**Tests.** `TestMaintenanceHasOnlyTheOwnersRights` in `internal/catalog`, and `TestTheDeletionRunsNoUsersCode` in `test/split`.
