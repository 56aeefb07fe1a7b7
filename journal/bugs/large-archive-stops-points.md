# A large archive in an object store got no more points

**Found by** a model that read the code against real sizes, with a mock that took 150 ms for each page of 1,000 names.

**How it shows.** With 200,000 WAL segments the next point came after 32 s. With 900,000, which is eight days at 5.2 MiB a second, none came. Pruning, a new term and `restore` used the same listing.

**Cause.** Each of them listed all of a shard's WAL, and all pages shared one limit of two minutes.

**Fix.** A store now has one way to list: it visits the names after a given one, and the visitor says where to go on. A bucket asks for a new page only when that lies beyond the page that it has. The layout is unchanged.

| Who | Lists | Pages, of 150 in the test |
| --- | --- | --- |
| A new term, for the last one | The first name of each timeline, which is its history | 3 |
| A term's first point, and a restore | From the base backup to the point | As many as that takes |
| Later points | What is new, and now and then 8,000 older segments, in turn | 10 at most |
| Pruning | Each timeline up to its first segment that stays | 3 |

Two more limits went with it. A download now resumes with a range and its ETag. An upload's parts grow with an estimate of its size, so a base backup may have 5,000 GiB in place of 625, and one that cannot fit is not begun.

| Considered | Why not |
| --- | --- |
| A folder for each timeline or day | Archives of earlier releases would need a second reader. |
| Ask for each segment by name | Names end in their writer's, and it is a request for each. |
| The library's iterator | It gives a page's objects before its folders, and does not say where a page ends. |
| Take the data's size for the backup's | It would refuse backups that fit once compressed. |
| Take the last backup's size | The first has none, and after a large `DROP` it would refuse for good. |

**What is left.** A directory on a disk has no order, so it is still read whole, though only the later names are kept. A new term lists the WAL since its base backup before its first point, once on the shard and once on shard 0. That is up to a day's.

**Tests.** `internal/archive/large_test.go`, and `TestARestoreResumesADownloadThatStalledOnce`. `TestAStalledDownloadEndsARestore` now stalls the second try too. `TestAListingFailsWithAnyOfItsPages` replaces a test of the limit for a whole listing.
