-- The whole row of a gathered table keeps its type.
CREATE FUNCTION never() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RAISE 'a check ran'; END$$
CREATE DOMAIN stock AS int NOT NULL
CREATE TABLE orders (id int PRIMARY KEY, item int, note text)
CREATE TABLE items (id int PRIMARY KEY, gone int, code char(4), price numeric(8, 2), held stock)
CREATE TABLE plain (id int, code char(4))
sluice: SELECT create_distributed_table('orders', 'id'), create_distributed_table('items', 'id')
ALTER TABLE items DROP gone
INSERT INTO orders SELECT i, i + 2 FROM generate_series(1, 9) i
INSERT INTO items SELECT i, 'c' || i, i, i FROM generate_series(1, 9) i
INSERT INTO plain SELECT id, code FROM items
ALTER DOMAIN stock ADD CHECK (never()) NOT VALID
CREATE VIEW totals AS SELECT item % 2 AS odd, count(*) AS n FROM orders GROUP BY 1
CREATE FUNCTION audit(r anyelement) RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN pg_typeof(r) || ' changed'; END$$
CREATE FUNCTION kind(items) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN 'item'; END$$
CREATE FUNCTION kind(record) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN 'record'; END$$
CREATE VIEW audited AS SELECT o.id, audit(i) FROM orders o JOIN items i ON i.id = o.item
SELECT o.id, to_jsonb(i), row_to_json(i.*), i IS NULL FROM orders o LEFT JOIN items i ON i.id = o.item
SELECT o.id, to_jsonb(i), (i).c, i.*, ROW(i.*)::text FROM orders o LEFT JOIN items i (id, c, p) ON i.id = o.item
SELECT o.id, audit(i), kind(i.*), i.kind, pg_typeof(i)::text FROM orders o LEFT JOIN items i ON i.id = o.item
SELECT i, o FROM orders o FULL JOIN items i ON i.id = o.item
SELECT i FROM orders o JOIN items i ON i.id = o.item ORDER BY i DESC LIMIT 3
SELECT i, to_jsonb(i), count(*) FROM orders o JOIN items i ON i.id = o.item / 2 GROUP BY i
SELECT array_agg(i ORDER BY o.id), max(audit(i)), count(DISTINCT i) FROM orders o JOIN items i ON i.id = o.item
SELECT to_jsonb(jsonb_populate_record(p, '{"code": "x"}')) FROM orders o JOIN plain p ON p.id = o.item
SELECT id, (SELECT audit(i) FROM items i WHERE i.id = o.item) FROM orders o
SELECT audit(s.i), (s.i).code FROM (SELECT i FROM orders o JOIN items i ON i.id = o.item) s
WITH joined AS MATERIALIZED (SELECT i FROM orders o JOIN items i ON i.id = o.item) SELECT audit(i) FROM joined
SELECT to_jsonb(v), audit(v), v FROM totals v (a, b)
SELECT o.id, audit(v), v FROM orders o LEFT JOIN totals v ON v.odd = o.id
TABLE audited
SELECT audit(a) FROM audited a
UPDATE orders o SET note = audit(i) FROM items i WHERE i.id = o.item RETURNING o, i
MERGE INTO orders o USING items i (id, c) ON o.id = i.id + 5 WHEN MATCHED THEN UPDATE SET note = to_jsonb(i) WHEN NOT MATCHED THEN INSERT VALUES (i.id + 5, 0, audit(i))
TABLE orders
CREATE TYPE visit AS (n stock, at timestamptz)
CREATE TABLE dated (id int, at timestamptz, last visit, visits visit[])
sluice: SELECT create_distributed_table('dated', 'id')
INSERT INTO dated SELECT i, '2020-01-01' FROM generate_series(1, 9) i
CREATE VIEW recent AS SELECT o.id, at, last, visits, audit(d) FROM orders o JOIN dated d ON d.id = o.item
SELECT count(DISTINCT at), max(r::text), max(audit(r)) FROM recent r
SELECT r, d FROM recent r JOIN dated d ON d.id = r.id + 1
CREATE FUNCTION show(items) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'item ' || $1.id$$
CREATE CAST (items AS text) WITH FUNCTION show(items)
SELECT i::text FROM orders o JOIN items i ON i.id = o.item
DROP CAST (items AS text)

-- A MERGE converts a key only when it stores it.
CREATE DOMAIN small AS int2 CHECK (VALUE > 0)
CREATE TABLE merged (k small PRIMARY KEY, v int)
sluice: SELECT create_distributed_table('merged', 'k')
INSERT INTO merged VALUES (3, 0)
MERGE INTO merged USING (VALUES (3), (7), (-1), (5000000000), (NULL)) s (k) ON merged.k = s.k WHEN MATCHED THEN UPDATE SET v = 1 WHEN NOT MATCHED AND s.k BETWEEN 1 AND 99 THEN INSERT VALUES (s.k, 2)
MERGE INTO merged USING (VALUES (3.0), (8.5), (9.5), (10.6), (5e9)) s (k) ON merged.k = s.k WHEN MATCHED THEN UPDATE SET v = 3 WHEN NOT MATCHED AND s.k < 99 THEN INSERT VALUES (s.k, 4)
error: MERGE INTO merged USING (VALUES (5000000000)) s (k) ON merged.k = s.k WHEN NOT MATCHED THEN INSERT VALUES (s.k, 5)
SELECT * FROM merged WHERE k IN (3, 7, 9, 10, 11)
DROP SCHEMA whole_rows CASCADE
