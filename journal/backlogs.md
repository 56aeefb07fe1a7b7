# Backlogs: take the busy row last

## The problem

A backlog on a row fed itself. A pipeline that waits 30 ms gives up, and its retry takes all its turns, one shard after another. It took the hot row at its shard's place in that order, and held it through the rest. So the longer the queue, the longer each hold.

## What was tried

| Idea | Verdict |
| --- | --- |
| The gateway takes last the row that it lost | Reasoned only. Two transactions that have lost different rows would take them in opposite orders. |
| The shard leaves out any hot row that was lately waited for, and the gateway comes back for it (commit 0371d70b) | With 100 contended rows a shard, rows kept changing sides, which I take to have caused deadlocks. The p99 was two to four times as long, and one run of three lost three quarters of its rate. |
| **The same, for the one row that has most of its shard's waits** | Kept. Among many like rows none has, so the order stays as it was. |
| **The hottest row's shard is the home, though nobody has waited there** | Kept. A shard that did have a wait still goes first if it is hot at all. |

## Figures

The set-up is that of [declared additions](additive.md#figures), without the declaration: one seller at 27 credits a second. "Before" is 0bf7d79c, so later rows have other changes too. The host took processor time from each first run.

| Multi-shard p99, ms | 1 ms added, which gives trips of 2.4 | 2 ms added, which gives 3.6 |
| --- | --- | --- |
| Before | 3,277; 186; 199 | never; 3,080; 926 |
| Only the home | not run; 117; 119 | 17,564; 9,568; 1,999 |
| Only the order | not run | never; 3,015; 211 |
| Both | 130; 137; 131 | 17,826; 3,473; 590 |

The right column ran the first form of the order. So **the home is the gain that these runs show**: a third of the p99, and the mean wait for rows falls from 5 and 7 ms to 2 and 3. I had expected more of the order. It saves at most a few trips for each retry, and runs near saturation differ too much to show that. At 3.6 ms a trip the row is at its limit in every variant, since interactive checkouts alone hold it for about two thirds of the time.

With time stretched ninefold, where the shared cores add little to a trip, the multi-shard p99 is 57 trips at what stands for 2 ms.

`overload --rows 200000 --sessions 400` on 8 shards of one, in statements a second:

| Contended rows a shard | Before | First form | Kept |
| --- | --- | --- | --- |
| 10,000 | 14,355; 15,236; 14,189 | 11,839; 13,595; 15,055 | 12,057; 14,277; 14,535 |
| 1,400 | 13,300; 12,983; 10,019 | 10,483; 13,691; 12,264 | 10,440; 11,445; 9,989 |
| 100 | 11,104; 11,044; 9,917 | 1,541; 7,527; 8,435 | 8,257; 8,955; 8,460 |

The first form ran in another series, where "before" made 6,248, 8,387 and 9,949 in the last row. The fifth that is lost there is why a shard with a wait now keeps its claim to be the home.

## Not built

A holder that has had to wait pays about two more trips than one that has not. Its answer waits for the last holder's commit to be durable, and then its other shards must confirm their locks. A plain addition's count tells nothing of that commit, so it could skip both, with no declaration.
