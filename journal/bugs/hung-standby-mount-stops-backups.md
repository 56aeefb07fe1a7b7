# One standby's hung mount stopped all base backups

**Found by** a model testing the operator's tools, which gave each member its own mount of the archive and paused one.

**How it showed.** The primary and one standby could reach the archive, yet no base backup came for the rest of the term, and nothing said so. Nothing was pruned. Once the shard needed a new base, there were no points either.

**Cause.** The primary asks a standby first, and waited for its answer without a limit. That standby's link stayed alive, while its goroutine sat in a call to the file system. The [limit on silence](stalled-upload-stops-archive.md) covered only buckets.

**Fix.** A standby times each call to the archive's disk while it writes a base backup and reads it back. After 30 s in one call it answers with an error, and the primary goes on to the next member. Time spent waiting for PostgreSQL does not count. The call cannot be ended, so the standby refuses further requests at once until it has returned.

All members used to get the same name for the file. One that woke later would then have put its own backup, with another start in the WAL, in place of the one that points rest on. Each attempt now has its own name.

**Cost.** A standby whose last `fsync` takes over 30 s loses its work. The primary, which is asked last, has no such limit, so a slow archive still gets base backups.

**Test.** `TestAStandbyWhoseArchiveHangsIsPassedOver` in `test/backup` mounts a FUSE file system that never answers. Without the fix no base backup came in two minutes.
