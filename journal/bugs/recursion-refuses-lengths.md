# A recursive query is refused for a length in its first term

Found by a model that compared queries with PostgreSQL's.

**How it showed.** Across shards, `SELECT 0, 'a'::varchar(10) UNION ALL SELECT k, name FROM ...` in `WITH RECURSIVE` got 0A000.

**Cause.** Gathered columns have types without lengths. PostgreSQL wants the first term's length to be that of the whole union.

**Fix.** A cast with a length in the first term is cast once more, to the bare type, which changes no value. Giving gathered columns their lengths would have broken queries that work, wherever only the first term got them.

**Cost.** None at run time.

**Test.** `recursion.sql`.
