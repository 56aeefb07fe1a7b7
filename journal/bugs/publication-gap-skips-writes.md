# A slot skipped what was written while its publication was dropped

**Found by** a model reading the feed.

**How it showed.** After `DROP PUBLICATION p`, a write and `CREATE PUBLICATION p`, a consumer went on without that write, and without a word. PostgreSQL 15 stops it with 42704, and 18 warns and skips.

**Cause.** A table that is not published has no trigger, and a publication was looked for only when a stream began.

**Fix.** At a drop or a change of name, each shard notes its WAL position and the tables' files, and shard 0 the slots. When the name comes back, a shard with a later page or another file puts a mark into the feed. Those slots get 42704 there, on all versions.

**Rejected.** Stopping at every drop: scripts replace idle publications so, and PostgreSQL allows it. Keeping the triggers: a table would pay for them for good.

**Cost.** Making that publication reads up to 1 GiB on each shard while writers wait. Larger tables, and those that were only vacuumed, count as written. Within one transaction, only what that has changed counts.

**Test.** `TestASlotSkipsNoWriteForWantOfItsPublication` in `test/feed`.
