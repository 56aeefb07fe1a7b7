# A `BEFORE` statement trigger acted after its statement's values were computed

Found by a model comparing writes across shards with PostgreSQL.

**How it showed.** A trigger took a lock so that writers number their rows in turn. Two invoices still got one number, and an outbox's ids left the order of commits. An upsert got 40001 on every try if the trigger deleted the row in conflict.

**Cause.** Shard keys, serials and conflicts are worked out in steps before the write, and the trigger fires when the write reaches its shards.

**Fix.** Where such a step could tell, the gateway first runs a write of no rows (`plan.Preludes`), at which only `BEFORE` triggers act. They are marked as having acted. `COPY` does the same if it has a default computed. Refusing these plans would have refused every insert with a serial key.

The later steps would see what the trigger has written, which PostgreSQL's statement does not. So a statement gets no prelude unless it needs one, and the existing check refuses it if it then reads such a table. It is also refused if the trigger belongs to a write in `WITH`, and shares a table with another write.

**Cost.** See [the timings](../statement-triggers.md#cost). Tables without such a trigger pay nothing.

**Test.** `statement_trigger_order.sql` in `test/sql`, and `TestACopysTriggerActsBeforeItsDefaults`.
