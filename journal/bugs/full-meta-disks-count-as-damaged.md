# Meta nodes took a full disk for damage

**Found by** a model trying to break [an earlier fix](meta-exits-on-full-disk.md).

**How it showed.** Two or three meta nodes started on nearly full disks. They called their sound logs damaged and never looked again, so the cluster stayed down after there was space. Their advice was to empty the directories.

**Cause.** Opening etcd's log also writes to it, and every failure but a lack of descriptors counted as damage. etcd's repair of a torn record needs room for a copy, and does not return why it failed.

**Fix.** A lack of space is no damage: the node starts again, as at any other step. The repair's reason is taken from etcd's log.

**Cost.** None.

**Test.** `TestLogThatAFullDiskHasTornIsNoDamage` in `internal/meta/etcd`.
