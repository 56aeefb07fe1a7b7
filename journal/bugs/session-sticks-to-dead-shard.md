# A session kept sending `SELECT 1` and reference reads to a dead shard

Found by a model following the manual as a new team would.

**How it showed.** Each try failed with 40001 after 10 s, so a checkout on the healthy shard never got through.

**Cause.** Work that any shard can do went to the one that the session had last used, without a look at whether it served.

**Fix.** It goes to the next that is linked and [serves](lone-shard-0-stops-all.md). The session keeps its preference, and returns when its shard does.

**Cost.** That of the probes.

**Test.** `TestWorkThatAnyShardCanDoGoesToOneThatServes` in `test/failover`.
