# A flipped bit in an archive's label dropped replicas

**Found by** a model testing the operator's tools.

**How it showed.** One bit turned 3 into 1 in `archive.json`, and the restore made shards of one member.

**Cause.** The label had no checksum.

**Fix.** A new label has one, in a field that earlier releases ignore. An existing label stays as it is, since nothing may replace that file while other nodes claim the archive.

**Cost.** None.

**Test.** `TestNoFlippedBitChangesALabel` in `internal/archive`.
