# Repairs ran a table's code as whoever sent the DDL

Found by a model testing rights.

## How it showed

An administrator added a serial column to a tenant's table, or distributed it. The function in the tenant's index ran as the administrator.

## Cause

Rows were numbered by a plain `UPDATE`, and moved by `COPY`, as the session's role.

## Fix

Repairs run through `sluice.as_owner`. The owner is lent the sequence for that, since the caller may have named one that the owner cannot use. `COPY` cannot run inside a function, so the owner writes the rows as text into a table of that transaction, `COPY` moves that, and the owner inserts from it on the other shards.

The tester's script passed once the `UPDATE` was mended. Only the new test showed the move.

## Cost

Moved rows are written twice more, if the caller is not the owner and the database has any function of a user's.

## Test

`TestRepairsRunATablesCodeAsItsOwner` in `test/schema`.
