# Archive and restore

## Problem

A mistaken `DELETE` could not be undone, and the only backup was one serial dump. PostgreSQL can restore one log to a time, but that is no state of the cluster: a home's commit may be in while a participant's prepare is not. A tick does not help, since commits reach the log in another order than their timestamps.

## The cut

All but the last were weighed by reasoning, and not built.

| Option | Why not |
| --- | --- |
| Restore each shard to a time, and mend afterwards | A missing prepare cannot be made up, and a commit cannot be taken back. |
| Read all positions twice, and keep them if nothing committed between | Never succeeds under load. |
| Hold decisions, drain them, read positions, let go | Three rounds: a home that is let go first could make a participant commit before that one has read its position. |
| **Hold every commit before it is sent to PostgreSQL, `COMMIT PREPARED` too** | Chosen at first. Two rounds, and nothing to drain. |

Once all shards have paused, each reads the end of its log and carries on. Take any moment between the two rounds. Every commit in the cut was let go before it, so all that it rests on was logged before it, and every position is read after it. A commit that is still in flight may be in or out, since nothing in the cut can have seen it. That moment is also the point's time, which makes both promises about time exact.

A pause lapses after 200 ms, and then its cut is refused. A round before it asks each primary whether it could archive, so a dead shard or a full archive causes no pause at all. The answer leaves under the lease, so no later term was committing meanwhile.

## Cutting at a timestamp

*What this section built is kept as [a patch](variants/faster-nodes.patch), and is not in the product.*

That pause lasted as long as the slowest shard took to answer, on every shard, every second. Among 280 some always take tens of milliseconds. So a point is now the snapshot at a timestamp *T*:

1. *T* is announced while it still lies ahead. That holds nothing back. A shard whose clock has reached *T* refuses.
2. From then on a shard keeps commits above *T* from PostgreSQL.
3. Once shard 0's primary has a tick above *T*, it notes the time and tells the shards. Each raises its clock to *T*, waits for its own decisions up to *T* to land, reads its position and lets go.

Every vote up to *T* was logged before its shard's clock passed *T*, and whatever a commit has read has a lower timestamp. Three things did not follow from that:

| Gap | Options | Chosen |
| --- | --- | --- |
| A commit below *T* can hold a sequence value that was drawn after shard 0's cut. | Have every draw raise the drawer's clock, on each path by which values travel. Or tell shard 0 last. | Shard 0 is told last. Its commits alone still wait for the slowest shard. |
| A `SERIALIZABLE` home commits at a timestamp that it fixed earlier. | Wait for its gateway, or push it as a reader would. | It is pushed. |
| When the oracle passed *T* is known only to within a round trip, and both promises about a point's time were exact. | Have the oracle stop for a trip, or use its wall clock, or let no shard go before step 3. | The last. Nothing above *T* is acknowledged before the noted time, and nothing that begins after it lies below. |

Waiting for its own decisions is new, and with the old limit of 200 ms a shard on a slow disk would never have had a point. So commits that PostgreSQL is writing get 2 s. The notice is four times what the last announcement took, since commits wait out the 200 ms if shard 0's primary dies meanwhile.

The simulation takes points back to back with the real cores, through all its faults, and checks each for whole transactions, for what they read, and for both promises about time. It caught each of six planted bugs. It has no sequences, so shard 0's going last rests on the argument alone. Its one find was a repeated announcement, which began a cut anew after the clock had been raised to exactly *T*.

## The WAL

`archive_command` would wait for whole segments, or need one switched each second, keeps WAL without bound while it fails, and would archive WAL that a failover then discards. Packaged tools build on it. The node already knows which bytes are durable, and those are in every later history. So the primary copies exactly those, and a successor goes on from the latest point with the WAL that it kept as a standby. At first no slot held anything, so that a gap cost a base backup and never the disk. But one `count(*)` over 5 GB of fresh rows, whose hint bits are logged, outran the archive and cost a base backup of every shard. So a slot now keeps WAL while the archive works, under the standbys' limit, and is dropped at the first error, or [once the disk gets tight](bugs/hung-archive-fills-disk.md).

A restore gives PostgreSQL the log up to the point and not a byte more, so it needs no recovery target. It then compares where replay ended with the point.

## What a point rests on

At first shard 0's primary believed each shard, and any empty directory was a new archive. Now [an archive has an identity](bugs/archive-unmounted-unnoticed.md), [a term has one](bugs/old-disks-mix-into-archive.md), [each shard's files are looked for](bugs/archive-moved-points-unrestorable.md) before a point is published, and [a base backup must pass a checkup](bugs/damaged-standby-takes-backup.md). The figures below are from before that.

