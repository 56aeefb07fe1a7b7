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

## Logs

One failover can restart thousands of transactions. Each kind of event therefore has its own allowance, so that restarts cannot crowd out the one unknown commit.

## The alerts

They were tried on Prometheus 2.42 against a running cluster. With one shard dead, another down to one member, and two meta nodes dead, the four expected alerts fired, and all cleared after `sluice up`. The other rules were only evaluated without error. Every query of the dashboard returned data, but it has not been opened in Grafana. The test in `test/monitoring` checks names only.
