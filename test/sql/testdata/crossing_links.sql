-- A child that a cascade has deleted too early counts, unless an action across shards would have come to it in time.
CREATE TYPE lane AS ENUM ('web', 'shop')
CREATE TABLE users (id int PRIMARY KEY)
CREATE TABLE orders (buyer int, lane lane, seller int REFERENCES users ON DELETE CASCADE, PRIMARY KEY (buyer, lane)) PARTITION BY LIST (lane)
CREATE TABLE all_orders PARTITION OF orders DEFAULT
CREATE TABLE shops (id int PRIMARY KEY REFERENCES users ON DELETE CASCADE)
CREATE TABLE listings (id int PRIMARY KEY REFERENCES shops ON DELETE CASCADE)
ALTER TABLE orders ADD FOREIGN KEY (buyer) REFERENCES users ON DELETE CASCADE
CREATE TABLE lines (buyer int, lane lane, n int, PRIMARY KEY (buyer, n), FOREIGN KEY (buyer, lane) REFERENCES orders ON DELETE CASCADE)
CREATE TABLE tickets (buyer int, n int, listing int REFERENCES listings, FOREIGN KEY (buyer, n) REFERENCES lines ON DELETE CASCADE)
sluice: SELECT create_distributed_table('users', 'id'), create_distributed_table('shops', 'id'), create_distributed_table('listings', 'id'),
  create_distributed_table('orders', 'buyer'), create_distributed_table('lines', 'buyer'), create_distributed_table('tickets', 'buyer')
INSERT INTO users SELECT generate_series(1, 6)
INSERT INTO shops TABLE users
INSERT INTO listings TABLE users
INSERT INTO orders VALUES (1, 'web', NULL), (2, 'web', 2), (3, 'web', 6), (4, 'web', NULL), (4, 'shop', 4), (5, 'shop', 5)
INSERT INTO lines VALUES (1, 'web', 1), (2, 'web', 1), (3, 'web', 1), (4, 'web', 1), (4, 'shop', 2), (5, 'shop', 1)
INSERT INTO tickets SELECT buyer, n, buyer FROM lines
error: DELETE FROM users WHERE id = 1
DELETE FROM users WHERE id = 2
error: DELETE FROM users WHERE id = 3
ALTER TABLE orders RENAME seller TO vendor
error: DELETE FROM users WHERE id = 4
DO $$ BEGIN DELETE FROM users WHERE id = 5; END $$
TABLE tickets
-- The tables between can go, and leave the key.
DROP TABLE orders CASCADE
error: DELETE FROM users WHERE id = 1
DELETE FROM lines
DELETE FROM users
-- A key within shards is checked late if an action across shards deletes its parent. It counts such children too.
CREATE TABLE events (owner int PRIMARY KEY REFERENCES users ON DELETE CASCADE)
CREATE TABLE halls (owner int PRIMARY KEY REFERENCES events ON DELETE CASCADE)
CREATE TABLE offers (owner int PRIMARY KEY, seller int REFERENCES users ON DELETE CASCADE)
CREATE TABLE seats (owner int CONSTRAINT in_hall REFERENCES halls ON DELETE CASCADE CONSTRAINT offered REFERENCES offers ON DELETE RESTRICT)
sluice: SELECT create_distributed_table('events', 'owner'), create_distributed_table('halls', 'owner'), create_distributed_table('offers', 'owner'),
  create_distributed_table('seats', 'owner')
INSERT INTO users SELECT generate_series(1, 4)
INSERT INTO events TABLE users
INSERT INTO halls TABLE users
INSERT INTO offers VALUES (1, 1), (2, NULL), (3, 3), (4, 4)
INSERT INTO seats VALUES (1), (2), (4)
error: DELETE FROM users WHERE id = 1
error: DELETE FROM offers WHERE owner = 1
DELETE FROM users WHERE id IN (2, 3)
DO $$ BEGIN DELETE FROM halls WHERE owner = 4; DELETE FROM users WHERE id = 4; END $$
ALTER TABLE seats DROP CONSTRAINT offered, ADD CONSTRAINT offered FOREIGN KEY (owner) REFERENCES offers
error: DELETE FROM users WHERE id = 1
ALTER TABLE seats DROP CONSTRAINT in_hall, ADD FOREIGN KEY (owner) REFERENCES events ON DELETE CASCADE
DELETE FROM users WHERE id = 1
TABLE seats
CREATE TABLE stands (owner int REFERENCES halls ON DELETE CASCADE REFERENCES offers) PARTITION BY RANGE (owner)
CREATE TABLE all_stands PARTITION OF stands DEFAULT
sluice: SELECT create_distributed_table('stands', 'owner')
INSERT INTO users VALUES (5), (6), (7)
INSERT INTO events TABLE users
INSERT INTO halls TABLE users
INSERT INTO offers VALUES (5, 5), (6, NULL), (7, 7)
INSERT INTO stands VALUES (5), (6)
error: DELETE FROM users WHERE id = 5
DELETE FROM users WHERE id = 6
-- Nor does a later action across shards go ahead of such a check.
CREATE TABLE boxes (owner int REFERENCES offers, hall int REFERENCES halls ON DELETE CASCADE, event int REFERENCES events ON DELETE CASCADE)
sluice: SELECT create_distributed_table('boxes', 'owner')
INSERT INTO boxes VALUES (7, 7)
error: DELETE FROM users WHERE id = 7
ALTER TABLE boxes DROP CONSTRAINT boxes_owner_fkey, ADD FOREIGN KEY (owner) REFERENCES offers
UPDATE boxes SET event = 7
DELETE FROM users WHERE id = 7
-- Where cascades can come to a table in several ways, each row has the place of the way that came to it.
CREATE TABLE teams (id int PRIMARY KEY)
CREATE TABLE cards (team int, id int UNIQUE, root int, above int, PRIMARY KEY (team, id), FOREIGN KEY (team, above) REFERENCES cards ON DELETE CASCADE)
CREATE TABLE boards (team int REFERENCES teams ON DELETE CASCADE, id int, PRIMARY KEY (team, id))
ALTER TABLE cards ADD FOREIGN KEY (team, root) REFERENCES boards ON DELETE CASCADE
CREATE TABLE labels (team int, id int UNIQUE, board int, FOREIGN KEY (team, board) REFERENCES boards ON DELETE CASCADE)
CREATE TABLE pins (team int, card int, far_card int REFERENCES cards (id) ON DELETE CASCADE, label int REFERENCES labels (id),
  FOREIGN KEY (team, card) REFERENCES cards ON DELETE CASCADE)
sluice: SELECT create_distributed_table('teams', 'id'), create_distributed_table('cards', 'team'), create_distributed_table('boards', 'team'),
  create_distributed_table('labels', 'team'), create_distributed_table('pins', 'team')
INSERT INTO teams SELECT generate_series(1, 5)
INSERT INTO boards SELECT id, id FROM teams
INSERT INTO labels SELECT id, id, id FROM teams
INSERT INTO cards SELECT id, id, id, NULL FROM teams UNION ALL SELECT id, id + 10, NULL, id FROM teams
INSERT INTO pins VALUES (1, 1, NULL, 1), (2, 12, NULL, 2), (3, NULL, 3, 3), (4, NULL, 14, 4)
DELETE FROM teams WHERE id = 1
error: DELETE FROM teams WHERE id = 2
DELETE FROM teams WHERE id = 3
error: DELETE FROM teams WHERE id = 4
DELETE FROM cards WHERE team > 3
TABLE pins
