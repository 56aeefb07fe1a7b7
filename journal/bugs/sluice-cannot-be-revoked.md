# Membership in sluice could not be revoked

**Found by** a model testing rights.

**How it showed.** On PostgreSQL 18, `REVOKE sluice FROM backup` got 42501.

**Cause.** The superuser makes that grant, since no role may grant itself, and nothing revoked as the superuser.

**Fix.** `sluice.leave_default_role` does.

**Cost.** None.

**Test.** `TestOnlySluiceChangesTheWaysIntoItsRights` in `test/rights`.
