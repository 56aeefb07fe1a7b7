# A copy inherited a bad page or a cut file, and then replaced the sound ones

Found by a model testing the operator's tools, in four forms: `split-copies-bad-page`, `moved-nodes-copy-bad-page`, `backup-keeps-bad-page` and `split-copies-cut-file`.

**How it showed.** One sector of a cold table was garbage on one member. A split copied it to all three new members, and the old shard deleted the last sound rows. Replacing the standbys' disks one by one did the same. On a standby it spoiled every base backup, with no problem shown. And a file that was cut just before a split's copies ended stayed short on the new shard, although its source noticed a second later.

**Cause.** `pg_basebackup` was trusted to verify. It skips any page whose position lies after the backup's start, as that of garbage nearly always does, and it knows nothing of sizes.

**Fix.** A copy or a base backup counts only once its source has vouched for it: after the copy has ended, the source makes a checkup and a whole pass of its [scrub](damaged-file.md), at full speed. Damage that was copied is still there then, unless the page has been written anew, and then its image is in the copy's WAL. Only the source can do this, since only it remembers sizes and written pages. The request goes over the port for replication, and also checks that the copy's slot still exists, so a source that has healed in the meantime cannot vouch for what it sent before.

The scrub now verifies checksums for that. A bad one is no damage if the WAL has changed the page since the redo point: it may be half written, or torn by a loss of power and so far mended only in memory. That would otherwise be a false alarm on all three members at once.

**Cost.** Each copy and base backup reads its source's data a second time before it ends. Meanwhile no WAL is given up for absent members. A damaged primary can no longer be copied at all.

**What is left.** A rewind is not vouched for, since a whole pass after each failover would cost too much. It spreads a bad page to one member at most, and the scrub finds it there.

**Tests.** `TestNoCopyOfDamagedFilesCounts` and `TestTornPageThatReplayHasMendedIsNoDamage` in `internal/shard/postgres`. `TestCopyOfADamagedPrimaryIsRefused` now expects the refusal, and then makes its old checks on a copy taken without one.
