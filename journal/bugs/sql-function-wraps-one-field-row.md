# An SQL function wrapped a row of one field

Found by a model testing the fixes to stored code.

**How it showed.** `RETURNS SETOF tags` with `SELECT t FROM tags t` gave `(jazz)` for `jazz`, if the table had one column.

**Cause.** One column may be the whole row or its one field. The body always cast it to the field's type.

**Fix.** For such a result the code asks the answer for its column's type, and takes a row apart.

**Test.** The end of `test/sql/testdata/calling_outputs.sql`.

**Cost and what is left.** A row that is NULL comes back as a row of one NULL.
