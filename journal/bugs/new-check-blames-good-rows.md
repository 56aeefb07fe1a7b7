# A new check blamed good rows

Found by a model that ran applications' migrations.

**How it showed.** `ADD CHECK` with a function that reads another distributed table gave 23514 for good rows, and 0A000 on an empty table.

**Cause.** The gateway refuses such a check by what the statement has changed. Shard 0 runs it first, and the function finds only that shard's rows. The same held for a domain's check, a unique index, a new column's default and `USING`.

**Fix.** If such a statement fails on its data, and one of those expressions reads rows that may be elsewhere, the refusal takes the error's place (`ddl/rowtests.go`).

**Rejected.** Accepting the check. Every later write would have to call from inside a constraint, where shards have no turns.

**Test.** `far_checks.sql` in `test/sql`.
