# What makes transactions late at the main job's real shape?

Earlier traces had a third of the data, one export and no kills.

## Method

Eight shards of 3 and two gateways on ten of 32 quiet AMD EPYC cores, at scale 0.125, with 2,500 sessions and four exports. Each run has a fresh cluster and lasts 100 s. A gateway is killed at 55 s and a primary at 80 s. The build is 9cd6f660 with switches, under the [script of the short runs](variants/real-shape-runs.patch), whose own cost is in the figures. Every check passed, and nothing was refused.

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

Beside the kills, the largest bursts came at the audits, at the gateways' collections, and every 24 s, when all four exports start again. Each had 30 to 180 late.

## Turns

[Variants of one build](variants/real-shape-turns.patch), which also had [patient clients](patience.md), took turns of 1 s in random order at 13,000 statements a second. The first 0.3 s of each is dropped, and each variant had about 20 in one cluster. A second cluster ran on other cores, in memory. **Widest** is a turn's median of the interactive checkouts of 13 statements or more, with a standard error of about 2 ms. Both columns are means over the middle three fifths of the turns, **which leaves stalls out**.

| Two gateways | Widest, ms | Late, % | Idle cores |
| --- | --- | --- | --- |
| As it was | 39.2 | 2.1 | 1.8 |
| **The exports stand still** | 30.4 | 0.7 | 2.1 |
| Their backends at nice 15, and those of `COMMIT PREPARED` | 35.8 | 1.5 | 1.8 |
| That, and primaries' nodes preempt, at nice −10 | 42.8 | 4.6 | 1.4 |
| A cursor's fetches are paced like one long result | 42.5 | 4.0 | 1.7 |
| Gateways at nice −12 | 40.8 | 2.3 | 1.7 |
| That, and they preempt | 41.5 | 3.5 | 1.6 |
| That, with two threads each | 38.7 | 2.0 | 1.6 |
| Gateways keep to one thread | 40.7 | 3.1 | 1.8 |
| Meta nodes preempt, at nice −10 | 41.0 | 3.5 | 1.8 |
| Short slices for nodes, and for the backends of transactions | 46.5 | 6.0 | 1.5 |
| The same, but only from a transaction's seventh trip | 38.7 | 2.9 | 1.7 |

So the exports are worth a quarter of the widest checkouts' time. Nothing else stands out from the error. Lowering their backends might, but was [taken out once](admission.md#idle-priority-for-their-backends-built-and-taken-out) for its risk, and this is too little to bring it back.

## The lone gateway

Its threads ran for 1.75 cores, and waited for 1.6 to 1.8. At the kill they waited for 3.4 to 5.6. They are more than its seats, so they run anywhere, and [share one process's weight](seats.md#how-we-knew). Each thread that it adds makes all of them lighter.

| One gateway | Widest, ms | Late, % | Idle cores |
| --- | --- | --- | --- |
| As it was | 38.3 | 2.4 | 1.8 |
| Always four threads; three | 39.8; 39.7 | 2.3; 2.6 | 1.9; 2.1 |
| **Its group at nice −6, which is four processes' weight** | 33.7 | 0.9 | 1.9 |
| At −12 | 34.8 | 1.0 | 1.6 |
| At −12, and it preempts | 35.9 | 1.2 | 1.6 |
| That, with three threads; two | 37.1; 63.2 | 1.1; 9.8 | 1.8; 2.0 |
| That, and meta nodes preempt | 33.8 | 1.2 | 1.6 |
| The exports stand still | 32.4 | 0.4 | 2.1 |

**A gateway's group now weighs as much as its threads.** That is what it has anyway in a control group, where there are no such groups. More weight only spends idle time. With one thread nothing changes, so the batches that [an earlier trial](seats.md#what-was-tried) lost are kept. It takes `CAP_SYS_NICE`, and without that things stay as they were.

The turns set the weight from outside, and kept it at −6. The product's rule follows the threads, and was not timed by itself.

## The kills

The second cluster had scale 0.06. It ran 13 s at a time, with a gateway killed at 3 s and a primary at 8 s. The cells count the late checkouts of the next 3 s, of 2,150, and each figure is one kill.

| | The gateway's | The primary's |
| --- | --- | --- |
| As it was | 957; 838 | 790; 700 |
| The gateway at nice −12 | 572 | 601 |
| That, and it preempts | 898; 1,127 | 1,252; 919 |
| Lookups gather for 25 ms, not 5 | 754 | 1,233 |
| Admission serves the newest first, once the oldest has waited 20 ms | 1,358 | 801 |
| Weight and preempting, with the first; the second; both | 1,579; 778; 679, 871 | 819; 599; 630, 1,057 |
| No admission | 549 | 1,714 |

**Like kills differ twofold, so this shows no gain.** It does show where the time goes. In the 2 s after the gateway's death, against a later 2 s:

| Clients' backends | The node's own, with the lookups | Primaries' nodes | The gateway |
| --- | --- | --- | --- |
| +0.5 to 1.5 s | +0.2 to 0.4 s | up to +0.6 s | up to +0.75 s |

Only 7 to 49 processes started then, so the backlog reaches backends that are open but have no plans. One profile of 2 shards on four crowded cores agrees: what grew in PostgreSQL was planning, by 95 ms, and page faults, by 32. A primary's death starts 90 to 160 processes, on all shards.

## Wrong guesses

- **That one shard runs away as its pool grows.** At this shape the bursts outside the kills mostly started under 15 processes on all shards together. A pool that did not grow while two of its backends waited for a processor started as many: 127 at the gateway's kill against 130, and 334 before it against 227. So that rule was not kept, and the pool is as it was.
- **That `g0` is busier in each burst.** The script compares a burst with the whole run, for half of which that gateway was dead. It also blames checkups for any excess of the node's own backends. Read its causes with care.
- **That page faults make a kill dear.** Huge pages halved them there, and the gateway's kill cost the same.

## One whole run

Commit bd67681b ran 11,000 statements a second for 300 s on the same shape, alone, with the kills at 100 and 200 s. **It held, barely:** the p99 was 25.1 ms, and 49.7 for checkouts, of which 0.97% were late. A statement cost 623 µs, nothing was refused, and every check passed. No older build ran beside it.

| Seconds' worth, of 3 allowed | The gateway's kill | The primary's | Two audits | The first 7 s | No stall |
| --- | --- | --- | --- | --- | --- |
| | 0.42 | 0.47 | 0.28 | 0.28 | 1.42 |

## What to do next

No run of ten minutes was made, and 15,000 is not near: 13,000 has 2% late with two gateways and no stall.

1. Run ten minutes with both kills at 11,000 and 12,000, to know the rate that holds.
2. Make exports cheaper. They pass in frames of 32 KiB with a credit for each, and once a reader has blocked, every row goes through the backlog and mostly the disk.
3. Have a primary teach its idle backends their plans, as [a standby does its spares](warm-failover.md#spare-backends). A `Bind` takes locks there, so the core must know of it.
4. Give each variant ten kills.

## Ten minutes on the last build

e6a29f07 ran the real shape for 600 s at 11,000/s, with four exports and both kills, on a host that stole 4 s. It served 10,965/s and refused nothing, at 633 µs a statement. The p99 was 36 ms for single-shard transactions and **82 ms** for multi-shard ones, so it does not hold. bd67681b had 25 and 49.7 ms over 300 s. Whether the longer run or the later code makes the difference is not known: the two did not run in turn, and the [writing of evicted pages](writeback.md) was never timed on this shape.
