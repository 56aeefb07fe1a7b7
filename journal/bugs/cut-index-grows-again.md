# An index that was cut and grew again was spoilt on every member

**Found by** the model that made [an earlier fix](bad-read-beside-growth-is-damage.md), which admitted it.

**How it shows.** An index's file loses its end under a running primary. Before the node next looks at the sizes, a split takes the page after the new end. The standbys replay that over a page which is in use, so every member's index lacks rows. If the file is as long as before by then, nothing notices.

**Cause.** The primary compared only a table's new pages with [what the WAL has said](../written-pages.md) of them.

**The first fix.** A B-tree's page counts as in use from its build or any record that names it, until it is unlinked or PostgreSQL logs its reuse. A split or a new root that takes such a page reaches no standby. The primary is damaged, and the statement is retried on the next. In PostgreSQL 15 and 18 a used page is taken in only one place, which always logs that.

**What that left.** The other five kinds of index. GiST sets up the old page of a split anew too, and GIN, SP-GiST and BRIN take free pages with no record of it. Each would need a model of when a page is free, and a mistake there would condemn one primary after another for the same statement.

Nor can the scrub tell whether a B-tree's page is in use. So only pages are covered that a member, or its copy's source, has seen in the WAL under this release.

| Considered | Why not |
| --- | --- |
| Look at the file's size before each record that sets up a page | The file has grown again by then. |
| Call any such page damage that was written before | Indexes reuse their pages. |

**The fix.** PostgreSQL asks for a file's length before it extends it. The page guard compares that with [the least length](../page-bounds.md), which the WAL or the scrub has given. That needs no model of any index.

**Tests.** `TestSplitInACutBTreeReachesNoStandby` and `TestBTreeThatReusesItsPagesIsNoDamage` in `internal/shard/postgres`. `TestGiSTIndexThatIsCutAndGrowsAtOnce` in `test/failover` is for the guard.
