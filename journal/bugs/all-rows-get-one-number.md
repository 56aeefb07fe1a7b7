# All rows of a write got one number

Found by a model testing writes across shards.

**How it showed.** A volatile `max(n) + 1` gave every row the same value in an insert into a reference table, a plain table or a view, in a `MERGE`'s shard key, and in `UPDATE ... FROM` of a reference table. Functions in `VALUES` ran shard after shard. Two logs that triggers fill drew from their sequence one after the other.

**Cause.** Only one of the strategies that compute rows in an earlier step asked whether a function reads the target. A split insert never asked. Posts knew only the sequences that a default names.

**Fix.** Each step notes what its volatile functions use, and one check follows whichever strategy has planned the write (`plan/ownrows.go`). That also covers `WITH`, and a function that writes what a `BEFORE` trigger reads. A write of one row passes. On one backend the function stays in the write's own step, so that gives PostgreSQL's answer.

An insert whose functions write or draw is no longer split. A default with calls is computed in order too, and one that reads its own table has the rows inserted run by run. In `RETURNING` and `ON CONFLICT` such a function has to run on its row's shard, so there it is refused. A default that draws through a function counts as drawing from every sequence.

**Cost.** Such an insert takes one more round trip, and with a default that reads its table one for each change of shard.

**Test.** `own_rows.sql` in `test/sql`.
