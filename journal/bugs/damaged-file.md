# Zeroed pages and an older copy of a file pass for data

The manual admitted it, and a model that reproduced the known issues showed it.

**How it showed.** After 50 pages of a table were zeroed, or its file was put back to an older copy, a healthy primary served missing or old rows for good.

**Cause.** PostgreSQL accepts a page of zeros as empty, and an old page has a valid checksum.

**The first fix.** A scrub reads the pages' headers in the background. On one member's disk a page's position only rises while PostgreSQL runs, and after a restart it never falls below what was there before the last checkpoint's redo point. For each 64 pages the scrub keeps which were written, and the newest with its position. A page that has gone back makes the member stop serving and copy anew.

Most of the work went into not raising false alarms, which could come on all three members at once.

- Vacuum truncates a file, which grows again by pages that stay zero on the disk for a while. So zeros are damage only if the WAL has no truncation since the file was last read whole. If that WAL is gone, they are excused.
- Replay puts older images over newer pages, so a scrub starts only after a fence, and keeps across a restart only the pages from before the redo point.
- The first design let that saved set only grow. Thinking it through gave a false alarm: a page that is truncated away and written again between two readings keeps its mark, and a loss of power then takes back the unsynced write. The set is now made anew at each reading.
- At first only heaps, sequences and B-trees were judged, for fear that another kind of index sets up a page for reuse without logging it. A model testing the fix then zeroed a page of a GIN index, which stayed unnoticed. Such a reused page has a header, so now only a page of nothing but zeros counts as zeroed, in all of PostgreSQL's own kinds (`TestZeroedPageOfAnyKindOfIndexIsDamage`).
- A read beside a write may get a mixture, so a position is learned only from a page that passes its checksum.

A run of `sluice verify` on PostgreSQL 18, with 125 kills, pauses, cuts, old disks and splits and no damage, called no member damaged.

A later fix has each member [read its own WAL](../written-pages.md). That finds pages which the scrub had never seen, and keeps an insert into a lost page, a vacuum that cuts it off, and an outdated image from the standbys.

**What that left.** Between the damage and the next reading, a statement gets a wrong answer, and what it stores elsewhere is replicated. We thought that no node could stop that: `INSERT INTO counted SELECT count(*) FROM cold` over a zeroed page gets no error and no warning from PostgreSQL, and its WAL names only `counted`. Nor can PostgreSQL be made to refuse such a page: it extends its own files with zeros, as `TestWhatPostgresClearsIsNoDamage` shows.

| Considered | Why not |
| --- | --- |
| Check each read | The inputs of a statement on a zeroed page are those of a sound, smaller table, and unmodified PostgreSQL has no hook there. It would take a file system of our own, or running each statement on two members. |
| Watch the files with `inotify` | It would pass the script, whose damage is a write, and find no real fault of a disk. |
| Compare positions between members | Replay does not give every page the primary's position, and a false alarm there would be on both standbys. |

**The fix.** The first row above was wrong: seccomp shows another process each read, with no hook in PostgreSQL. The page guard does that, and judges by [a bound for every page](../page-bounds.md), which has also replaced the scrub's own memory.

**Cost.** Up to 1% of a processor on each member. A node that starts may take a second longer.

**Tests.** `TestZeroedAndOutdatedPagesAreDamage` and `TestWhatPostgresClearsIsNoDamage` in `internal/shard/postgres`; `TestPrimaryWithAZeroedPageCopiesAnew` in `test/failover`. There too are `TestPageThatIsZeroedBeforeTheScrubHasSeenIt`, and `TestStatementThatReadsAZeroedPageBeforeTheScrub`.
