# A constant that varied was read without its interval's fields

**Found by** a model testing SQL.

**How it showed.** In the simple protocol, `'3'` for an `interval day` was stored as `00:00:00` in a temporary table, an array's element or a row's field, from the second such statement on. Likewise an `UPDATE` of no rows got 23514 for a value that broke a domain, and `SELECT k + 2 AS a, k + 2 AS a ... ORDER BY a` got 42702.

**Cause.** A constant that varies becomes a parameter. PostgreSQL reads that without the fields, and checks it against its domain at once. Only whole columns of tables in the catalog kept their constants for the first reason. And two parameters are not equal expressions.

**Fix.** A write keeps its constants if its table is not in the catalog, if it fills a part of an array of intervals or of a user's type, or if it sets a domain's column to a constant that varies. So does a sorted select list that gives one name twice.

**Cost.** In the simple protocol, such a statement is planned for each text.

**Test.** `varied_literals.sql` in `test/sql`.
