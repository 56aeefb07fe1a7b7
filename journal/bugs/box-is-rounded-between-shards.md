# PostGIS's box2d is rounded on its way between shards

Found by a tester, who compared pgvector and PostGIS with PostgreSQL. It is open, and the manual names it.

**How it shows.** `INSERT INTO t SELECT i, box2d(ST_Expand(ST_Point(10 * sin(i * 5), 45), 1 / 3.0)) FROM generate_series(1, 300) i` stores an `ST_XMin` of -2.527291818978914, where PostgreSQL stores -2.5272918189789144. A gathered `ST_Extent` has that type too.

**Cause.** Gathered values travel as text. That type prints 15 decimal places whatever `extra_float_digits` says, and has no binary form. A dump rounds it in the same way.

**Why it stays.** No catalog tells which types lose something in text, so a fix would be a cast for this one type. `geometry`, `geography`, `vector`, `halfvec`, `sparsevec` and arrays of vectors came through exactly.
