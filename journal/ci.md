# CI on two cores

CI must finish in 15 minutes on two cores, from a cold cache. Each figure here is one run, pinned to two cores of a busy 32-core machine whose disk was shared. Debian's packages were already installed.

| Run | Time |
| --- | --- |
| `go test ./...` alone, two packages at a time | 15 min 36 s |
| with the changes below, building the linter, and linting; one test and the linter failed | 12 min 5 s |
| the same with more tests and a ready-made linter, on a core that also served interrupts; passed | 13 min 1 s |

- PostgreSQL's parser takes 63 s of CPU to compile at `-O2 -g`, and 23 s at `-O0`. CI uses the second, and no debug information for Go.
- Two packages at a time left a fifth of the processors idle, since fault tests wait for leases. CI runs four, and the linters at the lowest priority beside them.
- A cluster of three lone shards costs about 5 s of CPU to start, mostly in `initdb`. One test started new clusters of eight shards until it had enough reads, which took 145 s. Share a cluster, and run it for longer.

## What starving the tests found

One failure was a real bug: clients waiting for a tick never heard of an oracle that had moved to a new address. The rest were races in tests:

- A fixed sleep stood in for a crashed process being gone.
- A short retention expired the ids of unrelated, slow transactions.
- A limit of 20 s on every wait was less than a starved JVM needs to start.
- After a write that takes over 15 ms, pgconn leaves a goroutine reading. A test that took over the socket lost its first reply, which looked just like a hung gateway. The socket's counters showed that the reply had been read.
