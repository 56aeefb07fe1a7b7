# An import wrote with its own rights

**Found by** a model testing rights, as what [an earlier fix](import-runs-code-as-superuser.md) had left.

**How it showed.** The functions of a role's checks, domains, indexes and statistics ran as `sluice` while rows were loaded, indexed and compared. On the way back they ran as the old server's superuser, and so did triggers with `ENABLE ALWAYS`.

**Cause.** Objects got their owners last, and `COPY` and `DELETE` ran as the connection's role.

## The way back

`SET ROLE` is no boundary, since code can reset it. A `SECURITY DEFINER` function is one for the role, but its code can leave settings, cursors and deferred triggers for the superuser. So the import does what logical replication does, and writes as the owner in a security-restricted operation. The old server may lack `amcheck`, which [shards use](../superuser-leaves.md) for that, but here nobody else waits. So `ANALYZE` of a temporary table with one row evaluates a predicate that does the work. The table is the owner's, and whatever that role does to it runs only as itself.

This holds for every table that is no superuser's, and rests on no proof.

## The way in

| Option | Verdict |
| --- | --- |
| A login for each owner | A boundary, but one transaction of the leader's would become several, each with its own position. |
| `SECURITY DEFINER` functions that insert | No function can run `COPY`, and all rows would pass through calls. |
| Marking all functions `SECURITY DEFINER` meanwhile | It misses expressions without a function, and lends their authors' rights to everyone. |
| `SET ROLE`, with the gateway refusing code that could undo it | Chosen. It is how others' materialized views are filled. |

Objects now get their owners before any row comes, so PostgreSQL builds indexes as them. Where a table has more than built-in immutable code, its owner loads, follows and compares it, and adds its foreign keys. While the import's mark exists, the gateway refuses a schema in which such code may change a setting or run dynamic SQL. It also refuses other roles' DDL, which could add code to the other tables.

A sibling came up by reading: a role could log in during the import, and call its own `SECURITY DEFINER` function while `sluice` still owned it. `CONNECT` is now granted after all owners are in place.

Definitions and later comparisons [followed](import-defines-with-its-own-rights.md).

**Cost.** Two `SET ROLE` for each such table in a batch on the way in. On the way back, rows go by `INSERT` in place of `COPY`, with four more statements for each deletion and insertion.

**Tests.** `TestAnImportRunsCodeOnlyAsItsOwner` and `TestCodeCannotTakeTheImportsRights` in `test/movein`.
