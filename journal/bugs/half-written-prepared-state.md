# A half-written state file of a prepared transaction stopped recovery

**Found by** a model testing losses of power, as a lead. It was shown on a single server, with a file cut by hand.

**How it showed.** A transaction was open at one checkpoint and prepared before the next, which was interrupted while it wrote that transaction's file. Recovery died of the file, and the member called itself damaged. A shard of one would stay down.

**Cause.** A fault of PostgreSQL's: it writes the file under its final name, and reads it before it replays the record that has the same contents.

**Fix.** Before each start the node removes a state file that fails its checksum, if its `PREPARE` record lies after the redo point (`postgres/recovery.go`). Any other bad one is still damage.

**Cost.** Each start reads the state files, and the WAL too if one is bad.

**Test.** `TestHalfWrittenStateOfAPreparedTransaction` in `internal/shard/postgres`.
