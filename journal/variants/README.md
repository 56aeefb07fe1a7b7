# Designs that lost

Each patch turns the shard's design into one that it was measured against. They were run on commit da2364b, which has them as they were then. Some are unsafe, and are only there to price a guarantee.

**Method.** Eight shards of one member and two gateways on 6 cores of an otherwise idle AMD EPYC virtual machine, with the client on 2 more. PostgreSQL 15, fsync on. Each of three rounds restarts the same cluster on every build in turn, the unpatched one twice, and runs for 3 s each:

```sh
sluice bench point --sessions 64
sluice bench transfer --span 2 --sessions 64
sluice bench pellbrook --sessions 128 --scale 0.005 --exports 0
```

Runs are short and follow a restart, so caches are cold and figures are higher than in a long run. The unpatched build itself varies by about 10% each way.

| Patch | Entry |
| --- | --- |
| `reads-always-import`, `reads-unbatched` | [lanes](../lanes.md) |
| `wait-for-all-commits`, `wait-for-own-keys-only`, `marks-on-own-connection` | [snapshots](../snapshots.md) |
| `no-outcome-rows` | [commit](../commit.md) |
| `link-writes-each-frame`, `normal-scheduling`, `standard-sockets` | [wake-ups](../wake-ups.md) |

These apply to commit 949a3d8. Their entries give the method.

| Patch | Entry |
| --- | --- |
| `prepare-with-statements` | [commit](../commit.md) |
| `cheaper-bookkeeping`, `backends-by-statement`, `reads-wait-for-company` | [wake-ups](../wake-ups.md) |
| `nests-for-gateways` | [cores](../cores.md) |
