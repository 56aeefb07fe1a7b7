# CREATEROLE joined sluice

**Found by** a model testing rights.

**How it showed.** On PostgreSQL 15 such a role granted `sluice` to itself. It could as well set the password of one of its members, give it a search path, or rename it and take the name.

**Cause.** PostgreSQL 15 protects only superusers from `CREATEROLE`, and Sluice guarded one statement, `ALTER ROLE` of a role with `REPLICATION`.

**Fix.** The state is guarded, and not the statements. For an actor without the rights of `sluice`, a digest of `sluice`, the roles with `REPLICATION`, all their members and the memberships between them must be the same after the statement as before. The actor may change its own password and settings.

**Cost.** `ADMIN OPTION` on such a role no longer suffices to grant it.

**Test.** `TestOnlySluiceChangesTheWaysIntoItsRights` in `test/rights`.
