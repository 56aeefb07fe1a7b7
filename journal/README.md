# Journal

One entry for each design decision: the problem, what was tried, and the figures. The manual is in [docs](../docs).

| Area | Entries |
| --- | --- |
| Storage | [why unmodified PostgreSQL](storage.md), [failover](failover.md), [backups](backups.md) |
| Meta nodes | [the timestamp oracle](oracle.md), [restarting etcd on an old disk](meta-restarts.md) |
| Transactions | [the retry boundary](boundary.md), [contention](contention.md), [admission](admission.md), [memory](memory.md) |
| SQL | [the planner](planner.md), [merging and final steps](merging-and-final-steps.md), [the catalog](catalog.md), [sequences](sequences.md), [the shard key's hash](shard-key-hash.md) |
| Clients | [sessions](sessions.md), [other people's applications](applications.md) |
| Checking and watching | [the benchmark](benchmark.md), [judging a history](checker.md), [seeing what a cluster does](observing.md), [CI on two cores](ci.md) |
