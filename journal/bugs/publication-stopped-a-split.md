# A publication stopped a split for good

**Effect.** The deletion of strays failed for ever with 55000 on a published table without a replica identity, and so held up all DDL. A table whose identity is a global key also refused its users' updates meanwhile. Distributing such a table and filling a materialized view failed too. It was never released.

**Cause.** PostgreSQL checks that it could publish a delete, even at `wal_level = replica` and with triggers off. And while strays remain, a global key's index is marked as not immediate, which no identity may be.

**Fix.** On the halves, publications have no updates or deletes until the strays are gone. The capture does not go by those flags, and refuses a table without an identity itself. `pg_publication` is shown as declared. `REPLICA IDENTITY FULL` for that time would have broken column lists, and an immediate index would give false 23505. `TestSluiceMovesRowsThatHaveNoIdentity`.
