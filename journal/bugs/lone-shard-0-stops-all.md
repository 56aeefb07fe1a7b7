# While shard 0's primary had no standbys, logins and other shards' statements failed

Found by a model following the manual as a new team would.

**Cause.** Checks of settings and descriptions of statements go to shard 0 unless it is down. An open link passed for a shard that serves, but such a primary holds back every answer.

**Fix.** A gateway asks a primary whether it serves, in the background, at most once a second, and only while something wants to know. The primary says no once it is [isolated](lone-primary-looks-healthy.md). A probe that is merely slow changes nothing, or overload would make shards look dead.

Having such a primary close its links was considered. It needs no probe, but would end every open transaction when both standbys pause for 3 s.

**Cost.** A call a second from each gateway to shard 0, and to each shard that runs work which any could. A login or a description in the first 5 s of the fault can still wait for shard 0, and fail. The script waits just that long, and showed it in two of five runs on a crowded machine. With a wait of 1 s it showed both times.

**Still open.** Both should ask another shard after such a failure. A first try covered only logins, and did not work: `ReadWithin` gives a plain 40001, which `IsRestart` does not know. A test that logged in straight after the kill passed without any fix.

**Test.** `TestWorkThatAnyShardCanDoGoesToOneThatServes` in `test/failover`.
