# Can the shared buffers have huge pages that nobody has reserved?

**They can, and it saves about 1.5% of the main job's processor time. That is too little for its machinery, so it is [a patch](variants/huge-pages.patch) and not in the product.** Reserved huge pages give the same, and work as they always have.

## The problem

Backends are the largest part of a statement's cost, and their profile is flat. This is of 2 shards at 3,000 statements a second, on three crowded cores, with stacks from `perf record --call-graph dwarf`.

| Share of the backends' time | % |
| --- | --- |
| Running plans; starting them | 27; 15 |
| Sockets, and waiting for them | 14 |
| Flushing the WAL | 8 |
| `PREPARE` and `COMMIT PREPARED`, with their part of that | 6 |
| Planning; parsing | 2.6; 1.4 |
| SHA-256 of the token, for the outcome row | about 2 |
| `SET LOCAL` and `SET TRANSACTION SNAPSHOT` | 1.5 |

Nothing that Sluice adds reaches 1% of the whole by itself. What grows with the number of backends is that each maps the shared memory through page tables and faults of its own. Reserved huge pages had [saved them 15%](full-size.md#the-second-series) in one pair of runs, and we knew of [no way](cheaper-statements.md#what-was-not-kept) to get transparent ones.

## Which memory matters

Four plain servers ran at once on two crowded Intel cores, and changed places. Each had 20 `pgbench` clients and 1,000 keyed reads and updates a second. A preloaded library moved the memory. The figures are µs a statement, in four rounds of 9 s.

| On huge pages | First series | Second series |
| --- | --- | --- |
| Nothing | 210, 208, 184, 191 and 203, 211, 183, 193 | 219, 224, 199, 199 |
| The shared memory | 172, 181, 169, 172 | 190, 198, 178, 181 |
| That, and the program's code | 181, 180, 164, 171 | |
| That, and the heap | | 189, 183, 171, 166 |

So the shared memory was worth 12%, the code nothing, and the heap about 5% for 2 MB in each backend.

## The design

Linux maps a huge page only at an aligned address, and PostgreSQL asks for none.

| Way to align it | Verdict |
| --- | --- |
| Choose the size so that it ends at the lowest library | Small libraries fill a hole of random size, so the address varies. |
| The page guard answers `shmget` with a larger segment | Such segments outlive a killed server. |
| Trace each of the postmaster's calls until its `mmap` | Over a thousand stops, each of which waits for a processor. |
| **A seccomp filter stops only its request for reserved pages** | Built. If that fails, the next call gets an aligned address and a file in memory, and the node lets go. |

The node maps that file too, and so needs no privilege for `MADV_COLLAPSE`. It collapses only what is in use, and keeps ahead of buffers that are filling, since an empty stretch needs no copy.

## What it gains

The clusters of [these turns](patience.md#method), one with it and one without, side by side and swapping sides. These are the first 54 s of six pairs, while pages were still being collapsed.

| µs a statement | Without | With |
| --- | --- | --- |
| Backends | 187, 183, 182, 182, 180, 178 | 180, 177, 175, 173, 173, 173 |
| All | 522, 518, 514, 511, 508, 508 | 517, 512, 512, 508, 505, 501 |
| Multi-shard p99, ms | 100, 94, 80, 90, 66, 65 | 96, 105, 73, 75, 76, 61 |

That is 4% of the backends on these quiet AMD cores. At scale 0.125, one pair with a preloaded library had 6% of them, and 60% fewer page faults. The cost of a kill did not change. I had expected the crowded machine's 12%.

The patch passes the tests of `shard/postgres`, with its own. It was not run without root, with reserved pages, or through `test/failover`.
