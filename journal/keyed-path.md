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

The one backend that draws for other shards took 58% of shard 0's PostgreSQL, and planned a query for each draw. The inserting backend planned another. Both are now kept, and the nodes' two sockets no longer wake Go's monitor thread. Together that is 7 to 9% of the CPU. The rest is spread thinly over the six more messages that a draw takes, and PL/pgSQL, which is half of the inserting backend's time. Only a draw that the gateway makes for all its sessions at once, before it sends the statement, would remove those. It was not built.

**COPY with a serial column** took 345 and 486 ms for 200,000 rows, against 123 and 133. `sluice.next_value` alone costs 4.9 to 5.7 µs a row, where an empty PL/pgSQL function costs 0.6. Without its `SET search_path` it costs 4.0, which is not worth qualifying each operator. The rest is keeping its state as text in a setting.

**A `VALUES` of 20 rows** on 20 keys is about 1.5 times as slow, in 6.5, 4.9 and 6.5 ms against 4.4, 3.4 and 4.2. It draws on shard 0 first, in a step of its own.

## What is left

More than half of the time is the kernel and the scheduler, for one message to each side. Only fewer messages on links would change that, and gathering them on a beat lengthens the tail.
