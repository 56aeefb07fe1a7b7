# A crowd that waits for a range of rows gets others refused

**This bug is open.** It loses nothing and answers nothing wrongly.

**Found by** a model measuring [overload](../overload.md#idle-writers).

**How it shows.** One transaction holds a range of rows, and 800 sessions update that range, on a shard with 16 backends. Half of them get 53300, and so do inserts into another table.

**Cause.** Only PostgreSQL knows whom such a statement waits for. So each takes a backend, and keeps it for 100 ms before it is parked. It does so again whenever its blocker ends, and at least every 2 s. Others queue for a backend behind them, and give up after 5 s.

**What was weighed.** Those that try again could share a quarter of the backends. But they would then be refused in crowds that all get through today, and a first try cannot be told from a bystander's. Parking at the first look would undo statements that only wait for a commit, just when backends are short. Neither was built.

**Test.** `TestBystandersInACrowdThatWaitsForARangeOfRows` in `test/transactions` is expected to fail.
