# What makes transactions late at the two kills?

At 10,000 statements a second on 8 shards, a minute with both kills had [a multi-shard p99 of 319 to 705 ms](main-job-figures.md#what-the-fixes-of-level-8-cost). Such a run may have 0.6 s worth of late transactions. The gateway's death alone cost 0.7 to 2 s.

## A gateway's death

Its 1,250 sessions each find out at their next transaction, so they all log in within 0.45 s. A quarter of them were about to write, and look their ids up.

I sampled each process's time every 0.1 s around a kill, on 4 shards with a fifth of that load, and scaled the counts.

| Work | Each, ms | In those 0.45 s at full rate |
| --- | --- | --- |
| A lookup, on **every** shard: two reads, a fence and a flush | 1.4 | 3.5 s on 8 shards, less what batches save |
| The client derives a key from its password | 1.5 | 1.9 s, on its six cores |
| A login reads the catalog's version on shard 0 | 0.15 | 0.2 s |
| The surviving gateway's load doubles | | It has one thread, and took 0.4 s to get another |

**Lookups** were batched only while one batch was in flight, so each shard ran them back to back: up to a processor on each, with three of the ten to spare. A gateway now pauses up to 5 ms after a batch of several. A lone lookup waits for nothing.

**Threads** followed measurements, a tenth of a second or more behind. A wave of logins tells of the load at once, so eight in 20 ms now give the gateway four.

**The floor** is the client's. The 125 checkouts that meet a dead connection are 0.23 s worth, and each needs a login and a lookup before its own 10 to 30 ms.

## A primary's death

A checkout has 3.2 of 8 shards on average, so 40% of those that begin during the outage are late: 0.16 to 0.28 s worth for an outage of 0.4 to 0.7 s. Only a shorter outage lowers that. Beyond it, waiters filled the windows of the shards where they had begun, and [no longer do](bulkhead.md#the-window).

## Figures

Eight shards of three on ten quiet cores served 10,000 statements a second for 22 s, at scale 0.015, with both kills. The builds took turns. "After" has the changes above, the [new gate](refusals.md) and the [rule for spare threads](ten-minutes.md#the-decision), which were not timed apart.

| | 961b8715 | After |
| --- | --- | --- |
| The gateway's death, s worth | 1.52; 0.93; 1.16 | 0.36; 0.32; 0.41 |
| The primary's | 0.62; up to 0.81; 0.26 | 0.30; 0.72; 0.18 |
| Multi-shard p99, ms | 623; never; 516 | 199; 270; 188 |
| The gateways' µs a statement | 111; 124; 107 | 147; 147; 149 |

The client is now the longest wait at the gateway's death in two runs of three. The primary's shows no clear gain. Together they are worth 0.6 to 1.0 s, so a run of a minute would still miss, and one of ten has room for them.

## Wrong guess

That each read of the catalog spoils a backend, since it is not marked as traceless. The node's own statements are exempt from that rule.
