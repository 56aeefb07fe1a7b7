# Overload: ask whether the clients come back

Who waits, who is refused, and what does one saturated row cost the others? The rules before these are in [admission](admission.md) and [attempt](attempt.md#admission).

Runs are on virtual machines of 8 cores, with the servers and the delay rig on 6 and the client on 2, and the data in memory. A machine's speed drifted by up to half within minutes, so only alternating runs are compared, and most figures are single runs of 6 to 20 s. Six runs of one step in load gave a p99 of 231 to 430 ms.

## One row's backlog

On 160 cores the main job had a p99 of seconds with nothing refused. Hot events were suspected, but no transaction locks an event. It is the sellers. The busiest gets 27 credits a second at full size, and an interactive checkout holds that row for about ten round trips. So it saturates at about 5 ms a trip. Only one checkout in 300 wants it, though, which cannot move a p99.

`pellbrook --scale 0.001 --rate 6000` on 8 shards, behind 20 ms of the rig, saturates one seller. It showed three ways in which that spreads.

**Through other rows.** A checkout holds a second busy seller while it waits for the first one's whole backlog, so both soon have the same backlog. The search for deadlocks already tells a waiter that somebody waits for it. Such a waiter now gets every other turn, which costs no message, and at worst doubles the others' wait.

| two pairs | waiting on the saturated row's shard | on the others | p99 of all that were admitted |
| --- | --- | --- | --- |
| Oldest first | 201, 177 | 254, 171 | 6.8, 1.7 s |
| Every other turn to one that is waited for (kept) | 146, 155 | 27, 1 | 1.1, 1.5 s |

It also gave 8-shard transfers 5 and 12% more on 100 rows a shard, and 3 and 35% more under Zipf 0.99.

**Through backends.** A row's queue was full only by the backends of its own shard. With `--max-backends 48` its waiters took all those of the hottest event's shard, where 337 then queued. A branch now learns that its shard is short, and tells the shard where it waits. With that and the next change nothing queued there, and the median of a hold fell from 614 to 352 ms.

**Through the window.** A waiter kept its place for a second, and a saturated shard's window has eight. It now loses it after four times the usual time in flight. In the model, ten waiters a second cost 31% of the goodput before, and under 5% now. Without saturated rows it changes nothing: 12,400 statements a second against 11,700.

All three together, at `--scale 0.0005 --rate 4500` with the default backends: 249 waited on the other shards before, and 61 and 140 after. The worst second's p99 went from 18 s to 3.4 and 6.4. Transactions other than checkouts were hardly touched either way, so the last two matter only once backends or processors are short.

Those who want the saturated row still wait, for 20 s in these runs. Only fewer round trips would help them.

## Closed and open loops

*[Refusals](refusals.md) has the simpler design that replaced these rules.*

**Judging by turnarounds is not in the product**. With it, and the patience of 5 s and the grace after a failover that came with it, `TestAClosedLoopTooLargeToWaitIsRefusedSlowly` failed 152 of 720 runs on a crowded machine, at its 2,000 sessions: the gate refused up to five times too often, and those that it admitted waited for seconds. Without them it passed 960 of 960, at its earlier 1,000 sessions. The cause is not known. The figures below stand, and the code is [variants/turnarounds.patch](variants/turnarounds.patch), which applies to the commit that adds it.

The earlier verdict was that the two look the same from a gateway, so only the size of the crowd could decide. That refused a closed loop of 2,500 sessions 12,000 times a second, and was a second late for a step in load. But they differ until the open loop runs out of sessions: in a closed one, whoever was served is back at once.

| 8 shards of three, two pairs | 400 sessions | 2,500 | refused in 8 s |
| --- | --- | --- | --- |
| By the size of the crowd | 9,294, 10,198 | 7,162, 6,386 | 97,833, 91,865 |
| By whether they come back | 10,029, 8,307 | 10,597, 9,746 | 0, 0 |

| what I tried | how it failed |
| --- | --- |
| Count arrivals that follow a pause | A pool that starts together looks open. Refused sessions return in waves, which looked open too. Only those that were served after a wait count now. |
| Believe the present interval alone | An open loop that filled its sessions before it was judged looked closed for good: admitted transactions took 1.7 s at the median. The verdict now lasts two seconds, over 2,048 waiting are overload anyway, and refusals always begin quick, to find out. |
| Believe any four intervals in which few came back | At a cold start on the rig they come back late. Two runs in three began with 5,000 to 12,000 refusals, and kept 76 and 82% of the goodput of 400. More must now be arriving than are served, and then none of four runs did. |
| Refuse early when arrivals pass the recent rate | So they do after any stall. They must pass the best rate of the last ten seconds, while the shards are near it. |
| Go on refusing while anyone is refused | One burst kept a few refusals going for 20 s, with nearly half the cores idle. A spell now needs 100, and a queue that is served within 50 ms loses nobody. |

### An open loop in arrears

On 160 cores, 130,000 statements a second were [never refused](bugs/overload-is-never-refused.md). An application's sessions share one backlog, so once none is idle, what a gateway sees is exactly a closed loop. Only the past can tell them apart.

| Idea | Verdict |
| --- | --- |
| Serve a few sessions first, and see whether they catch up and pause | They would with a backlog each. With a shared one they never do. |
| Refuse for a moment, and see | A closed loop must get no refusal: pgbench ends on one. |
| Remember for the whole gateway whether arrivals followed pauses | A closed loop that began after another application's open one would inherit its verdict. |
| **Remember for each session whether it paused, while no crowd waited** | Kept. Pauses within a crowd do not count, since a starved client makes those too. |
| **Take sessions with no past for open if the gateway itself was paused** | Kept. A closed loop that starts in just that second is refused for ten. |

The verdict alone was not enough. Each refusal kept its session for 100 ms, so 1,667 sessions could shed only 16,000 a second, and stayed in arrears. While most of those that are served come straight back, refusals are now immediate. At first two seconds of that without a pause proved the loop closed. In the model, 800 sessions then needed over three to clear their backlog, were taken for closed, and had a p99 of 19 s for good. Being wrong that way costs far more than the other, so it is now ten.

The model then let us [drop the limit of 2,048 waiters](variants/closed-loops-wait.patch), and hurry on any sign of an open loop. The real system did not. Three clusters of 4 shards of 3 ran side by side on a quiet machine, each with one gateway on six cores and its data in memory. Each load began cold, and 300 sessions made 12,000 to 15,000 statements a second.

| Goodput, three runs | Before | That variant |
| --- | --- | --- |
| Closed loop, 10,000 sessions | 7,588; 6,925; 7,632, with refusals | 1,622; 1,816; 2,811, with 2.5 times as many |
| Three times capacity, 10,000 sessions | 8,842; 7,642; 8,676 | 9,120; 4,289; 8,560, the last never refused |
| Three times capacity, 1,667 sessions | never refused | never refused |

The model's gateway takes no time. Our reading is that a real one needs about a second to read 10,000 sessions, so that all seem to pause, and its own pulse comes late as if it had been stopped. Immediate refusals then keep it that busy. So the limit is back, only sessions that paused before the crowd are hurried, and a late pulse counts only if the process was idle.

That left three misses. A closed loop of over 2,048 waiters was refused, a load that started cold at three times capacity through 1,667 sessions was not, and refusing cost about a third of the goodput.

### Late for want of work, or of processors?

A trace of the first second showed what the model lacked. In a closed loop of 10,000, sessions came back after 230 to 280 ms, and in an open one of 1,667 after 70. No threshold tells those apart. But in the open loop, clients answered within 11 ms *in the middle* of a transaction, and in the closed one they had not answered at all. That **turnaround** has all the lateness of client and gateway, and none of the rest.

| Change | What it did on the real system |
| --- | --- |
| A new session has rested if it stays away longer than the turnarounds of that moment. Closed loops that show no rest may have any size. | Closed loops were still refused. I had timed from one admission to the next, which includes the trips for `BEGIN` and `Parse`. |
| Time from the answer to the next message | 1,667 were no longer refused, and 10,000 still were, by the older rule for late returns. |
| That rule is off while most turnarounds take over 50 ms | No closed loop was refused again, in 17 runs of 1,667 to 10,000 sessions. But on a fast machine five open loops of six were missed: most of their sessions never get to rest. |
| The first to return speak for those that began with them | Four of nine were caught, as below. |
| A rest need only be a quarter longer than a turnaround, and not twice as long | Run only on three busy cores. Both open loops were caught. In four closed ones, at most 20 returns of 12,000 passed for rests. |
| Sessions that began as the gateway woke from a pause all count as open | Before, only those in the queue did, which was 58% in one trace. Two runs at 1.4 times 11,000 statements a second had abandoned more than they refused, probably for that. They were not repeated at that speed. |
| Sessions known to pause are refused as they arrive | A refusal no longer wakes a session twice, and refusals no longer come in a burst. In the model the p99 is 35 ms. It was not measured alone on the real system. |

Four clusters of 4 shards of 3 ran side by side, each with one gateway on six cores and its client on two. Each load began cold, with 6 to 10 s of warm-up. Goodput is a share of what 300 sessions made just before. The host took processor time from each first run.

| Load | Goodput, % | Admitted p99, ms | |
| --- | --- | --- | --- |
| 3 times, 1,667 sessions | 116, 116, 88 | | Never refused. |
| The same, `--assume-open-loop` | 96, 86, 79 | 205, 291, 248 | None abandoned. |
| 2 times, 1,667 | 77, 141, 109 | 229, 150 | The last was never refused. |
| 3 times, 10,000 | 61, 94, 66 | 258, 236 | The first was never refused. |
| The same before these changes | 83, 72, 54 | 244, 262, 430 | |
| Closed, 10,000 | 38, 56, 35 | | None refused. Before: 53, 40 and 42%, with over 129,000 refused. |
| Assumed open, windows twice as wide: 1,667 and 10,000 | 129, 107, 72 and 47, 86, 72 | 248 to 459 | Not kept. |
| Assumed open, no spare threads | 109, 93, 92 and 30, 74, 58 | 223 to 557 | Not kept. |

**What cannot be had.** At three times this capacity, 1,667 sessions are all busy after 65 ms, before a cold cluster has answered many. From then on the client sends exactly what a closed loop sends. So either both are refused or neither, and the flag lets an operator choose.

**What is still missed** is 90% of the goodput. A refusal costs the gateway about what serving the transaction would, and its profile is flat: a quarter is system calls, and a sixth routing. With 10,000 sessions the gateway takes 230 to 340 µs a statement even when it refuses nothing, against 60 with 300. Runs this short include each session's first preparation of its statements.

### The drain after a failover

Refusals were excused for five seconds. But two seconds of arrears at 85% of the capacity take eleven to drain, and the gateway sees no queue shrink, since the backlog is in the client. The excuse now lasts while transactions end faster than they did before, until three seconds of the earlier rate have been made up.

With a primary killed at 80% of a closed loop's rate, two runs refused nothing, although transactions stayed late for the remaining 20 s. The third, from which the host took time, refused 2,891.

### Queues on the way

Time on the way to a shard counts as congestion when even the quickest request of an interval spent 10 ms longer than usual. A route that has become longer looks the same. So a delay that stays although the window is at its narrowest becomes the usual one.

## Windows

| change | gain by itself |
| --- | --- |
| A saturated shard's least window grows with its share of the sessions, up to fourfold | 2,500 sessions: p99 on one shard from 2,654 to 844 ms, and the median from 52 to 369. Before, all gathered at the most wanted shard. |
| No leaps for 200 ms, nor while processors are busy and answers slow | Step in load: p99 from 819 and 631 ms to 279 and 324. Windows had tripled while backends were being started, before the strain showed. |
| Half as many let in at once by a gateway at rest | The same: from 451 and 369 ms to 352 and 319. |
| An uncongested window holds 100 ms of the rate, and a queue must stand for 75 ms | In the model, a pause of 40 ms at 70% load made 99 wait at the gate, and now none. |
| Quick answers open no window while a crowd is new | Windows at a closed loop's start peaked at about 300 in place of 800. Its first reads had passed for capacity. |
| A new queue that grows fast is served newest first, before the loop is judged | Step in load: from 295, 287 and 356 ms to 213, 174 and 242. For every new queue, it raised a closed loop's p99 in the model to 848 ms, where 512 is fair. |
| Decreases follow what is in flight, and rates allow for a late timer | Not measured alone. The trace showed intervals of 200 ms counted as 25. |
| An attempt on several congested shards enters at the first, and not at the longest queue ([variant](variants/first-congested.patch)) | Not kept. It was run only while a fault hid saturation, and admitted transactions then took 0.4 to 3 s at the median, against 0.2 to 0.4. |
| Weights while refusing too | Not kept. 8-shard transfers at three times the peak: 91 and 79% of it against 83 and 93%, with a p99 of 375 ms against 155. |
| A primary leaves the gateways' [processors](cores.md) out of its idle time | The same load: p99 from 1,573 and 999 ms to 156 and 154. Their idle time had hidden saturation. |

Without spare threads while refusing, the step's p99 was 332 and 283 ms, which is no worse. They stay for what they [gave on 24 cores](admission.md#ten-times-the-load-on-cores-enough), where some were idle.

### Many gateways

At 280 shards, least windows of 8 have more places than a gateway has sessions, so an even overload never queued there. `fleet_test.go` models one of 100 gateways, at three times capacity.

| Change | p99 of those admitted |
| --- | --- |
| None | 13 s |
| An interval without an answer no longer ends a run of congested ones | 13 s. Not kept. |
| A shard's least windows come to 128 for all gateways together, and to at least one each | 96 ms |
| Both | 97 ms |

That made a further limit for the whole gateway needless. The shares are equal, and come from the list of gateways, so no shard has to send them. This has not run on real machines.

### Stalls that are no congestion

At 13,000 statements a second on ten cores, the trace put half of one episode's late reads at admission, for 150 ms each. Round trips had counted whole, so writers that waited for a stalled disk made a busy shard look congested, for reads too. Only the time on the way and at backends counts now.

## Beside earlier builds

| 4 shards of three | 388c4e5 | before these rules | now |
| --- | --- | --- | --- |
| A step to 300%, admitted p99 in ms | 451, with no primary killed | 360, 778, 721 | 164, 209 |
| Its refusals' p99 | 1,556 | 1,524, 1,786, 1,917 | 565, 565 |
| `crowd`, hot commits a second | 145, with 1,230 refused | not comparable | 293, with none |

These did not alternate, and 388c4e5 ran on the other machine.

## Exports

Four at full speed raise the main job's p99 3.5 to 5.6 times here, against an aim of 1.5. At their least pace they take 1.8 of 6 cores, and the main job alone has nearly that tail when it fills the cores as far. The least pace is what the main job demands of them, so pacing has nothing left to give. A [lower priority](admission.md#idle-priority-for-their-backends-built-and-taken-out) might, and was not tried again.

## What a refusal costs

About 130 µs of a gateway on these machines. System calls are 37% of it, and routing the statements 10%. Refusing at `BEGIN` would save the `ROLLBACK`, a quarter, but a client that had sent more batches would then run them outside any transaction. So where gateways share cores with shards, nine refusals for each commit cost about a third of the goodput, and only slower refusals can lower that. At three times the load the bound is rather the least window, which leaves some cores idle.

## A crowd that reads first

`crowd --read-first` restarted 12 times for each commit. A rerun waited for a place in the row's queue, but places moved so seldom that it gave up after a second, and ran into the full queue again. A place now counts as moving while its row does, and one that has read the row queues for the row itself. That made it one restart for each commit, and 112 hot commits a second in place of 72. The row is then held from the rerun's start, which allows 58% of what its own holding time would.

## Idle writers

Behind 300 idle writers on a shard, reads went on, but an autocommit write was refused after 5 s. Four backends are now kept for transactions that come whole. Of 412 such writes none failed.

Waiters for a range of rows are not solved at every size. With 300 nobody gets an error. With 1,000, over half of them fail, before these changes and after, probably because each keeps a backend for 100 ms whenever it tries again. [Bystanders were refused too, until a later fix](bugs/range-waiters-crowd-out-others.md).

## Rows that left during a failover

The [earlier fix](sessions.md#rows-that-left-during-a-failover) holds. In 100 s of `sluice verify` with primaries killed, paused and cut off, none of 14,626 transactions sent in one trip got "link broken". One got 40001 for a changed schema after its first rows had left, and the rest of the 40001s were asked for by lookups.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Overload

Each gateway has one window for each shard and one for each machine, which limit the attempts in flight that start there. A window holds at least 100 ms of the recent rate, so that a short pause passes. It narrows after 75 ms of congestion. A shard is congested when work queues over 10 ms for its backends or on the way there. A machine is when its processors or the gateway's are saturated and round trips take 10 ms longer than they need to. Even then it never falls below what the recent rate needs at 20 ms a transaction. Slow statements and waits for locks or disks do not narrow it. Its least size is 8 for each of up to 16 shards, and less with over 16 gateways, so `sluice forget` those that have gone for good. An attempt stops counting once it has lasted four times as long as is usual, or a second.

Attempts past the limit wait at the gateway, holding nothing. A congested shard does not hold up those that start elsewhere. Retries go first, and are not refused. Changes of the schema do not wait here. Autocommit reads and read-only transactions pass a full window, by up to another 100 ms of the rate, unless reads queue too.

#### Who is refused

In a *closed loop*, such as pgbench or a pool of busy workers, each session comes straight back after an answer. Waiting slows it, so it waits its turn, whatever its size. It is refused only if over 400 wait and its turn takes 100 times `--admission-delay` (10 s), or a shard is bad, as below. An *open loop* keeps arriving, so only refusals shed it.

Once all of an open loop's sessions have work in arrears, it sends just what a closed loop would. So the gateway goes by how the crowd began. It takes the loop as open if:

- most of those that wait had paused twice for 50 ms, while few were waiting;
- the crowd grew for 0.2 s, by under 36,000 sessions a second, while those that were served stayed away for 50 ms; or
- new sessions formed it while the gateway was paused.

Sessions count as a closed loop again if ten seconds of refusals give them no rest.

**A load that has all its sessions busy within 0.2 s of their first transactions passes for a closed loop**, and its backlog grows in the application. So does a pool that connects more sessions only as they are needed. Limit the application's own queue.

Any loop counts as open at a shard that holds up sessions which also use others. For a second that shard must have been a straggler, or saturated in a cluster of several machines, while half of the shards had no queue and it served at most a quarter more than they did.

#### When

An open loop is refused once over 400 of its sessions wait at one gateway for congested shards, serving them would take over `--admission-delay` (100 ms), and that crowd has failed to shrink for this long:

| the shards serve | as with | patience |
| --- | --- | --- |
| what they did before, and have no stall to make up for | a rise in load | 1 s, or down to 0.35 s for a long queue |
| less than before | a checkpoint, a new primary, a slow machine | 5 s |
| more than before, and have yet to make up for a stall | the backlog after a failover | 60 s |

The second row also holds for five seconds after a start or a failover. The first holds for five seconds after any refusals.

A transaction then gets 53300 as it arrives, unless its shard's queue would be served in a quarter of `--admission-delay`. At most twelve are refused for each that is served, six if the gateway is short of processors, or 2,000 a second, so that clients which retry at once cannot take all the processors. The rest wait. Refusals end once no more than 400 sessions have had one in two seconds.

The oldest go first. While over 100 of an open loop wait, the newest do, so that those admitted have hardly waited, and nobody is passed over for more than a second.

Raise `--admission-delay` for pools that would rather wait. A shard that has no backend for a new transaction within seconds refuses it too, in either kind of loop. Only a transaction's first statement can be refused.

#### Large results

A statement whose last result passed 256 KiB waits in a queue of its own, for up to 600 times `--admission-delay`. If that result passed 4 MiB, it also uses separate links, and such statements together get at most a quarter of a shard's backends.

While short transactions find the processors busy, each result is slowed after its first MiB, down to `--slowest-export` (16 MiB a second). Exports at that speed cost about a quarter of a core each, so lower it on a small cluster. A transaction that has written is not slowed.

#### Figures

These are runs of 0.2.0, which was faster, for 5 to 15 s on virtual machines of 8 cores, with PostgreSQL 15 and the data in memory. Two gateways and the shards shared 6 cores, and the client had 2. A machine's speed drifted by up to half, so each ratio is to runs just before or after. Each figure is one run, and every answer was checked. The delay is that of `test/distance/rig`.

| `sluice bench` | on | result |
| --- | --- | --- |
| `crowd`: 3,000 slow transactions on four rows, at each level | 4 shards of 3 | The rows commit 293 and 310 times a second, which is 79 and 91% of what their holding time allows. Nothing is refused. Others' p99 goes from 4 to 7 ms for reads, and from 7 to 12 for writes. All wait about 10 s, also one with `--straggler 150ms`. |
| `crowd --read-first` | 4 of 3 | 52% of what the holding time allows. |
| `hotrow --sessions 1000` | 4 of 3 | 107% of the rate of 4 sessions, with no error. |
| `overload --span 2 --sessions 8000`, from 10% to 300% at once, with a primary killed | 4 of 3 | Outside the failover, admitted transactions have a p99 of 164 and 209 ms, and refusals of 565 ms. |
| `overload --sessions 8000` at 3 times a closed loop's rate, with `--contested 10000` and `1400` | 8 of 1 | 93 and 66% of that rate, with a p99 under 170 ms. |
| The same at 10 times | 8 of 1 | 58 and 65%, with a p99 under 180 ms. Refusals take the rest of the cores. |
| `pellbrook --exports 0`, closed loop of 2,500 sessions | 8 of 3, behind 3 ms | 94, 109 and 104% of the goodput of 400, and 88% behind 1 ms. Nothing is refused. Single-shard transactions take 0.7 to 0.9 s at the median, and 1.1 to 1.3 s at p99. |
| `pellbrook --exports 0`, open loop | the same | Nothing is refused while a fifth of the cores is idle. |
| `pellbrook --export-rate 0` and a stalled reader, with the cores 55% busy before them | 8 of 1 | The exports take 1.8 cores, and p99 rises 3.5 to 5.6 times. With `--slowest-export 2MiB` it rises 1.1 to 2.3 times. |
| `stall --stalled 5000`, one gateway | 4 of 1 | At most 432 MiB. |
