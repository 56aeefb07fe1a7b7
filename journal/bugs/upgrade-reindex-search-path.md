# One expression index kept an upgraded cluster from serving

**Found by** a model testing the archive and upgrades.

**How it showed.** A cluster of 388c4e5 had an index on a function that said `unaccent($1)` without a schema. After the upgrade no shard served, under either release.

**Cause.** A primary rebuilds the indexes that depend on the C library before it serves. It did so under `search_path = pg_catalog`, in one transaction, and any failure ended its term.

**Fix.** Each index is rebuilt in a transaction of its own, under the search path of its owner's sessions and then its table's schema. That guess [later needed a check](upgrade-rebuilds-index-wrongly.md). One that still fails is marked invalid and named in the log. If it is unique, a hidden trigger refuses inserts and updates until a client has rebuilt or dropped it. A client can do either, since the shard serves.

One transaction had a virtue: a member with the old libraries could take over halfway. So the recorded versions now say `mixed` until the last index is done, and any member would rebuild.

Rebuilding takes as long as the data is large, and `sluice up` stopped the cluster after five minutes. It now goes on while one of PostgreSQL's processes on an awaited shard has used a fiftieth of that time. PostgreSQL's own progress view was not used: it says nothing during a sort, or of replaying WAL.

**Cost.** A unique index that other libraries make impossible used to keep that member from serving, so that another could. Now the member serves and that table takes no new rows. A function that never returns still holds up the rebuild. The hidden trigger stays, idle, until its index is dropped.

**Tests.** In `test/upgrade`, `TestAnIndexThatCannotBeRebuiltConcernsOnlyItsTable`, `TestAnApplicationOpensWithCommitsInDoubtBothWays` and `TestUpWaitsWhileAShardIsAtWork`. In `internal/shard/postgres`, `TestAnUnfinishedRebuildSuitsNoLibraries`.
