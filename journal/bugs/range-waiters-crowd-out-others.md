# A crowd that waited for a range of rows got others refused

**Found by** a model measuring [overload](../overload.md#idle-writers).

**How it showed.** One transaction held a range of rows, and 800 sessions updated that range, on a shard with 16 backends. Half of them got 53300, and so did inserts into another table.

**Cause.** Only PostgreSQL knows whom such a statement waits for. So each took a backend, and kept it for 100 ms before it was parked. It did so again whenever its blocker ended, and at least every 2 s. Others queued for a backend behind them, and gave up after 5 s.

**Fix.** Two ways had been weighed and left, and each needed one more condition. Both apply only while backends are short.

- Parking at the first look would undo statements that only wait for a commit. So a statement is parked then only if others are parked already for its blocker, or for the one that its blocker waits for.
- Giving those that try again a quarter of the backends would have them refused. So the rest stay parked, which has no limit but `lock_timeout`, and each try that ends wakes the oldest whose blocker has let go.

**Cost.** A first try still takes a backend for 10 ms and a look. After its blocker ends, a crowd runs on a quarter to a half of the backends.

**Still open** where processors are short, since those first tries then take over 5 s. At a load of 150 on 32 cores, the second test below failed in 8 of 11 runs. On four cores of its own, beside other work, it failed in one of five, and so can fail the deep tier.

**Tests.** `TestACrowdThatWaitsForRowsLeavesBackendsToOthers` in `internal/shard/core`, and `TestBystandersInACrowdThatWaitsForARangeOfRows` in `test/transactions`.
