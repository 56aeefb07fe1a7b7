-- Temporary tables, which last as long as their transaction.
CREATE TABLE stock (k int PRIMARY KEY, n int, at timestamptz DEFAULT CURRENT_TIMESTAMP)
sluice: SELECT create_distributed_table('stock', 'k')
INSERT INTO stock SELECT g, g FROM generate_series(1, 12) g
CREATE FUNCTION staged_rows() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM staged); END $$
BEGIN
UPDATE stock SET n = 0 WHERE k = 3
UPDATE stock SET n = 0 WHERE k = 4
CREATE TEMP TABLE staged (LIKE stock INCLUDING ALL) ON COMMIT DROP
INSERT INTO staged (k, n) SELECT g, 100 FROM generate_series(9, 20) g
CREATE INDEX ON staged (n)
ANALYZE staged
SELECT k, staged_rows() FROM stock
SELECT count(*) FROM staged WHERE at = now()
INSERT INTO stock SELECT * FROM staged ON CONFLICT (k) DO UPDATE SET n = stock.n + excluded.n
SELECT * FROM staged LIMIT 0
ALTER TABLE staged DROP at
SELECT * FROM staged LIMIT 0
SELECT k, s.n FROM staged JOIN stock s USING (k)
COMMIT
error: TABLE staged
SELECT k, n FROM stock

BEGIN ISOLATION LEVEL READ COMMITTED
CREATE TEMPORARY TABLE staged AS SELECT k, n::text FROM stock WHERE k % 3 = 0
SELECT k INTO TEMP few FROM staged WHERE k < 10
SELECT * FROM staged LIMIT 0
SAVEPOINT s
DROP TABLE few
error: TABLE few
ROLLBACK TO s
UPDATE stock SET n = -1 FROM few WHERE few.k = stock.k
DELETE FROM stock WHERE k IN (SELECT k FROM pg_temp.staged EXCEPT TABLE few)
SELECT s.n + few.k FROM stock s JOIN few USING (k) ORDER BY s.n::text COLLATE "und-x-icu", k
SELECT * FROM few LEFT JOIN stock s USING (k) WHERE at IS NULL
SELECT k, (SELECT count(*) FROM few WHERE few.k < s.k) FROM stock s
TRUNCATE few
SELECT count(*) FROM few, stock
COMMIT
SELECT k, n FROM stock
refused: TABLE staged
refused: CREATE TEMP TABLE IF NOT EXISTS few (k int); SELECT 1
DROP TABLE staged
error: TABLE staged
DISCARD TEMP
CREATE TEMP TABLE few (a text); INSERT INTO few VALUES ('a'); DROP TABLE few; ALTER TABLE stock ADD note text
SELECT note FROM stock
refused: CREATE TEMP TABLE alone (k int)
refused: CREATE TEMP TABLE stock (k int); SELECT 1
refused: CREATE TEMP TABLE few (k int); CREATE TABLE lasting (k int)
BEGIN
CREATE TEMP TABLE few (k int)
ROLLBACK
error: TABLE few
