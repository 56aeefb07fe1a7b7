# One bad page voided a restore

**Found by** a model testing restores onto many machines.

**How it showed.** A page was zeroed on a shard's first member while that waited for the others. The command failed, and all shards had to begin again on empty nodes.

**Cause.** The release made that member the only one that could win an election, and nothing read its files until then.

**Fix.** It reads them before the release, and fetches again if they are damaged. The other members then replay its WAL, so any of them can serve, or take its part in a later run. [restore](../restore.md) has the options.

**Cost.** One more reading of the first member's files. On three busy cores, a shard of three members took 7.6 and 9.8 s when empty, for 7.8 and 8.1 s before. With 300 MB it took 8.1 and 9.0 s, for 8.1 and 9.1 s.

**Test.** `TestARestoreOutlastsDamageToItsFirstMember` and `TestShardsGoOnWithoutTheMembersThatFinishedTheirRestore` in `test/backup`. The latter replaces a test that wanted a refusal after such a loss.
