# How far is the main job from its floor?

The dispatcher and the tail, which end this entry as open questions, are followed up in [tail](tail.md).

## The floor

Two throw-away prototypes priced it before the core was rebuilt. One was a skeleton of gateway, node and oracle that kept two-phase commit, outcome rows, fsync and a standby, and left out planning, roles, failover and every bound. The other patched replication in the product. On 8 shards of 3 and ten cores the skeleton ran the closed loop at 2.4× the first core, and about 4× at a p99 of 50 ms. A statement's warm executor work is only 23 µs. The rest is wake-ups: a trivial statement costs a backend 3.6 µs in a batch, 15 alone, and about 100 after a pause of 1 ms.

| µs a statement, closed loop | backends | replication | gateways | nodes | all |
| --- | --- | --- | --- | --- | --- |
| first core | 224 | 131 | 84 | 72 | 520 |
| skeleton | 131 | 24 | 30 | 25 | 218 |
| rebuilt core, by the shares of a profile | about 190 | 22 | 56 | 74 | 350 |

The rows come from different hosts. The last splits a measured 350 µs by a profile taken on an 8-core machine halfway through the work, so it is an estimate.

## Where we ended

388c4e5 against 111468d in turn, at scale 0.02 on a host that other tenants slowed badly during the first pair: 6,500, 16,600 and 14,600 statements/s against 8,600, 25,100 and 29,200. Ten pairs on smaller machines gave 1.56× (1.10 to 1.89). That is about two thirds of the skeleton's 2.4×.

| change | its own gain | entry |
| --- | --- | --- |
| The node sends the WAL, with a lazy standby and batched replay | −18% CPU, +18% rate | [replication](replication.md) |
| Epochs | −7.5% near the knee, and nothing in other runs | [epochs](epochs.md) |
| Pipelines fused with their commit | −3% | [attempt](attempt.md) |
| Late and moving snapshots | no CPU; client restarts from 116–288 to 1–6 in 8 s | [attempt](attempt.md) |
| The outcome row through a rule; a cache of keyed reads | −2%; −1% | [epochs](epochs.md) |
| More threads for a starved gateway | +6% CPU, and p99 from 183 to 71 ms | [cores](cores.md) |

Replication has reached the floor. What is left:

- **Nodes and gateways cost two to three times the skeleton's.** Nearly half of each is the kernel's, mostly in `sendto`. The node has no event loop and no dispatcher that chains work on backends that are awake.
- **Backends are many and cold.** Under load a shard grows to over 100, and forks and first page faults took about 6%. A fixed cap gained little, and a tight one caused refusals.
- **The tail is not the mean.** At two thirds of the closed loop's rate the multi-shard p99 is already over 50 ms on a busy host, while a tenth of the cores idle even in overload. That is the gap to close first, and it needs a quiet machine: on ours, like runs differed more than most changes do.
