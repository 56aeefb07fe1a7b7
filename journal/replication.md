# Who sends the WAL, and when?

Since this was written, all WAL is [verified before it is sent](bugs/missing-wal-segment.md). Receivers now stream [through their own nodes](relay.md), and [bulk writers are paced](lag.md). The figures here are from before that.

## The problem

Two things pointed at PostgreSQL's own synchronous replication.

**It could be wrong.** A backend that is cancelled while it waits for a standby only warns, and its commit is then visible and unreplicated. The node looked for that warning after `COMMIT`, but not after `PREPARE`, and a client's `client_min_messages = error` hid it. One commit was lost and one torn that way.

**It was the largest cost after the backends.** Each flush on a primary wakes two senders, two receivers and two replays, and each receiver flushes and reports up to three times. That came to about 435 µs a flush, a quarter of the main job's CPU, whether or not anybody waited. A checkout causes 5.6 flushes, and only 3.3 need a standby.

## Options

| | Verdict |
| --- | --- |
| Keep PostgreSQL's senders, and check `pg_stat_replication` after each commit | Mends the fault, and costs one more backend wake-up a commit. |
| Keep them, and stop one sender with signals to make it lazy | Priced in a prototype. A stopped process may hold a lock, so it is not fit to ship. |
| The standby's node writes `pg_wal` itself, with no receiver | Reasoned only. It saves the receiver's second report. But replay could read WAL that is not yet flushed, and timeline switches, torn records and recycled segments would all become our code. |
| **The primary's node sends to ordinary receivers** | Chosen. |

The receiver must reach the node's sender somehow. A new port would break firewalls and flags. A hop through the standby's node adds two wake-ups a flush. So the node took over PostgreSQL's port: it logs the member in, and relays everything to the local socket except `START_REPLICATION` on the current timeline. Base backups, rewinds, history files and older timelines stay PostgreSQL's work. Mutual TLS alone would have saved the SCRAM code, but would put encryption on every flush of a loopback cluster.

## The design

