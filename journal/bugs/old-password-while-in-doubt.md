# An old password works while its change is in doubt

Found by reading, after `TestALoginAsksAnyShardThatAnswers` had failed on a crowded machine. That turned out to be only slowness: it failed again with no commit in doubt.

**Cause.** A client is answered once the home has committed. If shard 0 stops before the others have heard, they hold the change prepared. A login's read of the passwords waits for that commit. After 250 ms the gateway went by what it last read, so that a failover did not stop all logins.

**Fix.** The login goes on waiting, and gets 57P03 after 10 s. After 250 ms it also asks the other shards whether they serve. Only if none answers within a second do the cached passwords count, so that an operator can still look into a gateway whose shards are all down.

**Wrong guess.** The first probe was an empty `SELECT`. That waits for DDL in doubt like any statement, so the login took all shards for dead.

**Not built.** Waiting only for a prepared change of roles: a prepared transaction's name says that it changes the schema, but not how.

**Cost.** No new session begins while any DDL is in doubt, which takes one failover of shard 0. While all shards are silent, a login takes 1.25 s in place of 0.25. A password that changed in the 2 s before that can still be the old one.

**Test.** `TestNoLoginByAPasswordWhoseChangeIsInDoubt` in `test/transactions`.
