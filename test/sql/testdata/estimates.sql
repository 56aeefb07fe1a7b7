-- ANALYZE counts every row of tables as small as these.
CREATE TABLE crowd (k int PRIMARY KEY)
CREATE TABLE lands (k int)
CREATE TABLE unseen (k int)
CREATE TABLE parted (k int) PARTITION BY RANGE (k)
CREATE TABLE part PARTITION OF parted DEFAULT
sluice: SELECT create_distributed_table('crowd', 'k'), create_reference_table('lands'), create_distributed_table('unseen', 'k'), create_distributed_table('parted', 'k')
INSERT INTO crowd SELECT generate_series(1, 3000)
INSERT INTO lands SELECT generate_series(1, 2000)
INSERT INTO parted SELECT generate_series(1, 500)
ANALYZE crowd, lands, parted
SELECT reltuples FROM pg_class WHERE oid = 'crowd'::regclass
SELECT reltuples::bigint FROM pg_catalog.pg_class WHERE oid = $1::regclass with crowd
SELECT relname, reltuples FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = 'estimates' ORDER BY reltuples DESC, 1
SELECT relname AS reltuples FROM pg_class WHERE relnamespace = 'estimates'::regnamespace AND pg_class.reltuples >= 2000 ORDER BY reltuples DESC
SELECT c.reltuples, count(*) FROM pg_class c WHERE relnamespace = 'estimates'::regnamespace GROUP BY reltuples
SELECT relname, c.reltuples, count(*) FROM pg_class c JOIN pg_index ON indrelid = c.oid WHERE c.oid = 'crowd'::regclass GROUP BY c.oid
SELECT sum(reltuples) FROM pg_inherits, pg_class WHERE oid = inhrelid AND inhparent = 'parted'::regclass
SELECT count(*), (SELECT reltuples FROM pg_class WHERE oid = 'crowd'::regclass) FROM crowd
SELECT reltuples FROM pg_class WHERE oid = 'crowd'::regclass UNION SELECT reltuples FROM pg_class WHERE oid = 'part'::regclass
SELECT relpages * 8192 = pg_relation_size(oid) FROM pg_class WHERE oid = 'crowd'::regclass
SELECT (SELECT c.reltuples), (SELECT reltuples), (SELECT c.reltuples FROM lands LIMIT 1) FROM pg_class c WHERE oid = 'crowd'::regclass
SELECT l.* FROM pg_class c, LATERAL (SELECT c.reltuples UNION SELECT 1) l WHERE oid = 'crowd'::regclass
SELECT (SELECT c.reltuples + reltuples FROM (SELECT 1 AS reltuples) c), (SELECT c.reltuples - d.reltuples FROM pg_class d WHERE oid = 'part'::regclass) FROM pg_class c WHERE oid = 'crowd'::regclass
SELECT reltuples > 0, (SELECT c.reltuples > 0) FROM pg_class c WHERE oid = 'crowd'::regclass GROUP BY reltuples
CREATE TABLE sizes AS SELECT 0 AS n
UPDATE sizes SET n = c.reltuples FROM pg_class c WHERE c.oid = 'crowd'::regclass RETURNING n, reltuples
MERGE INTO sizes USING pg_class ON oid = 'part'::regclass WHEN MATCHED THEN UPDATE SET n = reltuples
DELETE FROM sizes USING pg_class WHERE oid = 'part'::regclass AND n = reltuples RETURNING n
