# Points were announced while two primaries wrote to different archives

A model testing the operator's tools found it.

**How it showed.** `sluice up --archive NEW` was run on a cluster that archived to OLD, and one primary restarted. `status` named fresh points. Neither directory could restore them.

**Cause.** Shard 0's primary published whatever place a shard reported, and never looked for that shard's files. Nothing told two archives of one cluster apart.

**Fix.** An archive has a random identity, which each shard compares before commits are paused. That alone was the first plan, but an operator who moves an archive will copy it, identity and all. So a shard now answers with a receipt: its base backup, its term's id, and the names and sizes of the last files that it added to. Shard 0's primary looks for those in its own archive before it publishes (`archive/audit.go`). It lists the shard's whole WAL for each new term or base backup, after any failure, and else every ten seconds, or less often if that takes long.

In a bucket the first version added up the sizes in a listing. A tester's mock store lists none, so it got no point, and 38 base backups in 105 s. Parts are now counted by name, and a shard whose own check keeps failing waits twice as long each time.

Reading the new WAL back would be stricter, and would send all shards' WAL through one machine. It was not built.

The same check closes two siblings. A segment that was removed from the archive went unnoticed until the next term. And a file that was cut short got its next piece after a hole. A shard whose receipt has failed checks its own archive in the same way, and opens it again only if that fails too. Without that condition, a shard that merely has another archive would write its segment anew every second.

**Cost.** Two more requests a second for each shard, and two for the cluster. A shard other than 0 begins only once shard 0 has claimed the archive.

**Tests.** `TestNoPointWhilePrimariesHaveDifferentArchives` and `TestPointsRestOnNoFileThatTheArchiveHasLost` in `test/backup`.
