# How does a standby's node learn of a flush without a second trip?

## The problem

A flush counts only once the standby's node knows of it ([why](bugs/last-moment-of-wal.md)). The primary used to send each acknowledged position back to that node, and wait for its echo. So a durable write took two round trips between machines, and a checkout, which waits for two durable writes, took four.

## Options

| | Verdict |
| --- | --- |
| Tell the node what is being sent, beside the WAL | A sound standby that dies with WAL on its way would look like an old disk. |
| Tell both standbys' nodes | It keeps the echo, and waits for the farther one. |
| **The receiver streams through its own node** | Chosen. The node raises its [floor](floor.md) and forwards the report, so the rule holds by the order of two local steps. |
| The node writes and syncs the WAL itself, and feeds the receiver in batches | Not built; see below. |

## The design

The receiver connects to a socket beside PostgreSQL's own. The node logs in to the primary for it, since the login is bound to its TLS connection, and then copies bytes.

- **It notes exactly what it forwards.** The first design bounded the note by the WAL that the connection had carried. But a receiver that connects again first reports what it had before, and the primary counts that up to what it has *begun* to send. The simulation has that schedule.
- **It ends before a fence**: the gate closes, then the listener, and only then is PostgreSQL told.
- Rewinds and the members of a split connect directly, under names whose reports the primary never counts.
- A receiver reports each write, and then its flush. The node drops the first, which used to wake the primary for nothing.

## Figures

Counts over 10 s of the main job at 1,200 statements/s, on 2 shards of 3 and four shared cores, in two runs each. Each run had about 2,350 flushes on standbys. Both builds still ran a confirming round for each request, which is most of each count.

| | Echo | Relay |
| --- | --- | --- |
| Trips between machines for a durable write | 2 | 1 |
| Primaries' nodes: times scheduled | 44,800, 43,800 | 41,900, 40,000 |
| Primaries' nodes: system calls | 314,000, 317,000 | 308,000, 281,000 |
| Standbys' nodes: times scheduled | 20,300, 21,100 | 24,600, 23,600 |
| Standbys' nodes: system calls | 139,000, 142,000 | 170,000, 145,000 |

So about 1.4 wake-ups for each flush have moved from the primary to the standby. We had hoped to make the standby's node cheaper, and the relay alone makes it dearer. With the rounds gone too, the standbys' nodes were scheduled 13,600 times and made 62,000 calls.

On 8 shards of 3 and ten cores, at 9,000 statements/s for 25 s, in turns:

| | Echo | Relay |
| --- | --- | --- |
| Server µs a statement | 814, 827, 768 | 852, 826, 753 |
| Multi-shard median, ms | 17.7, 17.2, 11.7 | 20.5, 16.6, 10.9 |
| Multi-shard p99, ms | 103, 223, 70 | 219, 102, 77 |

Only the last pair had the host to itself. In the relay's second run over 0.1% of the transactions were refused or abandoned, and that output does not say which. On one machine there is no gain outside the noise, since the same four processes wake in a row. The gain is one network trip for each durable write, which we have not timed.

## What it changed besides

- A standby whose node is paused takes no WAL. Two tests had used that to let replay run unwatched, and now hold replay until the WAL has arrived.
- We deleted the rule that cuts off a standby with a silent node, since such a standby could no longer fill its own disk. But its open connection made the *primary* keep WAL without end, as a test showed. The rule is back, and asks the election whether it hears the node.
- We took the connection over from `pgconn` without `SyncConn`. When a write of the login takes over 15 ms, as on busy cores, that library starts to read in the background, and would swallow the answer to the receiver's first question. One run of `TestFailoverAndRewind` hung at that question. The cause is from reading the library, and no test forces it.

## What is left

*Both ideas below have since been [priced, and the first built](commit-path.md). Neither is in the product.*

A node wakes three times for a flush: for the WAL, and for both reports. PostgreSQL has no setting that leaves out only the first report, and a Unix socket's poll ignores `SO_RCVLOWAT`.

**The node could write the segment itself**, sync it and acknowledge, in one wake-up. It would pass the same bytes to the receiver five times a second, and at once at each new segment, so that PostgreSQL still makes the files. That takes two of the four wake-ups out of the row. Receivers used about 240 µs for each flush in the runs above, much of it in the sync, which would stay. With 0.2 flushes a statement we guess at 3% of the servers' time. It needs a blocking sync in the node, and another way for a dozen tests and faults to stop replication, since they freeze receivers.

**The primary could send WAL while it syncs**, which would make two flushes in a row of a checkout's four. But a standby could then be ahead of its primary's disk, and that is how a former primary now learns that it has lost WAL.
