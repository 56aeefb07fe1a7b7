-- Gathering changes no value, type, name or number of rows.
CREATE TYPE lamp AS ENUM ('lit', 'dark')
CREATE FUNCTION read_lamp(text) RETURNS lamp LANGUAGE sql IMMUTABLE AS $$SELECT CASE $1 WHEN 'yes' THEN 'lit'::lamp ELSE 'dark' END$$
CREATE CAST (text AS lamp) WITH FUNCTION read_lamp(text)
CREATE DOMAIN pence AS int NOT NULL
CREATE FUNCTION unit(int) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT 'none'$$
CREATE FUNCTION unit(pence) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT 'pence'$$
CREATE TABLE stall (k int, lamp lamp, price pence, sign xml, name text, tags text[], "xml:id" int)
sluice: SELECT create_distributed_table('stall', 'k')
INSERT INTO stall SELECT g, 'lit', g % 2, 'x<y/>', 'n' || g, ARRAY['z' || g, 'a' || g], g FROM generate_series(1, 8) g
SELECT lamp, count(*) FROM stall GROUP BY lamp
SELECT unit(price), count(*) FROM stall GROUP BY price
SELECT pg_typeof(price), rank() OVER (ORDER BY k) FROM stall
SELECT array_agg(price ORDER BY k) FROM stall
SELECT a.k, unit(b.price), b.price, rank() OVER (ORDER BY a.k) FROM stall a LEFT JOIN stall b ON b.k = a.k + 4
WITH u AS (UPDATE stall SET name = name RETURNING price, lamp) SELECT unit(price), lamp FROM u
SET xmloption = document
SELECT sign, rank() OVER (ORDER BY k) FROM stall
RESET xmloption
DROP CAST (text AS lamp)

SELECT jsonb_agg((SELECT r FROM (SELECT s.k, s.name::varchar) r) ORDER BY k) FROM stall s
SELECT (SELECT to_jsonb(r) FROM (SELECT s.price, count(s.k)) r) FROM stall s GROUP BY price
SELECT xmlagg(xmlelement(NAME e, xmlattributes(k), xmlforest(name)) ORDER BY k) FROM stall
SELECT xmlagg(xmlforest("xml:id") ORDER BY k) FROM stall

SELECT DISTINCT ON (price) price, unnest(tags) FROM stall ORDER BY price, k
SELECT unnest(tags) FROM stall ORDER BY name COLLATE "POSIX" LIMIT 13

-- Object ids differ between shards.
BEGIN
CREATE TEMP TABLE drift (k int) ON COMMIT DROP
COMMIT
CREATE TABLE whole (k int) PARTITION BY RANGE (k)
CREATE TABLE part PARTITION OF whole DEFAULT
CREATE TABLE origin (k int, source regclass)
sluice: SELECT create_distributed_table('whole', 'k'), create_distributed_table('origin', 'k')
INSERT INTO whole SELECT generate_series(1, 12)
SELECT tableoid::regclass, count(*) FROM whole GROUP BY tableoid
SELECT count(DISTINCT tableoid) FROM whole
refused: SELECT relname FROM pg_class WHERE oid IN (SELECT tableoid FROM whole)
refused: INSERT INTO origin SELECT g, oid FROM generate_series(1, 12) g, pg_class WHERE relname = 'whole'
INSERT INTO origin SELECT g, oid::regclass FROM generate_series(1, 12) g, pg_class WHERE relname = 'whole'
SELECT source::text, count(*) FROM origin GROUP BY 1

-- A view keeps the operators that it was made with.
CREATE SCHEMA aside
CREATE TYPE aside.word AS (letters text)
CREATE FUNCTION aside.alike(aside.word, aside.word) RETURNS bool LANGUAGE sql IMMUTABLE RETURN lower($1.letters) = lower($2.letters)
CREATE OPERATOR aside.= (LEFTARG = aside.word, RIGHTARG = aside.word, FUNCTION = aside.alike)
CREATE TABLE said (k int, word aside.word)
sluice: SELECT create_distributed_table('said', 'k')
INSERT INTO said VALUES (1, '(Yes)'), (8, '(yes)'), (2, '(no)')
SET search_path = gathering, aside
CREATE VIEW echoes AS SELECT count(*) FROM said a JOIN said b USING (word)
TABLE echoes
SET search_path = gathering
refused: TABLE echoes

-- Only the built-in "=", under a bytewise collation, names a shard.
CREATE TABLE tag (k varchar PRIMARY KEY, n int)
sluice: SELECT create_distributed_table('tag', 'k')
INSERT INTO tag SELECT unnest('{rock,Rock,ROCK,rOck,roCk,rocK,jazz}'::text[]), 1
CREATE FUNCTION aside.same_tag(varchar, varchar) RETURNS bool LANGUAGE sql IMMUTABLE RETURN lower($1) = lower($2)
CREATE OPERATOR aside.= (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = aside.same_tag)
SET search_path = gathering, aside
SELECT k FROM tag WHERE k = 'rock'
SELECT k FROM tag WHERE k = ANY ($1) with {rock,none}
SELECT count(*) FROM tag a JOIN tag b USING (k)
SELECT count(*) FROM tag WHERE k IN (SELECT k FROM tag WHERE k::text = 'ROCK')
UPDATE tag SET n = 2 WHERE k = 'ROCK'
SET search_path = gathering
DROP OPERATOR aside.= (varchar, varchar)
CREATE COLLATION anycase (provider = icu, locale = 'und-u-ks-level2', deterministic = false)
CREATE DOMAIN loose AS text COLLATE anycase
CREATE FUNCTION count_loose(tag_name loose) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM tag WHERE k = tag_name'
CREATE FUNCTION count_tags(tag_name text, other text) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM tag WHERE k = tag_name'
SELECT count_tags('rock', '')
refused: SELECT count_loose('rock')
refused: SELECT count_tags('rock', '' COLLATE anycase)
refused: SELECT count_tags('rock', ''::loose)
SELECT k FROM tag WHERE k = 'rock'::loose

-- An aggregate of a built-in's name need not combine its own results.
CREATE FUNCTION longer(varchar, varchar) RETURNS varchar LANGUAGE sql IMMUTABLE RETURN $1 || '+'
CREATE AGGREGATE max(varchar) (SFUNC = longer, STYPE = varchar, INITCOND = '')
SELECT max(k) FROM tag

SELECT price FROM stall UNION SELECT k FROM whole UNION SELECT k FROM origin ORDER BY 1 DESC LIMIT 11
SELECT name, NULL FROM stall UNION SELECT k, n FROM tag

-- Rows that were locked keep their collations in the steps that follow.
BEGIN ISOLATION LEVEL READ COMMITTED
SELECT name COLLATE anycase FROM stall ORDER BY 1 DESC FOR UPDATE
SELECT name COLLATE anycase FROM stall ORDER BY 1 LIMIT 3 FOR UPDATE
COMMIT
