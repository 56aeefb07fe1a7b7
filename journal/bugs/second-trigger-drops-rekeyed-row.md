# A second trigger ran on the wrong shard

Found by a model testing writes across shards.

**How it showed.** One `BEFORE` trigger set the shard key. The next looked up the tenant by it, found none, and returned NULL. Five of eleven inserts vanished, and so did such updates. A policy in that place gave a false 42501.

**Cause.** The second function was proved to stay with the key of `NEW`, on the assumption that the row is on that key's shard. The check for misplaced rows comes after the write, and never sees a skipped row.

**Fix.** A trigger behind one that may change the key gets two bodies, as it does for upserts: its own for a row at home, and one with calls. That also covers the insert triggers of a partition to which an update takes a row. One that cannot call is refused by DDL. A policy or check cannot call, so an insert that leaves the key to a trigger is refused beside one.

A compiled first trigger, such as `moddatetime`, could change anything. It gives the second its two bodies, but does not have a declared one refused.

**Cost.** Such a trigger tests its row's shard once for each row.

**Test.** `rows_away.sql` in `test/sql`.
