# A DELETE whose trigger keeps its rows filled every disk

**Found by** a model testing full disks.

**How it showed.** Three disks had 125 MB free, and one `DELETE` archived 200 MB by its trigger. It was never stopped, and the shard failed over. In one run all three members stayed down.

**Cause.** A primary spared whatever began with `DELETE`, however much it stored. It also never stopped deferred triggers, and never refused a statement that code with another role or settings had called for.

**Fix.** `room.Watch` judges each writer by what the disks have lost while it worked.

- Words now only buy time. Within the reserve, a deletion or a vacuum may go on where another writer is stopped.
- Once half of the reserve is gone, any writer is stopped that has taken a quarter of the room which it found. So each try leaves some.
- Many small audited deletions are never long. A further level, at three quarters of the reserve, refuses a `DELETE` that runs code. Until then, what such code calls for is let through, since all shards fill together.
- WAL counts only if it takes room. One new segment is forgiven to a writer that has logged under 4 MiB, or a `TRUNCATE` could be blamed for it.
- `VACUUM FULL` counts as freeing. The hint had advised `DELETE` and `VACUUM`, which gives the disk only a table's empty end.

**Not built.** Counting a statement's inserted rows with `pg_stat_get_xact_tuples_inserted` would need no words at all. It takes a query before and after each statement, and would answer after the rows had been stored. Stopping every long writer at half of the reserve, as first proposed, would have stopped plain deletions that only reuse WAL segments.

**Cost.** Nothing says who has stored what, so a long deletion can be stopped for another's rows. A procedure that only deletes is still refused once half of the reserve is gone.

**Tests.** `TestDeletionThatStoresMuchIsStopped`, `TestSmallAuditedDeletionsLeaveTheLastRoom`, `TestWritersAnswerForWhatTheDisksLose`.
