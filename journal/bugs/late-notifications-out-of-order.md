# Late notifications came out of order

**Found by** a model that checked histories under faults, with `--retention 6s`. It was never released.

**Cause.** A gateway sorts notifications by the timestamps in their outcome rows, and those rows now move into packs after ten minutes. Notifications outlast that through a long outage.

**Fix.** The gateway looks in the packs for whatever has no row.

**Test.** `TestALateListenerSortsByPackedCommits`. It passed without the fix until a commit followed the packing: a built snapshot is the earliest that shows all commits, and so still showed the rows.
