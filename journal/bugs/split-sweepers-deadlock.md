# A split's deleters deadlocked, and the split never ended

**Found by** a model testing the operator's tools. The fix for [a deletion that never ended](deletion-never-ends.md) had caused it, so no release had it.

**How it showed.** A table of about 300,000 rows had a partial or expression index, or forced row security. The log said `cannot delete the rows of the split's other half` with a deadlock every few seconds, for ever, and all DDL waited. The tests of that fix had tables of one page, which one deleter takes alone.

**Cause.** Three backends delete pieces of 256 pages at once. For such a table each locked its row in `pg_class` with `SELECT ... FOR UPDATE`, and then updated it. A backend that waits for a row holds the heavyweight lock on that tuple, which is its place in the queue. An ordinary update of a row that one has locked needs no such lock. But PostgreSQL takes it for every update of `pg_class`, to keep in-place updates from being lost (`README.tuplock`). So the holder of the row waited for the waiter. Each failure began the whole deletion again, and it failed again within the first pieces.

**Fix.** `sluice.seize_class` is now the one way to lock such a row. Callers queue at the table's row in `pg_type`, which has no such rule. The row in `pg_class` is then locked by an update that changes nothing. `FOR UPDATE` would have left a gap before the first update, in which autovacuum's in-place update could begin to wait, and deadlock in the same way.

| Other way | Why not |
| --- | --- |
| One deleter for each table | It slows the deletion from every large table, and leaves `run_as_owner` unsafe for its next caller. |
| `LOCK ... IN SHARE UPDATE EXCLUSIVE MODE`, which PostgreSQL's own commands take | It does not take a materialized view, and would wait for a concurrent index build or a vacuum against wraparound. |

**Cost.** One more dead row in `pg_class` for each piece of such a table.

**Test.** `TestTheDeletersOfOneTableDoNotDeadlock` in `test/split`. Without the fix its split had not ended after two minutes.
