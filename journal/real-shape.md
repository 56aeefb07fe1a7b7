# What makes transactions late at the main job's real shape?

Earlier traces had a third of the data, one export and no kills.

## Method

Eight shards of 3 and two gateways on ten of 32 quiet AMD EPYC cores, at scale 0.125, with 2,500 sessions and four exports. Each run has a fresh cluster and lasts 100 s. A gateway is killed at 55 s and a primary at 80 s. The build is 9cd6f660 with switches, under the [script of the short runs](stalls.md#method), whose own cost is in the figures. Every check passed, and nothing was refused.

| Late checkouts, of 72,000; one run each | All | The gateway's kill | The primary's | The rest | µs a statement |
| --- | --- | --- | --- | --- | --- |
| 13,000 statements a second | 4,517 | 951 | 723 | 2,843 | 591 |
| [Spread periods and earlier collections](chores.md#what-was-kept), and no new backend while two wait for a processor | 3,797 | 996 | 1,005 | 1,796 | 600 |
| Those, nodes that preempt, and low weights for background work | 4,689 | 1,683 | 636 | 2,370 | 611 |
| Those, and the shared buffers on huge pages | 5,648 | 1,032 | 403 | 4,213 | 607 |
| The same at 15,000, of 83,000 | 12,312 | 1,481 | 4,226 | 6,605 | 547 |

A run may have 1%. **Even without the kills, 13,000 has 2.5% or more.** The median checkout takes 19 ms, and `link` is the longest wait of over half of the late ones. The kills together are worth 2 to 3 s, of the 6 that ten minutes may have.

| Cores in the first row | Clients' backends | The node's own | Primaries' nodes | Gateways | Standbys | Meta nodes | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Two gateways | 2.3 | 0.45 | 1.85 | 1.54 | 1.05 | 0.18 | 2.5 |
| One | 2.2 | 0.44 | 1.72 | 1.75 | | | 2.5 |
