# What the fixes of level 9 cost the main job

**Question.** Over a hundred fixes touched admission, the shard's core and the catalog. Did the ordinary path get slower?

**Method.** The main job's eighth shape at scale 0.02, on an otherwise idle EPYC machine, three runs of each commit in turn: 4b03981b (0.6.0) and 1cb99685. The open loop ran 30 s at 12,000 statements a second, with both kills. The load generator shared the machine.

| | 0.6.0 | 1cb99685 |
| --- | --- | --- |
| Processor time for a statement, µs | 568, 550, 560 | 555, 566, 591 |
| p99 of transactions on several shards, ms | 365, 164, 145 | 145, 190, 291 |
| Closed loop, statements a second | 25,871, 22,061, 20,820 | 23,015, 20,682, 22,720 |

All answers were right, and nothing was refused or abandoned. Neither commit holds the p99 in so short a run with two kills.

**Reading.** Any cost is below the noise, which is about a tenth. One small shape says nothing of the others. Later commits are not covered: the sums of reference tables, and the order for listed keys as it now is. `max_connections` has risen from 192 to 576, which may cost more on a shard with many cores.