## The new cluster

Prepared transactions are finished before any node runs. Left to the nodes, they would race with the purge of outcomes, and the watermark could not be raised first.

An id from after the cut has no row, and a lookup would fence it and say `aborted`. The old cluster may go on issuing ids, so no fixed limit covers them. The new clock starts 180 days ahead of the old one, with the watermark there. Ids from before the cut expire too: keeping them would mean rewriting a day of outcome rows.

## What went wrong

- A shard of one knows its log is durable only as far as some commit has asked. The first test lost a segment to the checkpoints of its own first base backup. The shipper now syncs when no point has asked.
- A time that is behind the latest point's is moved up, for clocks that go back. That would have relabelled the old point of a paused and deposed primary as the newest. Positions are now compared first, and [times are no longer moved](bugs/clock-jump-hides-restore-points.md).
- With the pause taken out, restores to random moments still passed, since shards answer within a millisecond of each other. `TestNoCutFollowsALaterCommit` fails on that.

## Figures

Two shards of three, in memory, on a 32-core machine with a load average of 60 to 190.

Through twelve failovers (paused, stopped, and killed with the disk lost), 50 restores to random moments all passed. The point was at most 1.7 s before the moment.

Two clusters ran the ticket sale side by side at 3,000 statements a second, four times for 15 s:

| | With an archive | Without |
| --- | --- | --- |
| Server CPU a statement, µs | 666, 651, 621, 651 | 648, 653, 610, 650 |
| Single-shard p99, ms | 19, 51, 39, 43 | 24, 36, 39, 41 |
| Multi-shard p99, ms | 47, 107, 92, 105 | 49, 87, 91, 110 |

In three earlier pairs, run one after the other and each right after a restart, two runs with an archive had a p99 of 0.5 and 1 s, and none without. The load average rose to 190 meanwhile. Repeated side by side, that test gave a p99 of over a second without an archive too, so it was probably the machine. In its two calmer pairs the single-shard p99 was 176 against 80 ms, and 59 against 49.

Restoring 1.2 GB, all of it from WAL, took 18 s until the cluster served, with one member a shard. Replay was 3 s of that.

Restoring 20.0 GB on four shards of one member, 1 GB of it from WAL, took 97 s until the cluster served. The archive had 4.6 GB, on the same disk and not in the cache, and the load average was 130 to 180.

`sluice verify --restores 50`, on three shards of three through 30 kills, pauses and lost disks, found every restore right. The point was at most 1.9 s before the moment. A restore is not put into the checker's order of snapshots: of two commits under way it may hold either, whichever a reader of the old cluster saw first.

The guide to moving in was followed on Roundcube's schema and on Zabbix's with its initial data, and all 17 and 173 tables came out equal. That showed that a key without the shard key is refused only after all rows are loaded, hence the rehearsal.

Not measured: the cost on a quiet machine, a network file system, and any object store but MinIO on loopback.

## In an object store

An object cannot grow, and a WAL segment or a file of points grows every second. The first three were only reasoned about.

| Option | Why not |
| --- | --- |
| Write the whole file again | A quiet shard would send half a segment every second. |
| An object for each addition | A restore of a quiet shard would fetch 86,400 objects for a day. |
| Write the last 64 KiB again, under the same name | A request that timed out can land after its successor, and take back what was acknowledged. |
| **The same, under a new name each time, and delete the one before** | Chosen. One more request a second, and no object of the log is ever replaced. |

Only `latest` is replaced, and an older one there does no harm, since the files of points list it too. The library is minio-go, given static keys: a default chain of providers would also ask a metadata address for a role.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Keeping an archive

Give every shard node the same `--archive`. On several machines that must be one shared file system that honours `fsync`, mounted before the nodes start. The flag applies from a node's next start, and points begin once every shard's primary has it and a first base backup.

- One directory serves one cluster. Another cluster's is refused, and so is one that has gone on since a copy of the cluster's disks was made, if that copy is started.
- A point is announced only after shard 0's primary has found every shard's base backup, history and WAL in its own archive.
- It holds all data and password hashes, compressed and not encrypted. Only the nodes' user can read it.
- It reaches back for `--archive-keep`, a week by default. The latest point is never removed. Time for which the cluster was stopped does not count, and neither does a jump of the clock.
- A standby takes a base backup seven times in that period, or the primary if no standby can. One whose mount of the archive has not answered for 30 s is passed over. A member that shows damage takes none, and the last good one stays until there is another. Allow room for nine of each shard, and eight days of WAL.
- Each point holds commits back for two round trips from shard 0's primary. If a node fails just then, that can last 200 ms. Without an archive none of this runs.

