# An upsert passed a policy on another shard

Found by a model following up leads from the code, and by one testing keys.

**How it showed.** A policy said that no banned author may add a page, by `NOT EXISTS` on a table with the same shard key. A banned author's `ON CONFLICT (slug) DO UPDATE` overwrote others' pages. With `EXISTS`, rows that were allowed got 42501.

**Cause.** A proposed row goes to the shard of the row in conflict. Triggers were held to their own shard there, and policies and checks were forgotten.

**Fix.** `Catalog.BoundCode` and `HasBoundPolicy` name all that judges a row by its own shard's rows. The upsert is refused before it writes if such a row would leave. A policy counts only for a role to which it applies.

This refusal does depend on the data, and I weighed refusing when planning. That would stop the everyday upsert by a global `id` within one tenant, whose rows never leave. Checking the policy on the row's own shard first does not help either: the other shard still evaluates it, and would give false errors.

**Cost.** One question to shard 0, only when a row leaves and the table has such a policy.

**Test.** `rows_away.sql` in `test/sql`.
