# One crash during autovacuum of a shared catalog stopped a shard for good

Found by a model testing commits under crashes.

**How it showed.** The primary was killed while vacuum shortened `pg_db_role_setting`. All three members stayed "fencing", also after a restart.

**Cause.** The WAL ended with vacuum's exclusive lock on a catalog that every login reads. A standby keeps such a lock until it is promoted, and a fence logged in, with no limit, to ask for the position. `pg_authid` and `pg_database` do the same.

**Fix.** The login gets 2 s. Then the member takes the way that already existed for standbys which refuse connections: a clean restart, after which the control file has the position. `lock_timeout` would not serve, since `pg_authid` is read before a connection's options apply.

That way restarts PostgreSQL before any checkup has compared the files with the list taken before replay, which is what shows a file that replay has made anew. The list is now carried over to the new process.

**Cost.** Such a failover took 2.4 to 2.6 s in the test. A member so busy that a login takes 2 s restarts needlessly.

**Test.** `TestCrashWhileACatalogOfLoginsIsLocked` in `test/failover` takes the lock by hand, on each of the three catalogs.
