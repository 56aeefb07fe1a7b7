# The keyed path: where a gateway's time goes

A skeleton of the gateway, with one event loop and no planning, roles or TLS, serves the main job for a third of the gateway's CPU. We expected to find the rest in hand-offs, copies, allocations and empty reads. It is mostly not there.

## The profile

The main job on 8 shards at 16,000 statements/s, 2,500 sessions, no TLS, on an otherwise idle machine (462976b, three runs). A statement cost the gateways 91 to 94 µs. Shares are of the gateway's samples.

| | Share |
| --- | --- |
| `sendto`, half to clients and half on links, with the receiver's side of loopback TCP | 39 to 41% |
| `recvfrom` | 6% |
| Go's scheduler, with `epoll_pwait` | 8% |
| Running the queued statements: `execute`, `txn` and encoding the request | 15% |
| Bind | 3 to 4% |
| Allocating | 3% |

On a busy machine, with TLS, the packages' own time was: `session` 12%, `execute` 3.5%, `boundary` 2.4%, `sqltext` 1%, reading messages 1%, and TLS 6%. No function of these reaches 2%. The larger ones do next to nothing, such as a map look-up of a statement's name at 1.2%. They are the first to touch memory of a session that has been idle for 100 ms, so the cost is cache and TLB misses.

A pipeline already reached `txn` whole: BEGIN is answered by the session, and COMMIT runs the queue with its commit.

## What was tried

Two gateways of one cluster ran the two builds at the same time, and swapped sides each round. The machine was busy, with a load of 30 to 90 on 32 cores. Figures are the ratio of CPU time a statement.

| Change | Rounds | |
| --- | --- | --- |
| Borrowed stacks, no empty read, pooled read buffers, and the stall timer below ([patch](variants/borrowed-stacks.patch)) | 1.00, 1.02, 1.01, 0.99 at 6,000/s; 1.04, 1.05 in a closed loop | lost |
| The heap moved to huge pages from outside, as a trial | 0.95, 0.95, 0.94, 0.92 | |
| Package `hugepages`, in the first 10 s after a start | 0.94, 0.99, 0.97, 0.98 | kept |
| The stall timer is armed only when a write blocks | 0.6 to 0.8% of the profile before, 0.1% after | kept |
| Shared names, parameters inside the portal, paths compared by address | Bind fell from 2.9 and 2.4% of the profile to 2.4 and 2.0% | not worth its code |

On the idle machine the two kept changes together gave 94, 91 and 93 µs against 96, 89 and 96, which is within the noise. Huge pages seem to pay most where other processes crowd the TLB.

**Borrowed stacks** was the design that we believed in. Go forgets a socket's readiness between two reads, so each wait starts with a read that finds nothing. Staying inside one `RawConn.Read` avoids that, but then COPY cannot wait for input. So a session's goroutine only waited, and ran each batch on a pooled coroutine, whose stack and read buffer another session had just warmed. It passed the sessions' tests. But the empty read follows a send on the same socket, so it is warm: `recvfrom` took 2.9% of the profile without it, and 2.7% with it. The coroutine's own switches missed the cache too, for 3 to 4%, and TLS allocated once more to learn that the socket was drained.

**Huge pages** are asked for with `MADV_COLLAPSE` from a goroutine of their own, and only where seven eighths of a region are resident. `MADV_HUGEPAGE` would let the kernel fill regions that the collector has given back, and stall a page fault while it compacts memory.

## Other interfaces, against 388c4e5

Four shards of one member and one gateway on 8 cores of an idle machine, with TLS. `pgbench` had 32 clients, for 3 s. Three alternating runs of 388c4e5 and adb5abf.

| | 388c4e5 | adb5abf |
| --- | --- | --- |
| Point reads a second: prepared | 51,000, 44,100, 41,900 | 47,900, 48,300, 49,300 |
| parsed each time | 49,300, 44,400, 45,600 | 42,900, 46,200, 44,300 |
| as literal text | 48,900, 48,100, 44,600 | 39,500, 40,300, 41,700 |
| prepared, one client | 2,660, 2,590, 2,410 | 2,800, 3,030, 3,130 |
| Pipelines a second: three writes and a commit | 3,740, 3,340, 3,480 | 3,400, 3,990, 4,000 |
| eight reads | 8,010, 7,160, 7,760 | 6,790, 6,640, 7,450 |
| 2 million rows, in ms: COPY in | 1,366, 1,167, 1,084 | 1,243, 1,143, 1,172 |
| COPY out | 423, 457, 413 | 373, 426, 392 |
| a cursor, 1,000 at a time | 1,107, 1,131, 1,008 | 1,100, 1,209, 1,188 |

Literal reads cost the gateway the same in both, 64 to 71 µs, so that loss seems to lie on the shards.

## Following those losses up

These runs were on hosts that other work crowded, so rates varied up to fourfold and only CPU time says anything.

