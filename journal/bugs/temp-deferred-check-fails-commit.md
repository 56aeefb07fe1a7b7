# A temporary table with a pending deferred check cannot commit

**This bug is open.** It loses nothing.

**Found by** a model trying to break other fixes. The bug is older than those.

**How it shows.** A deferred foreign key between two temporary tables has rows to check at `COMMIT`, which fails with 55006.

**Cause.** The session drops its temporary tables before the commit, so that no other session finds them on its backend. Deferred checks run after that.

**Considered.** `SET CONSTRAINTS ALL IMMEDIATE` before the drop would also run the checks and triggers of ordinary tables, outside the step that waits for what those must see. Naming only the temporary tables' constraints was not tried.

**Test.** `TestADeferredKeyBetweenTemporaryTables` in `test/schema`.
