# A role cannot log in by the name that it was made with

Found by a model comparing clients' SQL with PostgreSQL.

**Cause.** PostgreSQL cuts a name to 63 bytes, in `CREATE ROLE` and in the startup message alike. The gateway looked up the whole of it, and gave 28P01.

**Fix.** It cuts the name too. That costs nothing.

**Test.** `TestLoginByANameThatPostgresCutsShort` in `test/session`.
