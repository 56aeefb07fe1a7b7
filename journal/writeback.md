# Pages that leave the buffers

## The problem

The main job had never been run with data far beyond the buffers. On 8 shards of 3 with 32 MB of buffers each, a twentieth of their data, it missed its p99 at 8,800 statements a second, and even at 6,000. I expected the [page guard](guard-turns.md), but without that the p99 was no better.

All runs in this table had ten cores for the servers, on an idle AMD EPYC with one disk for all 24 members, and four exports.

| Single runs | Offered | p99 on one shard; on several, ms | Server µs a statement |
| --- | --- | --- | --- |
| 120 s, with a gateway and a primary killed | 8,800 | 36; 115 | 820 |
| 30 s | 6,000 | 28; 147 | 1,096 |
| 30 s | 8,800 | 34; 68 | 851 |
| 30 s, no guard | 8,800 | 116; 324 | 743 |

The first run's lateness was in 11 stalls. Apart from the kills, the large ones came at 15, 49, 84 and 118 s, and waited for durability. I took that period for Linux's, whose dirty pages expire after 30 s by default. But a later machine of the same kind had that set to ten minutes. So these stalls' trigger is not known, and checkpoints are only the likeliest.

Inside the buffers, a page reaches the kernel through the checkpointer, which has it written at once. Beyond them, backends and replay evict it, and it stays dirty in the kernel's cache. The checkpointer then has little to spread, and its sync writes everything. `cachestat` showed 230 to 370 MB of dirty pages on each member, on a machine where they expire after ten minutes. A checkpoint's sync took 0.9 and 1.5 s there.

[Writing what files have grown by](background-work.md#the-kernels-writeback-after-a-load) had missed these. It had missed much of a load too, since PostgreSQL extends a file with zeros, and writes the rows later.

## Options

| Option | Verdict |
| --- | --- |
| `backend_flush_after` | Not tried. A statement or replay would submit the writes itself, a hot page would go to the disk at each eviction, and it leaves out extension. |
| Linux's `dirty_background_bytes` | It takes a privilege, and applies to the whole machine. |
| Count dirty pages with `cachestat`, and keep to a budget | It needs Linux 6.5, and takes time for each cached page. |
| Write ahead of a checkpoint's sync only | Its end cannot be foreseen, and expiry would remain. |
| **Go round the large files, and begin the writing of each 2 MB** | Chosen. It replaces the record of each file's growth. |

The call does not say how much it wrote, but its time does: a clean slice takes about a microsecond. So a lap rests ten times as long as it has worked. It stops resting once the next is due by the WAL, or a bulk write would outrun it.

A lap comes every 2 s, and not at all on a member that writes nothing. Listing the files costs more than a lap, so that is done every 20 s. Files under 2 MB are left to the kernel, which is a gap where thousands of small tables are all written beyond the buffers.

## What it gains

With 2 shards of 3 at the same load for each, and a lap every 5 s, a member had under 10 MB of dirty pages at nearly every look, where it had 230 to 370. The disk got about 5,400 writes and 33 MB a second, for 4,900 and 30. That machine was too crowded for latencies.

**The main job still does not hold with these buffers.** The first run above was repeated once, with a p99 of 58 and 147 ms and 867 µs a statement. That run is no fair comparison: two loads of 20 GB ran in memory on other cores, and the processors waited 6.9 s for their host in 450 s, where they had waited 0.5. None of its ten listed stalls waited mainly for durability, where four of ten had. Nine waited mainly for the link. Repeat it on an idle machine before anything else.

The next limit is the guard's processor time. In single closed loops the cluster made 14,300 statements a second with it and 21,600 without, and a statement took the shards 555 µs for 352.
