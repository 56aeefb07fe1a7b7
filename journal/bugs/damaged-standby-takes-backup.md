# A damaged member took the base backup

Two models found it, one testing the operator's tools and one trying the faults that other systems' users have reported.

**How it showed.** One standby was down, and the other had a table's file cut short, which `status` showed. That one took the next base backup, and no later point restored. With a missing file the restore even succeeded, and the table could not be read.

**Cause.** Nothing asked about damage. `pg_basebackup` verifies the pages that it finds, and misses none that are gone.

**Fix.** A member with any sign of damage declines, and the next is asked. The regular checkup may be a minute old, so each backup ends with one of its own and a pass over the pages (`Server.Vouch`). The file is then read back from the archive.

That also keeps the last good base backup. Retention removes only what no remaining point rests on, and points move only to a backup that has passed. A damaged shard of one therefore goes on with its old backup and all WAL since, and `status` says why. Before the fix, the test of that case lost its table for good.

A base backup of an earlier release was never checked, so a new one is taken at once after an upgrade.

**Cost.** That look at the files, and one more transfer, for each base backup.

**Tests.** `TestADamagedStandbyTakesNoBaseBackup` and `TestTheLastSoundBaseBackupOutlastsRetention` in `test/backup`.
