-- MERGE that matches on anything but the shard key.
CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0)
CREATE TABLE users (id serial PRIMARY KEY, email text UNIQUE, team int, credits int DEFAULT 0)
CREATE TABLE signups (n int, email text, team int)
CREATE TABLE prices (amount numeric(4, 1), name text)
CREATE TABLE seats (k positive, name text)
sluice: SELECT create_distributed_table('users', 'id'), create_distributed_table('signups', 'n'), create_distributed_table('prices', 'amount'), create_distributed_table('seats', 'k')
INSERT INTO users (email, team) SELECT 'u' || g, g % 3 FROM generate_series(1, 12) g
INSERT INTO signups SELECT g, 'u' || g, g % 3 FROM generate_series(9, 20) g
MERGE INTO users u USING (VALUES (101, 'u1'), (102, 'new')) s (id, email) ON u.email = s.email
 WHEN MATCHED THEN UPDATE SET credits = 1 WHEN NOT MATCHED THEN INSERT (id, email) VALUES (s.id, s.email)
-- A serial is drawn only for the rows that are inserted.
MERGE INTO users u USING (SELECT * FROM signups WHERE n < 16 ORDER BY n) s ON u.email = s.email
 WHEN MATCHED AND s.team = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET credits = length(s::text)
 WHEN NOT MATCHED AND n = 14 THEN DO NOTHING WHEN NOT MATCHED THEN INSERT (email, team) VALUES (s.email, s.team)
SELECT nextval('users_id_seq')
-- Each clause has its own key, and a row may match on several shards.
MERGE INTO users u USING (VALUES (1), (7), (8), (9)) s (t) ON team = t WHEN MATCHED THEN UPDATE SET credits = credits + $1::int
 WHEN NOT MATCHED AND t = 7 THEN INSERT (id, team) VALUES (200 + t, t) WHEN NOT MATCHED AND t = 8 THEN INSERT VALUES (2400 / (t - 7), 'x', t) with 10
MERGE INTO users u USING signups s ON u.email = s.email WHEN MATCHED THEN UPDATE SET id = id + 1000
 WHEN NOT MATCHED THEN INSERT (id, email) VALUES (n + (SELECT max(id) FROM users), s.email)
MERGE INTO users USING generate_series(1, 3) g ON credits = -g WHEN NOT MATCHED THEN INSERT (id, credits) VALUES (-g, -g)
error: MERGE INTO users u USING (VALUES (1), (1)) s (t) ON team = t WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id) VALUES (500)
error: MERGE INTO users u USING (VALUES (501), (502)) s (t) ON team = t WHEN NOT MATCHED THEN INSERT (id, email) VALUES (t, 'twice')
refused: MERGE INTO users u USING (VALUES (1), (2)) s (t) ON team = t AND random() < 2 WHEN NOT MATCHED THEN INSERT (id) VALUES (500 + t)
BEGIN ISOLATION LEVEL READ COMMITTED
MERGE INTO users u USING signups s ON u.email = s.email || '' WHEN MATCHED THEN UPDATE SET credits = n WHEN NOT MATCHED THEN INSERT (id) VALUES (600 + n)
COMMIT
TABLE users
-- A key goes where it is stored, and is checked only if it is.
MERGE INTO prices p USING (SELECT g / 7.0 AS amount, 'p' || g AS name FROM generate_series(1, 9) g) s ON p.name = s.name WHEN NOT MATCHED THEN INSERT VALUES (s.amount, s.name)
SELECT * FROM prices WHERE amount = 0.3
INSERT INTO seats VALUES (1, 'a')
MERGE INTO seats t USING (VALUES (-1, 'a'), (2, 'b'), (-3, 'c')) s (k, name) ON t.name = s.name WHEN NOT MATCHED AND s.name <> 'c' THEN INSERT VALUES (s.k, s.name)
error: MERGE INTO seats t USING (VALUES (-1, 'd'), (3, 'e')) s (k, name) ON t.name = s.name WHEN NOT MATCHED THEN INSERT VALUES (s.k, s.name)
TABLE seats

-- A star stands for the source's columns.
CREATE TABLE stocked (sku text, id int, stock int, since int DEFAULT 4)
CREATE TABLE staged (sku text, id int, stock int)
sluice: SELECT create_distributed_table('stocked', 'id'), create_distributed_table('staged', 'id')
INSERT INTO stocked VALUES ('a', 1, 0)
INSERT INTO staged VALUES ('a', 11, 5), ('b', 12, 6), ('c', 13, 7), ('d', 14, 8)
MERGE INTO stocked t USING staged s ON t.sku = s.sku WHEN MATCHED THEN UPDATE SET stock = s.stock WHEN NOT MATCHED THEN INSERT VALUES (s.*)
MERGE INTO stocked t USING staged s ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES ((s).*, 9)
MERGE INTO stocked t USING (SELECT id + 9, sku || 'x' FROM staged) s (id, sku) ON t.id = s.id WHEN NOT MATCHED THEN INSERT (id, sku) VALUES (s.*)
SELECT * FROM stocked ORDER BY id
