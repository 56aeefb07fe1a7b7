# Memory: one budget, then disk

Figures are single runs on a busy machine, as in [contention.md](contention.md).

## The problem

Each session may hold 256 KiB of a result behind the retry boundary, so 20,000 of them could need 5 GB. Flushing early is not allowed, and a reader that stops must not keep a backend. The unbounded design was not built; that figure is arithmetic.

## The design

- Results and kept input live in pooled chunks under one 64 MiB budget, and then in one spill file. A queue's first chunk is 1 KiB, and large chunks leave a quarter of the budget to those, so point reads stay off the disk.
- A stream's window starts at 32 KiB and doubles, from the same budget, only while its rows are being read.
- `TCP_NOTSENT_LOWAT` keeps the kernel from holding megabytes for each stalled socket.
- When a write blocks, another goroutine stands in for the session and moves its results off the shards. A write deadline would have been simpler, but one that expires breaks a TLS connection for good.

## What the budget missed

`sluice bench stall`, all sessions on one gateway, every result checked after the stall:

| stalled sessions | result | peak resident | |
| --- | --- | --- | --- |
| 12,000, TLS | 600 KB | 1,090 MiB | The budget held, at 48 MiB. The largest item was the piece of its result that each session had been handed. |
| 5,000 | 1 MB | 434 MiB | The same: up to 64 KiB each. |
| 10,000 | 600 KB | 570 MiB | With pieces of 8 KiB (kept). 3.9 GB was on disk, and `early_flushes` stayed 0. |

That is still over the aim of 512 MiB for 10,000 stalled sessions a gateway. Of the 570 MiB, 232 were live heap, 119 were stacks (two goroutines a stalled session), and the rest was the collector's slack. TLS adds about 10 KiB a session. A soft memory limit, and ending the stand-in goroutine once it has nothing to fetch, are the next things to try.

Eight sessions reading single rows were served throughout, but slowly while the shards produced the 6 GB: 290 reads a second, with 5% refused. With 5,000 stalled they had 4,200 a second and 0.2% refused.

## Long readers

A snapshot held open for 25 s took a hot row from 585 updates a second to about 250, as dead versions piled up. Other load on the machine rose during that run, so the true cost may be less. Nothing has been done about it, and five minutes were not tried.

Four exports at full speed raised the main job's single-shard p99 from 64 ms to 160 and 193 ms, and its multi-shard p99 from 152 ms to 532 and 590 ms, at a load average near 150. That misses the aim of at most half. Exports have their own links and a capped share of backends, but nothing limits their share of the CPU. Pacing their credits while short transactions queue is the obvious remedy, and is not built.
