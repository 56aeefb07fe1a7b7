# PostGIS's box2d is rounded on its way between shards

Found by a tester, who compared pgvector and PostGIS with PostgreSQL.

**How it shows.** `INSERT INTO t SELECT i, box2d(ST_Expand(ST_Point(10 * sin(i * 5), 45), 1 / 3.0)) FROM generate_series(1, 300) i` stores an `ST_XMin` of -2.527291818978914, where PostgreSQL stores -2.5272918189789144. A gathered `ST_Extent` has that type too.

**Cause.** Gathered values travel as text. That type prints 15 decimal places whatever `extra_float_digits` says, and has no binary form. A dump rounds it in the same way.

**Fix.** The sender writes both kinds of box from their corners, with all digits, which the input functions do read. A `box3d` with an SRID has no text, and is refused. See [exact values](../exact-values.md).

**Cost.** Four or six calls for each box that passes between shards.

**Test.** `TestVectorsAndMapsThroughAFailoverASplitAndARestore` in `test/backup`.
