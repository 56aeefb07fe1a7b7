# Moving rows: exports, COPY and logins

An export ran at 4.5 million rows a second, or 2.6 million in order, against a goal of 10, with cores idle. COPY from four sessions was slower than on Citus, and was retried for no visible reason.

The figures here are from 8 shards of one member on 24 shared cores, at a load average of 45 to 120. Runs took 2 or 3 s, the builds alternated, and rows have about 100 bytes. CPU time is steadier than the rates.

## What bounds an export

We suspected the link's 32 KiB window, wrongly: it doubles to 1 MiB while the rows are being read. The cores were idle because two things are serial, the session's goroutine and the client.

In the gateway's profile that goroutine had 73% of the time. TLS took 52 points of it, 34 of them in system calls, one for each 16 KiB record. Looking for the end of the statement took 13, probably in cache misses, since another core had copied the rows.

Now records are gathered into one write, and each link's goroutine looks through its rows as they arrive. There are 32 buffers for gathering in a process, so that stalled readers cannot pin one each.

| With TLS | Million rows a second | Gateway ns a row |
| --- | --- | --- |
| plain, before | 3.9, 5.6, 5.3 | 218, 226, 235 |
| plain, after | 3.5, 7.1, 7.0 | 183, 187, 206 |
| ordered, before | 1.9, 3.2, 3.1 | 370, 353, 374 |
| ordered, after | 2.3, 3.6, 3.9 | 271, 290, 309 |

A plain export over TLS is now bound by the benchmark's client, whose one thread needs 120 to 145 ns a row.

Our Citus has no TLS, while the benchmark takes it if offered. With `sslmode=disable` on both:

| Million rows a second | Sluice | Citus |
| --- | --- | --- |
| plain export | 9.0, 8.5, 9.0 | 0.88, 0.92, 0.87 |
| ordered export | 4.7, 4.9, 4.5 | 0.70, 0.78, 0.69 |
| COPY in, four sessions | 2.3, 3.2, 3.6 | 2.6, 2.5, 2.5 |

The goal is still missed. The servers spend about 750 ns on a plain row and 1,000 on an ordered one, three quarters or more of it on the shards. So 8 cores that also run the client cannot pass about 9 and 7 million.

### Tried and left out: writing behind the merge

For an ordered export the session's goroutine is the limit, and half of its time is the write. [The patch](variants/export-write-behind.patch) hands 256 KiB at a time to a second goroutine.

| Million rows a second | Without | With |
| --- | --- | --- |
| ordered, TLS | 4.6, 3.0, 3.7 | 5.8, 3.6, 3.5 |
| plain, TLS | 8.5, 7.2, 4.9 | 8.4, 6.5, 6.6 |
| ordered and plain, no TLS | 5.8 and 11.8 | 5.2 and 9.6 |

It cost the gateway 9 to 27% more CPU for ordered rows, and puts a second goroutine into the retry boundary, for a gain within the noise.

We timed it again on 3 cores set aside for it, with 4 shards and no TLS, and it lost in four pairs of six:

| | Without | With |
| --- | --- | --- |
| plain, million rows a second | 4.0, 4.3, 4.4 | 3.6, 3.7, 4.5 |
| ordered | 3.3, 2.3, 3.2 | 2.7, 2.7, 2.8 |
| ordered, gateway ns a row | 160, 176, 139 | 218, 218, 222 |

So it stays out. Those cores also ran the shards and the client; it has not been timed with cores to spare.

## The retries of COPY

All 26 retries of one run were counted as deadlocks. Sessions that load one table wait for each other's lock to extend it, A for B on one shard and B for A on another, and the search took that for a cycle. The holder of such a lock waits for no transaction, so these waits are now left out. Later runs had no retry, but neither had one short run of the old build.

## Logins

A login asks shard 0 whether the catalog is current, because the password may just have changed. We kept that: trusting a cached password would let a revoked one in. The question now travels while the client answers the first SCRAM message, which needs no salt yet.

On loopback the gain is within the noise: 5.18, 5.38 and 5.44 ms before, and 5.12, 5.25 and 5.38 after. TLS matters more, since the same takes 3.5 ms without it. By reasoning, a client that is further away than shard 0 no longer waits for the trip at all.
