# Restoring onto many machines

## Problem

`sluice restore` ran every shard's PostgreSQL in its own process, on one machine, and the other members then copied the first. A cluster that needs shards does not fit there. A kill lost all the work, and nothing showed progress. [archive](archive.md) has what a point is, and why prepared transactions are finished before any shard serves.

`internal/restore` lists the steps. The options below were weighed by reasoning, unless they have figures.

## How empty nodes wait

| Option | Why not |
| --- | --- |
| Let them found a cluster, and have the restore replace it if it looks empty | The command would then be able to destroy a cluster, and clients could write in between. |
| Start the meta nodes, the command and the shard nodes in that order | It works, and is safe, but a unit that starts early founds its shard. |
| Meta nodes without `shards` wait for the command to give it | A forgotten flag would hang in place of failing, and the operator needs the number anyway, to start the nodes. |
| **`await-restore` on shard nodes** | Chosen. It only keeps a shard from being founded. |

Safety does not rest on the flag. The command writes a record only while no member has enrolled, and a member enrols only while no restore is pending, both by a swap of that record.

The archive's own secret is refused. Nodes tell clusters apart by nothing else, so an old member that came back under the same names would join with a history that has the same timeline numbers.

## Who recovers

| Option | |
| --- | --- |
| The first member, and the others copy it | As before. The shard cannot serve until one copy is complete, since its first commit needs a standby. One machine then sends the data twice, uncompressed. |
| **All members, and only the first is promoted** | Chosen. The others stand exactly at the fork, and follow as after any failover. It reads the archive three times. A standby site needs the same. |

At first the other two stayed at the point, in a state that must never serve. One bad page on the first member then [voided the restore](bugs/bad-page-voids-restore.md). These would mend that:

| Option | |
| --- | --- |
| Read the first member's files before the release | Done, but alone it only narrows the window. |
| Restore the one shard again after its release | The other shards' outcome rows have expired by then, and its members have enrolled. |
| Promote and settle every member | Three histories, and two rewinds in every restore. |
| Stream from the first member | That needs a term, slots and an election, none of which exist yet. |
| **Copy its few pieces of WAL to the others, as files** | Chosen. The result is that of a primary that has stopped cleanly beside two standbys. If the first is renewed again with other WAL, the others fetch again, which is rare and needs no rewind. |

## Kills

Until the release nothing exists that the archive could not give again, and outcome rows are only read. Raising a watermark deletes none: only a serving primary purges. So the command keeps no stages. After any failure it goes through all steps again, and a member skips what its directory's mark says is done. That also covers a replaced disk, which recorded stages would have had to undo.

- A first member that is killed after its promotion is promoted again, onto a further timeline. So the term is written last, from what it reports.
- The mark says "promoted" before the promotion. A directory with that mark is discarded at the release, since it could win the election.
- A replaced first member that comes back has other WAL under the same timeline, and could pass for being on its replacement's history. The first version compared only timelines. Each renewal now has a nonce, which the record names.
- Shard 0's record is written first, both at the beginning and at the release, and attempts only rise. So of two commands one fails, before it has released anything.
- The record has the moment as it was asked for, so a second run with `latest` keeps its point, unless the first [was refused](bugs/refused-restore-pins-latest.md).
- A fetch that is cut short begins again. The base backup is one compressed stream with one checksum.

`restore/machines.py` archived the ticket sale across a split, and restored it onto three network namespaces, with a kill at each of nine stages. The point had prepared transactions with both fates. All seven invariants held, and the witness's commits were exactly a prefix between those acknowledged and those begun before the point. The machine was overloaded, so its two runs had only about 4,500 orders each, and 252 and 2,216 witnesses.

## Time

`restore/measure.sh` gives the seconds until a commit on all shards, with the old and the new program in turn. All nodes shared three cores and one disk, at a load average of 50 to 85 on the machine.

| Archive | First member, then copies | All members |
| --- | --- | --- |
| 2 shards, 50 MB each | 10.0, 13.5, 11.2 | 8.0, 7.6, 9.7 |
| 1.2 GB, and 180 MB of WAL | 20.0, 18.5, 20.2 | 16.2, 15.4, 14.6 |
| 2.4 GB of WAL alone | 34.2, 28.5, 27.6 | **50.4, 38.6, 39.5** |

The guess was that recovering all members is never slower. With much WAL on one small machine it is: three replays, and three copies of the WAL on one disk, cost more than two copies of the data. With a machine for each member they do not add up, so the second route was not kept. That was not measured.

A small restore is mostly starts: the proof of PostgreSQL's programs, which now runs beside the fetch, the election, and the catalog's install.

In a large one the worst gap was the fetch. Its profile showed exactly one busy processor, two thirds of it decompressing: a node has one thread until it serves. The disk was also idle until the last sync. The fetch now has up to eight threads, writes pieces of 1 MiB that the disk begins with at once, and spares the decoder its copying. These were measured only together, once, with one member on three cores:

| Fetch of | Before | After | Replay |
| --- | --- | --- | --- |
| 1.2 GB and 180 MB of WAL | 4.5 s | 3.3 s | 0.9 s |
| 2.4 GB of WAL | 10.3 s | 3.5 s | 13.5 s |

What is left:

- Replay is one PostgreSQL process, at 180 MB/s here. Beginning it during the fetch would save a fifth, and the room for all the WAL. `Fence` cannot be called on a log that will go on, since it ends a torn record.
- A base backup is one Zstandard frame, fetched over one connection. Decoding it in parallel needs a new format.

## For a standby site

`--follow` is not built. It would move `Place` forward in the records, and have a member add WAL and replay again. The release is then `promote`. Missing are fetching in pieces, the mark across a split, and pruning.

## Keeping up with many shards

**Pruning.** `BenchmarkPruning` has 64 shards in a mock store that answers after 25 ms. A busy shard adds about one object a second.

| Way | Objects a second | |
| --- | --- | --- |
| One request at a time | 36 | As before. |
| `DeleteObjects`, a thousand keys at a time | not built | Some stores lack it, and for Google's the library deletes one by one. It would have been a second path. |
| **32 files at a time, across shards** | 1,099 | Chosen. Amazon allows 3,500 writes a second for a prefix, which the WAL needs too. |

Files of points still go one by one, since a gap among them counts as damage.

**Uploads.** The library's `PutObject` gives an upload up when a part has failed three times, and for Google's host it refuses a checksum without a size. Google's manual says that its multipart uploads are compatible with Amazon's. So `upload.go` sends the parts itself, and repeats each for five minutes. Dropping the checksum for Google would have left one request for up to 5 TiB. Only the first request is not repeated, so that a member which cannot reach the store is passed over at once.

**Connections.** Shard 0's primary looks for all shards' files at once each second, and the transport kept 16 idle connections. The rest would have been opened anew, with TLS, every second. That is by reading.

No test ran against Amazon's or Google's store, and none with 64 real shards.
