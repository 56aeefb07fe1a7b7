# pg_user did not show REPLICATION

Found by a model, by reading.

**Cause.** A role's `REPLICATION` is kept in Sluice's own table, since on a shard it would open the WAL. Only `pg_roles` was made to read that.

**Fix.** So is `pg_shadow`, on which `pg_user` rests.

**Test.** `TestBothViewsOfRolesShowReplication` in `test/session`.
