# A function that grouped by `CURRENT_DATE - due` failed at every call

**Found by** a model comparing stored code with PostgreSQL.

**How it showed.** 42803 or 42P10, where the same expression stood in the select list and in `GROUP BY`, `HAVING` or the `ORDER BY` of `DISTINCT`. And a column `'today'::timestamp` was named `date`.

**Cause.** In a body the keyword is rewritten to use `now()`. Where it may start an item it gets a `CASE` that keeps the column's name, and elsewhere it did not, so the two no longer matched. A constant became a call, after which PostgreSQL names a column.

**Fix.** If one keyword of a statement gets the `CASE`, all do. A constant becomes an expression without a name.

**Cost.** A function that is stored in the old way must be made again. Its text cannot be told from one that a user wrote.

**Test.** `TestScripts/rebound` in `test/sql`.
