# A hung archive filled a disk that several shards share

A model testing the operator's tools found it.

**How it showed.** Four shards on one disk archived to a store that was paused. After 960 MB of writes the disk was full and all four stopped. They stayed down when the store returned.

**Cause.** Each primary's slot could keep half of the disk's free space, whatever the others kept. The slot was dropped only after an error, by the same goroutine that hung in the store.

**Fix.** A goroutine that never calls the archive owns the slot (`backup/slot.go`). It remembers the disk's free space from when the archive was last caught up. Once half of that has gone it drops the slot and writes a checkpoint, and keeps nothing until the archive has caught up again. Comparing a shard's own WAL with the free space was considered: with n shards on a disk, that leaves one part in n + 1.

**Cost.** A bulk load whose rows take half of the free space while the archive lags also drops the slot, which may cost a base backup and a gap in the points. A call to a hung network file system still cannot be ended. It now holds up only archiving.

**Test.** `TestAHungArchiveDoesNotFillASharedDisk` in `test/backup`.
