# An import deleted rows by a stranger's operator

**Found by** a model testing the fixes of rights.

**How it showed.** A role that owned no table had `public.=(varchar, varchar)`, and `--back` ran it as the old server's superuser.

**Cause.** Changes are written under the users' search path, which their tables' code needs, and the keys were compared by a bare `IN`.

**Fix.** Each column's operator is named in full. One that is not PostgreSQL's own comes from the key's index, and gets operands of exactly its types, so that no namesake in its schema fits better.

**Cost.** One query of the catalogs for each stream.

**Test.** `TestAnImportUsesNoStrangersOperator` in `test/movein`.
