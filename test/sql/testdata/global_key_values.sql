-- Values that are equal and spelled differently, and values that differ and look alike.
CREATE TABLE documents (id int, v jsonb UNIQUE)
INSERT INTO documents SELECT n, v::jsonb FROM unnest(ARRAY['{"n": 1, "s": "1.0"}', '{"n": 1, "s": "1"}', '[10, 1.5, 0]', '[1, 1.5, 0]', '[1, 1.05, 0]', '["a\\", 1.0, "\" 2.0"]', '["a\\", 1.0, "\" 2"]', '1', '[1]', 'null', NULL]) WITH ORDINALITY u (v, n)
sluice: SELECT create_distributed_table('documents', 'id')
INSERT INTO documents SELECT 20 + n * 4 + g, v::jsonb FROM unnest(ARRAY['{"s": "1.0", "n": 1.00}', '[1e1, 1.500, -0.0]', '[1.0, 1.050, 0]', '["a\\", 1, "\" 2.0"]', '1.0']) WITH ORDINALITY u (v, n), generate_series(0, 3) g ON CONFLICT DO NOTHING
error: INSERT INTO documents VALUES (100, '{"s": "1.0", "n": 1.00}')
DELETE FROM documents
INSERT INTO documents SELECT 20 + n, v::jsonb FROM unnest(ARRAY['{"s": "1.0", "n": 1.00}', '[1e1, 1.500, -0.0]', '[1.0, 1.050, 0]', '["a\\", 1, "\" 2.0"]', '1.0']) WITH ORDINALITY u (v, n)
CREATE TABLE doubles (id int, v float8 UNIQUE)
INSERT INTO doubles SELECT n, v::float8 FROM unnest(ARRAY['0', 'NaN', '0.1', '0.10000000000000002', 'Infinity', '-Infinity']) WITH ORDINALITY u (v, n)
sluice: SELECT create_distributed_table('doubles', 'id')
INSERT INTO doubles SELECT 20 + n * 4 + g, v::float8 FROM unnest(ARRAY['-0', '-NaN', '1e-1']) WITH ORDINALITY u (v, n), generate_series(0, 3) g ON CONFLICT DO NOTHING
error: INSERT INTO doubles VALUES (100, '-0')
DELETE FROM doubles
INSERT INTO doubles SELECT 20 + n, v::float8 FROM unnest(ARRAY['-0', '-NaN', '1e-1']) WITH ORDINALITY u (v, n)
CREATE TABLE reals (id int, v float4 UNIQUE)
INSERT INTO reals SELECT n, v::float4 FROM unnest(ARRAY['0', '0.1', '0.10000001']) WITH ORDINALITY u (v, n)
sluice: SELECT create_distributed_table('reals', 'id')
INSERT INTO reals SELECT 20 + n * 4 + g, v::float4 FROM unnest(ARRAY['-0', '0.100000001']) WITH ORDINALITY u (v, n), generate_series(0, 3) g ON CONFLICT DO NOTHING
error: INSERT INTO reals VALUES (100, '-0')
DELETE FROM reals
INSERT INTO reals SELECT 20 + n, v::float4 FROM unnest(ARRAY['-0', '0.100000001']) WITH ORDINALITY u (v, n)
CREATE TABLE spans (id int, v interval UNIQUE)
INSERT INTO spans SELECT n, v::interval FROM unnest(ARRAY['1 mon', '1 year', '365 days', '-1 day 0.5 sec', '0']) WITH ORDINALITY u (v, n)
sluice: SELECT create_distributed_table('spans', 'id')
INSERT INTO spans SELECT 20 + n * 4 + g, v::interval FROM unnest(ARRAY['720 hours', '360 days', '-23:59:59.5', '1 day -24 hours']) WITH ORDINALITY u (v, n), generate_series(0, 3) g ON CONFLICT DO NOTHING
error: INSERT INTO spans VALUES (100, '720 hours')
DELETE FROM spans
INSERT INTO spans SELECT 20 + n, v::interval FROM unnest(ARRAY['720 hours', '360 days', '-23:59:59.5', '1 day -24 hours']) WITH ORDINALITY u (v, n)
CREATE TABLE prices (id int, v money UNIQUE)
INSERT INTO prices SELECT n, v::money FROM unnest(ARRAY['1', '1.01', '-1']) WITH ORDINALITY u (v, n)
sluice: SELECT create_distributed_table('prices', 'id')
INSERT INTO prices SELECT 20 + n * 4 + g, v::money FROM unnest(ARRAY['$1.00']) WITH ORDINALITY u (v, n), generate_series(0, 3) g ON CONFLICT DO NOTHING
error: INSERT INTO prices VALUES (100, '$1.00')
DELETE FROM prices
INSERT INTO prices SELECT 20 + n, v::money FROM unnest(ARRAY['$1.00']) WITH ORDINALITY u (v, n)
CREATE TABLE masks (id int, v varbit UNIQUE)
INSERT INTO masks SELECT n, v::varbit FROM unnest(ARRAY['1', '10', '01', '']) WITH ORDINALITY u (v, n)
sluice: SELECT create_distributed_table('masks', 'id')
INSERT INTO masks SELECT 20 + n * 4 + g, v::varbit FROM unnest(ARRAY['b10', '']) WITH ORDINALITY u (v, n), generate_series(0, 3) g ON CONFLICT DO NOTHING
error: INSERT INTO masks VALUES (100, 'b10')
DELETE FROM masks
INSERT INTO masks SELECT 20 + n, v::varbit FROM unnest(ARRAY['b10', '']) WITH ORDINALITY u (v, n)
CREATE TABLE clocks (id int, v timetz UNIQUE)
INSERT INTO clocks SELECT n, v::timetz FROM unnest(ARRAY['12:00+01', '11:00+00']) WITH ORDINALITY u (v, n)
sluice: SELECT create_distributed_table('clocks', 'id')
INSERT INTO clocks SELECT 20 + n * 4 + g, v::timetz FROM unnest(ARRAY['12:00:00.0+01:00']) WITH ORDINALITY u (v, n), generate_series(0, 3) g ON CONFLICT DO NOTHING
error: INSERT INTO clocks VALUES (100, '12:00:00.0+01:00')
DELETE FROM clocks
INSERT INTO clocks SELECT 20 + n, v::timetz FROM unnest(ARRAY['12:00:00.0+01:00']) WITH ORDINALITY u (v, n)
CREATE TABLE tags (id int, v text[] UNIQUE)
INSERT INTO tags SELECT n, v::text[] FROM unnest(ARRAY['{a,b}', '{"a,b"}', '{NULL}', '{"NULL"}', '[2:3]={a,b}', '{}']) WITH ORDINALITY u (v, n)
sluice: SELECT create_distributed_table('tags', 'id')
INSERT INTO tags SELECT 20 + n * 4 + g, v::text[] FROM unnest(ARRAY['{"a","b"}', '{null}', '{}']) WITH ORDINALITY u (v, n), generate_series(0, 3) g ON CONFLICT DO NOTHING
error: INSERT INTO tags VALUES (100, '{"a","b"}')
DELETE FROM tags
INSERT INTO tags SELECT 20 + n, v::text[] FROM unnest(ARRAY['{"a","b"}', '{null}', '{}']) WITH ORDINALITY u (v, n)
CREATE TABLE amounts (id int, v numrange UNIQUE)
INSERT INTO amounts SELECT n, v::numrange FROM unnest(ARRAY['[1,2)', '[1,2]', '(,2)', 'empty', '(,)']) WITH ORDINALITY u (v, n)
sluice: SELECT create_distributed_table('amounts', 'id')
INSERT INTO amounts SELECT 20 + n * 4 + g, v::numrange FROM unnest(ARRAY['[1.0,2.00)', '[3,3)', '[,]']) WITH ORDINALITY u (v, n), generate_series(0, 3) g ON CONFLICT DO NOTHING
error: INSERT INTO amounts VALUES (100, '[1.0,2.00)')
DELETE FROM amounts
INSERT INTO amounts SELECT 20 + n, v::numrange FROM unnest(ARRAY['[1.0,2.00)', '[3,3)', '[,]']) WITH ORDINALITY u (v, n)
CREATE TABLE stays (id int, v tstzrange UNIQUE)
INSERT INTO stays SELECT n, v::tstzrange FROM unnest(ARRAY['[2024-01-01 00:00+00,)', '[2024-01-01 00:00+00,infinity)']) WITH ORDINALITY u (v, n)
sluice: SELECT create_distributed_table('stays', 'id')
INSERT INTO stays SELECT 20 + n * 4 + g, v::tstzrange FROM unnest(ARRAY['[2024-01-01 01:00+01,)']) WITH ORDINALITY u (v, n), generate_series(0, 3) g ON CONFLICT DO NOTHING
error: INSERT INTO stays VALUES (100, '[2024-01-01 01:00+01,)')
DELETE FROM stays
INSERT INTO stays SELECT 20 + n, v::tstzrange FROM unnest(ARRAY['[2024-01-01 01:00+01,)']) WITH ORDINALITY u (v, n)

