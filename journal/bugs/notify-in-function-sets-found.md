# NOTIFY in a function set FOUND

**Found by** a model comparing stored code with PostgreSQL.

**How it showed.** After `UPDATE ...; NOTIFY changed; IF NOT FOUND THEN INSERT ...`, six upserts stored no row. Two clients were told that they had won one seat. `ROW_COUNT` was 1 after the `NOTIFY`, and an SQL function that ended in one gave an empty value for NULL.

**Cause.** A body's `NOTIFY` was rewritten to `PERFORM pg_notify(...)`, which sets `FOUND`.

**Fix.** It becomes `IF true WHERE pg_notify(...) IS NULL THEN END IF`. A condition leaves `FOUND` alone, and one without a row makes `ROW_COUNT` zero, as `NOTIFY` does. Saving and restoring `FOUND` would have gone wrong under a variable of that name.

The upgrade mends stored functions, by the exact text that earlier releases wrote: `PERFORM pg_catalog.pg_notify(E'...', '...');`.

**Cost.** A call that a user has spelled in just that way is mended too, and then no longer sets `FOUND`. SQL functions that are stored already keep their empty value.

**Tests.** `TestScripts/rebound` in `test/sql`, and `TestRebind` in `internal/catalog/routine`.
