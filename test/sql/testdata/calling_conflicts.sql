-- A name that is both a variable's and a column's is an error, unless the code says which wins.
CREATE TABLE items (id int, tag text, amount int)
CREATE TABLE tags (name text)
CREATE TABLE totals (n bigint)
sluice: SELECT create_distributed_table('items', 'id'), create_distributed_table('tags', 'name')
INSERT INTO tags VALUES ('jazz')
CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE amount bigint := 0; BEGIN INSERT INTO totals SELECT sum(amount) FROM added; RETURN NULL; END $$
CREATE TRIGGER book AFTER INSERT ON items REFERENCING NEW TABLE added EXECUTE FUNCTION book()
error: INSERT INTO items VALUES (1, 'jazz', 10), (2, 'jazz', 20), (3, 'rock', 30)
CREATE OR REPLACE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$ #variable_conflict use_column DECLARE amount bigint := 0; fee int := 1; BEGIN
 INSERT INTO totals SELECT sum(amount + fee) FROM added; RETURN NULL; END $$
INSERT INTO items VALUES (1, 'jazz', 10), (2, 'jazz', 20), (3, 'rock', 30)
TABLE totals
CREATE FUNCTION words() RETURNS text LANGUAGE plpgsql AS $$ DECLARE lexeme text; BEGIN RETURN (SELECT min(lexeme) FROM items, unnest(to_tsvector('simple', tag))); END $$
error: SELECT words()
CREATE FUNCTION halves(n int) RETURNS TABLE (half int, rest int) LANGUAGE sql IMMUTABLE AS 'SELECT n / 2, n % 2'
CREATE FUNCTION halved() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE half int := 0; BEGIN RETURN (SELECT sum(half) FROM items, halves(amount)); END $$
error: SELECT halved()
CREATE FUNCTION counted(id int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int := 0; c CURSOR (id int) FOR SELECT tag FROM items WHERE id = 1; BEGIN
 FOR r IN c(1) LOOP n := n + id; END LOOP; RETURN n; END $$
error: SELECT counted(1)

-- Other small things that a call must keep.
CREATE FUNCTION tag_of(int) RETURNS tags LANGUAGE sql AS 'SELECT t FROM items i LEFT JOIN tags t ON t.name = i.tag WHERE i.id + 0 = $1'
SELECT tag_of(1)::text, tag_of(3)::text
CREATE FUNCTION logged(x int) RETURNS int LANGUAGE sql AS 'INSERT INTO totals VALUES (x) RETURNING x'
CREATE PROCEDURE touch(INOUT n int) LANGUAGE plpgsql AS $$ DECLARE found int; job int; BEGIN
 PERFORM generate_series(1, 5); FOR job IN SELECT logged(g) FROM generate_series(1, 3) g LOOP EXIT WHEN job = 2; END LOOP; GET DIAGNOSTICS n = ROW_COUNT; END $$
lone: CALL touch(0)
CREATE FUNCTION plan_type(query text, OUT t text) LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
 UPDATE items SET tag = tag; FOR r IN EXECUTE 'EXPLAIN ' || query USING 1 LOOP t := jsonb_typeof(to_jsonb(r) -> 'QUERY PLAN'); END LOOP; END $$
SELECT plan_type('TABLE items'), plan_type('(FORMAT JSON) TABLE items'), plan_type('(FORMAT XML) TABLE items'), plan_type('(FORMAT YAML) DELETE FROM items WHERE id = $1')
