# Deleting the current WAL segment lost an acknowledged commit

Found by a model testing commits under disk faults.

**How it showed.** The primary's current segment was deleted while a client inserted. The next insert was acknowledged, the standbys could not replay what they were sent, and after the failover the row was gone.

**Cause.** A backend that has not opened a segment makes it anew and commits into it. The sender kept reading the deleted file, checked only that some file had its name, and sent stale bytes. Their flush counted as the second copy.

**Fix.** One reader, `wal.Reader`, is now the only way in which WAL leaves a primary. It checks each record's checksum and link to the one before, and every field of each page's header, before it gives out a byte of the record. After each read `replicate.Segments` checks that the name still leads to the open file. Checksums alone would not do: while every backend still holds the deleted file, the stream is sound, and the primary's disk has none of it.

A fault in WAL that the primary's recovery would need ends the term, and the member takes a new copy.

**What had to be got right**, since a false alarm on all three members would stop the shard:

- PostgreSQL removes old segments at any time, but never the one that holds its last checkpoint's redo point, or a later one. So only a fault from that segment on is damage. Any earlier one reads as "already removed".
- A flush can end within a record, at a page's end. The sender holds that part back and asks for another flush, since `Sync` may be waiting for exactly that position.
- The pages after a switch record have no headers. They are sent as zeros, unread.
- A record can be 1 GB. One that does not fit a message is read twice, and each page's second reading is compared with a checksum of the first, so memory stays at 512 KiB.
- A segment can begin with the rest of a record whose start has been removed. Refusing that would make a member that has just replayed a long copy take another. It is sent with only its headers checked, and the standby's flushes count once its replay has passed it.
- In a shard of one, ending the term would replay up to the fault and lose the rest. It switches segments and writes a checkpoint.

**Cost.** A CRC-32C of all WAL for each standby and for the archive, and a further commit when a flush ends within a record. Not measured by itself.

**Tests.** `TestPrimaryThatLosesItsCurrentSegmentLosesNoCommit` in `test/failover`: before the fix the member never found its damage. In `internal/wal`, sound logs must come out whole, 5,000 flipped bits must not, and `FuzzReader` writes over a log. The test that a message ends only at a flush or a page moved there, with the code.
