# A lower bound for every page

The page guard shows the node each page that PostgreSQL reads, and each length that it asks for. This entry is about what the node compares them with: `shard/bounds`, which does no I/O, and the `Tracker` in `shard/damage`.

[What came before](written-pages.md) was made for a scrub. It knew that a page had been written, and the position of one page in 64. It kept more only for tables and B-trees, and for 16 GB of them. On a standby it ran ahead of replay, and each saving wrote all of it. None of that will do for a read.

## The rule

PostgreSQL reads a page only if it does not hold it, so it has written every change that it has applied. The page must be no older than its last applied record.

| File | Bound | Why that one |
| --- | --- | --- |
| A relation's | For each page, the end of its last record; the number of pages | |
| A visibility map | The bits that records say they have cleared | Clearing gives the map's page no position. Bits that a record only *should* have cleared are not asked for, since faults of PostgreSQL's have left those set on all members. |
| The commit log, multixacts' offsets and members, subtransactions' parents | A bit for each entry that must be set | An entry is set once, so an older page lacks one. |
| A free space map, an unlogged or temporary relation | None | They are not logged. |

For the logs we first thought of hashes. But the guard sees no writes, and a page's content at its write depends on timing that the WAL does not show. Next we thought of a count of commits for each page. A count cannot take a record twice, as each restart does, nor be joined with what the scrub finds. Bits can.

Bits alone missed a flipped bit that turned a crashed transaction into a commit, or a multixact's update into a lock. A page of the commit log may now hold no *other* commits, once the WAL has begun it or the scrub has read it. For multixacts the scrub keeps a checksum of each page's finished entries. Until then [a sum from the WAL](bugs/flipped-multixact-doubles-row.md) stands in for it.

Not every page takes its record's position. We read each resource manager in 15 and 18.

| Exception | So |
| --- | --- |
| An image for a hint leaves the position if the buffer was dirty | No bound. |
| Vacuum of a hash index names pages only to have them locked | No bound for those. |
| An index sets up a free page before it logs that; GiST writes a build with position 1 | Such pages may have no position, but not a wrong one, and are not zeros. |
| Vacuum sets a page's position without dirtying it when it only marks it frozen | A bound only if a row was written there since it was last all visible. |
| A build logs pages before it writes them | They lengthen the file at the commit, or once the file was seen that long. |
| No checkpoint syncs those | If replay will meet more of them, the file may be short. We missed that at first: a loss of power during a build that spanned a checkpoint would have condemned the primary. |
| An extension's own resource manager | Only "not zeros". Those that log through the generic one, as `bloom` does, get positions. |

No image is decompressed, so `wal_compression` makes no difference.

## What counts as applied

| Member | Applied | Wrong choice, each a planted bug |
| --- | --- | --- |
| Primary | All that is in the WAL's files. Each check first reads to their end. | What the sender has inspected. An evicted page's record is flushed, and perhaps never asked for. |
| Standby | All that ends *before* the control file's minimum recovery point, which PostgreSQL raises before it writes a later page. Positions that the node asks for anyway keep it closer. | All that was received; or up to that point, whose own record may be half done. |
| In recovery | What the last checkpoint covers | What was saved. |

The files can also be *ahead* of the bounds: truncated, or with a bit set again. So a page that fails is tried again against the rest of the WAL, which can only take bounds away. If that WAL cannot be read as far as it is known to reach, there is no verdict. A start does this for all that it will replay, since a read must not wait for gigabytes.

A commit is logged before it is entered in the commit log, and may have to read that page first. At first we excused each commit until a list of running transactions had left it out. Those come every 15 s, and we guessed that no page would leave the buffers so soon. The guard's own test stored a count of 0 for 2,000 rows. Now a page that lacks only such commits makes the node ask which are still running. None can end while the read waits, so the answer is exact for all but subtransactions.

