# A new copy lost its slot, and started over

Found by a model testing the core under load. An earlier reader had suspected it.

**How it showed.** A standby's disk was replaced under 20 MiB of WAL a second, with `--max-wal-mb 64`. The member copied everything, found its slot dropped, and began again: eight times before it got in. The shard had no spare member meanwhile.

**Cause.** A primary lets go of the WAL of a member that is away and far behind, and took any member without a stream for away. A copy has none while it is synced and replayed, which takes longer the more data there is.

**Fix.** The WAL is kept while the primary hears from that member's node, and the member is able and has yet to catch up.

**Cost.** For such a member the WAL may take up to half the disk's free space, as for a standby that is connected.

**Test.** `TestMemberCatchesUpFromItsCopyUntilItFollows` in `internal/shard/election` checks the rule, and came with the fix. Only the finder's script, which needs 2 GB of data, failed before it.
