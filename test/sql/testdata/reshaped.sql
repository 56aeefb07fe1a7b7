-- How PostgreSQL prints a stored query depends on all columns of what it uses. So the gateway must get the text anew when those change.
CREATE TABLE customers (customer_id int PRIMARY KEY, name text)
CREATE TABLE orders (order_id int PRIMARY KEY, customer_id int, note int, price int, cost int)
CREATE TABLE items (order_id int, amount int, spare int)
sluice: SELECT create_distributed_table('customers', 'customer_id'), create_distributed_table('orders', 'order_id'), create_distributed_table('items', 'order_id')
INSERT INTO customers SELECT g, 'c' || g FROM generate_series(1, 4) g
INSERT INTO orders SELECT g, 1 + g % 4, 0, 100, 7 FROM generate_series(1, 12) g
INSERT INTO items SELECT g, g FROM generate_series(1, 12) g

-- A name in USING becomes ambiguous, by a new column or a new name.
CREATE VIEW spending AS SELECT name, sum(amount) FROM items JOIN orders USING (order_id) JOIN customers USING (customer_id) GROUP BY name
CREATE MATERIALIZED VIEW kept AS SELECT name, sum(amount) FROM items JOIN orders USING (order_id) JOIN customers USING (customer_id) GROUP BY name
TABLE spending
ALTER TABLE items ADD customer_id int
TABLE spending
REFRESH MATERIALIZED VIEW kept
TABLE kept
ALTER TABLE items DROP customer_id
TABLE spending
ALTER TABLE items RENAME spare TO customer_id
TABLE spending

-- Aliases go by position.
CREATE VIEW aliased AS SELECT sum(p) FROM orders AS o (i, c, n, p)
CREATE FUNCTION total() RETURNS bigint LANGUAGE sql STABLE RETURN (SELECT sum(p) FROM orders AS o (i, c, n, p))
ALTER TABLE orders DROP note
TABLE aliased
ALTER TABLE orders ADD weight int
TABLE aliased
SELECT total()

-- So do those for a type's fields, by way of an array, a domain or a function's result.
CREATE TYPE entry AS (sku int, note text, price int, cost int)
CREATE DOMAIN checked_line AS entry
CREATE TABLE carts (id int PRIMARY KEY, lines entry[], best checked_line[])
sluice: SELECT create_distributed_table('carts', 'id')
INSERT INTO carts SELECT g, ARRAY[ROW(g, '', 100, 7)::entry], ARRAY[ROW(g, '', 50, 3)::entry] FROM generate_series(1, 10) g
CREATE FUNCTION spread(entry[]) RETURNS SETOF entry LANGUAGE sql IMMUTABLE AS 'SELECT * FROM unnest($1)'
CREATE VIEW revenue AS SELECT sum(l.price) FROM carts, unnest(lines) l
CREATE VIEW best AS SELECT sum(l.price) FROM carts, unnest(best) l
CREATE VIEW by_function AS SELECT sum(l.price) FROM carts, spread(lines) l
CREATE VIEW passed AS SELECT lines FROM carts
CREATE VIEW by_view AS SELECT sum(l.price) FROM passed, unnest(lines) l
ALTER TYPE entry DROP ATTRIBUTE note, ADD ATTRIBUTE tax int
SELECT * FROM revenue, best, by_function, by_view

-- A stored row gains a field.
CREATE TYPE pair AS (a int, b int)
CREATE TABLE settings (k int, p pair DEFAULT ROW(1, (random() * 0)::int)::pair)
sluice: SELECT create_reference_table('settings')
CREATE VIEW pairs AS SELECT ROW(customer_id, count(*))::pair FROM orders GROUP BY customer_id
ALTER TYPE pair ADD ATTRIBUTE c int
INSERT INTO settings VALUES (1) RETURNING *
TABLE pairs

-- A view that is replaced gains a column too.
CREATE VIEW narrow AS SELECT order_id, amount FROM items
CREATE VIEW above AS SELECT name, sum(amount) FROM narrow JOIN orders USING (order_id) JOIN customers USING (customer_id) GROUP BY name
CREATE OR REPLACE VIEW narrow AS SELECT order_id, amount, 0 AS customer_id FROM items
TABLE above

-- A join's alias, a whole row and a constant go by all columns too. A view that only names columns needs no new text.
CREATE TABLE lefts (k int, a int)
CREATE TABLE rights (id int, b int)
sluice: SELECT create_distributed_table('lefts', 'k'), create_distributed_table('rights', 'b')
INSERT INTO lefts SELECT g, g FROM generate_series(1, 9) g
INSERT INTO rights SELECT g, 10 * g FROM generate_series(1, 9) g
CREATE VIEW joined AS SELECT sum(j.b) FROM (lefts JOIN rights ON k = id) j
CREATE VIEW whole AS SELECT count(DISTINCT l) FROM lefts l JOIN rights ON k = id
CREATE VIEW named AS SELECT sum(b) FROM lefts JOIN rights ON k = id WHERE EXISTS (SELECT FROM lefts WHERE a * 10 < b)
CREATE VIEW outer_name AS SELECT sum(b) FROM rights WHERE EXISTS (SELECT FROM lefts WHERE a * 10 < b)
ALTER TABLE lefts ADD b int DEFAULT 1, ADD id int DEFAULT 0
SELECT * FROM joined, whole, named, outer_name
