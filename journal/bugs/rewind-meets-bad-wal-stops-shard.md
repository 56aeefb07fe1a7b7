# One flipped bit during a rewind stopped a shard for good

Found by a model testing the core under partitions and disk faults. The verification of WAL had caused it.

**How it showed.** A deposed primary marked its data as empty and began its rewind. Its stream met a bad record in the new primary's WAL, which condemned that one. The third member was sound and had everything, and no election came.

**Cause.** An election does without a damaged member's report only if both others have data, since a commit may have been on the damaged one and on a disk that is lost. But this member had lost nothing. It gives up its data only once both others hold all that it has acknowledged.

**Fix.** It now notes that on its disk first, and removes the note before it can acknowledge anything again. With the note, an empty member is no lost disk. The note is on the disk so that it outlasts a restart of the node. An old disk could bring back a false one, but that and a damaged member are two bad disks.

The finder suggested verifying the WAL before the data is given up. That would leave every other damage that shows during a rewind or a copy.

**Cost.** Two synced writes for each rewind.

**Test.** `TestPrimaryThatIsDamagedDuringARewindIsReplaced` in `internal/shard/election`. The random schedules used to empty a damaged disk by hand whenever another member was empty, which had hidden this. They now do so only beside a disk that was really lost, and 60,000 of them were clean.
