# `PREPARE` took the type `unknown` for `text`

**Found by** a model comparing sessions with PostgreSQL's.

**How it showed.** `PREPARE q (unknown) AS SELECT ... WHERE n = $1` gave 42883 for an integer `n`.

**Cause.** The names of types are resolved by describing `SELECT $1::unknown`, which PostgreSQL makes text.

**Fix.** Such a parameter is left to be inferred.

**Cost.** None.

**Test.** `grammar.sql` in `test/sql`.
