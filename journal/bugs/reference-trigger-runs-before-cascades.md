# A reference table's trigger ran before other shards' cascades

Found by a model that compared stored code with PostgreSQL.

**How it showed.** An `AFTER` trigger counted deleted children and missed renamed ones. Those that it inserted were then deleted.

**Cause.** Each copy waits at its cue, which comes before its cascades. Shard 0 went first, through all its rows and their triggers.

**Fix.** If the write may cascade, all copies stop at the start of each trigger that calls, in `sluice.is_further_copy`. Shard 0 runs the trigger while the others wait there (`KeepInStep`). So each shard has done exactly what PostgreSQL would have.

**A wrong fix.** The copies first went from row to row, with shard 0 last. After the last row nothing stopped the others, so the trigger found the children's own cascades done: it made 11 refunds where PostgreSQL makes 30. That fix also needed a rule for triggers' names, and gave up after 128 rows without a call.

**Rejected.** Letting the others finish first shows a trigger the cascades of later rows. Catching them up at its first call would run them inside its blocks, which may be rolled back.

**Cost.** A round trip for each shard whenever such a trigger fires, even if it then makes no call. On four shards of a busy machine, deleting 2,000 rows whose trigger never called took 11 s, and 3.5 s with the fix that gave up.

**Tests.** `reference_cascades.sql` in `test/sql`.
