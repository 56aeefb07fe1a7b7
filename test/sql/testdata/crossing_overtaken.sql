-- A check across shards counts the children that a later cascade within a shard deletes.
CREATE TABLE users (id int PRIMARY KEY)
CREATE TABLE orders (seller bigint REFERENCES users ON DELETE RESTRICT, "the ""buyer""_%" int REFERENCES users ON DELETE CASCADE)
sluice: SELECT create_distributed_table('users', 'id'), create_distributed_table('orders', 'the "buyer"_%')
INSERT INTO users SELECT generate_series(1, 99)
INSERT INTO orders SELECT g, g + 1 FROM generate_series(1, 5) g UNION ALL SELECT g + 1, g FROM generate_series(10, 18) g
error: DELETE FROM users WHERE id IN (1, 2)
error: DELETE FROM users WHERE id IN (2, 3)
error: DELETE FROM users WHERE id IN (3, 4)
ALTER TABLE orders RENAME "the ""buyer""_%" TO buyer
error: DELETE FROM users WHERE id IN (4, 5)
error: DELETE FROM users WHERE id IN (5, 6)
error: WITH gone AS (DELETE FROM users WHERE id IN (1, 2) RETURNING id) SELECT count(*) FROM gone
DELETE FROM users WHERE id BETWEEN 10 AND 19
DELETE FROM users WHERE id = 6
TABLE orders
-- Code may delete them first.
CREATE FUNCTION leave(who int) RETURNS void LANGUAGE sql AS 'DELETE FROM orders WHERE buyer = who; DELETE FROM users WHERE id = who'
INSERT INTO orders VALUES (7, 7)
SELECT leave(7)
DO $$ BEGIN DELETE FROM users WHERE id = 5; DELETE FROM users WHERE id = 4; END $$
-- So may an older action across shards, and not a younger one.
CREATE TABLE games (owner int REFERENCES users ON DELETE CASCADE, guest int REFERENCES users, host int REFERENCES users ON DELETE CASCADE,
  payer int REFERENCES users ON DELETE CASCADE)
sluice: SELECT create_distributed_table('games', 'host')
INSERT INTO games VALUES (NULL, 20, 20, NULL), (NULL, 21, 21, 21), (22, 22, 22, NULL), (NULL, 24, 25, 23), (28, 26, 27, NULL)
error: DELETE FROM users WHERE id = 20
error: DELETE FROM users WHERE id = 21
DELETE FROM users WHERE id = 22
DELETE FROM users WHERE id IN (23, 24, 25)
error: DELETE FROM users WHERE id IN (26, 27, 28)
TABLE games
-- An action across shards may lead to the cascade, or to the check.
CREATE TABLE listings (id int PRIMARY KEY, seller int REFERENCES users ON DELETE CASCADE)
CREATE TABLE photos (listing int REFERENCES listings ON DELETE CASCADE, author int REFERENCES users)
CREATE TABLE carts (id int PRIMARY KEY REFERENCES users ON DELETE CASCADE)
CREATE TABLE items (cart int REFERENCES carts ON DELETE CASCADE, listing int REFERENCES listings)
sluice: SELECT create_distributed_table('listings', 'id'), create_distributed_table('photos', 'listing'), create_distributed_table('carts', 'id'),
  create_distributed_table('items', 'cart')
INSERT INTO listings SELECT g + 100, g FROM generate_series(30, 35) g
INSERT INTO carts SELECT generate_series(30, 35)
INSERT INTO photos VALUES (130, 30), (131, 35)
INSERT INTO items VALUES (32, 132), (33, 135), (34, 134)
error: DELETE FROM users WHERE id = 30
error: DELETE FROM users WHERE id = 32
DELETE FROM carts WHERE id = 34
DELETE FROM users WHERE id IN (31, 33, 34)
TABLE photos UNION ALL TABLE items
-- Partitions, and a key that may be deferred.
CREATE TABLE gifts (giver int REFERENCES users DEFERRABLE, taker int REFERENCES users ON DELETE CASCADE) PARTITION BY RANGE (taker)
CREATE TABLE all_gifts PARTITION OF gifts DEFAULT
sluice: SELECT create_distributed_table('gifts', 'taker')
INSERT INTO gifts VALUES (40, 40), (41, 42), (44, 43)
error: DELETE FROM users WHERE id = 40
error: DELETE FROM users WHERE id IN (41, 42)
DELETE FROM users WHERE id IN (43, 44)
BEGIN
SET CONSTRAINTS ALL DEFERRED
DELETE FROM users WHERE id IN (40, 41, 42)
COMMIT
TABLE gifts
-- Values that are equal, and spelled differently.
CREATE TABLE lots (id numeric PRIMARY KEY)
CREATE TABLE swaps (given numeric(5, 2) REFERENCES lots ON DELETE RESTRICT, pledged int REFERENCES lots ON DELETE RESTRICT,
  taken numeric REFERENCES lots ON DELETE CASCADE, spare numeric REFERENCES lots ON DELETE CASCADE)
CREATE TABLE days (day date PRIMARY KEY)
CREATE TABLE stays (first timestamp REFERENCES days ON DELETE RESTRICT, last date REFERENCES days ON DELETE CASCADE, paid date REFERENCES days ON DELETE CASCADE)
sluice: SELECT create_distributed_table('lots', 'id'), create_distributed_table('swaps', 'taken'), create_distributed_table('days', 'day'),
  create_distributed_table('stays', 'last')
INSERT INTO lots VALUES (1.0), (2.0), (3.0), (9.0), (10.0)
INSERT INTO swaps VALUES (1, NULL, 1), (NULL, 2, 2.000), (3, NULL, 1), (10, NULL, 9)
error: DELETE FROM lots WHERE id = 1
error: DELETE FROM lots WHERE id = 2
error: DELETE FROM lots WHERE id = 3
error: UPDATE lots SET id = 4 WHERE id = 3
DELETE FROM lots WHERE id IN (9, 10)
INSERT INTO days VALUES ('2020-01-01')
INSERT INTO stays VALUES ('2020-01-01', '2020-01-01')
error: DELETE FROM days
CREATE EXTENSION IF NOT EXISTS citext SCHEMA public
CREATE TABLE names (name public.citext PRIMARY KEY)
CREATE TABLE mails (sender public.citext REFERENCES names, reader public.citext REFERENCES names ON DELETE CASCADE, copy public.citext REFERENCES names ON DELETE CASCADE)
sluice: SELECT create_distributed_table('names', 'name'), create_distributed_table('mails', 'reader')
INSERT INTO names VALUES ('Zoë')
INSERT INTO mails VALUES ('ZOë', 'zoë')
error: DELETE FROM names
