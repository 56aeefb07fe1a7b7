# A parallel query cannot read the cluster's sessions

**Found by** a model that read `pg_stat_activity` in each kind of function, beside plain PostgreSQL.

**How it shows.** A function that is marked `PARALLEL SAFE` and reads `pg_stat_activity` fails with 25000 on PostgreSQL 15 when a parallel plan calls it. Leave it `PARALLEL UNSAFE`.

**Cause.** `pg_sluice.ask_lookout` has a handler, and a parallel operation can start no subtransaction.
