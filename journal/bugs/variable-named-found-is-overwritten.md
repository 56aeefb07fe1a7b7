# A call overwrote a variable named `found`

Found by a model testing stored code across shards.

**How it showed.** `SELECT EXISTS (...) INTO found` was always true in a function that declared `found`, so a login check took any password.

**Cause.** The text that replaces a statement assigned to `found` by name. Its own variables, such as `sluice_count`, could hide the user's in the same way.

**Fix.** An empty `FOR` loop of no or one turn sets `FOUND` without naming it. `PERFORM` would do that too, but changes `ROW_COUNT`. Added variables get names that the body lacks.

**Test.** `test/sql/testdata/calling_names.sql`.

**Cost and what is left.** No cost was measured.
