-- A DO block that uses only plain tables, whose foreign keys cross shards.
CREATE TABLE users (id int PRIMARY KEY)
CREATE TABLE notes (id int PRIMARY KEY, author int REFERENCES users, editor int REFERENCES users INITIALLY DEFERRED)
CREATE TABLE likes (k int, note int REFERENCES notes ON DELETE CASCADE)
sluice: SELECT create_distributed_table('users', 'id'), create_distributed_table('likes', 'k')
INSERT INTO users SELECT generate_series(1, 8)
DO $$ BEGIN FOR i IN 1..8 LOOP INSERT INTO notes VALUES (i, i, 9 - i); END LOOP; END $$
error: DO $$ BEGIN INSERT INTO notes VALUES (9, 9); END $$
error: DO $$ BEGIN INSERT INTO notes VALUES (9, 1, 9); END $$
DO $$ BEGIN INSERT INTO notes VALUES (9, 9); EXCEPTION WHEN foreign_key_violation THEN INSERT INTO notes VALUES (9, 1); END $$
INSERT INTO likes SELECT i, i FROM generate_series(1, 8) i
error: DO $$ BEGIN UPDATE notes SET id = 20 WHERE id = 2; END $$
DO $$ BEGIN DELETE FROM notes WHERE id < 5; END $$
TABLE notes
TABLE likes
DROP SCHEMA block_keys CASCADE
