# DDL on something else restarts a statement at READ COMMITTED

Found by the SQL generator, which at first kept its sessions' DDL apart from their statements to avoid it. It is open for the kinds of DDL that are not listed below.

## How it shows

In a `READ COMMITTED` transaction that has had a result, a write across shards is under way when another session commits `DROP VIEW` or the like. It gets 40001, where PostgreSQL goes on. With four sessions that each ran such DDL every 100 statements, one of 3,215 did.

## Cause

A shard refuses a request that was planned before a change which may concern it. Only the common forms of table DDL [say what they concern](../ddl-locks.md#which-tables-ddl-concerns). A statement that has had an effect cannot be planned again.

## What was fixed

More kinds of statement now say what they concern.

| Kind | Concerns | Right because |
| --- | --- | --- |
| Making, changing or dropping a trigger or policy | Its table | `ENABLE TRIGGER` and `ENABLE ROW LEVEL SECURITY` change as much, and did so already. |
| `REVOKE` on named tables | Those | A plan rests only on rights to the tables that it lists. Sequences and views are left out. |
| `CREATE SEQUENCE` | Itself | A table with a `serial` makes one too. |
| Replacing or dropping a function, if no function may then do more than before | All statements that run code, and no other | No name gets a new meaning, and a plan that calls nothing rests on no body. |
| DDL on a partitioned table or a partition, `ATTACH` and `DETACH` too | Its tree, by the roots before and after | A plan of either version claims one of those. |
| An empty schema | Nothing | It hides no name. |
| An enum, composite type or domain whose name no type or function has | Nothing | It brings no user's code, and hides nothing. |
| A function whose name no other function or type has | Nothing | A call of a name that means nothing is never proved to stay on some tables, so any DDL concerns it. |

A function that takes one argument is left out: `(x).name` calls it, and a plan that did not know it took that for a field. A statement that runs stored code still restarts for any DDL that commits as it begins.

A replacement still claims to write every table, so that a call which follows its commit waits while that is in doubt. It leaves out only `Definitions`, a stand-in that all other DDL writes, so a transaction with other DDL too is not taken for one. Its claim now counts for the lock rule, so at `REPEATABLE READ` it may have to move its snapshot past another's `LOCK`. Having each statement with code read such a stand-in would be more exact, but it would give a call that uses no table a snapshot, and hold it up in a split.

## What was weighed

| Option | Against |
| --- | --- |
| A savepoint before each such statement | Every write across shards at this level would pay for a subtransaction. |
| Have all DDL say what it concerns | Rights, policies and functions reach statements that do not name them, so a mistake gives a wrong answer. |

Neither was built. The generator runs DDL beside every statement that is its transaction's first, keeps it from those that follow a result, and excuses no 40001.

## Test

`TestADeploymentBetweenAStatementsSteps`, `TestAReplacedFunctionConcernsOnlyStatementsThatRunCode` and `TestDDLThatMayConcernAStatementRestartsIt` in `test/schema`. `TestUnrelatedDDLBetweenAStatementsSteps` there is marked as a known bug.
