# An upsert met its own reservation

Found by a model testing keys across shards.

**How it showed.** An upsert of a new row gave 23505 if its trigger caught the error of a call.

**Cause.** The gateway remembered reserved entries, and a handler's rollback did not restore that memory. [Skipped inserts](skipped-insert-blocks-value-for-good.md) had the same root.

**Fix.** A reservation inserts the entry and deletes it at once. PostgreSQL still makes other writers of the value wait for the transaction. Nothing is left to remember or to cancel, on any path.

**Cost.** An upsert of a new row takes one more round trip, and leaves a dead entry for vacuum.

**Tests.** `global_key_handlers.sql` and `global_key_triggers.sql`.
