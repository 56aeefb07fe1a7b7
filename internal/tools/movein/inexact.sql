-- For each part of a column whose type may not read back as it prints: the table, the column's name, and a query that tells whether
-- that is so for any of its values, before and after the place for a condition on its rows. $1 names the extensions' types that always do.
WITH RECURSIVE parts (relation, quoted, name, type, head, tail) AS (
  SELECT t.oid, t.name, attname, atttypid, format('SELECT %I FROM ONLY %s AS stored WHERE ', attname, t.name), ''
  FROM (:TABLES) AS t JOIN pg_attribute ON attrelid = t.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
  UNION ALL SELECT relation, quoted, name, part, format('SELECT %s FROM (%s', step, head), tail || ') AS whole (v)' FROM parts JOIN pg_type y ON y.oid = type, LATERAL (
    SELECT typbasetype, 'v' WHERE typtype = 'd'
    UNION ALL SELECT typelem, 'pg_catalog.unnest(v)' WHERE typsubscript = 'array_subscript_handler'::regproc
    UNION ALL SELECT rngtypid, 'pg_catalog.unnest(v)' FROM pg_range WHERE rngmultitypid = type
    UNION ALL SELECT rngsubtype, bound FROM pg_range, unnest(ARRAY['pg_catalog.lower(v)', 'pg_catalog.upper(v)']) bound WHERE rngtypid = type
    UNION ALL SELECT atttypid, format('(v).%I', attname) FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped) AS p (part, step))
SELECT quoted, format('%s.%I', relation::regclass, name), 'SELECT pg_catalog.count(*) FROM (' || head, format('%s) AS part (v) WHERE v IS NOT NULL AND NOT %s', tail, CASE
    -- The import puts back a leading line end, but not a declaration.
    WHEN type = 'xml'::regtype THEN '(NOT pg_catalog.starts_with(v::pg_catalog.text COLLATE pg_catalog."C", ''<?xml'') OR pg_catalog.texteq(v::pg_catalog.text, pg_catalog.concat(v)))'
    WHEN type = 'tsquery'::regtype THEN 'pg_catalog.tsquery_eq(v, pg_catalog.concat(v)::pg_catalog.tsquery)'
    -- A box2d has bytes that mean nothing.
    ELSE format('pg_catalog.record_image_eq(ROW(v::%2$s), ROW(pg_catalog.concat(v)::%1$s::%2$s))', type::regtype,
      CASE typname WHEN 'box2d' THEN typnamespace::regnamespace || '.box3d' ELSE type::regtype::text END) END)
FROM parts JOIN pg_type y ON y.oid = type
WHERE type IN ('xml'::regtype, 'tsquery'::regtype) OR type >= 16384 AND typtype = 'b' AND typsubscript <> 'array_subscript_handler'::regproc AND typname <> ALL ($1::text[])
ORDER BY 2
