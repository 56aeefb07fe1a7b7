# One flipped bit in the primary's WAL overwrote both sound copies

Found by a model testing commits under disk faults.

**How it showed.** With 100 commits on all three disks, one bit flipped in the primary's current segment. Each standby was cut off for a moment. After all three were killed and started, 10 of 101 rows were left, and every member was healthy.

**Cause.** A receiver that connects again asks for its segment from the start, and writes what it gets over its own copy. The sender checked nothing.

**Fix.** The sender reads through the [verifying reader](missing-wal-segment.md).

That alone was not enough. After a failover a standby first asks for the old timeline, again from its segment's start, and PostgreSQL's own sender answers that. So a bit flipped on a standby that was then promoted spread in the same way. Copies, rewinds and a split's children use that sender too. The node already relays those connections, and now replaces the WAL in each message by what the reader gives (`postgres/verified.go`). Verifying the range beforehand was considered and dropped: PostgreSQL may read another timeline's file than the one that was checked, and a long range would delay the first byte.

**Cost.** That WAL is read twice. A primary with one bad record now stops serving, although its data may be sound, and the shard needs both other members until it has copied anew.

**Test.** `TestDamagedWALReplacesNoSoundCopy` in `test/failover`. Before the fix, the third member got the damaged record by either way.
