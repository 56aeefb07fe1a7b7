# The simulation's checker ordered two primaries' locks by time

**Found by** `TestAdditionsKeepEveryPromise -seed 49068`, on ab35effb. The system was right.

| Time, s | |
| --- | --- |
| 1.029 | R takes its snapshot and sends a read to shard 0, whose primary has been deposed and does not know. |
| 1.063 | The successor starts. |
| 1.100 | L locks the table on the successor, and waits for it on shard 1. |
| 1.272 | R's read arrives at the old primary, and runs at its snapshot. |
| 1.279 | R commits an insert on shard 1. |
| 1.752 | L gets its lock on shard 1, and then sees R's row. |

R and then L explains all that either saw. The checker wanted L first, since its grant on shard 0 came first. But the grants were on two servers, and a deposed primary tells only of states from before its successor's start.

**Fix.** Such a read counts as the earlier holder, so the locker must see the reader's commit. Leaving the pair out would have passed the seed too, and checked less. A directed schedule has this order. With "a commit forgets the tables that it has read" planted, it fails under the new rule, and passes if the pair is left out.
