# Inserts of a serial stop a sound shard while shard 0 is silent

It cost time, and no answer was wrong.

**Found by** a model. On three shards of one, it froze shard 0's node for 3.5 s while 130 sessions each sent an autocommit `INSERT` with a `bigserial` column to shard 1.

**How it shows.** Four sessions that only inserted into another table on shard 1 committed nothing, and waited 3.3 s. Beside waiters that make way they commit about 160 a second. A function that makes such an insert does the same, on PostgreSQL 15 and 18. The contract says that trouble on a shard stops no transaction which does not need it.

**Cause.** The backend on shard 1 waits for its value for `draw.Patience`. The gateway has a waiter [make way](../bulkhead.md#sequences) only if it knows that the statement draws, and an earlier answer has said that backends are short. A first statement has had no answer, and stored code only might draw.

**Fix.** Shard 1's node knows both. Its desk fails the draws that have waited 0.3 s while its backends are short, and the gateway takes that for having made way for shard 0.

**Test.** `TestFirstStatementsThatDrawLeaveBackendsToOthers`.
