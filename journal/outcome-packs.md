# Packing old outcomes

## Problem

Each writing transaction leaves a row of 132 bytes with its index, for a day. Pellbrook's peak has 21,000 such commits a second, so a day of it took 240 GB on each of three copies. Every hour the purge read all of it.

## Options

| Way | Why not |
| --- | --- |
| Narrower columns | The tuple's header and the index entry alone take 56 bytes. |
| A partition for each hour, dropped whole | A fence and a commit must meet under one unique key, for a year. That would put each fence into every new partition, and the rows would be no smaller. |
| Keep only a bit for each id, once no participant can ask | It needs a second watermark among all shards. A gateway that was paused may also ask for its commit's timestamp and result at any time. |
| Sorted runs of all sessions, one for each hour | They also suit sessions that commit once. But a lookup would search 25 runs. |
| **Packs of one session's commits, with nothing left out** | Chosen. No protocol changes, and one probe of an index finds all that may hold an id. |

## Decisions

**Packs are stored first, and rows deleted afterwards,** in small transactions. One transaction for an hour's rows would hold back vacuum on hot rows for seconds, and small ones that do both would pack too few commits of each session together.

**A pack outranks a fence.** Once a commit's row has gone, a lookup can put a fence under its key. A lookup reads the watermark, the row and the packs in one snapshot. With two, a pack could expire in between, and a commit read as `aborted`.

**Rows are deleted by their keys.** Their places would be cheaper, but the database's owner can run `VACUUM FULL` between the reading and the deletion.

**Listeners read packs too.** They sort notifications by their commits' timestamps. We first took ten minutes for longer than any notification waits, and a model that tested with a short retention [saw them out of order](bugs/late-notifications-out-of-order.md).

**A restore, and a shard that is being upgraded, resolve prepared transactions before the table exists.** Only that error is passed over.

## Figures

An hour of one of 64 shards, with 20,000 sessions and 1.12 million commits: `go test ./internal/shard/outcome -v -run AnswersStay -sessions 20000`.

| | Bytes a commit, with indexes |
| --- | --- |
| Rows | 132 |
| Packs | 15.7 |
| A day, of which up to 70 minutes are rows | about 22 |

Packing that hour took 48 s on two busy cores, four fifths of it resting. A session that commits once gains little, since a pack costs about 100 bytes by itself.

## Many lookups at once

Each lookup asks every shard, and a dead gateway's clients all ask together. Each gateway used to gather its own questions for 50 ms, which does nothing when they are spread over a hundred gateways. The shard now gathers them, so it runs at most about 40 statements a second for any number of gateways. A lone lookup still waits for nothing. The messages remain one for each lookup and shard. Fencing all of a dead gateway's ids at once would not spare those, since any shard may have been the home. Its pause now [grows with the number of gateways](bugs/lookups-pause-after-each-batch.md) that ask.
