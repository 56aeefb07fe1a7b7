# The leftover of a prepared transaction's state file kept a sound member from starting

**Found by** a model testing full disks, on PostgreSQL 16 and 18. Its script is `stale-state-file`.

**How it showed.** The disk was full for a few seconds, while a checkpoint wrote a prepared transaction's file. The transaction committed. At a restart some checkpoints later, the member said that it had lost the rows in that file, and a shard of one stayed down.

**Cause.** PostgreSQL does not know of the partial file, so `COMMIT PREPARED` leaves it. The next start removes it without a record in the WAL. The node had measured it, and found no reason why it had gone.

**Fix.** A state file is measured only once it has passed its checksum (`damage/extents.go`). One that was whole stays measured, so its loss is still damage. A leftover that an earlier build has measured also stays so.

**Cost.** The node reads each new state file once, and a leftover at each measurement.

**Test.** `TestLeftoverOfATwoPhaseFileIsNoLoss` in `internal/shard/postgres`.
