# RESTRICT fails before the cascade of a write in WITH

**This bug is open.** The deep tier's `TestWebsOfWrites/1shards` found it on 93b3aaab, with seed 1, in one of 351 statements.

**How it shows.** All tables are distributed by another column than their keys. `t3` refers to `t0` with `ON DELETE RESTRICT`, and to `t1` with `ON DELETE CASCADE`. `t1` refers to `t0`.

```sql
WITH w AS (DELETE FROM t1 WHERE id IN (4, 2) RETURNING *) DELETE FROM t0 WHERE id = ANY (ARRAY(SELECT id FROM w));
```

PostgreSQL deletes two rows. Sluice gives 23503 for the key from `t3` to `t0`, and changes nothing.

**Cause.** Probably the order: PostgreSQL runs the cascade from `t1` first, since those rows went first. Not confirmed.

**Fix.** None yet. Use two statements.
