# An import defined and compared with its own rights

**Found by** a model testing rights, as what [the fix for its writes](import-writes-with-its-own-rights.md) had left.

**How it showed.** A role's function ran as `sluice` when the import made a table with a generated column or a partition key that called it. So did the check of a domain in any constant, such as `'{1}'::age[]` in a view or policy. After the switch, a function in a table's statistics could undo the comparison's `SET ROLE`, and for a table with forced row security it ran as a role that could read all such tables.

A sibling came up by reading. The dump's rights come last, so until then a table's check could call any `SECURITY DEFINER` function, even one that its owner could not call on the old server.

## Definitions

| Option | Verdict |
| --- | --- |
| Give functions empty bodies meanwhile | No value fits every function, and a partition key that folds to NULL is refused. |
| Each object by its owner | It takes a loan for every schema, parent and sequence that belongs to another role, and fails where a superuser has made a partition. |
| A login for each owner | `--check` rehearses in one transaction, whose roles cannot log in. |
| One role without rights, before the rows (chosen) | Code gains the ownership of empty tables, and no function can run DDL. |

That role makes and places everything that precedes the rows, and is dropped before the first comes. What follows the rows is made by its owner if it may run code: a foreign key, a constant with a domain's check, or anything on a partitioned table with a function to fold. Those owners are lent the schemas that their objects use. That also mends a refusal which a testing model found, of a foreign key into a closed schema. Closed `SECURITY DEFINER` functions are closed from the start.

Before the switch all this rests on the gateway's refusal of code that could undo `SET ROLE`, as the writes do. A superuser's own table, even a partition of another role's, is still written as `sluice`, whoever owns its functions. So it would be by logical replication. Nothing is then gained by defining the rest of that table's family as its owner, and a testing model showed that this fails, so `sluice` does it.

## Comparisons after the switch

Then nothing can be refused, so each role's table is read on a connection whose backends log in as that role. For the import's own sessions `SET SESSION AUTHORIZATION` does that, and cannot be undone. A view of the role with `BYPASSRLS` gives an owner all its rows. A login with `BYPASSRLS` for each owner would have let its code past the policies of any table that is open to `PUBLIC`.

## The option

`--accept code` stays. Release 0.6.0 could import a table whose check runs dynamic SQL, and no boundary holds such code during a `COPY` in the rehearsal's or the follower's one transaction. It could also import a table whose owner may not name its key's type. A testing model saw that fail after the whole copy, and it is now an obstacle from the start. The option no longer affects comparisons after the switch.

**Cost.** Seven more statements for a database with objects of other roles, and one connection for each of their tables in a comparison after the switch.

**Tests.** `TestCodeThatRunsAsATableIsMade`, `TestAComparisonLendsNoRights`, `TestPartitionsOfOtherOwnersMoveIn` and `TestOwnersThatMayNotUseASchema` in `test/movein`.
