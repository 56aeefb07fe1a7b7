# A declared cursor with `SELECT *` could not be opened

**Found by** a model testing stored code.

**How it showed.** `DECLARE c CURSOR FOR SELECT * FROM t` and then `OPEN c` got 0A000 for a distributed table.

**Cause.** A cursor's query must not use a name that is declared later. `OPEN` has no loop variable, and its empty name equalled that of the star.

**Fix.** A star is no name.

**Test.** `starred` in `test/sql/testdata/calling_fetches.sql`.
