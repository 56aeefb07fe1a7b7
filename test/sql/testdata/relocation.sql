-- Rows that change shards, with all that could tell.
CREATE EXTENSION IF NOT EXISTS citext SCHEMA public
SET search_path = relocation, public
CREATE TYPE mood AS ENUM ('a', 'b', 'c', 'd', 'e', 'f')
CREATE TABLE colour (name text PRIMARY KEY)
CREATE TABLE shop (id int PRIMARY KEY, name citext UNIQUE, changes int DEFAULT 0)
CREATE TABLE trolley (shop int REFERENCES shop ON UPDATE CASCADE ON DELETE CASCADE, id int, gone int, above int, colour text REFERENCES colour,
 number bigint GENERATED ALWAYS AS IDENTITY UNIQUE, twice int GENERATED ALWAYS AS (id * 2) STORED, changes int DEFAULT 0,
 PRIMARY KEY (shop, id), FOREIGN KEY (shop, above) REFERENCES trolley ON UPDATE CASCADE)
ALTER TABLE trolley DROP gone
CREATE TABLE line (shop int, trolley int, n int, f float8, at timestamptz, span interval, words text[], doc json, raw bytea, long text,
 PRIMARY KEY (shop, trolley, n), FOREIGN KEY (shop, trolley) REFERENCES trolley ON UPDATE CASCADE ON DELETE CASCADE)
CREATE TABLE receipt (id int PRIMARY KEY, number bigint REFERENCES trolley (number) ON DELETE CASCADE)
CREATE TABLE lease (shop int REFERENCES shop DEFERRABLE, id int PRIMARY KEY, code int UNIQUE DEFERRABLE INITIALLY DEFERRED)
CREATE TABLE sign (name citext REFERENCES shop (name) ON UPDATE CASCADE ON DELETE SET NULL, n int)
CREATE TABLE visit (shop int, day int, mood mood) PARTITION BY RANGE (day)
CREATE TABLE early PARTITION OF visit FOR VALUES FROM (0) TO (10)
CREATE TABLE late PARTITION OF visit DEFAULT
CREATE TABLE feeling (mood mood, n int)
CREATE FUNCTION count_change() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.changes := NEW.changes + CASE tg_op WHEN ''UPDATE'' THEN 1 ELSE 100 END; RETURN NEW; END'
CREATE FUNCTION forbid() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''% from % to %'', tg_op, OLD.shop, NEW.shop; END'
CREATE TRIGGER counts BEFORE INSERT OR UPDATE ON shop FOR EACH ROW EXECUTE FUNCTION count_change()
CREATE TRIGGER counts BEFORE INSERT OR UPDATE ON trolley FOR EACH ROW EXECUTE FUNCTION count_change()
sluice: SELECT create_reference_table('colour')
sluice: SELECT create_distributed_table('shop', 'id')
sluice: SELECT create_distributed_table('trolley', 'shop')
sluice: SELECT create_distributed_table('line', 'shop')
sluice: SELECT create_distributed_table('receipt', 'id')
sluice: SELECT create_distributed_table('lease', 'shop')
sluice: SELECT create_distributed_table('sign', 'name')
sluice: SELECT create_distributed_table('visit', 'shop')
sluice: SELECT create_distributed_table('feeling', 'mood')
INSERT INTO colour VALUES ('red')
INSERT INTO shop SELECT g, 'Shop' || g FROM generate_series(1, 12) g
INSERT INTO trolley (shop, id, above, colour, number) OVERRIDING SYSTEM VALUE
 SELECT s, s * 10 + g, CASE g WHEN 2 THEN s * 10 + 1 END, 'red', s * 10 + g FROM generate_series(1, 8) s, generate_series(1, 3) g
INSERT INTO line SELECT shop, id, g, 1::float8 / 3, '2020-02-03 04:05:06.789 UTC', '-1 year 2 days -3 seconds', ARRAY['NULL', NULL, '', 'a"\,(é)'], '{"a":  1, "a": 2}', '\x00ff',
 (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 400) i) FROM trolley, generate_series(1, 2) g
