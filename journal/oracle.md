# The oracle: a leased leader or a leaderless register

Every snapshot and every writing commit waits for a tick that is above all ticks returned before. So the oracle's cost is paid by most transactions, and while it fails over the whole cluster waits. The two pull in opposite directions.

## The designs

**Leased leader** (`internal/meta/oracle`). One meta node answers from its monotonic clock. It holds a 700 ms lease from a majority, and stays below a ceiling that it keeps five seconds ahead in etcd. A tick is one message each way.

**Leaderless register** (`journal/oracle/leaderless.go`). The client asks all three nodes. The median of three readings is a valid tick: two clocks have reached it, and it is no lower than two of them. With one node down the client takes the higher of two and writes it back, which is a second round trip. Nothing fails over, and safety needs no assumption about clock speeds. The prototype stores nothing, which flatters it.

## Measured

`go run ./journal/oracle` runs each on three server processes, alternately, three times. Twelve clients each ask about once a millisecond, so nothing is batched. Every tick is checked. It ran on loopback on a shared 32-core machine at a load average of 17, so trust the ratios more than the values. Client CPU includes the benchmark's own sleeping and waking.

| | leased | leaderless |
| --- | --- | --- |
| median wait, µs | 311, 303, 264 | 454, 435, 457 |
| p99 wait, µs | 773, 1501, 562 | 1494, 1454, 1787 |
| server CPU a tick, µs | 66, 64, 62 | 204, 200, 228 |
| client CPU a tick, µs | 132, 122, 119 | 382, 379, 407 |
| median wait with one node down, µs | 286, 275, 267 | 828, 639, 656 |
| longest wait when a node is killed, ms | 705, 721, 708 | 8, 36, 28 |

The cost is wake-ups and system calls, so it follows the number of messages: three times as many, three times the CPU.

## The choice

The leased leader. The register would add about half to every tick's wait and triple its CPU, all the time, to save a pause of 0.7 s when one particular node crashes. That pause is no longer than a shard's own failover, though it stops all shards, and no transaction fails in it. A planned stop gives the lease back, and does not wait it out.

If a 0.7 s stall of the whole cluster matters more than CPU, the register is the better design. It would need its own stored ceiling on each node, with the same care for old disks that etcd needed ([meta-restarts.md](meta-restarts.md)).

## Smaller decisions, by reasoning only

- **Leases are not etcd's.** etcd's own last whole seconds. Renewing by a write, or confirming by a linearizable read, goes through Raft's loop, which stalls with the disk. A checkpoint on a shared disk would then stop the oracle. Leases between the meta nodes touch no disk, and etcd may stall for four seconds unnoticed. The price is that ticks jump by up to five seconds at a failover.
- **A majority must find the post vacant.** A node that was starved sees an expired lease as soon as it wakes, and would otherwise depose a healthy holder. With 64 shards of three starting on 32 cores, at a load average of 43, the oracle did not move.
- **Other nodes keep an ask and do not refuse it.** A client that has waited 100 to 200 ms asks all nodes once. Whichever wins the post answers at that moment, so the pause has no polling in it.
- **One ask in flight for each client.** Callers that arrive meanwhile share the next. Asks are not paced by a timer. At a few thousand ticks a second for each gateway that batches little, and pacing is the next thing to try if the oracle shows in a profile.

## What is assumed

Leases need monotonic clocks that differ in speed by less than 10%, and that go on while a machine is suspended (`CLOCK_BOOTTIME`). A hypervisor that stops the guest's clock during a pause breaks this. So each tick now also waits until another node has confirmed the epoch, which makes it two round trips ([stopped-clock-reads-stale](bugs/stopped-clock-reads-stale.md)). The figures above are from before that, and the leaderless register, which needs no such round, has not been measured again.

## Checks

`TestTicksNeverGoBack` drives the lease code through 2,000 seeded schedules with drifting clocks, restarts, and lost, late and repeated messages. Seven planted bugs each fail it. At first it missed one, a holder that ignores its ceiling, because no schedule stalled long enough to reach the ceiling; long pauses were added. `test/meta` freezes a real oracle and wakes it with asks waiting. Without the lease check, it fails.
