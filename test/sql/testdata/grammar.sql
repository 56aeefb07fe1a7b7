CREATE TABLE t (k text PRIMARY KEY, v int, "system_user" text)
sluice: SELECT create_distributed_table('t', 'k')
INSERT INTO t SELECT 'v' || g, g * 10, 'u' || g % 3 FROM generate_series(1, 8) g
SELECT a.k FROM t a WHERE EXISTS (SELECT FROM t b WHERE b.v = a.v + 10 AND system_user = 'u1') ORDER BY 1
SELECT v FROM t WHERE k = E'\v1'
SELECT v FROM t WHERE k = E'\v2'
SELECT v FROM t WHERE k = E'\v3'
SELECT json_object(ARRAY['a', k])::json FROM t ORDER BY k LIMIT 1
