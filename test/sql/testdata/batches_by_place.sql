-- Rows of different shards have the same ctid.
CREATE TABLE visit (who int, n int, page text)
CREATE TABLE other (who int)
sluice: SELECT create_distributed_table('visit', 'who'), create_distributed_table('other', 'who')
INSERT INTO visit SELECT nullif(g % 20, 0), g, 'p' || g % 3 FROM generate_series(1, 200) g
DELETE FROM visit WHERE ctid IN (SELECT ctid FROM visit WHERE page = 'p1' ORDER BY n LIMIT 10) RETURNING n
DELETE FROM visit v WHERE v.ctid = ANY (ARRAY(SELECT ctid FROM visit WHERE who IS NULL ORDER BY n LIMIT $1)) AND page <> 'p0' RETURNING n with 5
UPDATE visit SET page = 'old' WHERE ctid IN (SELECT w.ctid FROM visit w WHERE page = 'p2' ORDER BY n DESC LIMIT 7 FOR UPDATE SKIP LOCKED) RETURNING n
BEGIN ISOLATION LEVEL READ COMMITTED
UPDATE visit SET page = 'old' WHERE ctid IN (SELECT ctid FROM visit WHERE page = 'p2' ORDER BY n LIMIT 7 FOR UPDATE) RETURNING n
DELETE FROM visit WHERE ctid IN (SELECT ctid FROM visit WHERE page = 'p0' LIMIT 20)
COMMIT
SELECT page, count(*) FROM visit GROUP BY 1
refused: DELETE FROM visit WHERE ctid NOT IN (SELECT ctid FROM visit LIMIT 1)
refused: DELETE FROM visit WHERE ctid IN (SELECT ctid FROM other)
refused: DELETE FROM visit WHERE ctid IN (SELECT min(ctid) FROM visit GROUP BY page)
refused: DELETE FROM visit WHERE ctid IN (SELECT ctid FROM visit LIMIT 1) RETURNING ctid
SELECT count(*) FROM (SELECT schemaname FROM pg_tables UNION ALL SELECT schemaname FROM pg_views UNION ALL SELECT schemaname FROM pg_indexes) s WHERE schemaname = 'sluice'
DROP SCHEMA batches_by_place CASCADE
