# DDL on something else restarts a statement at READ COMMITTED

Found by the SQL generator, which at first kept its sessions' DDL apart from their statements to avoid it. It is open.

## How it shows

In a `READ COMMITTED` transaction that has had a result, a write across shards is under way when another session commits `CREATE FUNCTION`, `REVOKE` or the like. It gets 40001, where PostgreSQL goes on. With four sessions that each ran such DDL every 100 statements, one of 3,215 did.

## Cause

A shard refuses a request that was planned before a change which may concern it. Only the common forms of table DDL [say what they concern](../ddl-locks.md#which-tables-ddl-concerns). A statement that has had an effect cannot be planned again.

## What was weighed

| Option | Against |
| --- | --- |
| A savepoint before each such statement | Every write across shards at this level would pay for a subtransaction. |
| Have all DDL say what it concerns | Rights, policies and functions reach statements that do not name them, so a mistake gives a wrong answer. |

Neither was built. The generator runs DDL beside every statement that is its transaction's first, keeps it from those that follow a result, and excuses no 40001.

## Test

`TestUnrelatedDDLBetweenAStatementsSteps` in `test/schema`, marked as a known bug.
