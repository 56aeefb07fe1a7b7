# Where does the time go at full size, beside 4b03981b?

**The main job served 136,000 of its 150,000 statements a second for ten minutes, and refused 7.8%. That is 1.11 times what 4b03981b served on the same machines.** The goals were all 150,000 with under 1% refused, and 1.25 times. Both are missed. [far-machines](far-machines.md) has the questions and each change's own gain, and [where-the-time-goes](where-the-time-goes.md) the earlier tables, the limit and the method.

## The table

One set of machines ran all of these, in this order, once each. The first two columns came before any change, and there a machine's nodes [shared one session](far-machines.md#nodes-were-lighter-than-their-backends). The fourth is a2ad182c without some fixes of SQL and faults. A refused transaction is infinitely late, so every p99 is "never". Pairs under "machines" are the members' and the gateways'.

| 150,000/s offered | 4b03981b | 284485f5, with the new gate | 4b03981b | **The result** | a2ad182c, additive |
| --- | --- | --- | --- | --- | --- |
| For how long | 90 s | 90 s | 10 min, two kills | **10 min, two kills** | 10 min, two kills |
| Goodput | 114,500 | 111,200 | 123,000 | **136,000** | 141,300 |
| Time for 90 million statements, s | 786 | 809 | 731 | **662** | 637 |
| … against the limit for the cores that the hosts left | 2.9 times | 2.9 | 2.7 | **2.5** | 2.4 |
| Refused, abandoned, % | 20, 0.06 | 23, 0.07 | 16, not known | **7.8, 0.10** | 4.5, 0.002 |
| Exports that kept their pace | 3 | 2 | not known | 3 | 4 |
| **Requests**, ms | | | | | |
| Typical: single-shard, multi-shard | 137, 471 | 156, 451 | not known | 68, 246 | 63, 219 |
| Admitted, at the worst client: typical, slowest 1% | 137, 1,440 | 137, 1,080 | not known | 70, 950 | 68, 760 |
| A bare round trip from a member: typical, slowest 1% | 6.3, 36 | 7.1, 54 | 6.2, 36 | 8.1, 38 | 7.4, 31 |
| **The machines' time**, % | | | | | |
| Computing, as user time | 37, 30 | 37, 30 | 40, 30 | 45, 32 | 43, 31 |
| The kernel: sending, the disk and switching | 39, 39 | 37, 38 | 39, 36 | 37, 36 | 37, 36 |
| Stolen by the host | 8, 4 | 8, 10 | 3, 7 | 3, 6 | 2, 5 |
| Waiting for the disk; idle | 2, 0; 14, 27 | 3, 0; 16, 22 | 2, 0; 16, 26 | 2, 0; 13, 25 | 2, 0; 16, 27 |
| **What the mean transaction waited for**, ms | | | | | |
| Admission | 31 | 33 | 34 | 18 | 14 |
| Links, and its client | 55 | 65 | 52 | 54 | 47 |
| Backends, and the queue for them | 20 | 15 | 9 | 9 | 9 |
| Rows; other commits | 12; 5 | 12; 4 | 18; 3 | 21; 4 | 1; 19 |
| Ticks and confirmations | 11 | 24 | 19 | 13 | 13 |
| Epochs, prepares, commits and durability | 11 | 10 | 8 | 10 | 8 |
| **The last machines**: the median member's, the 90th percentile, the last | | | | | |
| Time stolen, % | 2, 11, 59 | 5, 20, 22 | 2, 6, 9 | 2, 5, 5 | 2, 4, 7 |
| Threads ready with no processor | 18, 25, 37 | 17, 22, 22 | 20, 22, 22 | 30, 40, 44 | 27, 38, 39 |
| Why the last was last | It took over a slower one's shards | Slower, with five primaries | Not known | Slower, with five primaries | More work |
| The killed primary's successor served after, s | | | 1.1 | 1.9 | 1.5 |

Every answer and invariant checked out, except in the third column. **There I stopped the cluster before the clients' closing checks, and lost their reports.** Its goodput and refusals come from their lines of progress, and agree with the gateways' counters.

With 180,000/s offered for 90 s, one after the other, 4b03981b served 135,700 and a2ad182c 154,700, which is 1.14 times. The new gate by itself changed nothing that the first two columns can tell. Failovers may have become slower, since a standby has less weight than the primaries beside it until it serves; each figure is one kill.

## For each statement

| Ten minutes | 4b03981b: µs | Wake-ups | The result: µs | Wake-ups |
| --- | --- | --- | --- | --- |
| Primaries' backends | 269 | 2.3 | 284 | 2.3 |
| Primaries' nodes | 188 | 1.2 | 195 | 1.2 |
| Gateways | 139 | 0.3 | 131 | 0.3 |
| Standbys' nodes | 41 | 0.7 | 34 | 0.5 |
| Receivers and replay | 36 | 0.5 | 30 | 0.4 |
| All of Sluice and PostgreSQL | 685 | 5.1 | 683 | 4.7 |
| The machines' tunnels, agents and kernel threads | 313 | 5.6 | 246 | 4.3 |

So **Sluice's own cost did not fall.** The gain is less time in the network's path, and less idle time. The disks flushed 0.25 and 0.21 times for each statement. Of the members' profile, computing was 53 and 57%, the network 13 and 11, the disk 8 and 7, and local sockets and switching 14.

`test/fullsize/packets` counted these for 10 s, in the second minute.

| Packets that servers send | 4b03981b: with data | Bare acknowledgements | The result: with data | Bare |
| --- | --- | --- | --- | --- |
| To clients | 1.25 | 0.80 | 1.19 | 0.33 |
| From gateways to primaries | 0.98 | 0.17 | 0.62 | 0.21 |
| From members' links | 0.85 | 0.25 | 0.91 | 0.13 |
| The WAL's path | 0.23 | 0.06 | 0.21 | 0.05 |
| Beats | 0.12 | 0.03 | 0.14 | 0.04 |
| All | 4.7 | | 3.8 | |

## What stands in the way

- **The members' processors.** They are 82% busy and lose 3%. Backends and their nodes take 480 µs a statement, where one machine needs [about 290](patience.md#the-distance-left). Both profiles are flat. My reading is cold caches, since a transaction's statements come 30 ms apart.
- **The rest of their time is hard to reach.** This kernel [leaves processors idle beside waiting threads](far-machines.md#why-processors-idle-while-threads-wait), and floors twice as high gained no more than those that were kept.
- **Load is uneven.** Machines with five primaries idled 8 to 15%, and those with four 13 to 19%. Even the best minutes refused 3%.
- **The hottest sellers** kept 3,600 sessions waiting, and over half of the backends in use.
- **Without additive balances, both builds slowed down.** The result served 143,000 in its first minutes and 127,000 in its last, and 4b03981b fell from 135,000 to 111,000. The fall began before the primary's kill, and each kind of process became a tenth dearer. The additive run stayed between 140,000 and 144,000. So the sellers' queues may be the cause, or the hosts. I did not find out.
- With additive balances, reads wait for other commits four times as often, and participants ask their homes ten times as often. That is still not explained.
