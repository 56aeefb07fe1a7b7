# Seeing what a cluster does

An operator needs goodput, latency, the causes of restarts and the rows being fought over. A statement may cost a gateway about 30 µs in all, so measuring it has to cost well under one.

## Timing statements

Each plan has a slot that points at its shape's sums, so a statement pays three clock reads and a few atomic additions, with no lookup and no lock. `BenchmarkStatement` in `internal/gateway/meter` gave 162 ns on one thread and no allocation. Eight threads that did nothing else passed 5.8 million a second, which is the ceiling that the shared counters put on one gateway (one run, on a busy machine). That is half a percent, below what an end-to-end comparison could show there, so none was made.

Sampling would be cheaper still, but the slowest statement is often a rare one. Sums kept in the plan itself would vanish at each change of schema. Neither was built.

## Hot keys

The first version showed the longest queue at the moment of asking. A queue that forms and drains in a millisecond is rarely there at that moment, and a hash tells nobody which row is meant. Now a primary counts collisions over two seconds in 128 slots, and keeps one statement with its parameters for each. A transaction that meets no other pays nothing.

Drivers mostly send binary parameters and leave their types to PostgreSQL, so the shard node does not know them, and the first hot key came out as hexadecimal. Sending the types with every request would tax all statements for a display, so the node guesses.

## How `top` gets its figures

It could scrape `/metrics`, but that port is optional, has no login, and is not in the topology. It could use a link, but gateways listen on none. So it reads the same SQL views that an operator can. The price is a login: `top` needs the password if that has changed, and cannot start on a gateway that is full.

## Statistics of the whole cluster

Gateways listen for no links, so one cannot ask the others for their sums. They could push them to a shard every few seconds, but then a reading is stale, a reset loses what follows it, and a busy gateway sends up to 2 MB each time. Instead each keeps one call open to shard 0's node, which hands it questions (`internal/rollcall`). That costs a message each 5 s. The price is that the view needs shard 0, so the gateway's own part is a view too.

For tables we kept PostgreSQL's names, since monitoring tools know those. The gateway sums the shards' rows as JSON and has shard 0 read them with the view's own row type, which fits every version's columns.

`pg_monitor` stays refused: it shows one server's settings and backends. A role name that the operator creates needs no change to a cluster's roles or dumps.

## Logs

One failover can restart thousands of transactions. Each kind of event therefore has its own allowance, so that restarts cannot crowd out the one unknown commit.

## The alerts

They were tried on Prometheus 2.42 against a running cluster. With one shard dead, another down to one member, and two meta nodes dead, the four expected alerts fired, and all cleared after `sluice up`. The other rules were only evaluated without error. Every query of the dashboard returned data, but it has not been opened in Grafana. The test in `test/monitoring` checks names only.

## The size of logs

A node passes PostgreSQL's lines on to its own log, so one bound covers both. `--log-file` rotates with lumberjack, which etcd already brings. A panic goes to standard error and would land in a file that has been rotated away, so after each line standard error is pointed at the newest file. That costs three system calls a line, and lines are rate-limited.

## An idle meta node

Its disk grew by 9 KiB a minute in a run of 20 minutes. The oracle writes once a second, and etcd keeps 1,000 revisions and looks every five minutes, so the first compaction comes just after minute 20. In a run of 35 minutes it came then and every five minutes after, and the database stayed at 208 KiB from minute 25.

It takes 28 to 43 ms of CPU a second on a virtual machine, in about 900 wake-ups. Two ways to lower that were tried once each, and neither kept:

| Change | CPU a second | Pause of ticks when the oracle's node is stopped |
| --- | --- | --- |
| none | 28 ms | 98 and 142 ms |
| the oracle sleeps until a lease ends, and does not poll every 20 ms | 30 ms | not measured |
| that, and etcd's heartbeat at 100 ms in place of 50 | 20 ms | 610 to 670 ms (ten runs) |

## Under systemd

The package was installed in Debian 12 under QEMU, and five nodes were set up as the guide says. `systemd-analyze verify` found nothing. A killed gateway, shard node and meta node were each restarted, all units stopped with status 0 and left no process, and the data was there afterwards.
