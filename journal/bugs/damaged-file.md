# Zeroed pages and an older copy of a file pass for data

**This bug is partly open.** The manual admitted it, and a model that reproduced the known issues showed it.

**How it showed.** After 50 pages of a table were zeroed, or its file was put back to an older copy, a healthy primary served missing or old rows for good.

**Cause.** PostgreSQL accepts a page of zeros as empty, and an old page has a valid checksum.

**What is fixed.** A scrub (`postgres/scrub.go`, `pages.go`) reads the pages' headers in the background. On one member's disk a page's position only rises while PostgreSQL runs, and after a restart it never falls below what was there before the last checkpoint's redo point. For each 64 pages the scrub keeps which were written, and the newest with its position. A page that has gone back makes the member stop serving and copy anew.

Most of the work went into not raising false alarms, which could come on all three members at once.

- Vacuum truncates a file, which grows again by pages that stay zero on the disk for a while. So zeros are damage only if the WAL has no truncation since the file was last read whole. If that WAL is gone, they are excused.
- Replay puts older images over newer pages, so a scrub starts only after a fence, and keeps across a restart only the pages from before the redo point.
- The first design let that saved set only grow. Thinking it through gave a false alarm: a page that is truncated away and written again between two readings keeps its mark, and a loss of power then takes back the unsynced write. The set is now made anew at each reading.
- At first only heaps, sequences and B-trees were judged, for fear that another kind of index sets up a page for reuse without logging it. A model testing the fix then zeroed a page of a GIN index, which stayed unnoticed. Such a reused page has a header, so now only a page of nothing but zeros counts as zeroed, in all of PostgreSQL's own kinds (`TestZeroedPageOfAnyKindOfIndexIsDamage`).
- A read beside a write may get a mixture, so a position is learned only from a page that passes its checksum.

A run of `sluice verify` on PostgreSQL 18, with 125 kills, pauses, cuts, old disks and splits and no damage, called no member damaged.

**What is open.**

1. Between the damage and the next reading, statements get wrong answers, and a write that rests on them is replicated. The finder's script reads at once, and so still shows the fault, for zeros and for an older copy. Its second read, 25 s later, is now right in both cases (one run).
2. A page that is lost between its write and its first reading is never noticed.

| Considered | Why not |
| --- | --- |
| Check each read | The inputs of a statement on a zeroed page are those of a sound, smaller table, and unmodified PostgreSQL has no hook there. It would take a file system of our own, or running each statement on two members. |
| Watch the files with `inotify` | It would pass the script, whose damage is a write, and find no real fault of a disk. |
| Learn the written pages from the WAL's block references | That closes 2. Each member would have to parse all its WAL, and could judge a page only after a checkpoint. Not built. |
| Compare positions between members | That also closes 2, but replay does not give every page the primary's position, and a false alarm there would be on both standbys. |

**Cost.** Up to 1% of a processor on each member. A node that starts may take a second longer.

**Tests.** `TestZeroedAndOutdatedPagesAreDamage` and `TestWhatPostgresClearsIsNoDamage` in `internal/shard/postgres`; `TestPrimaryWithAZeroedPageCopiesAnew` in `test/failover`. `TestPageThatIsZeroedBeforeTheScrubHasSeenIt` there shows the second open case.
