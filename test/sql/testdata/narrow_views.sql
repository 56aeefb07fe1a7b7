-- Writes through a view that leaves out the shard key.
CREATE TABLE orders (id int PRIMARY KEY, user_id int, total int, state text)
CREATE TABLE refunds (k int, order_id int)
sluice: SELECT create_distributed_table('orders', 'user_id'), create_distributed_table('refunds', 'k')
INSERT INTO orders SELECT g, g % 7, g * 10, 's' || g % 3 FROM generate_series(1, 30) g
INSERT INTO refunds VALUES (1, 5), (2, 6), (3, 29)
CREATE VIEW amounts AS SELECT id, total AS amount FROM orders WHERE total < 250 WITH CHECK OPTION
UPDATE amounts SET amount = 1 WHERE id IN (2, 3, 4, 28) RETURNING *
error: UPDATE amounts SET amount = 999 WHERE id = 7
error: UPDATE amounts SET id = 8 WHERE id = 7
UPDATE amounts a SET amount = -k FROM refunds WHERE order_id = id RETURNING a.*, k
DELETE FROM amounts WHERE id > (SELECT max(k) * 7 FROM refunds) RETURNING amounts
refused: INSERT INTO amounts VALUES (40, 1)
TABLE orders

-- A view that runs as its caller keeps the caller's policies when it is taken apart.
CREATE ROLE narrow_app
GRANT narrow_app TO CURRENT_USER
GRANT USAGE ON SCHEMA narrow_views TO narrow_app
ALTER TABLE orders ENABLE ROW LEVEL SECURITY
CREATE POLICY large ON orders USING (total > 100)
CREATE VIEW by_state WITH (security_invoker) AS SELECT state, count(*) FROM orders GROUP BY 1
CREATE VIEW as_owner AS SELECT state, count(*) FROM orders GROUP BY 1
GRANT SELECT ON by_state, as_owner TO narrow_app
SET ROLE narrow_app
error: TABLE by_state
RESET ROLE
GRANT SELECT ON orders TO narrow_app
TABLE by_state
SET ROLE narrow_app
TABLE by_state
refused: TABLE as_owner
RESET ROLE
