# A value of nextval that another transaction had committed came again after a failover

A model testing sequences noted that it might, and the test below showed it at the first try.

## How it showed

One transaction runs `SELECT nextval(...)`, and stays open or rolls back. Another stores that value on a shard other than 0, and commits. Shard 0's primary dies, and its successor gives the value again. ORMs that draw one value for a block of ids work this way.

## Cause

A draw on shard 0 became durable only with its own transaction's commit. PostgreSQL promises no more, and at first I took this for the same. But one server has one WAL, so there the second commit saves the draw too.

## Fix

The first fix covered only statements that draw and write no table. They waited until all that shard 0 had logged was on two disks. Waiting so for every write would have added a flush to each insert of a `serial`. But the value still came again if `INSERT ... RETURNING`, a later read, a function, an error's text or an early row had shown it. Tests then showed each of those at the first try.

Now no message of a branch leaves before its draws are durable (`core/draws.go`). A sequence's page has the position of its last record, which covers 32 values. The node reads it after the statements, in the same write. It does not matter whose draw wrote that record. Statements that come with their commit skip this, unless their rows must leave first.

The node takes all that has been logged where it cannot ask the backend: after an error, and for rows that leave while the statement runs. It does so in DDL too, which counts the reads of a sequence's page as draws. Three tests of DDL failed before I saw that.

`COPY` used to draw without waiting for the disk, since its commit does. Its error can show a value, so that shortcut is gone.

## Cost

One client, `INSERT ... RETURNING id` inside a transaction block on shard 0, on a busy machine. Each figure is the median of 1,500, less that of the same insert with no `serial`, taken in turn.

| How the sequences are found | Added, µs |
| --- | --- |
| Not at all | 8, 14, 15 |
| By the backend's locks | 241 to 350, in five runs |
| **By its statistics** | 172, and 175 on PostgreSQL 18 |

`pg_lock_status` was three quarters of the second, and it holds every partition of the lock table. It is still used where the statistics will not do: with more than about 700 sequences, with a snapshot older than the schema, and when DDL has locked a sequence that an earlier transaction used. Reading a page whose name is known takes 6 µs, so the planner could save most of the rest by naming a statement's sequences.

A large result of a statement that may draw on shard 0 waits for a flush with each frame, while others write.

## Tests

`TestAValueThatAnotherTransactionHasCommittedSurvivesAFailover`, and those of `shown_values_test.go`, in `test/schema`.
