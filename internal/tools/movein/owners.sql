-- The relations of ordinary roles whose reading or writing may run more than PostgreSQL's immutable functions: the name and
-- the owner, each in two spellings, and whether that role has the rights to do the import's work.
WITH RECURSIVE relations AS (SELECT c.*, coalesce(pg_partition_root(c.oid), c.oid) AS root, :NAME AS name :RELATIONS AND relkind IN ('r', 'p', 'm')),
inert AS (SELECT p.oid FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE provolatile = 'i' AND (p.oid < 16384 OR lanname IN ('c', 'internal'))),
types (oid) AS (
  SELECT oid FROM pg_type WHERE oid >= 16384 AND typtype IN ('d', 'c', 'r', 'm')
  UNION SELECT casttarget FROM pg_cast WHERE oid >= 16384 AND castfunc <> 0 AND castfunc NOT IN (TABLE inert) AND casttarget >= 16384
  UNION SELECT typarray FROM types JOIN pg_type USING (oid)),
trees (relation, tree) AS (
  SELECT conrelid, conbin::text FROM pg_constraint
  UNION ALL SELECT indrelid, concat(indexprs, indpred) FROM pg_index
  UNION ALL SELECT stxrelid, stxexprs::text FROM pg_statistic_ext
  UNION ALL SELECT partrelid, partexprs::text FROM pg_partitioned_table
  UNION ALL SELECT adrelid, adbin::text FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE attgenerated <> ''),
coded AS (SELECT root FROM relations WHERE oid IN (
  SELECT relation FROM trees, regexp_matches(tree, ':((?:op)?funcid|resulttype) (\d+) ', 'g') m
    WHERE CASE m[1] WHEN 'resulttype' THEN m[2]::oid IN (TABLE types) ELSE m[2]::oid NOT IN (TABLE inert) END
  UNION ALL SELECT attrelid FROM pg_attribute WHERE atttypid IN (TABLE types)))
SELECT name, r.oid::regclass::text, relowner::regrole::text, pg_get_userbyid(relowner)::text,
  has_schema_privilege(relowner, relnamespace, 'USAGE') AND (SELECT bool_and(has_table_privilege(relowner, r.oid, p)) FROM unnest('{SELECT, INSERT, DELETE}'::text[]) p)
FROM relations r WHERE relowner IN (SELECT oid FROM pg_roles WHERE oid >= 16384 AND NOT rolsuper)
  -- A foreign key's first check plans a query on its parent too.
  AND (root IN (TABLE coded) OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = r.oid AND coalesce(pg_partition_root(confrelid), confrelid) IN (TABLE coded)))
ORDER BY 1
