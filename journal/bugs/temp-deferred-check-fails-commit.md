# A temporary table with a pending deferred check could not commit

**Found by** a model trying to break other fixes. The bug is older than those.

**How it showed.** A deferred foreign key between two temporary tables had rows to check at `COMMIT`, which failed with 55006.

**Cause.** The session drops its temporary tables before the commit, so that no other session finds them on its backend. Deferred checks ran after that.

**Fix.** The query that follows each definition also lists those tables' deferrable constraints. The session makes just these `IMMEDIATE` before the drop. `SET CONSTRAINTS ALL` would also run the checks of ordinary tables, outside the step that waits for what those must see.

**Cost.** One round trip at the commit of a transaction that has such a constraint.

**Test.** `TestDeferredKeysOfTemporaryTables` in `test/schema`.
