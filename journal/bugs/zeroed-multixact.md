# A zeroed multixact file went unnoticed, and a row showed twice

Found by a model testing disk faults.

**How it showed.** A row was updated under a foreign key's lock. A standby's file in `pg_multixact/members` was zeroed while it was down. It passed for sound, and as the primary showed both versions of the row, under one primary key.

**Cause.** Those files have no checksums, PostgreSQL takes an updater of zero for aborted, and the node did not measure them.

**Fix.** Both directories are measured as the commit log is. A file that has shrunk, or begins with zeros again, needs a multixact truncation in the WAL, or a record that zeroes its first page.

**The rest.** Zeros further inside such a file, and an outdated page, went unnoticed until each entry got [a bound](../page-bounds.md). `TestLostEntriesOfALogStopTheNextRead` covers them, and the commit log's.

**Cost.** Two more directories at each checkup.

**Tests.** `TestZeroedMultiXactFileIsDamage` and `TestWhatPostgresClearsIsNoDamage` in `internal/shard/postgres`.