-- Users' functions.
CREATE TYPE phase AS ENUM ('ready', 'busy', 'done')
CREATE FUNCTION in_mask(mask bit(3), p phase) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$SELECT get_bit(mask, CASE p WHEN 'ready' THEN 0 WHEN 'busy' THEN 1 ELSE 2 END) = 1$$
CREATE FUNCTION folded(text) RETURNS text LANGUAGE sql IMMUTABLE RETURN lower($1)
CREATE FUNCTION tidied(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RETURN global_key_values.folded(trim($1)); END$$
CREATE TABLE job (id int PRIMARY KEY, once text, mask bit(3) DEFAULT '110', p phase DEFAULT 'ready', seen int DEFAULT 0)
CREATE UNIQUE INDEX job_once ON job (tidied(once)) WHERE mask IS NOT NULL AND in_mask(mask, p)
INSERT INTO job SELECT g, 'Job ' || g FROM generate_series(1, 12) g
sluice: SELECT create_distributed_table('job', 'id')
error: INSERT INTO job VALUES (21, ' job 1')
UPDATE job SET p = 'done' WHERE id <= 4
INSERT INTO job SELECT 20 + g, ' JOB ' || g FROM generate_series(1, 8) g ON CONFLICT (tidied(once)) WHERE mask IS NOT NULL AND in_mask(mask, p) DO UPDATE SET seen = 1 RETURNING id, seen
error: UPDATE job SET p = 'busy' WHERE id = 2
UPDATE job SET id = id + 100 WHERE id > 20
error: INSERT INTO job VALUES (31, 'job 3')
-- The entries follow a new body, even that of a function which the index does not name.
CREATE OR REPLACE FUNCTION folded(text) RETURNS text LANGUAGE sql IMMUTABLE RETURN upper($1)
DELETE FROM job WHERE id BETWEEN 9 AND 12
CREATE OR REPLACE FUNCTION folded(text) RETURNS text LANGUAGE sql IMMUTABLE RETURN lower($1)
INSERT INTO job SELECT 40 + g, 'job ' || g FROM generate_series(9, 12) g
error: INSERT INTO job VALUES (61, 'JOB 9')
refused: CREATE OR REPLACE FUNCTION folded(text) RETURNS text LANGUAGE sql IMMUTABLE RETURN $1 || random()
refused: CREATE OR REPLACE FUNCTION folded(text) RETURNS text LANGUAGE sql IMMUTABLE RETURN $1 || current_setting('TimeZone')
refused: ALTER FUNCTION tidied VOLATILE
CREATE FUNCTION day_of(timestamptz) RETURNS date LANGUAGE sql IMMUTABLE RETURN $1::date
refused: CREATE UNIQUE INDEX ON job (day_of(to_timestamp(id * 86400)))
-- Text and integers print alike under all settings.
CREATE FUNCTION tagged(a text, n int) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$DECLARE tag varchar(9) := n::text; BEGIN RETURN global_key_values.folded(a) || '-' || tag; END$$
CREATE FUNCTION joined(a text, n int) RETURNS text LANGUAGE sql IMMUTABLE RETURN concat_ws(' ', tagged(a, n), n + 1)
CREATE TABLE named (k int, a text, n int)
sluice: SELECT create_distributed_table('named', 'k')
CREATE UNIQUE INDEX ON named (joined(a, n))
INSERT INTO named VALUES (1, 'a', 1), (2, 'a', 2)
error: INSERT INTO named VALUES (3, 'A', 1)
refused: CREATE OR REPLACE FUNCTION folded(text) RETURNS text LANGUAGE sql IMMUTABLE RETURN $1 || sqrt(length($1))
refused: CREATE OR REPLACE FUNCTION folded(text) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT $1 || length($1) ^ -1$$
refused: CREATE OR REPLACE FUNCTION folded(text) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT $1 || date '2020-01-02'$$
refused: CREATE OR REPLACE FUNCTION folded(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$DECLARE b bytea := $1; BEGIN RETURN 'x'::text || b::text; END$$
CREATE FUNCTION dated(a text, d date) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT a || d'
refused: CREATE UNIQUE INDEX ON named (dated(a, date '2020-01-01' + n))
DROP FUNCTION in_mask CASCADE
INSERT INTO job VALUES (61, 'JOB 9')

-- ON CONFLICT on partitions, which have keys of their own too.
CREATE TABLE task (id int, queue text DEFAULT 'a', name text, n int DEFAULT 0, UNIQUE (queue, name)) PARTITION BY LIST (queue)
CREATE TABLE task_rest PARTITION OF task DEFAULT
CREATE TABLE task_a PARTITION OF task FOR VALUES IN ('a', 'aa')
CREATE TABLE task_b (n int DEFAULT 0, name text, queue text, id int)
ALTER TABLE task ATTACH PARTITION task_b FOR VALUES IN ('b', NULL)
CREATE UNIQUE INDEX ON task_b ((100 / n)) WHERE name LIKE 'only%'
CREATE UNIQUE INDEX ON task_rest (name)
sluice: SELECT create_distributed_table('task', 'id')
INSERT INTO task SELECT g, (ARRAY['a', 'aa', 'b', 'c'])[g % 4 + 1], 'n' || g / 4 FROM generate_series(0, 15) g
INSERT INTO task SELECT 20 + g, (ARRAY['a', 'b', 'c', 'd', NULL])[g % 5 + 1], 'n' || g / 5 FROM generate_series(0, 24) g ON CONFLICT DO NOTHING RETURNING *
INSERT INTO task (id, name) SELECT 50 + g, 'n' || g FROM generate_series(2, 6) g ON CONFLICT (queue, name) DO UPDATE SET n = task.n + excluded.id RETURNING *
INSERT INTO task VALUES (60, 'b', 'n1'), (61, 'c', 'n9') ON CONFLICT ON CONSTRAINT task_queue_name_key DO UPDATE SET n = 7 RETURNING *
error: INSERT INTO task VALUES (62, 'e', 'n9') ON CONFLICT (queue, name) DO NOTHING
INSERT INTO task VALUES (70, 'b', 'only1', 30), (71, 'a', 'only1', 0), (72, 'a', 'only2', 30)
INSERT INTO task VALUES (73, 'b', 'only2', 31), (74, 'a', 'only3', 0), (75, 'b', 'only3', 50) ON CONFLICT DO NOTHING RETURNING id
CREATE TABLE task_f PARTITION OF task FOR VALUES IN ('f')
INSERT INTO task VALUES (80, 'f', 'n1'), (81, 'f', 'n1'), (82, 'g', 'n1') ON CONFLICT DO NOTHING RETURNING id
SELECT tableoid::regclass, * FROM task
CREATE TABLE task_h PARTITION OF task FOR VALUES IN ('h') PARTITION BY LIST (name)
refused: INSERT INTO task VALUES (90, 'a', 'n1') ON CONFLICT DO NOTHING
CREATE TABLE ticket (id int, code int PRIMARY KEY) PARTITION BY HASH (code)
CREATE TABLE ticket_0 PARTITION OF ticket FOR VALUES WITH (MODULUS 2, REMAINDER 0)
CREATE TABLE ticket_1 PARTITION OF ticket FOR VALUES WITH (MODULUS 2, REMAINDER 1)
sluice: SELECT create_distributed_table('ticket', 'id')
INSERT INTO ticket SELECT g, g FROM generate_series(1, 12) g
ALTER TABLE ticket RENAME TO voucher
INSERT INTO voucher SELECT g + 1, g FROM generate_series(7, 18) g ON CONFLICT (code) DO NOTHING RETURNING *
INSERT INTO voucher VALUES ($1, $2) ON CONFLICT (code) DO NOTHING with 3|9
CREATE TABLE reading (id int, day date, n int, PRIMARY KEY (day, n)) PARTITION BY RANGE (day, n)
CREATE TABLE reading_0 PARTITION OF reading FOR VALUES FROM (MINVALUE, MINVALUE) TO ('2024-01-02', 3)
CREATE TABLE reading_1 PARTITION OF reading FOR VALUES FROM ('2024-01-02', 3) TO ('2024-02-01', MAXVALUE)
sluice: SELECT create_distributed_table('reading', 'id')
INSERT INTO reading SELECT g, '2024-01-02', g FROM generate_series(1, 6) g
SET DateStyle = 'SQL, DMY'
INSERT INTO reading SELECT g + 1, '2024-01-02', g FROM generate_series(0, 8) g ON CONFLICT DO NOTHING RETURNING n
RESET DateStyle
error: INSERT INTO reading VALUES (1, '2025-01-01', 1) ON CONFLICT DO NOTHING

DROP SCHEMA global_key_values CASCADE