`sluice status` shows the latest point, its age, and why the last attempt failed. The primary of shard 0 exports the age as `sluice_archive_age_seconds`, and the alert `SluiceArchiveBehind` watches it.

| When | Then |
| --- | --- |
| A shard has no primary | There are no points until it has one. Its successor goes on with the WAL, with no gap. |
| The archive is full or away | Commits go on, and `status` and the log say why. Archiving catches up by itself. Old backups are still removed from a full one, so a shorter `--archive-keep` makes room. |
| A base backup would not fit: on the archive's disk, or in an object of 5,000 GiB | It is not begun, and the shard's log and `status` say so. Its size is estimated by compressing samples. Points go on from the last one. |
| Its directory is empty, or holds another archive | That counts as away, since it may be a bare mount point. If the archive is lost, change it. |
| Files that new points need have gone from it | The shard writes them again, or takes a new base backup. Points that were listed in lost files are gone, but for the latest. Older WAL is looked for every ten seconds, 8,000 segments at a time, or less often in a slow archive. |
| It is slower than a bulk write, or hangs | The primary keeps WAL for it, until half of its disk's free space has gone, to whatever use. Points come once it has caught up. |
| That passes this limit, or an outage outlasts the WAL that members keep, at least a quarter of `--max-wal-mb` | The shard takes a new base backup. Moments in between restore to the last point before them. |

#### Changing the archive

Start the shard nodes with another `--archive`. It may be empty, or a copy of the old one, which keeps the old points. There are no points from when the first primary has the new one until all have.

To begin anew at the same path, first let the cluster serve once with `--archive ''`.

#### In an object store

```sh
export AWS_ACCESS_KEY_ID=... AWS_SECRET_ACCESS_KEY=...
sluice up --archive 's3://backups/shop?region=eu-west-1'
sluice up --archive 's3://backups/shop?endpoint=https://minio.internal:9000'
```

Extra slashes around the path are dropped. The bucket must exist, and the keys need the rights to list, read, write and delete under the path. Shard nodes and `restore` take them from their environment, with `AWS_SESSION_TOKEN` if it is set, and look nowhere else: not in a file, and not for a machine's role. Without `endpoint` and `region`, `AWS_ENDPOINT_URL` and `AWS_REGION` apply, and then Amazon's S3. The store must show each write at once and list keys in order, as MinIO and S3's general purpose buckets do. No web proxy is used. A request fails after 30 s in which no byte has moved. Archiving then tries again, and a base backup goes on after an outage of up to five minutes. A restore repeats a read for up to `--store-patience` (10 minutes), and a base backup's download goes on where it broke off. After that, or if the store denies the request, the restore ends with the file's name.

For Google Cloud Storage, use HMAC keys and `endpoint=https://storage.googleapis.com`. That has been tested only against a mock.

A store should honour `If-None-Match`, by which only one of two clusters that begin the same archive succeeds. Without it archiving works too, and an archive that exists is still refused to another cluster. But two clusters, or two copies of one, that start on the same path within the time of a request can then both write for a moment, and spoil its newest points.

Each shard makes about five requests a second, and more under heavy writes. Old files are removed by 32 requests at a time. A base backup's upload takes 64 MiB of memory, and up to 512 MiB for one of several TiB. Turn the bucket's versioning off, since small objects are replaced every second, and have it remove unfinished uploads.

### Cost

On 0.2.0, which did not yet verify its WAL, archiving took about 4% from the main job's closed loop, which is less than like runs differ: 25,200, 23,100 and 22,900 statements a second against 24,000, 28,300 and 21,900 without. At 14,000 a second the multi-shard p99 was 33, 51 and 47 ms against 35, 36 and 47. Those runs alternated at scale 0.04, on ten cores, with the archive on the same disk.

These are three runs each of `journal/restore/measure.sh`, until a commit on all shards. All members shared three busy cores and one disk with the archive. To copy rows back, `--replicas 1` does a third of the work.

| Shards of three | Base backup | WAL | Seconds |
| --- | --- | --- | --- |
| 2 | 50 MB each | 13 MB each | 8, 8, 10 |
| 1 | 1.2 GB | 180 MB | 16, 15, 15 |
| 1 | empty | 2.4 GB | 50, 39, 40 |
