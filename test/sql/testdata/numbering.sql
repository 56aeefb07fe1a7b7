-- Rows that come from a sorted subquery, view or WITH query are numbered in that order.
CREATE TABLE src (k int PRIMARY KEY)
CREATE TABLE dst (k int, n serial, m int GENERATED ALWAYS AS IDENTITY)
sluice: SELECT create_distributed_table('src', 'k'), create_distributed_table('dst', 'k')
INSERT INTO src SELECT generate_series(1, 12)
CREATE VIEW falling AS SELECT k FROM src ORDER BY k DESC
INSERT INTO dst (k) SELECT k FROM (SELECT k FROM src ORDER BY k) s
INSERT INTO dst (k) SELECT k + 1 FROM (SELECT * FROM falling WHERE k > 2) s
INSERT INTO dst (k) TABLE falling
INSERT INTO dst (k) WITH s AS (TABLE falling) SELECT k FROM s
INSERT INTO dst (k) (SELECT k FROM src ORDER BY k LIMIT 7) UNION ALL TABLE falling
ordered: INSERT INTO dst (k) SELECT k FROM (SELECT k FROM src ORDER BY k LIMIT $1) s RETURNING * with 9
INSERT INTO dst (k) SELECT k FROM (SELECT k FROM src WHERE k = 5 ORDER BY k) s
INSERT INTO dst (k) WITH RECURSIVE s AS (SELECT min(k) AS k FROM src UNION ALL SELECT k + 1 FROM s WHERE k < 1) TABLE s
SELECT * FROM dst ORDER BY n
DROP TABLE src, dst CASCADE