**Literal reads.** We suspected the fresh plans that a slow run buys ([profiles](profiles.md)). That was not confirmed: on a later build PostgreSQL spent 17 to 24 µs on a literal read and 18 to 23 on a prepared one, where planning would have shown. A look-up by a unique key is now exempt all the same, since it has one plan for all values, and so saves the reading of the backend's clock. Then, in three alternating runs, PostgreSQL's µs a read were 44, 37 and 39, against 38, 38 and 40 for 388c4e5. The first loss stays unexplained, and rates are still to be compared on an idle machine.

**Eight reads, and cursors.** Those runs showed no loss. A pipeline cost all processes 1,285, 946 and 902 µs, against 1,434, 1,056 and 1,220. A cursor over 500,000 rows took 205 to 408 ms, against 279 to 620.

**An insert with a serial column** is a real loss ([sequences](sequences.md)). Three clusters of four single shards ran side by side, with 16 clients, for three rounds of 3 s.

| | Rows a second | µs a row: gateway, nodes, PostgreSQL (first round) |
| --- | --- | --- |
| 388c4e5 | 3,533, 2,823, 1,549 | 111, 176, 280 |
| values in order | 1,363, 1,233, 664 | 206, 581, 896 |
| with the three changes below | 1,440, 1,286, 709 | 197, 549, 801 |

