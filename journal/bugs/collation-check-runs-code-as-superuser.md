# The check of collations ran users' code as the superuser

**Found by** a model testing rights.

**How it showed.** A role partitioned a table by its own function, and made a collation with `VERSION = '1'`. At the next start the function ran as `postgres`. So it did in every upgrade from 388c4e5.

**Cause.** A new primary tested each partition's rows against its bounds on its own connection.

**Fix.** It does so [as the partition's owner](deletion-runs-code-as-superuser.md). Printing the bounds goes the same way, since PostgreSQL folds the constants in a partition key when it first loads it. `REINDEX` takes the owner's rights by itself. The session no longer runs as a replica, which had turned off the guard against DDL in functions.

A partition that cannot be checked is named in the log, and no longer stops the shard. Nor do misplaced rows in data for which no libraries are recorded, since no other member would do better.

**Cost.** None that was seen.

**Test.** `TestAnApplicationOpensWithCommitsInDoubtBothWays` in `test/upgrade` has a function that logs its role in a partition key, indexes, statistics, checks, a default, a domain, a trigger's condition, a policy and a view.