INSERT INTO receipt SELECT number, number FROM trolley
INSERT INTO sign SELECT lower(name::text), id FROM shop
INSERT INTO visit SELECT g, g FROM generate_series(1, 20) g
INSERT INTO feeling SELECT m, n FROM unnest(enum_range(NULL::mood)) WITH ORDINALITY u (m, n)
CREATE TRIGGER "A guard" AFTER INSERT OR DELETE ON line FOR EACH ROW EXECUTE FUNCTION forbid()

-- Children follow, and only triggers for UPDATE fire. The joins miss any row that is on the wrong shard.
SET datestyle = 'SQL, DMY'
SET intervalstyle = sql_standard
UPDATE shop SET id = id + 100 WHERE id <= 6 RETURNING *
RESET datestyle
RESET intervalstyle
SELECT s.*, c.*, n, f, at, span, words, doc::text, raw, md5(long) FROM shop s JOIN trolley c ON shop = s.id JOIN line l ON (l.shop, trolley) = (c.shop, c.id)
SELECT count(*) FROM receipt
SELECT * FROM trolley WHERE number = 21
SELECT * FROM shop WHERE name = 'SHOP3'
UPDATE trolley SET shop = 9 WHERE id % 10 = 3 RETURNING *
UPDATE trolley SET shop = $1 WHERE number = $2 RETURNING * with 10|13
UPDATE trolley SET shop = $1 WHERE number = $2 RETURNING * with 11|13
UPDATE trolley SET shop = $1 WHERE number = $2 RETURNING * with 11|13
UPDATE trolley c SET shop = s.id FROM shop s WHERE s.name = 'shop12' AND c.id IN (23, 33) RETURNING c.id, s.name
WITH moved AS (UPDATE trolley SET shop = 8 WHERE id IN (43, 53) RETURNING shop, id) SELECT * FROM moved JOIN shop ON shop.id = shop
SELECT c.*, n FROM trolley c JOIN line l ON (l.shop, trolley) = (c.shop, c.id)

-- The new shard has the keys that count.
error: UPDATE trolley SET shop = 991 WHERE id = 63
error: UPDATE trolley SET shop = 992 WHERE id = 63
error: UPDATE trolley SET shop = 993 WHERE id = 63
error: UPDATE shop SET id = 101 WHERE id = 102
error: UPDATE shop SET id = 101 WHERE id = 103
error: UPDATE shop SET id = 101 WHERE id = 104
error: UPDATE shop SET id = 201, name = 'shop7' WHERE id = 101
INSERT INTO lease VALUES (101, 1, 1), (102, 2, 2), (103, 3, 3)
error: UPDATE shop SET id = 201 WHERE id = 101
error: UPDATE lease SET shop = 201 WHERE id = 1
BEGIN
SET CONSTRAINTS ALL DEFERRED
UPDATE lease SET shop = shop + 100, code = 1
UPDATE shop SET id = id + 100 WHERE id BETWEEN 101 AND 103
SAVEPOINT s
UPDATE shop SET id = -id
ROLLBACK TO s
UPDATE lease SET code = id
COMMIT
BEGIN
SET CONSTRAINTS ALL DEFERRED
UPDATE lease SET shop = 991 WHERE id = 1
UPDATE lease SET shop = 992 WHERE id = 1
UPDATE lease SET shop = 993 WHERE id = 1
error: COMMIT
ALTER TABLE lease ALTER CONSTRAINT lease_shop_fkey DEFERRABLE INITIALLY DEFERRED
BEGIN
UPDATE lease SET shop = shop + 1000
UPDATE lease SET shop = shop - 1000
COMMIT
SELECT * FROM lease JOIN shop ON shop.id = shop

