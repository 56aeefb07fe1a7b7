# A listener's session ended once a shard had been down for four minutes

**Found by** a model listing what the manual admitted.

**How it showed.** 57P01 for every listener, even if nobody had sent anything. Trouble on a shard must never drop a connection.

**Cause.** A gateway reads notifications only while all shards answer, and shards purged them after five minutes. So it took four minutes without a round for a loss.

**Fix.** A shard keeps its latest 32 MiB for at least half of the retention, which is as much as may wait for a listener. A purge leaves one row with the highest term and xid that it deleted, and its snapshot. A gateway compares that with the snapshot of its last round, and ends its listeners only if a purged row may have been new to it. No clock is asked, so a gateway that was suspended notices too.

Having gateways hold the purge back was weighed. It needs a message of its own, fails when the gateway is the one cut off, and would need a limit all the same.

**Cost.** Up to 32 MiB of old notifications on each shard, which each purge sorts. More than that from one shard during a long outage still ends the listeners' sessions.

**Test.** `TestAListenerOutlastsAnOutageUnlessItsNotificationsArePurged` in `test/sql`. With `-outage 5m` it passes the old limit.
