# Damaged WAL was archived unchecked

Found by a model testing the archive.

**How it showed.** A byte flipped in a standby's newest segment, and that member became the primary. `status` went on showing fresh points, and none restored.

**Cause.** A new term archives its first segment again from the start, under the new timeline's name, and a restore reads only that name. The archiver checked no record.

**Fix.** It reads through the [verifying reader](missing-wal-segment.md). Such a member now finds its damage when its standbys attach, before it serves, so the switch to it fails and another leads. The finder's script takes a failed switch for "could not run", so it was run with that one demand taken out. On PostgreSQL 15 and 18, the restore then has every row.

In a shard of one the archiver is the only reader. There the node leaves the bad record behind with a new segment and a checkpoint, and the archive begins again with a base backup.

**Cost.** A checksum of all archived WAL. In a shard of one, a gap in the points.

**Tests.** `TestDamagedWALOfANewPrimaryIsNotArchived` and `TestShardOfOneLeavesDamagedWALBehind` in `test/backup`. The second at first passed without the fix too: its bit lay in the last page, which PostgreSQL writes again from memory with the next commit.
