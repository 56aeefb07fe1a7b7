# Creating a materialized view lent the creator's role

**Found by** a model following leads from the code.

**How it showed.** After `SET ROLE tenant`, the view's function called the gateway. What it called there went back to the login role, or queued a deferred trigger that ran as that role.

**Cause.** The proof from the code's text lost a call's effects.

**Fix.** If any user's code can run, every statement of the fill runs on the shards as a step of the owner's, where PostgreSQL lets no code change its role. Afterwards each shard says whether a table with deferrable triggers was written, or a cursor left, and then the statement fails. The text is still searched for changes of settings, but no right rests on that. A login as the owner, as for a refresh, would have refused ordinary migrations, which create views within larger transactions.

**Cost.** Such a fill has the limits of a `SECURITY DEFINER` function's statement, and takes two more round trips.

**Test.** `TestANewViewLendsNoRoleThroughACall` in `test/rights`.
