# On separate machines

## What was run

Five virtual machines of 8 cores: four with 12 shards of 3, three gateways and the meta nodes, and one with the client. PostgreSQL 15, 20 million rows, 3,000 sessions, one export, TLS between nodes. Their traffic went through tunnels in user space, which ran on the same cores. Machines differed in speed by up to a factor of two. Each line is one run of 10 to 15 s, on builds near 40a1f78.

| Offered | Goodput | Browse, p50 | Single-shard p99 | Multi-shard p99 | Busy cores, ours and PostgreSQL's | Tunnels |
| --- | --- | --- | --- | --- | --- | --- |
| 12,000/s | 12,005/s | 5.9 ms | 62 ms | 162 ms | 13.1 | 4.9 |
| 21,000/s | 20,755/s | 19 ms | over 1% refused | over 1% refused | 16.5 | 4.3 |

Every answer and invariant checked out.

## What bounds it

**Latency: the network.** A bare TCP round trip took 2.4 to 5 ms when idle, and 4 to 10 ms under load. A statement needs two, client to gateway and gateway to shard. An interactive checkout over 8 shards has 19 statements, so it cannot finish within 50 ms there, on any system. With one round trip for each statement it would still miss.

**CPU: replication.** WAL senders, receivers and replay took a quarter to a third of our share, since each flush wakes six more processes. Merging flushes with `commit_delay` gave back 3 to 6% of the whole; see [commit](commit.md).

The cost for each statement fell from 1,090 to 795 µs between the two rates, as wake-ups were shared.

## 64 shards

From that we guessed that 150,000 statements/s would keep about 120 cores busy. The run on 64 shards and 17 machines, in [benchmarks](../docs/benchmarks.md#at-scale), cost about 1,200 µs a statement, which would make it 180. Each shard had 750 statements/s in place of 1,750, so fewer wake-ups and flushes were shared.

Admission began to refuse at about 48,000 statements/s, with the shards' machines 61 to 79% busy. We did not find out whether it was right to. The smaller cluster had shown long queues for the CPU at 70% busy, and the tunnels' CPU stayed flat as the rate rose, so both the virtual machines and the network are suspects.

Not run: 150,000 statements/s, a 10-minute run, and 280 shards on 1,000 machines. Requests for 200, 144 and 64 cores were turned down, and 17 machines were the most that could be had. So how the oracle, etcd, links, DDL and lookups scale beyond 64 shards is not known. At 40,000 statements/s the oracle took 0.23 of a core.

## Power loss

The same machines ran 6 shards of 3 under `sluice verify --dsn` for 330 s, through 27 faults: power cut on one machine (8), on all four at once (3), one-way partitions (8), a full partition (1), pauses (4), and clocks moved by three days (3). A power cut dropped every write that had not been synced. All checks held over 250,204 transactions with 71,292 acknowledged commits.
