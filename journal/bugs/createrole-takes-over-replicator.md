# `CREATEROLE` could set the password of a role with `REPLICATION`

Found by reading.

**Cause.** Sluice keeps that attribute out of `pg_authid`, where it would open a shard's own WAL. So PostgreSQL's rule that only a superuser alters such a role never applied, and whoever could make roles could read the feed.

**Fix.** `ALTER ROLE` of another role that has it takes the rights of `sluice`, as giving the attribute does. That covers `sluice` itself.

**Test.** `TestOnlyRolesWithReplicationUseSlots`.
