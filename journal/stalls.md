# How does a node explain its own stall?

## The problem

Long runs had stalls of 1 to 4 s on one shard, and one of 27 s. The [trace](trace.md) names the wait that was longest, but only as a sum, and nothing told the host, the disk and our own code apart.

## The design

Once a pulse, a gateway or primary that has work reads counters which exist anyway: its answers, the late ones by their longest wait, its threads' times, and the machine's. It keeps 3 s of them.

- **A stall is judged against those seconds.** So slow statements and a standing overload log nothing, and there is no threshold to set.
- **Answers that stop prove nothing,** since the load may have ended. The record is written only once late answers follow, or the pulse itself was late.
- **A primary looks while the stall lasts.** When its answers fall to a quarter, it asks `pg_stat_activity` and the kernel what each process waits for. Afterwards nobody could tell.
- **It goes to the log,** and not to a file of its own. The disk may be what stalls, and the log's writer already copes with that.

Go's flight recorder was left out without a trial. It traces every switch of a goroutine, all the time, and sees neither PostgreSQL nor the disk nor the host. `/debug/pprof/trace` is still there for a stall that the record blames on the node itself.

## What it has shown

One run of 170 s had 4 shards of 3 on 7 cores at 4,000 statements a second, on a disk that other clusters used too. Its primaries logged 12 stalls of 0.5 to 1.5 s, at five moments, and blamed the disk for ten. Where the log was read closely, the disk had been writing 0.5 to 2.4 GB a second, and a write took 5 to 42 ms in place of about one. The record does not say whose pages those were.

The gateway stalled at four of those moments too, waiting for several shards at once. **No stall of one shard on a quiet machine has been caught, so those are still unexplained.** That needs ten minutes on a quiet machine. The recorder's own cost was not measured: it is about a dozen reads of `/proc` twice a second, and none on an idle node.

## What it cannot see

A stall of under half a second may fall between two looks, and then has waits and shortages but no sight of PostgreSQL. Standbys and meta nodes keep no record: theirs show as `durability` on the primary, and `tick` on the gateways. `idle` and `stolen` are of the whole machine, even if the node may use only a part.
