# A shard node that started on a full disk exited

Shown by `TestFullDisk` in `test/failover`, once the node [kept another small file](page-check-has-holes.md). Probably a few blocks that a stop had freed had always been enough before.

**Cause.** A node writes PostgreSQL's configuration as it starts, to have it checked, and any error there ended it.

**Fix.** It waits for room, and tries again each second.