The one backend that draws for other shards took 58% of shard 0's PostgreSQL, and planned a query for each draw. The inserting backend planned another. Both are now kept, and the nodes' two sockets no longer wake Go's monitor thread. Together that is 7 to 9% of the CPU. The rest is spread thinly over the six more messages that a draw takes, and PL/pgSQL, which is half of the inserting backend's time. [Sequences](sequences.md#a-second-pass) has what was done about this and the next two.

**COPY with a serial column** took 345 and 486 ms for 200,000 rows, against 123 and 133. `sluice.next_value` alone costs 4.9 to 5.7 µs a row, where an empty PL/pgSQL function costs 0.6. Without its `SET search_path` it costs 4.0, which is not worth qualifying each operator. The rest is keeping its state as text in a setting.

**A `VALUES` of 20 rows** on 20 keys is about 1.5 times as slow, in 6.5, 4.9 and 6.5 ms against 4.4, 3.4 and 4.2. It draws on shard 0 first, in a step of its own.

## A second pass: counting

The main job with 2,500 sessions on an 8-core virtual machine, where a statement cost the gateways 105 to 135 µs. That machine is slow, and has no counters for cache misses.

| For one statement | Before | After | Least possible |
| --- | --- | --- | --- |
| `sendto` | 1.9 | the same | 1.3 to clients, since BEGIN and COMMIT are trips too |
| `recvfrom` | 3.2 | the same | 1.9 |
| `epoll_pwait`, `futex` | 0.35, 0.2 | | |
| Allocations, and their bytes | 10.6, 2,300 | 7 to 9, 850 to 1,050 | 0 |
| Threads | 6 | 1 | 1 |

With one thread, system calls take 51% of the time: 24 for writes to clients, 14 for writes to links, 7 for `epoll_pwait` and 5 for reads. A quarter of that is the interrupt that wakes the receiver's processor. So a gateway that did nothing else would cost half of ours, which is about the skeleton's share. No function in the other half reaches 1.5%.

| Change | Its own gain | |
| --- | --- | --- |
| [Seats, and one thread](seats.md) | 10 to 30% of the gateway's time, of which the shards pay part back | kept |
| Runs and portals are used again | Allocating fell from 4.8 to 2.8% of the profile, and collecting from 4.2 to about 2% | kept |
| `GOGC=800`, under the limit that was there | A fifth as many cycles or fewer. At 400, side by side, 2 and 5% of the time, and no change in the tail that a noisy machine could show | kept |
| Sessions yield before they write, so that a turn does all its work and then all its writes ([patch](variants/gateway-turns.patch)) | 4 and 8% worse | lost |
| That, with turns at least 0.4 or 1 ms apart | 1 to 11% worse | lost |
| Go's profile-guided optimization, from this very profile | 0.98, 1.08, 1.02 and 1.04 times the time, side by side, and minutes more to build | lost |

The two kinds of turn ran beside an unchanged gateway on a cluster that was just over its capacity, and served fewer statements, which counts against them a little. They stand in for an event loop. I had expected that code run back to back would be much warmer, and it was not. Nor is the cost in idle sessions' memory, as the first pass had it: with 100 sessions in place of 1,500 a statement took 105 µs against 110. So the loop was not built. At best it would remove the empty reads and the hand-offs, about 7% of a gateway and under 2% of the cluster.

**A collection** of 22 MB took 40 to 80 ms of processor time, spread over 85 to 150 ms. A gateway has one thread, so every transaction of that moment felt it, and a cycle came every two or three seconds.

**Less garbage broke something.** A gateway gave its memory back after three seconds of allocating under 4 MB a second. Now 3,500 statements a second did that, and the trace showed forced collections under load. It must now be nearly idle as well.

**Huge pages** took 1.9% of a young gateway's time, all in one go every three seconds, on the processor that its one thread needs. They are now asked for one at a time, with rests. They have since been [taken out](gateway-stalls.md#huge-pages-are-gone).

## Interfaces, again

Four shards of three and one gateway on 6 cores of that machine, against 388c4e5 in turn, with `pgbench` and `psql`. The figures are operations a second, in two or three runs of 2 s or less.

| | 388c4e5 | Now |
| --- | --- | --- |
| Point reads, 32 clients: prepared | 27,700, 29,500, 34,400 | 30,100, 37,600, 27,000 |
| parsed each time | 29,800, 25,200, 36,900 | 31,000, 27,900, 33,200 |
| as literal text | 27,100, 29,100, 31,000 | 28,500, 33,300, 27,700 |
| One client: a point read | 3,080, 2,940, 2,510 | 2,630, 2,520, 2,340 |
| a transaction that reads, updates and inserts | 218, 217, 251 | 214, 255, 209 |
| Pipelines of 100: reads | 267, 292 | 206, 256 |
| inserts | 73, 86 | 92, 76 |
| updates | 68, 55 | 57, 56 |
| 100 inserts in one text | 139, 106 | 128, 109 |
| `VALUES` of 1,000 rows; `IN` of 1,000 keys | 85, 65; 173, 172 | 55, 92; 192, 166 |
| COPY in: 10 rows; thousands of rows in a long one | 61, 73; 1,380, 2,000, 1,560 | 65, 81; 1,560, 1,700, 1,220 |
| Thousands of rows out: COPY | 5,340, 5,610, 6,290 | 5,240, 5,010, 5,390 |
| `SELECT` | 2,770, 3,120, 2,650 | 2,740, 2,820, 2,540 |
| a cursor, 1,000 at a time | 840, 1,170 | 1,000, 1,000 |
| Rows from a cursor, one at a time | 5,340, 6,650 | 5,440, 4,370 |
| Logins | 158, 142, 151 | 176, 137, 143 |
| A statement with a constant of 300 KB | 96, 94, 97 | 85, 80, 83 |

One client's point read is about 13% slower, and three quarters of its extra processor time lie outside the gateway. A third of the gateway's time for the long constant went into finding its end byte by byte, which was mended after these runs. The worst gap by far was a pipeline of inserts with a serial column, at a twentieth of its old speed. That is in [sequences](sequences.md), with the other figures for serials.

## A third pass, in the open loop

The aim was the skeleton's 30 to 45 µs. It was missed by far, and no change here moved the figure by more than the noise. On an idle machine the main job costs the gateways 143, 117 and 106 µs a statement at 7,000, 10,000 and 13,000 statements a second, with 0.95, 0.7 and 0.4 wake-ups. That was at commit 487b6994. At e4b77ae3, with the [beat](beat.md), it was 124 to 127 µs at 13,000, while the whole cluster's fell from 630 to 580. The skeleton's figure is from a closed loop at about 40,000, where it hardly ever sleeps. It has not been run at these rates.

One gateway at 3,500 statements a second, alone on a core of a crowded machine, took 125 µs:

| | For a statement | Share of the time |
| --- | --- | --- |
| `sendto` | 2.5 calls, of which 1.35 must go to clients | 32%, with 14 for waking the receiver's processor |
| `epoll_pwait`, and sleeping | 1.9 calls, 0.74 sleeps | 11% |
| `recvfrom` | 4.5 calls, about half of them empty | 4% |
| Other work of the kernel | | 8%, half of it for [huge pages](gateway-stalls.md#huge-pages-are-gone) |
| Allocating | 8.7 objects, 950 bytes | 2% |
| The [trace](trace.md) | | 1% |
| All our other code, and Go's scheduler | | 42% |

So at this rate the kernel alone takes more than the aim. What was tried or weighed:

- **Keeping the core awake** with a spinner in the idle class, in case halts emptied its caches: 115 and 111 µs against 107 and 138. The noise was larger than any gain.
- **60 sessions in place of 1,250:** 92 and 119 µs against those 107 and 138, but with the spinner 113 and 124. So idle sessions' cold memory costs a seventh at most.
- **`io_uring`** would save the entries into the kernel and `epoll`'s bookkeeping, about 4% by the profile, and none of TCP's work or the wake-ups. It was not built.
- **Unix sockets for links within a machine** would save perhaps 5 µs for each message, in every kind of node. They would help only there, and would slip past the delays and partitions that tests put on loopback. They were not built.

## What is left

More than half of the time is the kernel and the scheduler, for one message to each side. Only fewer messages on links would change that, and gathering them on a beat lengthens the tail.
