-- Writes through views, and sizes.
CREATE TABLE post (id uuid DEFAULT gen_random_uuid(), author serial, title text, score int DEFAULT 5, hidden bool DEFAULT false, at timestamptz DEFAULT CURRENT_TIMESTAMP, UNIQUE (author, title))
CREATE TABLE ban (author int)
sluice: SELECT create_distributed_table('post', 'author'), create_distributed_table('ban', 'author')
CREATE VIEW shown AS SELECT title AS name, author, score, upper(title) AS loud FROM post p WHERE NOT hidden AND score < 100 WITH CHECK OPTION
BEGIN
INSERT INTO shown (name) VALUES ('a'), ('b'), ('c'), ('d') RETURNING *
INSERT INTO shown VALUES ('e', 11), ('f', 12), ('g', 13) RETURNING *
INSERT INTO shown VALUES ($1, $2, DEFAULT) RETURNING * with h|14
INSERT INTO shown SELECT title || '2', author + 1, 7 FROM post
INSERT INTO shown SELECT * FROM unnest($1::text[], $2::int[], $3::int[]) with {x,y,z}|{21,22,23}|{1,2,3}
SELECT count(*), count(DISTINCT id) FROM post WHERE at = now()
COMMIT
INSERT INTO shown AS s VALUES ('e', 11), ('f', 12), ('i', 19) ON CONFLICT (author, name) DO UPDATE SET score = s.score + 1 RETURNING *
UPDATE post SET hidden = true WHERE author = 2
UPDATE shown SET score = score * 2 RETURNING *
refused: UPDATE shown SET score = DEFAULT
UPDATE shown SET score = 1, author = 3 WHERE author = 3
error: UPDATE shown SET score = 100 WHERE author > 20
error: UPDATE shown SET loud = 'X'
INSERT INTO ban VALUES (1), (2), (12)
UPDATE shown SET score = (SELECT count(*) FROM shown) FROM ban WHERE ban.author = shown.author + 1
DELETE FROM shown USING ban WHERE ban.author = shown.author RETURNING name
DELETE FROM shown WHERE (author, name) IN (SELECT author, name FROM shown ORDER BY name LIMIT 2)
SELECT author, title, score FROM post
SELECT title FROM post WHERE author = 13
refused: UPDATE shown SET author = author + 1
refused: WITH gone AS (DELETE FROM shown RETURNING 1) SELECT count(*) FROM post

CREATE ROLE editor
sluice: GRANT editor TO sluice
GRANT USAGE ON SCHEMA views TO editor
GRANT SELECT, UPDATE ON shown TO editor
SET ROLE editor
UPDATE shown SET score = score + 1
error: DELETE FROM shown
RESET ROLE

CREATE VIEW keyless AS SELECT title FROM post
CREATE VIEW unbanned AS SELECT * FROM post WHERE author + 1 NOT IN (TABLE ban)
CREATE VIEW bare AS SELECT author, title FROM post
CREATE SEQUENCE scores
CREATE FUNCTION next_score() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('scores') $$
ALTER TABLE post ALTER score SET DEFAULT next_score()
undone: DELETE FROM keyless
refused: DELETE FROM unbanned
refused: INSERT INTO bare VALUES (1, 'q')

-- Each shard has about a quarter of these rows.
CREATE TABLE big (k int PRIMARY KEY, pad char(400) DEFAULT '') WITH (autovacuum_enabled = false)
sluice: SELECT create_distributed_table('big', 'k')
INSERT INTO big SELECT generate_series(1, 4000)
SELECT pg_relation_size('big') / 1e6 BETWEEN 1.7 AND 1.9, pg_relation_size('big', 'main') = pg_relation_size('big'::regclass::oid), pg_relation_size('scores'), pg_table_size(NULL)
SELECT pg_total_relation_size('big') = pg_table_size($1) + pg_indexes_size('big'), pg_indexes_size('big') = pg_relation_size('big_pkey') with big
SELECT relname, pg_table_size(oid) > 1.7e6 FROM pg_class WHERE relnamespace = 'views'::regnamespace ORDER BY pg_table_size(oid) DESC LIMIT 1
SELECT sum(pg_relation_size(format('%I.%I', schemaname, tablename))) > 1.7e6 FROM pg_tables WHERE schemaname = 'views'
CREATE VIEW bulk AS SELECT pg_table_size('big') > 1.7e6 AS large, pg_database_size(current_database()) > 1.7e6 AS larger
TABLE bulk
CREATE FUNCTION size_of(t regclass) RETURNS bigint LANGUAGE sql RETURN pg_table_size(t)
SELECT size_of('big') = pg_table_size('big'), size_of('big') > 1.7e6
refused: SELECT pg_relation_size('big', 'fsm')
