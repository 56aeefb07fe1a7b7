-- CALL assigns a procedure's outputs, on whichever shard that runs.
CREATE TABLE t (k int PRIMARY KEY, v int)
sluice: SELECT create_distributed_table('t', 'k')
INSERT INTO t SELECT g, 100 + g FROM generate_series(1, 12) g
CREATE PROCEDURE take(x int, INOUT taken int, OUT note text) LANGUAGE plpgsql AS $$ BEGIN UPDATE t SET v = v - 1 WHERE k = x RETURNING taken + v + 0.6, nullif(k, 3) INTO taken, note; END $$
CREATE PROCEDURE touch(x int) LANGUAGE sql AS 'UPDATE t SET v = v + 7 WHERE k = x'
CREATE PROCEDURE total(OUT bigint) LANGUAGE plpgsql AS $$ BEGIN $1 := (SELECT sum(v) FROM t); END $$
CREATE FUNCTION drain(bigint) RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE n int := 0; "Said" text; item t; r record; BEGIN
  FOR i IN 1..12 LOOP
    CALL take(i, n, "Said"); RETURN NEXT concat(n, ' ', "Said");
    item.v := 1; CALL take(note => "Said", x => i, taken => item.v); RETURN NEXT item::text;
    EXECUTE 'CALL take($1, 1, NULL)' INTO r USING i; RETURN NEXT to_jsonb(r);
    EXECUTE 'CALL take($1, 1, NULL)' USING i;
    CALL touch(i);
    CALL total($1); RETURN NEXT $1;
  END LOOP; END $$
ordered: SELECT * FROM drain(0)
DO $$ DECLARE n int := 0; s text; BEGIN FOR i IN 2..12 LOOP CALL take(i, n, s); END LOOP; UPDATE t SET v = n WHERE k = 1; END $$
SELECT * FROM t
refused: DO $$ DECLARE s text; BEGIN FOR i IN 1..2 LOOP CALL take(i, 1, s); END LOOP; END $$
SELECT * FROM t

-- An output may be a row.
CREATE TYPE item AS (name text, total numeric)
CREATE TABLE orders (customer int, amount numeric)
sluice: SELECT create_distributed_table('orders', 'customer')
INSERT INTO orders SELECT i, i * 10 FROM generate_series(1, 4) i
CREATE PROCEDURE add_total(who int, INOUT r item) LANGUAGE plpgsql AS $$ BEGIN r.total := (SELECT sum(amount) FROM orders WHERE customer = who); END $$
CREATE PROCEDURE last_order(who int, OUT n int, OUT o orders) LANGUAGE plpgsql AS $$ BEGIN SELECT * INTO o FROM orders WHERE customer = who; n := who; END $$
CREATE FUNCTION bills() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE r item; o orders; n int; BEGIN FOR i IN 1..5 LOOP
  r.name := i; CALL add_total(i, r); CALL last_order(i, n, o); RETURN NEXT concat(r, n, o); END LOOP; END $$
SELECT * FROM bills()

-- An SQL function may give a row of one field whole, or as that field.
CREATE TABLE tags (name text)
sluice: SELECT create_distributed_table('tags', 'name')
INSERT INTO tags VALUES ('jazz'), ('rock'), ('folk')
CREATE FUNCTION whole_tags() RETURNS SETOF tags LANGUAGE sql AS 'SELECT g FROM tags g'
CREATE FUNCTION tag_names() RETURNS SETOF tags LANGUAGE sql AS 'SELECT name FROM tags'
CREATE FUNCTION first_tag() RETURNS tags LANGUAGE sql AS 'SELECT g FROM tags g ORDER BY name'
CREATE FUNCTION tag_text() RETURNS text LANGUAGE sql AS 'SELECT g FROM tags g ORDER BY name'
CREATE FUNCTION counted(g tags) RETURNS tags LANGUAGE plpgsql AS 'BEGIN UPDATE orders SET amount = amount + 1; RETURN g; END'
CREATE FUNCTION counted_tags() RETURNS SETOF tags LANGUAGE sql AS 'SELECT counted(g) FROM tags g ORDER BY name'
SELECT * FROM whole_tags() UNION ALL SELECT * FROM tag_names()
SELECT first_tag(), tag_text()
SELECT counted_tags() LIMIT 2
TABLE orders
