# Listeners multiplied a transaction's notifications

Found by models testing limits, drivers and failovers.

**How it showed.** 14 MB of notifications for 300 listeners took a gateway past 3 GB. While a shard was down, each write of a listening session took 10 s, and 48 MB sent during the outage ended a listener that kept up.

**Cause.** Each listener had a list of its own, and encoded all of it at once, outside the budget. After any write, a session waited for a round over all shards, to have its own notifications first. And what an outage had held up counted as the listener's lag.

| What waits is kept | Fault |
| --- | --- |
| In one log for the gateway | Each listener would read all channels' traffic. |
| Once for each round and set of channels | Listeners with one common channel and one of their own would each have a copy again. |
| In one log for each channel (chosen) | A listener must merge its channels, by the notifications' numbers. |

**Fix.** The logs are queues of the gateway's budget, so they go to disk when memory is short. A listener has a place in each, and sends about 32 KiB at a time. A session waits for its own notifications only if it may have sent any, and no longer than until a round fails. The round after a failed one may read 128 MiB of a channel from each shard, and those bytes count against no listener.

**What is left.** More than that from one shard during an outage still ends the listeners, as the manual says. A round's rows are in memory while they are sorted, once for the gateway.

**Cost.** The same 300 listeners take the gateway to 436 MiB, and no other client waits. In single runs on a busy machine, one notification reached one listener in 4.4 ms before and after, and 20,000 in 1.39 s against 1.27.

**Tests.** `TestEachListenerHearsItsChannelsInOrder` and `TestListenersShareWhatWaits` in `internal/gateway/notify`, and `TestAListenerOutlastsAnOutageUnlessItsNotificationsArePurged` in `test/sql`.
