# While shard 0's primary had no standbys, logins and other shards' statements failed

Found by a model following the manual as a new team would.

**Cause.** Checks of settings and descriptions of statements go to shard 0 unless it is down. An open link passed for a shard that serves, but such a primary holds back every answer.

**Fix.** A gateway asks a primary whether it serves, in the background, at most once a second, and only while something wants to know. The primary says no once it is [isolated](lone-primary-looks-healthy.md). A probe that is merely slow changes nothing, or overload would make shards look dead.

Having such a primary close its links was considered. It needs no probe, but would end every open transaction when both standbys pause for 3 s.

**Fix, for the first 5 s.** The primary takes that long to say no, and a question that had gone to it by then stayed there, and failed. Now such a question ends once its shard is found out of service and another serves, and goes to that one. A transaction cannot take a question back, so it first has an empty read answered by the shard that it has not reached yet.

A first try asked again after a failure, and did not work: `ReadWithin` gives a plain 40001, which `IsRestart` does not know. It would also have waited 10 s. Its test passed without any fix, since pgx meets a failed login with a second one without TLS.

**Cost.** A call a second from each gateway to shard 0, and to each shard that runs work which any could. A login or a description in the first 5 s of the fault waits for their end. A description within a transaction, on a shard that it has not reached, takes one more round trip, unless sessions share it.

**Tests.** `TestWorkThatAnyShardCanDoGoesToOneThatServes` and `TestQuestionsLeaveShardZeroOnceItIsFoundAlone` in `test/failover`.
