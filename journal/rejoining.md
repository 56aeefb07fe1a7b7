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

The first checkpoint is still hurried on 15, which no rewind needs any more. [A patch](variants/first-checkpoint-keeps-its-pace.patch) for e89e25d5 removes that. It compiles, and no test has run with it. Tests may lean on that checkpoint, so it wants a whole run of the gate.

The logs of the other six failures are gone. One cause is known from the source and is left: a member that finishes a checkpoint after the fork removes WAL back to that one, and `pg_rewind` needs it from the last common checkpoint. A quarter of `--max-wal-mb` is kept. Keeping a whole cycle would double the WAL on every disk, for a window of a second or two in each cycle.

## What the primary reads

The source [vouches](bugs/rewind-copies-bad-page.md) for what a rewind has copied. It read each such file whole, at full speed. Under even writes that is all its data, just after a failover.

The member now lists the pages that its own WAL names since its last checkpoint, which are the ones that `pg_rewind` fetches, and each file's growth. Any other file still counts whole, and so do all if that checkpoint lies after the fork. The list has at most 40,000 spans, and neighbours are joined beyond that.

We thought of leaving out the pages from before the fork, since replay puts an image over each. But a few records name a page and carry no image.

## What still grows with the data

A former primary [reads every file that has changed since its last checkpoint](bugs/pages-ahead-of-cut-wal.md), to find pages whose WAL was lost. The other two serve meanwhile. Nothing below was built.

| Idea | Finding |
| --- | --- |
| Read only the pages that the bounds name | The pages in question are those of records that are gone. |
| Read only files that changed after the log's end was last noted | Sound only without a reboot, since times are not synced. With a thousand evictions a second over 500 files, it spares none. |
| Follow at once, and search beside that | The most promising. Replay has put an image over every page that the surviving WAL names since the checkpoint. So a page is ahead only if its bound lies before that checkpoint, and its position after the old end. The guard and the scrub could test that, and the member would have to store both positions until a round has ended. The catch is an image for a hint, which raises a standby's page and gives no bound. |
