-- A recursive query that walks a table gathers only the rows that it can reach.
CREATE TABLE nodes (id int PRIMARY KEY, parent bigint, name varchar(20), up text, weight numeric)
CREATE TABLE edges (a int, b int, cost int)
CREATE TABLE chain (id int PRIMARY KEY, next int)
sluice: SELECT create_distributed_table('nodes', 'id'), create_distributed_table('edges', 'a'), create_distributed_table('chain', 'id')
INSERT INTO nodes SELECT g, nullif(g / 3, 0), 'n' || g, 'n' || g / 2, (g / 2)::numeric(9, 1) FROM generate_series(1, 3000) g
INSERT INTO edges SELECT g % 40, (g * 7 + g / 40) % 45, g % 5 FROM generate_series(1, 90) g
INSERT INTO edges VALUES (1, NULL, 1), (NULL, 2, 1), (1, 7, 1), (1, 7, 1)
INSERT INTO chain SELECT g, g + 1 FROM generate_series(1, 150) g
WITH RECURSIVE r AS (SELECT id, parent FROM nodes WHERE id = 2900 UNION ALL SELECT n.id, n.parent FROM nodes n JOIN r ON n.id = r.parent) TABLE r
WITH RECURSIVE r AS (SELECT * FROM nodes WHERE id = $1 UNION ALL SELECT n.* FROM r, nodes n WHERE r.parent = n.id) TABLE r with 2000
WITH RECURSIVE r AS (SELECT * FROM nodes WHERE id = $1 UNION ALL SELECT n.* FROM r, nodes n WHERE r.parent = n.id) TABLE r with 5000
WITH RECURSIVE r (x, depth) AS (SELECT 40, 0 UNION ALL SELECT id, depth + 1 FROM nodes, r WHERE parent = x) TABLE r
WITH RECURSIVE r (x, depth) AS (VALUES (1, 0), (1, 0), (NULL, 0) UNION ALL SELECT id, depth + 1 FROM nodes, r WHERE parent = x AND depth < 3 AND id % 2 = 0) TABLE r
WITH RECURSIVE r AS (SELECT id FROM nodes WHERE parent IS NULL UNION ALL SELECT n.id FROM nodes n JOIN r ON n.parent = r.id) SELECT count(*), sum(id) FROM r
WITH RECURSIVE r AS (SELECT name, up, ''::text AS path FROM nodes WHERE id IN (700, 701) UNION ALL SELECT n.name, n.up, path || n.name FROM nodes n JOIN r ON n.name = r.up) TABLE r
WITH RECURSIVE r (a, b) AS (SELECT 2900::bigint, 5 UNION ALL SELECT n.parent, n.id FROM nodes n JOIN r AS s (b, a) ON n.id = s.b) TABLE r
WITH RECURSIVE r (id, parent) AS (SELECT 2900::bigint, 5 UNION ALL SELECT n.id, n.parent FROM nodes n (parent, id) JOIN r ON n.parent = r.id) TABLE r
-- Graphs, with cycles and repeated edges.
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT b FROM edges JOIN r ON a = n) TABLE r
WITH RECURSIVE r (n, hops) AS (SELECT 1, 0 UNION ALL SELECT b, hops + 1 FROM edges JOIN r ON a = n WHERE hops < 4 AND cost < 4) TABLE r
WITH RECURSIVE r (n) AS (SELECT 7 UNION ALL SELECT a FROM edges JOIN r ON b = n WHERE cost = 1) CYCLE n SET looped USING path SELECT n, looped FROM r
WITH RECURSIVE r (n, name) AS (SELECT 1, ''::varchar UNION SELECT e.b, m.name FROM r JOIN edges e ON e.a = r.n JOIN nodes m ON m.id = e.b) TABLE r
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT y.b FROM r JOIN edges x ON x.a = r.n JOIN edges y ON y.a = x.b) TABLE r
WITH RECURSIVE r (n, seen) AS (SELECT 1, ARRAY[ROW(1, 1)] UNION ALL SELECT b, seen || ROW(a, b) FROM edges JOIN r ON a = n WHERE cardinality(seen) < 3) SELECT n FROM r
-- These are no plain walks.
WITH RECURSIVE r (x) AS (SELECT 2900 UNION ALL SELECT id - 500 FROM nodes JOIN r ON id = x) TABLE r
WITH RECURSIVE r (x) AS (SELECT 2900::bigint UNION SELECT parent FROM nodes JOIN r ON id = x OR id = x + 1) TABLE r
WITH RECURSIVE r (x, d) AS (SELECT 9::bigint, 0 UNION ALL SELECT parent, d + 1 FROM r LEFT JOIN nodes ON id = x WHERE d < 5) TABLE r
WITH RECURSIVE r (x) AS (SELECT 800::numeric UNION ALL SELECT weight FROM nodes JOIN r ON id = x) TABLE r
SELECT id, (WITH RECURSIVE r (x) AS (SELECT o.parent UNION ALL SELECT parent FROM nodes JOIN r ON id = x) SELECT count(*) FROM r) FROM nodes o WHERE id IN (5, 500)
WITH RECURSIVE first AS (SELECT 99::bigint AS x), r AS (TABLE first UNION ALL SELECT parent FROM nodes JOIN r ON id = x) TABLE r
-- Too many levels, and too many rows.
WITH RECURSIVE r (x) AS (SELECT 1 UNION ALL SELECT next FROM chain JOIN r ON id = x) SELECT count(*), max(x) FROM r
WITH RECURSIVE r (x) AS (SELECT 51 UNION ALL SELECT next FROM chain JOIN r ON id = x) SELECT count(*), max(x) FROM r
sluice: SET sluice.gather_memory = '64kB'
WITH RECURSIVE r AS (SELECT * FROM nodes WHERE id = 1 UNION ALL SELECT n.* FROM nodes n JOIN r ON n.parent = r.id) SELECT count(*), sum(id), max(name) FROM r
WITH RECURSIVE r AS (SELECT * FROM nodes UNION SELECT n.* FROM nodes n JOIN r ON n.parent = r.id) SELECT count(*), sum(id), max(name) FROM r
BEGIN ISOLATION LEVEL READ COMMITTED
WITH RECURSIVE r AS (SELECT * FROM nodes WHERE id = 2 UNION ALL SELECT n.* FROM nodes n JOIN r ON n.parent = r.id) SELECT count(*), sum(id), max(name) FROM r
UPDATE nodes SET parent = 2999 WHERE id = 966
WITH RECURSIVE r AS (SELECT id, parent FROM nodes WHERE id = 2900 UNION ALL SELECT n.id, n.parent FROM nodes n JOIN r ON n.id = r.parent) SELECT * FROM r JOIN chain USING (id)
DECLARE walk CURSOR FOR WITH RECURSIVE r (x) AS (SELECT 140 UNION ALL SELECT next FROM chain JOIN r ON id = x) TABLE r
FETCH 5 FROM walk
COMMIT
sluice: RESET sluice.gather_memory
-- Gathered columns have no lengths. The first term's are still applied.
WITH RECURSIVE r (x, name) AS (SELECT 300, 'longer than twenty letters'::varchar(20) UNION ALL SELECT id, n.name FROM nodes n JOIN r ON parent = x) TABLE r
WITH RECURSIVE r (x, name) AS (VALUES (300, 'a'::varchar(20)), (301, 'b'::varchar(20)) UNION SELECT id, n.name FROM nodes n JOIN r ON parent - 1 = x) TABLE r
WITH RECURSIVE r AS (SELECT 300 AS x, 1.25::numeric(5, 1), 'a'::char(3), '{abc}'::varchar(2)[], '1 day 2:03'::interval hour
 UNION ALL SELECT id, w, c, v, i FROM (SELECT id, parent, (id / 7.0)::numeric(5, 1), 'b'::char(3), ARRAY[name]::varchar(2)[], (id * interval '1 min')::interval hour FROM nodes ORDER BY id LIMIT 2900)
 AS n (id, parent, w, c, v, i) JOIN r ON parent = x) TABLE r
error: WITH RECURSIVE r (x, name) AS (SELECT 300, 'a'::varchar(5) UNION ALL SELECT id, n.name FROM nodes n JOIN r ON parent = x) TABLE r
DELETE FROM nodes WHERE id IN (WITH RECURSIVE r (x) AS (SELECT 300 UNION ALL SELECT id FROM nodes JOIN r ON parent = x) TABLE r)
SELECT count(*) FROM nodes
DROP TABLE nodes, edges, chain
