-- Functions with RETURN or BEGIN ATOMIC whose query needs several shards.
CREATE TABLE items (k int, product int, qty int, note text)
CREATE TABLE products (id int PRIMARY KEY, sold bigint)
sluice: SELECT create_distributed_table('items', 'k'), create_distributed_table('products', 'id')
INSERT INTO items SELECT g, g % 4, g, 'n' || g FROM generate_series(1, 30) g
INSERT INTO products SELECT generate_series(0, 5)
CREATE FUNCTION sold(p int) RETURNS bigint LANGUAGE sql STABLE RETURN (SELECT sum(qty) FROM items WHERE product = p)
CREATE FUNCTION above(qty int, times int) RETURNS int LANGUAGE sql STRICT RETURN qty + times * (SELECT count(*) FROM items WHERE items.qty > coalesce(above.qty, 0))
CREATE FUNCTION last_note(prefix text) RETURNS text LANGUAGE sql STABLE BEGIN ATOMIC SELECT prefix || note FROM items WHERE prefix <> '' ORDER BY qty DESC; END
CREATE FUNCTION twice(int) RETURNS bigint LANGUAGE sql STABLE RETURN 2 * sold($1)
CREATE FUNCTION reported(p int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'sold ' || sold(p); END $$
SELECT sold(2), sold(9), sold(NULL), sold($1), twice(1), reported(3) with 3
SELECT above(25, 100), above(NULL, 1), last_note('x'), last_note('')
SELECT id, sold(id) FROM products WHERE sold(id) > 105 ORDER BY 2 DESC
UPDATE products SET sold = sold(id) RETURNING *
CREATE VIEW totals AS SELECT id, twice(id) FROM products
TABLE totals
BEGIN ISOLATION LEVEL REPEATABLE READ
DELETE FROM items WHERE k < 10
SELECT sold(2)
ROLLBACK

-- The body keeps its meaning, and the function its rights.
ALTER TABLE items RENAME qty TO amount
CREATE FUNCTION add_wrongly(bigint, int) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN -1
CREATE AGGREGATE sum(int) (SFUNC = add_wrongly, STYPE = bigint)
SELECT sold(2)
SET search_path = parsed_bodies, pg_catalog
refused: SELECT sold(2)
SET search_path = parsed_bodies
DROP AGGREGATE parsed_bodies.sum(int)
CREATE ROLE body_reader
GRANT body_reader TO CURRENT_USER
GRANT USAGE ON SCHEMA parsed_bodies TO body_reader
SET ROLE body_reader
error: SELECT sold(2)
RESET ROLE
GRANT SELECT ON items TO body_reader
REVOKE EXECUTE ON FUNCTION last_note FROM PUBLIC
SET ROLE body_reader
SELECT sold(2)
error: SELECT last_note('x')
RESET ROLE
refused: SELECT sold(p => 2)
ALTER FUNCTION sold SECURITY DEFINER
refused: SELECT sold(2)
