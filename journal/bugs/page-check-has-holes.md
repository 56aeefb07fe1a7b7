# A former primary's check of its pages had four holes

Found by a model reading the fix of [pages-ahead-of-cut-wal](pages-ahead-of-cut-wal.md). Each was then shown on a real server whose WAL ended before its files' changes.

| What passed | Why | Fix |
| --- | --- | --- |
| A commit in the commit log | Those pages have no position. Nor does a row's hint that its transaction committed. | A primary notes the end of its log in a file twice a second, and its replay must reach that. |
| A visibility map | Only the relations' main files were read. | The maps are read too. |
| A file written after the clock was set back | Files older than the control file were skipped. | The change times are saved with the sizes, and the oldest that differs sets the limit. |
| A table that a prepared transaction had made | It was excused, since no catalog has it. | A file that a transaction's prepared state names is not excused. |

Comparing the commit log with replay's running transactions was considered. Replay itself consults the commit log for those, and hints would still pass. The noted position covers both, but for the last half second, for which [the commit log is now compared with the WAL](last-moment-of-wal.md).

**Cost.** One small file is written twice a second while a primary commits, and not synced.

**Tests.** `TestPagesAheadOfTheLogAreFoundWherever` and `TestFormerPrimaryWhoseLogHasLostOnlyACommitIsDamaged` in `internal/shard/postgres`.
