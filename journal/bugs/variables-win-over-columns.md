# A variable silently won over a column, and other small wrong values

Found by a model trying other systems' bug reports, and by another following up the journal.

**How it showed.** PostgreSQL gives 42702 for a name that is both. Sluice took the variable beside a transition table, a function in `FROM`, a cursor's parameter, or `RETURNING old.x` on 18. A NULL row of one field came back as `()`, and `ROW_COUNT` was 1 after a loop if a variable was named `found`.

**Cause.** The resolver did not know those sources' columns, and a cursor's parameter is renamed before it is asked.

**Fix.** It knows the results of users' functions, and of more built-in ones. Names beside a transition table, and renamed parameters, stay open until the call, which has the columns. The NULL row is left out of its answer. A hidden `FOUND` need not be put back.

A function whose overloads differ in their columns, or an `unnest` of a `tsvector` that is not plainly one, still lets the variable win.

**Cost.** None.

**Test.** `calling_conflicts.sql` in `test/sql`, and `TestReturningOldBesideAVariable`.