Subtransactions' parents were at first asked for only from their commit on. A model testing this zeroed one page under an open transaction, and a reader marked 2,048 of its rows as dead. The WAL lists open subtransactions only after each 64. So when a page lacks the parent of any id that is writing, the node asks the same question. An id that is no transaction's, and whose end is not in the WAL after a flush, is a subtransaction's.

The same model flipped a bit. We had left bad checksums to PostgreSQL, whose error `EXCEPTION WHEN OTHERS` catches, and the handler's value was committed. Now such a page stops the read too, except in a shard of one. There it would take away all the data for one page.

## Across restarts

`sluice_bounds` is a journal of changes, in frames whose checksums are chained. Any prefix that ends in a mark is a state that was saved, with its position and timeline. A torn end gives an earlier state, and anything worse gives none. It is written anew once it is twice the size of its contents.

| Considered | Why not |
| --- | --- |
| Write only bounds that a checkpoint has passed | The slot would have to keep a whole cycle more of WAL. So later bounds are written too, and each start drops them by the control file's checkpoint before it uses any. |
| A file with 8 bytes at each page's place | A loss of power leaves it in no one state, and a truncation could be lost beside a later bound. |
| 4 bytes a page, relative to its neighbours | A cold page beside a hot one would lose its position. |

Dropping a page's later bound also dropped the bits of its map that *earlier* records had cleared, so after a restart the busiest pages had none. That model counted 2,000 rows for 500. Those bits are now set aside, and come back unless a record since the checkpoint is what cleared them.

A copy or a rewind drops its own bounds, and fetches its source's journal once that has vouched. It judges nothing until it is consistent, and then takes that journal as a restart would. Positions that the source had only read from its disk become "not zeros", since hints give each member's pages other positions. The scrub fills in whatever is unknown: after a restore, an upgrade or a gap in the WAL. The notes of 0.3.0 are read once and replaced.

## Cost

`go test ./internal/shard/bounds -run Cost -v` gives the sizes. The times are for 100 GB, on four busy cores of a virtual machine.

| | |
| --- | --- |
| Memory | 9.3 bytes a page, or 1.2 MB for each GB; 25 MB for 200 million transactions |
| Saving | 17 bytes for each page that has changed |
| A new journal | 95 MB, in 0.7 s, in frames between which reads go on |
| A start | 0.6 s, and one more reading of the WAL since the checkpoint |
| A check | 5 to 6 µs on a crowded machine (`go test ./internal/shard/postgres -run none -bench JudgeRead`), with its checksum and its look for more WAL |

## What stays beside it

The scrub's own memory is gone. The primary still compares its records with the bounds, in 50 lines, since nothing else protects a member whose kernel refuses the guard. The measurements of files stay too: they cover prepared transactions, lost files, and data that has no bounds yet.

## What cannot be known

The node learns of a change from the WAL, or by seeing it on the disk. If neither has happened, the run in which the change was lost and a run in which it was never made give the node the same WAL and the same pages. It must pass the second, so it passes the first.

- **A sequence's last 32 values.** PostgreSQL logs a sequence once in 32 draws, and the page keeps its position in between. A page that goes back within those gives values again. That was [closed later](bugs/lost-write-repeats-sequence-values.md).
- **A page whose record is not flushed**, if its file is cut just then; and a page that a build has written and not logged yet.
- **Damage from before a page had a bound**, or a multixact its checksum. The scrub takes what it first sees for the truth.
- **Changed bytes without checksums**, in a cluster from 0.1.0. Whole pages are judged as elsewhere, and a zeroed half is noticed if a line pointer leads there. Turning checksums on member by member is unsafe, since `pg_rewind` would mix pages with and without them.

Trapping writes would close the first two, at 12 to 27 µs for each.

One more is left by choice. If the node cannot log in within 2 s to ask for the running transactions, a page passes that lacks only commits of the last 15 s, or parents that no record lists.

## Tests

In `shard/postgres`, `reads_test.go` loses one write of each kind, and `alarms_test.go` has losses of power, rewinds and torn journals. There each half page since the checkpoint is kept or lost at random, on both members, under the newest journal. `TestNothingThatPostgresWritesContradictsTheWAL` now has PostgreSQL read every page as well. `-seeds N` varies those two. `shard/damage` plants seven bugs.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Bounds and the scrub

