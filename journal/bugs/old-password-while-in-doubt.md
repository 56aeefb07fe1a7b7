# An old password works while its change is in doubt

**This bug is open.** Found by reading, after `TestALoginAsksAnyShardThatAnswers` had failed on a crowded machine. That turned out to be only slowness: it failed again with no commit in doubt.

**Cause.** A client is answered once the home has committed. If shard 0 stops before the others have heard, they hold the change prepared. A login's read of the passwords waits for that commit. After 250 ms the gateway goes by what it last read, so that a failover does not stop all logins.

**What would mend it.** A login could go on waiting for a prepared change of roles. A prepared transaction's name says that it changes the schema, but not how.
