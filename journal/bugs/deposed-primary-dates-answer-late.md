# A deposed primary with a stopped clock let a reader see half of a commit

A model reviewing a design found the first form. The others came from asking what else a round did not cover. All were shown in the simulation only, since Linux cannot stop the clock of some processes.

**How it showed.** In each, T1 is on primary A when that is deposed. T2 then commits on A's successor and on another shard.

- T1's update has passed its round, and queues for a row. Another gateway brings A a timestamp from after T2. A answers `UPDATE 0`, dated by that, and T1 takes it as its snapshot. It sees T2 on the other shard, although T2 had inserted that row.
- T1 has updated one row, and waits for a prepared transaction's. That one commits after T2, and its decision reaches A. T1 sees it, and not T2.
- A failure that shows no data left with no round at all, and still named a snapshot. I saw the late snapshot, but no tear from it.

**Cause.** The round proved the term only up to the request's arrival.

**Fix and cost.** See [proof-of-a-term](../proof-of-a-term.md).

**Tests.** `TestDirectedSchedulesKeepEveryPromise` in `test/simulation`, `proof_test.go` in `internal/shard/core`, and `TestOnlyAConfirmedPrimaryCallsASequenceExhausted` in `test/schema`.
