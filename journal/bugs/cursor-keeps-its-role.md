# A cursor's functions ignored a later `SET ROLE`

The fix has since become [one rule](cursor-gives-outdated-rows.md) for the role, settings and tables.

**Found by** a model testing SQL.

**How it showed.** A cursor calls a `STABLE` function that returns `current_user`. After `SET ROLE`, a `FETCH` still gave the role that declared it. PostgreSQL gives the new one for rows that its plan has not computed yet. A view or a policy that compares with `current_user` gave the first role's rows.

**Cause.** A cursor starts running at `DECLARE`, and its rows are fetched ahead.

**Fix.** A fetch under another role gets 0A000, if the query runs stored code, or if it, a view or a policy reads the current role or its rights. For a held cursor the role at the commit counts, since PostgreSQL computes the rest then. A cursor that locks rows is one on the shard, and follows the role.

**What was weighed.** Starting the query again as the new role would check that role's rights and apply its policies, where PostgreSQL keeps the first role's. Cursors on the shards for all stored code were built once, and [made five bugs](cursor-mixes-settings.md). Refusing after any other `SET` would stop loops that set a value for each row's own work, and get right answers today.

**Cost.** A cursor whose function does not care about the role is refused too.

**Tests.** `TestACursorsFunctionAfterSetRole` in `test/session`.
