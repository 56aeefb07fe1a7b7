# Foreign keys' actions came in another order, and at another depth

**This bug is partly open.** Found by a model that compared keys across shards with PostgreSQL.

**How it showed.** Orders and tickets both cascade from users across shards, and tickets refer to orders within a shard. Deleting a user gave 23503 in six of eight equal schemas.

**Cause.** PostgreSQL runs all of a statement's actions before the checks that they set off. Across shards each action is a statement, at whose end its shard checks. Their order followed a hash.

**Fix.** A deletion's actions take the referring table first. The first fix did that for updates too, which the same model showed to be backwards: a new value must reach the referred table first.

**Still open,** as `action-is-checked-early`: a false 23503 if both tables must change at once, as under `ON UPDATE CASCADE` with an inner key that does not cascade, in a cycle, or if one action is on the parent's own shard. Running a shard's actions as one statement would mend the first two, for tables with one owner.

**The depth.** A `BEFORE` trigger that an action fires has `pg_trigger_depth()` 2 in PostgreSQL, and had 1. Running the action inside a trigger would make it wrong for `AFTER` triggers, which ask more often. Such an action is now refused.

**Also found.** At `READ COMMITTED`, `INSERT ... SELECT ... ON CONFLICT` on a global key gave XX000. Reserving its values between two steps ended the statement's snapshot. They now count as a part of it.

**Tests.** `crossing_order.sql` and `global_key_committed.sql` in `test/sql`, and `TestActionsThatDifferFromPostgres`.
