# RESTRICT failed before the cascade of a write in WITH

The deep tier's `TestWebsOfWrites/1shards` found it on 93b3aaab, with seed 1, in one of 351 statements.

**How it showed.** `t3` refers to `t0` with `ON DELETE RESTRICT`, and to `t1` with `ON DELETE CASCADE`, both across shards. PostgreSQL deletes two rows here, and Sluice gave 23503.

```sql
WITH w AS (DELETE FROM t1 WHERE id IN (4, 2) RETURNING *) DELETE FROM t0 WHERE id = ANY (ARRAY(SELECT id FROM w));
```

With the writes the other way round, Sluice could succeed where PostgreSQL fails.

**Cause.** There were three.

1. PostgreSQL queues events as rows change, so all of one write's come before the next one's. The agenda knew only the outermost write, and ordered the rest by the ages of their keys.
2. A write in `WITH` that shares no table with the rest ran as a statement of its own, in the order of the text. Its shard then ran its whole cascade before the next write.
3. Further on in the same seed: a key within shards was checked as its shard's statement ended, before an older cascade across shards had taken its children. That needs no `WITH`, and was part of [action-is-checked-early](actions-across-shards.md).

**Fix.**

1. An event's path begins with the place of its write. In one write of several steps, shards note the step with each row, so a table may be written twice with another in between. A statement for one shard goes by the first write that could have caused the event.
2. Writes are one write if the actions of one change a table that a key links with another's.
3. Such a key is left to the gateway, like one across shards. That takes one deletion which reaches both, with the cascade first in PostgreSQL's queue, so other schemas pay nothing.

**What is left.** If two writes of one statement reach the cascade and the inner key separately, the inner key is still checked first. To cover that, nearly every inner key of a table with a far cascade would be the gateway's, at a round trip for each insert.

**Test.** `one_write_order.sql` in `test/sql`.
