# A subquery in a branch of `CASE` that was not taken raised its error

Found by a model testing stored code across shards.

**How it showed.** A function that looks a user up by id or by name, as a `CASE` decides, got 22P02 for a name.

**Cause.** A subquery on other shards is an earlier step, which runs whatever the `CASE` decides.

**Fix.** If parameters alone decide, the step's `WHERE` asks them too, and so does each part of it that computes with them (`plan/guards.go`).

**Test.** `find` in `test/sql/testdata/calling_types.sql`.

**Cost and what is left.** Such a step goes to all shards if its key is computed or cast. A guard that has a column or another subquery still does not protect.
