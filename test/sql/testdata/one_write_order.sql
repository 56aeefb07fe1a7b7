-- The checks and actions of a statement's writes take turns in the order in which those have run.
CREATE TABLE shops (id int PRIMARY KEY, k int)
CREATE TABLE shelves (id int PRIMARY KEY, k int)
CREATE TABLE goods (id int PRIMARY KEY, k int, shop int REFERENCES shops ON DELETE RESTRICT, shelf int REFERENCES shelves ON DELETE CASCADE)
CREATE TABLE tags (id int PRIMARY KEY, k int, shelf int REFERENCES shelves ON DELETE CASCADE, shop int REFERENCES shops ON DELETE RESTRICT)
sluice: SELECT create_distributed_table('shops', 'k'), create_distributed_table('shelves', 'k'), create_distributed_table('goods', 'k'), create_distributed_table('tags', 'k')
INSERT INTO shops SELECT g, g % 10 FROM generate_series(1, 40) g
INSERT INTO shelves SELECT g, g % 10 FROM generate_series(1, 40) g
INSERT INTO goods SELECT g, g * 5, g, g FROM generate_series(1, 20) g
INSERT INTO tags SELECT g, g * 7, g, g FROM generate_series(21, 40) g

-- The cascade comes first, though its key is the younger.
WITH w AS (DELETE FROM shelves WHERE id IN (1, 2) RETURNING id) DELETE FROM shops WHERE id = ANY (ARRAY(TABLE w))
WITH w AS (DELETE FROM shops WHERE id = 3) DELETE FROM shelves WHERE id = 3
WITH a AS (DELETE FROM shops WHERE id = 4), b AS (DELETE FROM shelves WHERE id = 4) SELECT 1
WITH w AS (DELETE FROM shops WHERE id = 5 AND k = 5) DELETE FROM shelves WHERE id = 5 AND k = 5

-- The check comes first, though its key is the younger.
error: WITH w AS (DELETE FROM shops WHERE id IN (21, 22) RETURNING id) DELETE FROM shelves WHERE id = ANY (ARRAY(TABLE w))
error: WITH w AS (DELETE FROM shelves WHERE id = 23) DELETE FROM shops WHERE id = 23
error: WITH w AS (DELETE FROM shelves WHERE id = 25 AND k = 5) DELETE FROM shops WHERE id = 25 AND k = 5

-- One table is written before the other, and again after it.
WITH a AS (DELETE FROM shops WHERE id = 7), b AS (DELETE FROM shelves WHERE id = 7), c AS (DELETE FROM shops WHERE id = 6 AND false) SELECT 1
error: WITH a AS (DELETE FROM shelves WHERE id = 8), b AS (DELETE FROM shops WHERE id = 8), c AS (DELETE FROM shelves WHERE id = 9) SELECT 1
SELECT id FROM goods UNION ALL SELECT id FROM tags

-- Keys within shards take the same turns.
CREATE TABLE teams (id int PRIMARY KEY)
CREATE TABLE seasons (id int PRIMARY KEY)
CREATE TABLE games (id int REFERENCES teams ON DELETE RESTRICT REFERENCES seasons ON DELETE CASCADE)
sluice: SELECT create_distributed_table('teams', 'id'), create_distributed_table('seasons', 'id'), create_distributed_table('games', 'id')
INSERT INTO teams SELECT generate_series(1, 12)
INSERT INTO seasons TABLE teams
INSERT INTO games TABLE teams
WITH w AS (DELETE FROM teams WHERE id < 5) DELETE FROM seasons WHERE id IN (SELECT id FROM games ORDER BY id LIMIT 4)
error: WITH w AS (DELETE FROM seasons WHERE id < 9) DELETE FROM teams WHERE id IN (SELECT id FROM games ORDER BY id LIMIT 4)
TABLE games

-- A key within shards waits for the older cascade across them.
CREATE TABLE people (id int PRIMARY KEY)
CREATE TABLE notes (id int, author int REFERENCES people ON DELETE CASCADE, reader int REFERENCES people ON DELETE RESTRICT ON UPDATE CASCADE)
sluice: SELECT create_distributed_table('people', 'id'), create_distributed_table('notes', 'reader')
INSERT INTO people SELECT generate_series(1, 9)
INSERT INTO notes VALUES (1, 1, 1), (2, 2, 2), (3, 3, 4), (5, 5, 6), (7, 7, 7)
error: INSERT INTO notes VALUES (8, 8, 99)
DELETE FROM people WHERE id IN (1, 2)
error: DELETE FROM people WHERE id = 4
UPDATE people SET id = 16 WHERE id = 6
ALTER TABLE notes DROP CONSTRAINT notes_author_fkey
error: DELETE FROM people WHERE id = 7
TABLE notes
