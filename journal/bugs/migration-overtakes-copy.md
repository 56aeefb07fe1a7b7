# A COPY beside a migration stored other values

Found by a model testing drivers, in three forms.

## How it showed

- A `COPY` had been accepted, and `ALTER TABLE` did not wait for it. It committed with its values in the neighbouring columns, or with 1250 as 6.176e-321.
- asyncpg described a table that a migration had locked, and got the old types at once. Its binary `COPY` waited, and stored the old bytes under the new type.
- A query that was described in the same way got "cached plan must not change result type" within its block, which no retry loop handles.

## Cause

PostgreSQL locks a table at Parse and at the start of a `COPY`, until the transaction ends. A gateway describes from its cache, and holds a short input back, so no shard has a lock. It then plans again silently. A replay is checked by its replies, but CopyInResponse has only the number of the columns.

## Fix

1. The columns' names and types go into the checksum of CopyInResponse, so a replay that finds others ends in 40001. That covers a failover too.
2. The read by which a Describe confirms the catalog also tells whether DDL is open, from the locks on the version's table. It reads those only if the `xmax` of that row has changed. That alone was tried first, and is no transaction's id once savepoints have made it a multixact. A shard then describes the query, which waits for the lock as PostgreSQL does.
3. That is only a hint, and a migration can begin after the Describe. So a `COPY` looks for the session's description of just its columns, and is refused if they have changed. That is 40001 if it was made in the same block. Otherwise only binary input is refused, with 0A000. Types that are encoded alike, such as `varchar` and `text`, count as one.
4. A statement that was prepared in the open block gets 40001 if others' DDL changes its result.

The first idea was a single 40001 for the `COPY`. But pgx and asyncpg cache the description, so their second try would have stored the wrong bytes, as it does on PostgreSQL after any such migration. The refusal therefore lasts as long as the description. Locking the table on a shard at each Describe would have made shard 0 a part of most transactions.

Parameters needed nothing: a statement keeps their types once they are described, and a replay's ParameterDescription is compared.

## Cost

On a busy machine a Describe took 0.62 and 0.78 ms, against 0.55 and 0.54 before. With the look at the locks as a subquery of the same read it took 0.85 and 1.12 ms, although that was seldom run. A `COPY` of 1 or 20,000 rows takes as long as before. While DDL is open, each Describe of a statement asks shard 0. A `COPY` looks through its session's prepared statements.

## Test

`described_test.go` in `test/session`.
