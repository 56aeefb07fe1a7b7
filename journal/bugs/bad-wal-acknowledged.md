# A flush of WAL that could never be replayed counted as the second copy

Found by a model testing commits under disk faults.

**How it showed.** One bit flipped in the primary's WAL while a standby was down. That standby came back as the other went down. Ten inserts were acknowledged, and were gone after the primary crashed.

**Cause.** A receiver checks nothing before it reports a flush. The new commits lay behind the bad record on both disks.

**Fix.** The sender stops at the bad record, since it reads through the [verifying reader](missing-wal-segment.md), and the term ends. Waiting for replay in place of a flush would have closed this case too, but standbys replay in batches 200 ms apart.

**Cost.** In this scene the shard now waits for the member that is down, which has the only sound copy.

**Test.** `TestNoCommitIsAcknowledgedBehindDamagedWAL` in `test/failover`.
