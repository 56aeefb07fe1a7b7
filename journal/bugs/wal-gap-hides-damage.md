# A small disk cost members their bounds

**Found** [with the last fix](bounds-learned-from-own-disk.md): on a nearly full disk, a large `DELETE` made gaps in all members at once. Nobody then had bounds to give.

**Cause.** PostgreSQL has one limit for all slots. It suited a lagging standby, and on a small disk was as little as 32 MiB. The tracker's slot was given up with the others. On a standby the limit even counts from what has been received, so a backlog alone was enough.

**Fix.** PostgreSQL's limit is now the disk's room, down to a quarter of the reserve. Writers get 53100 before that. The node itself moves the other slots up to their old share, after each segment.

| Considered | Why not |
| --- | --- |
| No limit | A tracker that cannot save, on a full disk, would keep it full for good, on all three at once. |
| Raise the limit when the tracker lags | The node that lags is the one that would have to notice. |
| Keep the segments open, or linked | PostgreSQL writes over those that it recycles. |
| An `archive_command` that waits for the tracker | A process for each segment, and a minute between retries. |

**Cost.** A listing of the WAL's folder after a new segment, at most twice a second, and a login while there is WAL beyond the share. While a node is frozen, all its slots can grow to the larger limit.

**What is left.** A gap on a disk that is all but full, and one in a shard of one whose saved bounds are outdated.

**Test.** `TestSmallDiskKeepsTheWALThatItsNodeHasYetToRead` in `test/failover`.
