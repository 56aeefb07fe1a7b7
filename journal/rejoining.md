# Rejoining a large shard

## The problem

In 732 faults `pg_rewind` failed ten times, four of them with "could not find previous WAL record". Each failure costs a whole copy. And a former primary of 2 GB read 1,964 MB from its disk before it followed, which would be all of 500 GB.

## The failures

Before 16, `pg_rewind` takes the last checkpoint's timeline for a server's. A member with no checkpoint since the last promotion is then looked for on the timeline before, at the place where that ends, and has no record there. That is the message above, and `TestPrimaryThatFailsBeforeItsFirstCheckpointIsRewound` gives it.

| Option | Verdict |
| --- | --- |
| [Hurry the first checkpoint](failover.md#rewinding-on-postgresql-15) | What we had. It leaves a window, of up to 14 minutes on a busy shard. |
| A checkpoint in single-user mode before the rewind | It writes all buffers, and may remove the WAL that the rewind needs. |
| **Write the recovery position's timeline into the checkpoint's copy in the control file** | Chosen. It is the value that 16 computes, and `pg_rewind` replaces that file. The data counts as empty by then, so a crash in between costs what it did before. |

The first checkpoint is still hurried on 15, once the primary is calm. [A patch](variants/first-checkpoint-keeps-its-pace.patch) for e89e25d5 removes that, and was turned down by reasoning. A rewind's *source* needs a checkpoint on its own timeline too, so the burst would only have moved to the moment of the rejoining, busy or not. Instead a rewind no longer forces a checkpoint on a source that has had one.

The logs of the other six failures are gone. One cause is known from the source and is left: a member that finishes a checkpoint after the fork removes WAL back to that one, and `pg_rewind` needs it from the last common checkpoint. A quarter of `--max-wal-mb` is kept. Keeping a whole cycle would double the WAL on every disk, for a window of a second or two in each cycle.

## What the primary reads

The source [vouches](bugs/rewind-copies-bad-page.md) for what a rewind has copied. It read each such file whole, at full speed. Under even writes that is all its data, just after a failover.

The member now lists the pages that its own WAL names since its last checkpoint, which are the ones that `pg_rewind` fetches, and each file's growth. Any other file still counts whole, and so do all if that checkpoint lies after the fork. The list has at most 40,000 spans, and neighbours are joined beyond that.

We thought of leaving out the pages from before the fork, since replay puts an image over each. But a few records name a page and carry no image.

## What the former primary reads

It [read every file that had changed since its last checkpoint](bugs/pages-ahead-of-cut-wal.md), to find pages whose WAL was lost. Under even writes that is all its data.

Such a page was written after its record, and so after the last commit that the WAL still has. That commit's record has its time. So the member now notes its files' change times before recovery writes any, and reads only the files from 40 ms before that commit on. The more WAL is lost, the earlier the commit, so the damage cannot hide itself.

That rests on one clock. A primary therefore notes its boot, its wall clock's distance from the boot's, and the position since which that has held. All files are read as before after a reboot, after a step of the clock, if the file system has another clock or a coarse one, and if the first recovery is cut short.

**So it still grows with the data after a reboot,** and with a thousand evictions a second it reads some 40 files of 1 GB. The other two members serve meanwhile. Tests show which files are read, and the gain has not been timed.

| Idea | Finding |
| --- | --- |
| Read only the pages that the bounds name | The pages in question are those of records that are gone. |
| Go by the mark that a primary writes twice a second | Half a second of evictions touches most files. A commit's time is ten times as near, and costs nothing. |
| Have the guard note the highest position of any page that is written, and sync that first | Exact, and sound after a reboot. But every page's write would be intercepted. Not built. |
| Follow at once, and search beside that | A page is ahead only if its bound lies before the last checkpoint, and its position after the old end. The guard and the scrub could test that until a round has ended, which takes a day at 500 GB, through further failovers. An image for a hint raises a page and gives no bound, so those would have to be stored too. Not built. |

## A new primary's hot pages

Replay shows a standby only the pages that are written. With the standbys' caches emptied, 3,000 reads a second were still 2.7 s late seven seconds after a failover.

A standby whose data is larger than its buffers now asks its primary each minute which pages it has used more than once, and reads those into the kernel's cache. It reads one at a time, for a quarter of the time, so that its commits' flushes wait behind one read at most.

| Option | Why not |
| --- | --- |
| `mincore` on the primary's files | The hottest pages stay in the buffers, and so are the first to leave the kernel's cache. |
| The reads that the guard sees | The same: it sees the misses. |
| Run a sample of the reads on the standbys | One in 64 covers little, and costs what the reads do. |
| `pg_prewarm` into the standby's buffers | Replay pushes them out again. From the kernel's cache a miss costs microseconds. |
| `POSIX_FADV_WILLNEED` | It floods the disk, and does not renew a page that is already there. |

The list comes from the library of `pg_buffercache`. Without that a standby warns once, and stays cold. No failover has been timed with this.

## Many tables

5,000 tables with a key and a text column are 20,000 to 30,000 files. A start looks at each about eight times, and took 1.9 s of a crowded processor on each member before it could stand for election. Taking the inventory asked for each file twice, and two other walks opened each directory on a file's path. Those now take one system call for a file, which has not been timed. On a disk, [syncs matter more](bulk-work.md#what-is-left).

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Rejoining

| A member's state | What it does |
| --- | --- |
| Behind | Streams the WAL that it missed. |
| Holds WAL that the new primary lacks | Runs `pg_rewind`, which copies the changed pages and the WAL since the fork, or takes a new copy if that fails. |
| Further behind than the primary's WAL reaches | Takes a new copy. |
| Damaged | Hands over if it is the primary, and takes a new copy. |
| Empty, or interrupted during a rewind | Takes a new copy. |
| Its directory is deleted while it runs | Exits within a second, to be started again. |
| Disk nearly full (under 32 MiB free) | Hands over if it is the primary and a standby has half of its reserve. It carries on when there is space, or takes a new copy once the primary's data would fit. |
| Fails to start for about 10 s, for no known cause | Takes a new copy, at most twice an hour. It does not count as damaged. |

A member gives up its data only once both others hold everything that it acknowledged. That is so for one that has missed a whole failover, even while another is away. Otherwise it takes the new copy beside the old one, which needs room for both.

A former primary first empties the files that it made after its last checkpoint. Replay fills those that its WAL knows, and no other can become part of a later table.

While a shard has a primary, `sluice status` calls a member caught up only once it follows that primary. It also shows what each member is doing (`leading`, `following`, `fencing`, `rejoining`, `copying`, `fetching`, `founding`, `waiting`) and its last problem. The metrics are `sluice_member_term`, `sluice_member_primary`, `sluice_member_caught_up`, `sluice_member_lag_bytes`, `sluice_member_lag_seconds` and `sluice_member_failures_total`.

### Switching and replacing

`sluice switch` makes a chosen member the primary. The old one first writes a checkpoint and waits for the member's replay, while it still serves. The switch is refused if the member has not caught up, is over 5 s behind, or has a full disk. A primary that gets SIGTERM hands over too. If the chosen member does not report within 3 s, as with a hung disk, another is elected. So is one that is further ahead. `sluice switch` then asks again once its member follows, three times in all.

It ends the transactions that have made relations, so that their files go. It then stops PostgreSQL at once, with no shutdown checkpoint, and sends the standbys all the WAL that is left. So it needs no rewind, but its log shows a crash recovery. If a standby is away, it first allows a clean shutdown 200 ms.

When a member is replaced, the old node stops counting at once, and exits if it still runs. If it is started again on its old directory, it refuses. Wait for `caught_up` before you replace another.
