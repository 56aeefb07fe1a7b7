# Is any large share of the main job's processor time still ours to remove?

**None was found.** Each suspect that could go without a change of protocol or longer waits is worth about 1% of the whole, or less. Nothing here is in the product.

## The profile

All processes and the kernel, by `perf` with stacks, for 12 s of the main job at 3,200 statements a second. That was 6a0b8132 on 2 shards of 3 and one gateway, on three cores of a crowded machine, with a disk. So few shards make the meta nodes' share about twice the usual.

| % of the servers' time | Whole | Its largest parts |
| --- | --- | --- |
| Backends | 36 | Running statements 14, starting them 2.4, waiting for and reading the socket 3.2, flushing the WAL 2.6, planning 1.4, parsing 0.6 |
| Shard nodes | 23 | System calls 8.2, the core 3.4, the page guard 1.5, sending WAL 1.3, scanning it 1.3, Go's monitor thread 0.7 |
| Gateway | 22 | Sending 4.6, most of it to clients; `execute` and `txn` on the way out 4.2, and the answers' way back 2.3 |
| Meta nodes | 6 | System calls 1.9, Go's scheduler 1.3 |
| Receivers, replay and WAL writers | 5 | `fdatasync` 1.4 |

The largest entries by their own time are the kernel's waking of another process, about 5% in all, and PostgreSQL's hash tables, at 2%. This agrees with [the earlier profiles](cheaper-statements.md).

## What was counted

The same shape, at 2,600 to 3,000 statements a second, one run each.

| Suspect | Count | Verdict |
| --- | --- | --- |
| An epoch flushes twice, since its first backend syncs before the others have logged | 246 syncs a second on a primary, and 194 with `commit_delay` at 10 µs, which only makes that backend yield | Under 1%, at about 120 µs a sync. Not timed. |
| Bare acknowledgements | 19% of all TCP segments. The clients' kernels send 2,200 a second, and the links between gateway and shards 900. | Linux acknowledges a second small segment at once, and sessions that pause leave its interactive mode. |
| Each unflushed commit wakes PostgreSQL's WAL writer | 0.75% of the profile, with the signals | Version 15 has no setting for it. |
| Both standbys get all the WAL promptly | Together they got about 200 messages a second, as many as there were syncs | A wrong guess: they only take turns at being the eager one. |
| Epochs are cut short needlessly | Of 2,636, 1,919 ran their length. Pressed votes and commits cut 316, and impatient ones 234. `COMMIT PREPARED` cut 155, though no client waits for it. | About 1% at most here. With more shards, more commits are of wide checkouts. |

## Next

[The patch](variants/epoch-causes.patch) that counted the epochs also has switches that take turns. **They have not been timed.** On eight shards and a quiet machine, `turns.py eighth 14000:60:-,f,a,h,L,v` would price them: `COMMIT PREPARED` always bears a long epoch; a shard with few branches has epochs too; a hot row presses no other shard; patient epochs last 16 ms; convoys are 8 ms apart. Each trades latency for processor time, so judge them by the late checkouts.
