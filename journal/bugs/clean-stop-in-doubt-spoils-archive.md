# After a clean stop with a transaction in doubt, no later point restored

**Found by** a model testing the operator's tools.

**How it showed.** A cluster with an archive was stopped with SIGTERM a few times, under transactions on two shards. `status` announced fresh points, and each restore failed with "requested WAL segment has already been removed", until that shard's next base backup.

**Cause.** When replay meets a shutdown checkpoint, PostgreSQL reads each prepared transaction's record again, from the file named after the timeline that it is on. A restore wrote a segment in which timelines end only under the last one's name, and the base backup's. The tests of restores under faults had killed and switched their primaries, which writes no such checkpoint.

**Fix.** That segment is written under the name of each timeline that ends in it. The archive was whole, so points that failed now restore. Hard links would save room, but PostgreSQL recycles these files by renaming them.

**Cost.** A restore needs 16 MB more for each term since the base backup.

**Test.** `TestAPointRestoresAfterACleanStopWithATransactionInDoubt` in `test/backup`.
