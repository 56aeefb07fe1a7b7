# An import opens an extension's functions again

Found by a model that tested the import's rights. 0.6.0 has the same code.

**How it showed.** `EXECUTE` on an extension's function had been revoked from `PUBLIC`. After a switch that named no obstacle, every role could call it.

**Cause.** Those objects are the superuser's, so the dump's `REVOKE` only warns, and the comparison leaves them out.

**Fix.** A right that `PUBLIC` had at first and has lost is an obstacle, one for each extension and one for PostgreSQL's own functions, catalogs, types and languages. Carrying the rights over would need the superuser. Rights that were added are no obstacle, since `GRANT ... ON ALL FUNCTIONS` adds them nearly everywhere, and losing one opens nothing.

**Test.** `TestRightsThatPublicHasLostAreAnObstacle`.
