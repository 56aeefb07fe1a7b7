# After the meta nodes' loss, an old cluster took no writes

**Found by** a model that read `sluice accept-loss meta`, and then ran it under load.

**How it showed.** A cluster with `--retention 10s` ran for a minute, and lost all three meta directories. After the command it served reads, but a write got `40001 restart transaction: the transaction id has expired`. A year-old cluster would have done so for a year. Its shards also needed 14 s to pass timeline 4, by one failed promotion for each term.

**Cause.** New meta nodes count ticks and terms from zero, while the shards keep their watermarks, the feed's head and their timelines. The manual said that ticks begin from the clock, which they never do. The only test read rows from a new cluster.

**Fix.** A primary whose first tick lies below its watermark or the feed's head has the oracle leap two retentions beyond them. A member that enrols for the first time raises the term to its data's timeline.

| Considered | Why not |
| --- | --- |
| Begin from the wall clock | Each restore adds 180 days, so no clock bounds the ticks. |
| Take the highest tick among the outcomes | Every failover would scan that table. |
| Leap only after the command | A crash in between would forget to. |

A cluster that is younger than its retention and has no feed keeps its low ticks. Its shards compare them with nothing that decides an answer.

**Test.** `TestOldClusterTakesWritesAfterTheMetaNodesLoss` in `test/failover`.
