# A deferred key did not wait for the deleter

Found by a model that tried what the manual admits.

**How it showed.** An insert got 23505 for a value that an open transaction was deleting.

**Cause.** The deleter touched the entry only when its key was checked.

**Fix.** It rewrites the entry at once, so that other writers wait. Entries with ranges are left as they were.

**Cost.** A round trip for a statement that gives up a value of a deferrable key.

**Tests.** `TestADeferredKeyWaitsForWhoeverDeletesItsValue`.
