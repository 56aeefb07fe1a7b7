-- NO ACTION is checked in its place too: before younger keys' actions, and before those of later rows.
CREATE TABLE users (id int PRIMARY KEY)
CREATE TABLE sales (id int, seller int REFERENCES users, buyer int REFERENCES users ON DELETE CASCADE)
sluice: SELECT create_distributed_table('users', 'id'), create_distributed_table('sales', 'id')
INSERT INTO users SELECT generate_series(1, 200)
INSERT INTO sales VALUES (31, 1, 1), (32, 2, 3), (33, 5, 4)
error: DELETE FROM users WHERE id = 1
error: DELETE FROM users WHERE id IN (2, 3)
DELETE FROM users WHERE id IN (4, 5)
-- A cascade within a shard yields to an older key across shards, and not to a younger one.
CREATE TABLE games (guest int REFERENCES users ON DELETE RESTRICT, host int REFERENCES users ON DELETE CASCADE, judge int REFERENCES users)
sluice: SELECT create_distributed_table('games', 'host')
INSERT INTO games VALUES (6, 6, NULL), (NULL, 7, 7), (9, 8, 9)
error: DELETE FROM users WHERE id = 6
DELETE FROM users WHERE id IN (7, 8)
TABLE games
-- The check of a second level waits for the older action of that level, though one of their parents went on its own shard.
CREATE TABLE listings (id int PRIMARY KEY, event int, seller int REFERENCES users ON DELETE CASCADE)
CREATE TABLE orders (id int PRIMARY KEY, buyer int REFERENCES users ON DELETE CASCADE)
CREATE TABLE offers (id int PRIMARY KEY, event int, seller int REFERENCES users ON DELETE CASCADE)
CREATE TABLE tickets (id int, sold_in int REFERENCES orders, listing int REFERENCES listings ON DELETE CASCADE, offer int REFERENCES offers ON DELETE CASCADE)
sluice: SELECT create_distributed_table('listings', 'event'), create_distributed_table('orders', 'buyer'), create_distributed_table('offers', 'event'),
  create_distributed_table('tickets', 'id')
INSERT INTO listings SELECT g, g + 1, g FROM generate_series(10, 200) g
INSERT INTO orders SELECT g, g FROM generate_series(10, 200) g
INSERT INTO offers VALUES (11, 3, 11)
INSERT INTO tickets VALUES (8, 10, 10, NULL), (9, 11, NULL, 11)
INSERT INTO tickets SELECT g + 5, g, g FROM generate_series(12, 200) g
DELETE FROM users WHERE id = 10
error: DELETE FROM users WHERE id = 11
DELETE FROM users WHERE id >= 12
TABLE tickets
-- Children follow each of a parent's changes.
CREATE TABLE airports (code text PRIMARY KEY)
CREATE TABLE routes (origin text REFERENCES airports ON UPDATE CASCADE, target text REFERENCES airports ON UPDATE CASCADE, airline int, PRIMARY KEY (origin, target))
CREATE TABLE flights (id int, origin text, target text, FOREIGN KEY (origin, target) REFERENCES routes ON UPDATE CASCADE)
sluice: SELECT create_reference_table('airports'), create_distributed_table('routes', 'airline'), create_distributed_table('flights', 'id')
INSERT INTO airports VALUES ('A'), ('B'), ('C')
INSERT INTO routes SELECT a.code, b.code, ascii(a.code) + 2 * ascii(b.code) FROM airports a, airports b
INSERT INTO flights SELECT airline + g, origin, target FROM routes, generate_series(1, 3) g
UPDATE airports SET code = lower(code)
TABLE flights
-- A view of a plain parent sets off its actions.
CREATE TABLE plans (id int PRIMARY KEY, name text)
CREATE TABLE subscriptions (customer int, plan int REFERENCES plans ON DELETE CASCADE ON UPDATE CASCADE)
CREATE VIEW offered AS SELECT * FROM plans
sluice: SELECT create_distributed_table('subscriptions', 'customer')
INSERT INTO offered VALUES (1, 'small'), (2, 'large')
INSERT INTO subscriptions SELECT g, g % 2 + 1 FROM generate_series(1, 12) g
UPDATE offered SET name = 'basic'
UPDATE offered SET id = 3 WHERE id = 1
DELETE FROM offered WHERE id = 2
TABLE subscriptions