A page of zeros, or an older copy of a page, passes its checksums too. So each member reads its own WAL, and keeps a **bound** for every page: the least that it must hold. That covers tables, sequences, every kind of index, visibility maps, the commit log, multixacts and subtransactions, the length of each relation, and the pages that its last truncation has removed. Most draws from a sequence leave no record, so a primary also reads each sequence's page as it is written. A page below its bound is damage of the same kind. The page guard compares the pages that PostgreSQL reads, and a **scrub** reads the rest again and again, and verifies their checksums.

The bounds take 1.2 MB of memory for each GB of data, and 25 MB for 200 million unfrozen transactions. Allow twice that for the node's garbage collector, and for `sluice_bounds`, in which they are saved. If that file is lost, unreadable or outdated, the member is damaged. In a shard of one the scrub learns them again. A copy, a rewind or a base backup takes them over from its source. The replication slot `tracker` keeps WAL that the node has yet to read. If some has gone all the same, a standby takes its primary's bounds, and a primary hands over to do so.

A primary also compares each of its records with the bounds before it sends it. Even without the guard, a write reaches no standby if it takes a page with rows for empty, cuts it off in a vacuum, logs an outdated and uncompressed image of it, or takes a B-tree's page for unused.

A page without a bound may rightly be zeros, with two exceptions:

- GIN and GiST indexes are logged only at the end of their build, which fills each page that it adds. So the guard takes a page of zeros there for damage. No file may shrink during a build, either.
- A member that has had to begin its bounds on old data asks the others about each such page that the guard or the scrub meets. It is damaged if all that answer have that page from before its own checkpoint. `sluice_unsure` marks it until the scrub has had answers for all files.

A loss of power can tear a page of a visibility map or a free space map. That is no damage: a node that starts clears the page, and vacuum fills it again. It also lets replay pass a torn page of a hash index, if that page's image follows in the WAL. A new primary clears the torn pages of files that belong to no relation, such as an interrupted index build's.

| The scrub | |
| --- | --- |
| Takes | 1% of one processor's time, disk waits included |
| Reads a file that has changed | within about a second, if it keeps up |
| Reads every other file | every 20 s, if it keeps up |
| When a node starts | first reads for up to a second, beginning with the files that have changed last |
| After a member, a split or a base backup has copied it | reads everything at full speed. The copy counts only if that finds no damage. |
| After a rewind has copied pages | does the same for those pages. |

### Busy members

A guarded member is **busy** while its WAL has grown by 32 KiB a second or more for 2 s. It then looks at its files' sizes every 5 s, and its scrub takes 0.2% of the time, a millisecond at once. At 1 GB/s from the disk, a round over 100 GB then takes 14 hours in place of 3. The first round after a start is not slowed.

### Damaged WAL

| The primary finds a bad record, or a lost or replaced segment | What happens |
| --- | --- |
| In WAL that its own recovery would need | Its term ends at once. It stands in no election until it has taken a new copy, so both other members must be up. |
| In older WAL | That WAL counts as removed: a standby that needs it takes a new copy, and the archive a new base backup. |
| In a shard of one, while archiving | It writes a checkpoint, which makes that WAL old. |

WAL is verified when it is sent, so damage to a record that all have already got shows only if it is asked for again, or at a restart. A former primary whose replay ends before what it wrote is damaged too. To know that after a restart, it notes the end of its log twice a second, compares its commit log with its WAL, and reads the files that have changed since the last commit in its WAL before it leads or follows. After a reboot or a step of its clock, it reads all that have changed since its last checkpoint. If that takes over a second, the other two serve meanwhile. A standby discards what lies behind a bad record, and fetches it again.

One case is checked less: a reader that starts in the middle of a record whose beginning has been removed can check only the pages' headers there. That standby's acknowledgements count once it has replayed the record.
