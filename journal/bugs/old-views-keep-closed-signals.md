# Older views stay bound to the closed signal functions

**Found by** a model that upgraded a cluster with monitoring views.

**How it shows.** Earlier releases let one create a view, or a function with a `RETURN` or `BEGIN ATOMIC` body, that calls `pg_cancel_backend` or `pg_terminate_backend`, and refused to run it. After the upgrade it gets 42501. Its definition then names `backend_pg_cancel_backend`, so plain PostgreSQL cannot restore it from a dump. Creating it again mends both.

**Cause.** The upgrade renames PostgreSQL's functions, and those objects hold their OIDs.

**Not fixed.** They never ran on a cluster. `sluice.upgrade` could define them again from their text.
