# A consumer's `wal_sender_timeout` was ignored

**Found by** a model reviewing the feed.

**How it showed.** `SET wal_sender_timeout = 0` succeeded, and the consumer was still cut off after a minute.

**Cause.** The setting went to backends, and the stream had a constant.

**Fix.** The gateway keeps that setting itself. Time in which the stream waits for shard 0 does not count, since it cannot ask the consumer for a message meanwhile. With a short timeout, a failover would otherwise end the connection.

**Tests.** `TestAConsumerSetsItsOwnTimeout` in `test/feed`, and `TestSilenceHasNoLimitAtZeroOrWhileSuspended`.
