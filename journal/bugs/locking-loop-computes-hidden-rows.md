# A locking loop computes rows that a policy hides

**This bug is open.** A model saw it while it tried the cursors that lock their rows late, which brought it in.

**How it shows.** A `FOR UPDATE` loop in stored code raises 22012 for a row that an `UPDATE` policy would have hidden.

**Cause.** Probably the first pass: it reads without a lock, and so under the `SELECT` policies alone. That was not traced, and no fix was tried.

**Test.** None yet.
