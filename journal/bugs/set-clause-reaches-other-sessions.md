# One session's `SET` clause reached another's code

Found by a model testing stored code across shards.

**How it showed.** A shared function kept the `%ROWTYPE` and the time zone of a wrapper that another session had called, and rounded 9.99 to 10.

**Cause.** The pool compares the settings of sessions. A backend compiles and plans a function under those of its first call, which a caller's clause can change.

**Fix.** `catalog/clauses.go` finds the functions that can run under another's setting. If that changes how text is read, plans are dropped before each statement that may run them. If it is the search path, and they declare a variable by a name that several schemas have, their backend serves no other session. The callee is marked, and not the wrapper, since a direct call spoils a later wrapped one too.

**Test.** `TestASetClauseReachesNoOtherSession` in `test/calls`.

**Cost and what is left.** Those statements are planned each time, or take a backend for their session. That was not measured. Collations of one name in several schemas, `$user` under `SECURITY DEFINER`, and clauses for `plpgsql.variable_conflict` are not covered.
