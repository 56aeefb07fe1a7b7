-- The answers of joins that lock rows on different shards. Tests in locked_join_test.go look at the locks.
CREATE TYPE mood AS ENUM ('calm', 'keen')
CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0)
CREATE TABLE author (name text COLLATE "POSIX", mood mood, born timestamptz, height float8, rank positive, doc jsonb, PRIMARY KEY (name, mood))
CREATE TABLE book (id uuid PRIMARY KEY, n int, author text, tags text[], "Shelf" date)
CREATE TABLE loose (n int, v text)
CREATE TABLE gauge (f float8 PRIMARY KEY, n int)
sluice: SELECT create_distributed_table('author', 'mood'), create_distributed_table('book', 'Shelf'), create_distributed_table('loose', 'v'), create_distributed_table('gauge', 'n')
INSERT INTO author SELECT 'a"' || g, (ARRAY['calm', 'keen'])[g % 2 + 1]::mood, '2000-01-01'::timestamptz + g * interval '1.5 day', g / 7.0, g, jsonb_build_object('g', g) FROM generate_series(1, 9) g
INSERT INTO book SELECT md5(g::text)::uuid, g, 'a"' || g % 10, ARRAY['x', NULL, g::text], '2020-01-01'::date + nullif(g % 6, 0) FROM generate_series(1, 60) g
INSERT INTO loose SELECT g % 5, nullif('v' || g % 4, 'v0') FROM generate_series(1, 20) g
INSERT INTO gauge SELECT g / 7.0, 10 - g FROM generate_series(1, 9) g
SELECT * FROM book b JOIN author a ON a.name = b.author ORDER BY n LIMIT $1 OFFSET $2 FOR UPDATE with 3|2
SELECT b.*, a.* FROM book b, author a WHERE a.name = b.author AND b.id = $1 FOR SHARE with c4ca4238-a0b9-2382-0dcc-509a6f75849b
SELECT FROM book b JOIN author a ON a.name = b.author WHERE n < 5 FOR UPDATE
SELECT 'text', NULL, n, n FROM book b JOIN author a ON a.name = b.author ORDER BY 3 DESC FETCH FIRST ROW ONLY FOR UPDATE
SELECT x, y FROM ONLY book AS b (w, x) JOIN author AS a (y) ON y = author ORDER BY y DESC, x LIMIT 3 FOR UPDATE
SELECT n, count FROM book JOIN loose USING (n), LATERAL (SELECT count(*) FROM author WHERE rank < n) c ORDER BY 1 LIMIT 6 FOR UPDATE OF book, loose
SELECT g, v FROM generate_series(1, 2) g JOIN loose ON n = g JOIN author ON rank = g ORDER BY 1, 2 LIMIT 9 FOR UPDATE
SELECT n, name FROM book JOIN (VALUES (1), (2)) w (n) USING (n) JOIN author ON name = author ORDER BY 1 LIMIT 5 FOR UPDATE OF book, author
SELECT n FROM book b WHERE author IN (SELECT name FROM author WHERE height > 1) ORDER BY n LIMIT 2 FOR UPDATE
(SELECT n FROM book JOIN author ON name = author ORDER BY n LIMIT 2 FOR UPDATE)
SELECT sum(n) FROM (SELECT n FROM book JOIN author ON name = author ORDER BY n LIMIT 5 FOR UPDATE) s
INSERT INTO loose SELECT n, name FROM book JOIN author ON name = author ORDER BY n DESC LIMIT 2 FOR UPDATE RETURNING *
DELETE FROM loose USING (SELECT n FROM book JOIN author ON name = author ORDER BY n DESC LIMIT 1 FOR UPDATE SKIP LOCKED) s WHERE s.n = loose.n RETURNING *
COPY (SELECT n, born FROM book JOIN author ON name = author ORDER BY n LIMIT 2 FOR UPDATE) TO STDOUT
CREATE FUNCTION first_pair(OUT n int, OUT height float8) LANGUAGE plpgsql AS
 'BEGIN SELECT b.n, a.height INTO n, height FROM book b JOIN author a ON a.name = b.author ORDER BY b.n LIMIT 1 FOR UPDATE; END'
SELECT * FROM first_pair()
BEGIN ISOLATION LEVEL READ COMMITTED
SELECT n, born, height, "Shelf" FROM book JOIN author ON name = author ORDER BY height, n LIMIT 7 FOR UPDATE
SELECT g.f, name FROM gauge g JOIN author ON rank = g.n ORDER BY 1 LIMIT 4 FOR UPDATE
UPDATE book SET tags = NULL WHERE n < 3
SELECT n, tags FROM book JOIN author ON name = author ORDER BY n LIMIT 3 FOR UPDATE
SELECT * FROM first_pair()
UPDATE book SET tags = ARRAY[s.name] FROM (SELECT id, name FROM book JOIN author ON name = author ORDER BY n LIMIT 3 FOR UPDATE) s WHERE s.id = book.id RETURNING n, tags
WITH first AS MATERIALIZED (SELECT n FROM book ORDER BY n LIMIT 4), held AS (SELECT n, rank FROM book JOIN author ON name = author WHERE n IN (TABLE first) FOR UPDATE)
 SELECT n, rank, (SELECT count(*) FROM first JOIN loose USING (n)) FROM held
COMMIT
BEGIN READ ONLY
error: SELECT n FROM book JOIN author ON name = author ORDER BY n LIMIT 3 FOR UPDATE
ROLLBACK
error: SELECT n FROM book LEFT JOIN author ON name = author LIMIT 3 FOR UPDATE
refused: SELECT row_to_json(a), row_to_json(b) FROM book b JOIN author a ON name = author FOR UPDATE
DROP SCHEMA locked_joins CASCADE
