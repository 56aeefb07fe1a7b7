# A split's deletion never ended, and blocked all DDL

**Found by** a model testing splits, and by one trying faults that other systems' users have reported.

**How it showed.** A table had an index on a function that named another without its schema, or a trigger with `ENABLE ALWAYS` that the split's check had missed. The deletion failed for ever, and the DDL that would have mended it waited for the deletion.

**Cause.** Planning a `DELETE` inlines and folds the expressions of indexes and statistics, here under the node's search path.

**Fix.** The deletion runs no user's code at all. For a table with such expressions, rules, or triggers that fire on a replica, each of its transactions clears `relhasindex`, `relhastriggers` and `relhasrules` and detaches the statistics, deletes, and puts all back before it commits. A `DELETE` needs no index. A child's copies of materialized views go the same way, since `REFRESH ... WITH NO DATA` rebuilds their indexes. So the refusal of tables with `ENABLE ALWAYS` triggers is gone too.

**Not built.** The plan was to delete under the database's search path, rehearse that before the split commits, and let mending DDL through. But an application may set its path in each session, a function can change between the rehearsal and the commit, and DDL beside strays validates and rewrites them.

**Cost.** The pieces of such a table are deleted [one at a time](split-sweepers-deadlock.md), and each makes backends plan their statements on it again.

**Test.** `TestTheDeletionRunsNoUsersCode` in `test/split`. The old code failed it at the refusal. `TestTheChildOfShardZeroIsAnOrdinaryShard` used to expect that refusal, and now splits with the trigger in place.
