# One statement took down each member of its shard in turn

**Found by** a model that tried, on Sluice, what users of other systems had reported.

**How it showed.** A `SELECT` that needed too much memory had its backend killed. The gateway retried it silently on the next primary, which died too: 3 to 14 crashes for one statement, and then a 40001 that asked for more. A large sort did the same by filling each disk with temporary files.

**Cause.** Retries were limited only by time, and nothing noted whose backend had died. No `temp_file_limit` was set.

**Fix.** The postmaster's log names the first process of a crash, and no later one. As its term ends, the node tells that backend's branch so, and the second time the gateway gives 57P02. The count outlasts a 40001, or a client's own loop would go on crashing shards. One crash is forgiven, since the kernel may kill an innocent backend for being the largest.

The answer is sent when the term drops its branches, and not through the core: the term's end races with the core's answer, and a lost blame costs another primary.

The [beat](../beat.md) then lost it twice, on a crowded machine. A gateway holds answers until their term is proved, which a term that has just begun and ended never is. So the blame is marked as needing no proof, and the last words of a dying backend are not sent ahead of it.

Temporary files are limited to a quarter of the free space, renewed as that changes. The limit is for each process, so a parallel statement can take three quarters. A snapshot holder that finds the disk full no longer ends the term.

**Left open.** The log does not name a parallel worker's leader, so the node notes workers when it looks at a slow statement, every 100 ms. One that dies sooner is blamed on nobody. Five large sorts at once can still fill a disk.

**Tests.** `TestStatementThatCrashesTwoPrimariesIsGivenUp` and `TestTemporaryFilesLeaveRoomOnTheDisk` in `test/failover`.
