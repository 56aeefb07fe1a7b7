# `EXPLAIN` in stored code was a syntax error

Found by a model testing roles, and by another testing restores.

**How it showed.** `EXECUTE 'EXPLAIN ' || query` got 42601, always for a column of text and by chance for JSON.

**Cause.** Two probes put the statement inside a query: that for its columns' declarations, and a waiting backend's stand-in for Describe.

**Fix.** `EXPLAIN` needs no declarations, and is described from its format.

**Cost.** None.

**Test.** `calling_conflicts.sql` in `test/sql`.
