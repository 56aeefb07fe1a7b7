# What else did applications need?

[Locks in joins](locked-joins.md), [extensions](extensions.md) and [the values of global keys](key-values.md) have entries of their own. These are the smaller gaps that real programs met.

## Widening an id under a foreign key

`ALTER COLUMN TYPE` makes the column's foreign keys anew, and each shard then checked them against its own rows. So it was refused. Dropping the key and adding it again took 26 s for 300,000 rows, and held writers up for 15 s.

PostgreSQL does not check a key that was `NOT VALID`. So shards are told that it is, and the gateway checks it afterwards, as for a new one.

Most of those 26 s went into work that a widening does not need. Equal integers are spelled alike in any width, so no reference can break, and the entries of global keys stay right. If a statement only changes integer types, the check is left out, and the table of entries is renamed for the key's new id. A key with an expression is still built anew, since its values may depend on the width. The new way has not been timed.

A key that a `DO` block adds gets `NOT VALID` in the block's text, and is checked when the block has ended. Before, a block with `WHEN OTHERS` could swallow a shard's false violation. A real one is now refused there, since the handler has had no chance.

## `currval` and `lastval`

A shard other than 0 draws a dummy from its copy of the sequence, and fetches the real value. So no backend's `currval` is right, and none knows whether another has drawn since.

| Option | Outcome |
| --- | --- |
| Add a hidden `RETURNING` to each insert | It would work across transactions, but every insert would pay, and could no longer be relayed as it is. |
| Set the copy to the real value | A WAL record for each draw, and it upsets the count by which runs of values are used. |
| Ask all shards, and take the largest | A rollback to a savepoint loses a shard's record, and an older value would pass for the last. |
| **Note which shard drew, where that is sure, and ask it** | Built. A draw costs one more `set_config`. |

It is sure for an `INSERT` of one row that runs no code and draws once, which is what ORMs send before they ask. Anything else that may draw forgets the place, and the call is refused. The record holds its dummy, so the shard can tell that it is of the last draw. I nearly missed that like inserts in a pipeline are numbered on shard 0, all but the first.

It does not work after autocommit, since the backend has gone. That needs the node to report its draws.

## Functions of one key, and views

A view that calls such a function for other shards' keys is taken apart, so that its calls can be handed to the gateway. In `FROM` a function stands in that returns the gateway's rows. An `INSERT` that an `INSTEAD OF` trigger does was refused only because the view's tables were counted as written.

A body with `RETURN` or `BEGIN ATOMIC` is stored parsed, so it can be given no calls. Replacing it with a text would lose what it is for, which is to follow renamed columns. So a use of the function is a call, whose statement has the body in the function's place. Its arguments are parameters by then, and so are computed once. That serves only one query for one value.

## What belongs to the session

| Gap | Mechanism | Why so |
| --- | --- | --- |
| A session-level advisory lock within a query | It is planned as a function of shard 0 that writes, and a call stands in for it, which the session answers. | On each shard, a `LIMIT 1` would take four locks and return one row. Stored code stays refused, since its other locks are its backend's. |
| `SCROLL` | The cursor streams, and keeps its rows and their offsets within the gateway's budget. | Fetching all at `DECLARE` would slow those that never go back. One that outgrows the budget still moves forward. |
| `set_config` for several rows | The arguments of all rows are computed first. | It is refused if the query may read a setting that an earlier row sets. |

## Keys and views

`ON DELETE SET NULL` on a shard key was refused, though an action across shards could already move its rows. Such a key is now the gateway's. So is one from a reference table to a distributed one, without an action: each copy notes its rows, and a parent's children are sought on shard 0.

A trigger may set a shard key that its `INSERT` leaves out. The row is stored on the shard of NULL, and carried on as after an `UPDATE`. An insert that gives a key keeps its one round trip, and is refused if the trigger sends the row elsewhere: most such triggers only fill a key that is missing, and all inserts would pay for the rest.

A view that hides the shard key gets a column that stands for it, so that the write goes to all shards. A step that would print that column is refused, and during a split the write waits for the deletion.

## River and pg-boss

Their own tests ran on three unreplicated shards of PostgreSQL 15, on three crowded cores, at `READ COMMITTED`. One call of `create_distributed_table` on the job table's `id` was added to each one's migrations. pg-boss's tests were also kept from creating a database, and given longer timeouts. The build had the changes above but for those to `lastval`, functions and views, and the first version of writes in `WITH`. Each suite ran once, and not on a plain PostgreSQL beside it.

| Tests | Passed | Failed |
| --- | --- | --- |
| River 0.26, its driver for pgx | 224 | `JobSchedule/BasicScheduling`, which expects an order from a query without `ORDER BY` |
| River's `Test_Client` | 227 | `Reindexer` waits 3 s for two runs of `REINDEX CONCURRENTLY`, which took 2 s each. The test of debounced notifications got one too many; slow inserts are the likely cause, which was not confirmed. |
| pg-boss 10.4, 12 of its files | 63 | None. The run was ended after four minutes, since each test installs the schema anew. |

The counts include the tests that only hold others. Next, run all three in full on a quiet machine.

## Not built

Of 58 cases of everyday SQL, 41 match PostgreSQL, where the goal was 45. The other 17 are refused.

| Gap | What it needs |
| --- | --- |
| `ON CONFLICT` on a column that a trigger sets | The `BEFORE` triggers must run before the row's shard is chosen. |
| `TRUNCATE`, `REFRESH` or other DDL beside distributed rows in code | DDL as a call, with the catalog changing amid a statement. It would close four of the everyday cases. |
| Other changes of roles in a block | Its code could use `CREATEROLE` before Sluice has checked what it did. A block that only reads `pg_roles` and creates roles has no such code, and runs as `CREATE ROLE` does. |
