# A moved row skipped deferrable keys

**Effect.** `UPDATE t SET k = 2 WHERE k = 1` stored a second row with `k = 2`, if the key was `DEFERRABLE` and the row changed shards. It was never released.

**Cause.** An arriving row is stored under `session_replication_role = replica`, so that users' triggers do not run twice. PostgreSQL checks a deferrable key with a trigger too. Foreign keys had been given a second trigger for that role, and these were forgotten.

**Fix.** On distributed tables that trigger fires always. PostgreSQL makes no other internal triggers for an insert. `TestAMovedRowIsHeldToDeferrableKeys`.
