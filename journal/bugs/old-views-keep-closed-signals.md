# Older views stayed bound to the closed signal functions

**Found by** a model that upgraded a cluster with monitoring views.

**How it showed.** Earlier releases let one create a view, or a function with a `RETURN` or `BEGIN ATOMIC` body, that calls `pg_cancel_backend` or `pg_terminate_backend`, and refused to run it. After the upgrade it got 42501. Its definition then named `backend_pg_cancel_backend`, so plain PostgreSQL could not restore it from a dump.

**Cause.** The upgrade renames PostgreSQL's functions, and those objects hold their OIDs.

**Fix.** The upgrade puts the new functions' OIDs into all stored expressions, in the pass that [mends constants](altered-default-stops-upgrade.md). Defining the objects again from their text would have needed their owners' rights and search paths.

**Test.** `TestAnOlderViewSendsItsSignals` in `test/upgrade`.
