# A verdict of damage hid another member's old disk

**Found by** a model testing failovers, after it had been reasoned from [the last fix](full-disk-counts-as-damaged.md).

**How it showed.** A row was committed while one standby was down. Of the two members that had it, one was called damaged though its disk was sound, and the other rebooted on an old disk. It and the third elected a primary without the row. The accused member then copied that one, which destroyed the last copy.

**Cause.** An election does without a damaged member unless another is known to be below its floor. A reboot takes the floor away. The damaged member still knew how far the log had got, and was not asked.

**Fix.** Each member keeps the position that it has *shared*: one that another member's disk has held too. A damaged member tells that without starting PostgreSQL. Unless both others are trusted, they elect only if one of them reaches it.

| The member | Knows it from |
| --- | --- |
| Has not rebooted | Its floor's page, also if its own disk is old or unreadable |
| Was a standby | The end of its WAL, all of which came from its primary's disk |
| Was the primary | A file that it writes twice a second |

| Considered | Why not |
| --- | --- |
| Never do without a damaged member after a reboot | One bad disk and a loss of power would stop a shard for good. |
| Go by the floor itself, or a former primary's WAL | Both can hold WAL that was never sent, or end within a record. Sound members would never reach them. |
| Fetch the rest from the damaged member | Its last records may have been made from bad pages. |

**Cost.** A shard with a damaged and an outdated disk now waits for its operator after a reboot too. A primary that commits writes one more small file twice a second, without a sync.

**What was left**, until [the others fetched it](verdict-hides-last-moment.md). A primary that loses power forgets what it has shared since that file last reached its disk. If it is then falsely called damaged, and its standby's disk is put back by no more than that moment, those commits are lost. Nothing tells that from a damaged primary with unsent WAL, short of a second sync for each commit. A primary's last acknowledgement is also left out if it ends at a page's end.

That was looked at again when shards began to [wait for their operator](two-empty-members-tear-commits.md). Waiting whenever a damaged primary's WAL is the longest would stop a shard after one bad disk and a loss of power under load. Fetching that WAL would replicate what a handler has made of a missing file. Each breaks a promise for one bad disk to keep one for two.

**Tests.** `TestVerdictOfDamageHidesNoOldDisk` in `test/failover` and in `shard/election`. `TestDamagedPrimaryWithUnsentWALStopsNoElectionAfterAReboot` has what must still work.

Writing them showed that `TestRestartedPrimaryThatLostItsLastCommitDoesNotCount` passed its second member's name as a flag, so that no election could have been held. It now starts both.
