-- Values that are computed before they are stored are rejected if too long, and never cut.
CREATE DOMAIN country AS varchar(2)
CREATE DOMAIN code AS char(2)
CREATE DOMAIN flags AS bit(2)
CREATE DOMAIN countries AS country[]
CREATE DOMAIN pair AS varchar(2)[]
CREATE DOMAIN words AS text[]
CREATE TYPE offer AS (price int, lands country[])
CREATE TYPE label AS (n int, short varchar(2))
CREATE TYPE mask AS (bits bit(2)[])
CREATE TABLE shop (id serial PRIMARY KEY, a country[], b code[], c flags[], d countries, e pair[], o offer, l label, m mask)
CREATE TABLE zone (id int PRIMARY KEY, r float8 DEFAULT random() * 0, a country[], l label)
CREATE TABLE source (k int, n int, word text)
CREATE TABLE late (id serial, n int, a country[] DEFAULT ARRAY['AUT' || (random() * 0)::text])
sluice: SELECT create_distributed_table('shop', 'id'), create_reference_table('zone'), create_distributed_table('source', 'k'), create_distributed_table('late', 'id')
INSERT INTO source VALUES (1, 1, 'AT'), (2, 2, 'SWE')
INSERT INTO shop (a, b, c, d, e, o, l, m) VALUES (ARRAY['AT', 'SE  '], ARRAY['A', 'SE'], ARRAY[B'01'], ARRAY['AT'], ARRAY[ARRAY['AT']::words], ROW(1.5, ARRAY['AT']), ROW(1, 'AT'), ROW(ARRAY[B'01']))
INSERT INTO shop (a, b, c, d, e) VALUES ('{AT}', '{A}', '{01}', '{AT}', '{"{AT}"}'), (ARRAY[1], NULL, NULL, '{}', NULL)
INSERT INTO shop (a, e) VALUES ($1, $2) with {AT}|{"{AT}"}
SELECT * FROM shop
error: INSERT INTO shop (a) VALUES (ARRAY['AUT', 'SWE'])
error: INSERT INTO shop (a) VALUES ('{AUT}')
error: INSERT INTO shop (a) VALUES ($1) with {AUT}
error: INSERT INTO shop (a) VALUES ($1::text[]) with {AUT}
error: INSERT INTO shop (b) VALUES (ARRAY['AUT'])
error: INSERT INTO shop (c) VALUES (ARRAY[B'011'])
error: INSERT INTO shop (d) VALUES (ARRAY['AUT'])
error: INSERT INTO shop (e) VALUES (ARRAY[ARRAY['AUT']::words])
error: INSERT INTO shop (o) VALUES (ROW(1, ARRAY['AUT']))
error: INSERT INTO shop (m) VALUES (ROW(ARRAY[B'011']))
error: INSERT INTO shop (id, a) SELECT k + 100, ARRAY[word] FROM source
error: INSERT INTO late (n) SELECT k FROM source
error: INSERT INTO late (n) VALUES (1)
error: INSERT INTO zone (id, a) VALUES (1, ARRAY['AUT'])
INSERT INTO zone (id, a) VALUES (1, ARRAY['AT']), (2, ARRAY['SE'])
error: UPDATE zone SET a = ARRAY[word] FROM source WHERE k = id
error: UPDATE zone SET l = s FROM (SELECT n, word FROM source) s WHERE n = id AND random() >= 0
error: UPDATE zone SET l = ROW(s.*) FROM (SELECT n, word FROM source) s WHERE n = id AND random() >= 0
UPDATE zone SET a = ARRAY[word], l = s FROM (SELECT n, word FROM source) s WHERE n = id AND n = 1 AND random() >= 0
SELECT * FROM zone
SELECT count(*) FROM shop
UPDATE zone SET l = s FROM (SELECT n + 0.5 AS half, word FROM source) s WHERE half = 1.5 AND random() >= 0
SELECT * FROM zone

-- A row's other fields keep their meaning under any settings.
CREATE DOMAIN given AS int NOT NULL
CREATE TYPE stamp AS (who varchar(3), gone int, at timestamptz, note xml, n given, span interval hour, l label)
ALTER TYPE stamp DROP ATTRIBUTE gone
CREATE TABLE deed (id serial PRIMARY KEY, made stamp)
sluice: SELECT create_distributed_table('deed', 'id')
SET datestyle = 'SQL, DMY'
SET timezone = 'Asia/Kolkata'
INSERT INTO deed (made) VALUES (ROW('ann', timestamptz '2020-07-02 03:04+00', NULL, 1, '3', ROW(1, 'AT')))
INSERT INTO deed (made) VALUES (ROW($1, $2, NULL, $3, NULL, '(2,SE)')), (ROW('bob  ', '02/07/2020 03:04', '<a/>', '2', NULL, NULL)) with cy|2020-07-02T03:04Z|7
INSERT INTO deed (made) VALUES (ROW('dee', now(), NULL, 1, NULL, NULL)), (ROW('eve', 'now', NULL, 1, NULL, NULL)) RETURNING (made).at = now()
error: INSERT INTO deed (made) VALUES (ROW('anne'::text, now(), NULL, 1, NULL, NULL))
error: INSERT INTO deed (made) VALUES (ROW('ann', now(), NULL, 1, NULL, ROW(1, 'AUT'::text)))
error: INSERT INTO deed (made) VALUES (ROW('ann', now(), NULL, NULL, NULL, NULL))
error: INSERT INTO deed (made) VALUES (ROW('anne'::text, now(), NULL, 1, '3', NULL))
RESET datestyle
SELECT * FROM deed WHERE (made).who < 'dee'
ALTER TYPE label ADD ATTRIBUTE more int
INSERT INTO shop (id, l) VALUES ((random() * 0)::int + 500, ROW(1, 'AT', 2)) RETURNING l
