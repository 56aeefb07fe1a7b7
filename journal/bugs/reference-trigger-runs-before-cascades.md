# A reference table's trigger ran before other shards' cascades

Found by a model that compared stored code with PostgreSQL.

**How it showed.** An `AFTER` trigger counted deleted children and missed renamed ones. Those that it inserted were then deleted.

**Cause.** Each copy waits at its cue, which comes before its cascades. Shard 0 went first, through all its rows and their triggers.

**Fix.** If the write may cascade, the copies go through its rows in step, with shard 0 last for each (`KeepInStep`). It is first if the triggers' names sort before PostgreSQL's own.

**Rejected.** Letting the others finish first shows a trigger the cascades of later rows. Catching them up at its first call would run them inside its blocks, which may be rolled back.

**Cost.** A round trip for each row and shard. So after 128 rows without a call, the others do finish first. With triggers on both sides of `RI_`, the earlier ones find their row's cascades done on other shards.

**Tests.** `reference_cascades.sql` in `test/sql`.
