# A cursor's functions ignore a later `SET ROLE`

**Still open.**

**Found by** a model testing SQL.

**How it shows.** A cursor calls a `STABLE` function that returns `current_user`. After `SET ROLE`, a `FETCH` still gives the role that declared it. PostgreSQL gives the new one for rows that its plan has not computed yet.

**Cause.** A cursor starts running at `DECLARE`, and its rows are fetched ahead.

**Not tried.** Every cursor with stored code could be one on the shard, as for [a slow one](statement-waits-for-own-cursor.md), with the same limits.

**Test.** `TestACursorsFunctionAfterSetRole` in `test/session` is expected to fail.