- WAL leaves at once only if a reply waits for it, and only to the *eager* standby. After 10 ms without an answer the other gets it too.
- The other is fed every 150 to 200 ms, together with the eager one. A flush counts once [the standby's node knows of it](bugs/last-moment-of-wal.md). Whoever first raises the durable position is eager from then on. That race also finds a standby that is steadily slow but never late, which a timeout alone never would.
- A busy standby pauses replay for 200 ms at a time. Paused replay sleeps on another latch than the one that the receiver sets.
- With nobody waiting, the node polls the flush position twice a second, and every 20 ms while it grows fast. Otherwise a bulk load's commit, and everything behind it, would wait for the whole load to be sent.

## Figures

The main job at scale 0.02 on 8 shards of 3 and ten cores, 400 sessions in a closed loop, one export, 12 s, in turn on a machine running nothing else. The old core was patched to wait on the new stream, and still held its backend meanwhile.

| | statements/s | server µs a statement |
| --- | --- | --- |
| PostgreSQL's senders (aefb6fb) | 16,300, 16,000, 17,600 | 521, 534, 491 |
| the node's, one lazy standby, batched replay (7e170e7) | 19,300, 19,200, 20,800 | 427, 433, 396 |

## What went wrong, and what the change needed besides

- **A clean handover lost its point.** PostgreSQL's senders outlive the shutdown checkpoint and deliver it; ours knew nothing of it, so every switch would have ended in a rewind. The node now reads that record's place from the control file and its length from the log, and drains both standbys. [Later](recovery-time.md#handing-over-without-a-checkpoint) it learnt to do without the shutdown.
- **A recycled segment.** PostgreSQL renames an old segment and overwrites it, and a receiver acknowledges whatever it is sent. As in PostgreSQL's sender, each read is followed by a check that the file still has its name.
- **A receiver's first report** is its replay position, not something that it was sent. Reports are clamped to what their connection has sent.
- **Slots.** Our first idea was to drag an absent member's slot along at the limit. That keeps the limit's worth of WAL for ever, for a member that must copy anyway, and the test of the WAL bound caught it (17 files of 16). The slot is now dropped. A member that streams is never dropped until it is half the disk behind, so one bulk statement no longer cuts off both standbys. Slowing the writer would be better still, but SQL has no way to slow one running statement.
- **A frozen receiver hung the next election**, since fencing waited for it to exit. We met this when the tests began to freeze receivers in place of senders. Fencing now restarts a PostgreSQL with a frozen part.
- **A log that ends within a record** looks like hung replay, for up to the 15 s until PostgreSQL next writes one. The primary writes a record after 2 s.
- Standbys used to ask their own PostgreSQL whether they had caught up. One that has replayed into a transaction of over 64 subtransactions takes no connections, so it never did. They now ask the primary, which has their reports anyway.

## What showed only at full size

- **Messages ended within records.** On 64 shards, standbys logged "incorrect resource manager data checksum" every few seconds, restarted their receivers and went on. The bytes were right. Replay takes a record whose start has been flushed for whole up to the end of its page, and PostgreSQL's sender therefore cuts long messages only at pages. Ours cut at 128 KiB from wherever it stood. No small test sent that much at once to a standby that was replaying.
- **A rejoining member lost its slot at once.** A new slot reaches back to the last checkpoint, which on a just-promoted standby was already further than the limit. The limit now counts from the admission.
- We had given an absent member 2 s before dropping its slot, so a burst could keep more than the limit. Now only a standby that was far behind when its connection broke gets that grace.

## The tail: new segments

About 0.5% of waits for a standby took over 20 ms, four times the share of slow local flushes. One cause is that a receiver fills and syncs a new 4 MiB segment before it writes to it: 8 ms on an idle disk, right after the primary has paid the same. Both standbys reach that point together, so sending to the other does not help. `min_wal_size` now equals `max_wal_size`, so segments that have been made are always recycled. That does nothing for a young cluster's first two checkpoints, and we have not measured it by itself. For those, standbys [fill no segments](epochs.md#the-tail).

We nearly had the node make segments ahead of PostgreSQL. It is unsafe: a checkpoint that recycles a segment checks that the name is free, syncs, and only then renames, so it could replace a file of ours that had meanwhile been written to.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Replication

The primary's node, not its PostgreSQL, sends the WAL to the standbys' ordinary receivers. PostgreSQL commits locally, and the node holds back every answer that could reveal a commit until a standby has flushed it. Each receiver reaches the primary through its own node, which raises its floor and passes the acknowledgement on. So a standby whose node is paused takes no WAL. There is nothing to tune.

- No WAL leaves a primary, for a standby, a copy or the archive, before its whole record and its pages' headers have been verified.
- WAL that an answer waits for goes at once to the standby that last answered first, and after 10 ms to the other too. Otherwise each gets it within 200 ms.
- A busy standby replays in batches, about four a second.
- A standby that owes progress and makes none for 15 s, in receiving or in replay, is no longer `caught_up`, and its node restarts its PostgreSQL. That holds while it catches up, too. One that is cut off from its primary is unhealthy after 10 s, and a primary without any standby after 3 s.
- Every member keeps the WAL that another lacks, so a failover needs no new copy. It is kept for a standby that is connected, or still catching up after a start or a copy, until it takes half the disk's free space, and for one that is away up to `--max-wal-mb`. A standby whose node is silent counts as away once it has taken no WAL for 4 s.

The node listens at `--pg-addr`, and passes base backups and rewinds on to PostgreSQL. `pg_stat_replication` shows only those.

### An election

1. The primary asks its standbys for a lease every 200 ms. A lease lasts 700 ms. Without one the primary holds its answers back, and that is all that a lapse does. Since a clock can stop, each answer also needs a proof of the term: the meta nodes say that no term has started since the request left or, without them, a standby says that it knows of none.
2. A standby suspects the primary after 1.1 s of silence, when its link breaks, or when the primary resigns. Time that the standby itself was stalled does not count. While either has been waking late for want of processor time, it waits longer, up to 2.5 s.
3. Once enough members suspect it to elect another, one takes the next *term* from the meta nodes.
4. Each member that hears of the term stops receiving WAL, replays what it has, waits until the last lease that it granted is over, and reports its position. It does not wait if the primary's machine refuses connections to it, as after a crash of the process. An old primary stops PostgreSQL first. A member that cannot log in within 2 s, as when the WAL ends while vacuum has locked a catalog, restarts PostgreSQL to read its position from the control file.
5. Reports from two members that have caught up are enough, or else from all that are not damaged. The highest timeline wins, then the highest LSN. The candidate appoints nobody if two members are empty, damaged or below their floors, or if the winner lacks what such a member has shared. If the winner is a former primary that is still reading its files, the standbys first fetch the end of its WAL, and one of them wins.
6. The winner is promoted onto a timeline whose number is the term. It finishes any restartpoint, commits a *barrier* record through a standby, recovers prepared transactions, checks its files and collations, and then tells the gateways. A winner that fails at this leaves the next election to the others.

PostgreSQL always starts as a standby with no upstream, and dies with its node. Any restart of a primary's PostgreSQL is a new term, in a shard of one too.

### Stepping down

A primary can hold its lease and yet be of no use. It checks itself twice a second, and hands over when it keeps failing at something that a standby has just done.

| The primary finds that | While a standby | For |
| --- | --- | --- |
| a test commit waits and no standby gets further, as with a hung disk or blocked replication | writes to its own disk within 250 ms | 2 s |
| a read from its disk waits | reads from its own within 250 ms | 10 s |
| it gets no tick, and no answer from the meta nodes | gets both within 250 ms | 1.5 s |

So a busy machine, or meta nodes that are down for everyone, cause no election. The test commit is made only while transactions are open and none commits. A member that steps down again within two minutes first waits twice as long, up to 16 times. The reason is in its log.

The old primary stays out of the election that follows, if both others have caught up.

A primary that some or all gateways cannot reach stays. After 3 s of silence their links break, and half a second later they connect through one of its standbys, which only copies bytes. They log that, and try the direct way every 2 s.

A gateway or member that reaches only one meta node asks the others for ticks through that one, after a stall of about a second. It too logs that, and tries the direct way every 2 s.
