# Lanes: native snapshots and batches for quick reads

*Lanes remain. The slots of key hashes that judged their reads gave way to [a log of commits](shard-core.md#what-the-ledger-remembers).*

## The problem

Half of the main job's statements are short reads. Done the general way, each is `BEGIN`, an import, the read and `ROLLBACK` on a backend of its own, with a file write before it. And waking a backend costs more than the read.

## Options

| Server CPU for each statement, µs | point reads | main job |
| --- | --- | --- |
| Every read imports a built snapshot (`reads-always-import`) | 233, 256, 256 | 421, 428, 459 |
| Native snapshots, one read to a write (`reads-unbatched`) | 158, 163, 165 | 403, 426, 482 |
| Native snapshots, many reads to a write (as built; six runs) | 127 to 143 | 375 to 446 |

See [variants](variants/README.md) for the patches and the method. Skipping the import saves a third on point reads, and batching a fifth of the rest. The main job gains much less, because its writes take most of the CPU. Batches form only when reads are already waiting, so an idle shard adds no delay; in the main job on 8 shards they held 2.5 reads on average.

## When the native snapshot is right

We first allowed it only for autocommit reads, and looked for "no commit at all since the snapshot" for the others. On a busy shard that is never true. What matters is commits *on the statement's keys*. The ledger keeps the highest commit timestamp for each of 4,096 slots of key hashes, and a read at a snapshot may go native if that is no later than its own, before and after it runs. A collision only sends a read the general way.

An autocommit read has no snapshot to compare with. It goes native if nothing on its keys is committing, and stands if at most one such commit came and landed while it ran. With two, PostgreSQL may have shown the later without the earlier.

## A slow read must not hold up the rest

PostgreSQL buffers a batch's replies until its end, so the node cannot tell which read is slow. Lanes therefore handle only success. A statement joins one after it has run alone in under 1 ms. If a batch fails, returns much, or takes 50 ms, its reads are cancelled and each runs again alone, which is safe because they write nothing.

Judging statements by average time looked natural, but on a saturated machine every read looks slow, and demoting them costs more CPU still. So one fast batch in 64 keeps a statement in the lanes.

That was not enough: one batch that waited 50 ms for a processor still threw a statement out, and on such a machine it never again ran alone in 1 ms. So while processors are short, the limits count the backend's processor time, for up to 250 ms by the clock. See [full-size](full-size.md#reads-fell-out-of-their-lanes).

## Reads from the disk took turns

A backend reads one page at a time, and a lane took a second backend only for 24 waiting reads. So 32 sessions had 0.8 reads in flight.

**Splitting by time lost.** The first try sized a batch to take 0.5 ms by the clock, while the machine and the node had room. A read alone pays for a whole wake-up, so it looks slow, and the batches never grew again. Reads from the kernel's cache fell from 28,200 to 11,200 a second, in one pair of runs.

So a lane asks the kernel. Every 20 ms it reads its backend's `read_bytes` around one batch. If over one read in 16 goes to the disk, a batch is cut to hold about one such read, and each batch gets a backend, up to a quarter of the pool.

| Reads a second, two runs each in turn | Before | After |
| --- | --- | --- |
| From the buffers, 32 sessions | 31,400; 35,400 | 35,500; 34,000 |
| From the disk, 32 sessions | 6,300; 6,100 | 12,500; 14,900 |
| From the disk, 128 sessions | 13,200; 12,100 | 20,000; 25,500 |

That is one shard of one member without the guard, on 16 quiet cores, with `pgbench` for 3 s on a table of 2 GB that had just been dropped from the kernel's cache. On another machine PostgreSQL alone did 55,000 to 67,000 with 32 sessions, so half of its rate is not reached. Each such read now costs the node a whole pipeline, as any statement outside a lane does.
