# What bounds Pellbrook's run on separate machines?

## The questions

One machine cannot answer these. Its round trips take microseconds, its links need no TLS, and a gateway there has 8 links, whose writes gather, where Pellbrook's has 64.

1. At 2,340 statements/s for each shard and 2.5 cores for it, what fills first? A quarter of the cluster has the same load on each machine, so it can tell: 16 shards and 3 gateways on five machines.
2. Does the whole cluster carry 150,000/s for ten minutes, through its two kills? Only there do the hottest seller and the hottest event get their full rates.
3. At the same load for each shard, are 280 shards as quick and as cheap as 64?
4. Do the beat and the relayed acknowledgement keep every promise through real losses of power and one-way partitions?
