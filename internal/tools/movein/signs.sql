-- Texts, without quotes, of which a statement has one if it may run code other than in an index's build.
WITH RECURSIVE checked (type) AS (
  SELECT contypid FROM pg_constraint WHERE contypid >= 16384 AND contype = 'c'
  UNION SELECT whole FROM checked, LATERAL (
    SELECT oid FROM pg_type WHERE type IN (typelem, typbasetype)
    UNION ALL SELECT reltype FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE atttypid = type AND reltype <> 0
    UNION ALL SELECT unnest(ARRAY[rngtypid, rngmultitypid]) FROM pg_range WHERE rngsubtype = type) AS wholes (whole)),
-- PostgreSQL folds a partition key for whoever first needs it, and an index's expressions to attach it.
-- If a superuser owns one of the tables, sluice runs that code as it fills that one, and no other role could define them all.
folding (root) AS (
  SELECT coalesce(pg_partition_root(relation), 0) FROM (SELECT partrelid, partexprs::text FROM pg_partitioned_table
    UNION ALL SELECT indrelid, concat(indexprs, indpred) FROM pg_index) AS trees (relation, tree), regexp_matches(tree, ':(?:(?:op)?funcid|resulttype) (\d+) ', 'g') m
  WHERE m[1]::oid >= 16384 AND m[1]::oid NOT IN (SELECT p.oid FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE lanname IN ('c', 'internal'))
    AND m[1]::oid NOT IN (SELECT oid FROM pg_type WHERE typtype IN ('b', 'e') AND typelem = 0)
  EXCEPT SELECT pg_partition_root(c.oid) FROM pg_class c JOIN pg_roles r ON r.oid = relowner WHERE rolsuper AND relkind IN ('r', 'p'))
SELECT DISTINCT replace(sign, '"', '') FROM (
  SELECT before || type::regtype FROM checked, unnest('{::, "STYPE = "}'::text[]) before
  UNION ALL SELECT oid::regclass::text FROM pg_class c
    WHERE pg_partition_root(coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = c.oid), c.oid)) IN (TABLE folding)) AS signs (sign)