-- Other ways to set a key.
INSERT INTO shop VALUES (7, 'x'), (8, 'y'), (13, 'z') ON CONFLICT (id) DO UPDATE SET id = shop.id + 300 RETURNING *
INSERT INTO shop VALUES (409, 'shop9'), (410, 'shop10'), (411, 'shop11'), (14, 'new') ON CONFLICT (name) DO UPDATE SET id = excluded.id RETURNING *
MERGE INTO shop USING (VALUES (104), (105), (106), (15)) v (id) ON shop.id = v.id WHEN MATCHED THEN UPDATE SET id = v.id + 400 WHEN NOT MATCHED THEN INSERT VALUES (v.id)
UPDATE shop SET name = name || 'x'
DELETE FROM lease
SELECT * FROM sign WHERE name = 'shop1x' UNION ALL SELECT * FROM sign WHERE name = 'shop2x'
SELECT name, count(*) FROM sign GROUP BY name
SELECT s.*, c.*, n FROM shop s JOIN trolley c ON shop = s.id JOIN line l ON (l.shop, trolley) = (c.shop, c.id)
UPDATE visit SET shop = nullif(shop % 3, 0)
SELECT shop, count(*), count(DISTINCT tableoid) FROM visit GROUP BY shop
UPDATE feeling SET mood = CASE WHEN n < 4 THEN 'f' ELSE 'a' END::mood
SELECT mood, sum(n) FROM feeling GROUP BY mood
CREATE SEQUENCE numbers START 5000
UPDATE receipt SET id = nextval('numbers')
SELECT count(*) FROM receipt WHERE id IN (5000, 5001, 5002)
refused: UPDATE visit SET shop = shop + 1, day = day + 10
refused: UPDATE trolley SET shop = 15 WHERE id % 10 = 3 RETURNING (SELECT name FROM shop WHERE id = shop)

-- An AFTER trigger sees an update, and can fail it.
CREATE TRIGGER stops AFTER UPDATE ON trolley FOR EACH ROW EXECUTE FUNCTION forbid()
error: UPDATE trolley SET shop = 13 WHERE id = 63
error: UPDATE trolley SET shop = 14 WHERE id = 63
DROP TRIGGER stops ON trolley

-- It takes the right to update, and meets the policies for that.
CREATE ROLE remover ROLE CURRENT_USER
GRANT USAGE ON SCHEMA relocation TO remover
GRANT SELECT (id), UPDATE (shop) ON trolley TO remover
ALTER TABLE trolley ENABLE ROW LEVEL SECURITY
CREATE POLICY some_rows ON trolley USING (id % 10 = 3) WITH CHECK (shop <> 14)
SET ROLE remover
UPDATE trolley SET shop = 13
error: UPDATE trolley SET shop = 14
error: UPDATE trolley SET shop = 991
error: UPDATE trolley SET shop = 992
error: UPDATE trolley SET shop = 993
RESET ROLE
SELECT c.*, n FROM trolley c JOIN line l ON (l.shop, trolley) = (c.shop, c.id) WHERE c.shop = 13

-- The hidden triggers stand in the way of nothing.
ALTER TABLE feeling DISABLE TRIGGER ALL
UPDATE feeling SET mood = 'c'
ALTER TABLE feeling ENABLE TRIGGER ALL
SELECT count(*) FROM feeling WHERE mood = 'c'
ALTER TABLE visit ALTER shop TYPE bigint
ALTER TABLE visit RENAME shop TO store
UPDATE visit SET store = 13
ALTER TABLE visit ADD FOREIGN KEY (store) REFERENCES shop
ALTER TABLE visit DETACH PARTITION early
UPDATE early SET store = 14
ALTER TABLE visit ATTACH PARTITION early FOR VALUES FROM (0) TO (10)
error: UPDATE visit SET store = 991 WHERE day = 1
error: UPDATE visit SET store = 992 WHERE day = 1
ALTER TABLE visit DROP CONSTRAINT visit_store_fkey
UPDATE visit SET store = 991
SELECT count(*) FROM visit WHERE store = 991
DROP SCHEMA relocation CASCADE
