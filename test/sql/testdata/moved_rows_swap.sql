-- Rows that change shards cannot swap their values in a partial, expression or exclusion index that has the shard key.
CREATE TYPE post_state AS ENUM ('held', 'left')
CREATE TABLE posts (team int, who text, state post_state)
CREATE UNIQUE INDEX ON posts (team) WHERE state = 'held'
sluice: SELECT create_distributed_table('posts', 'team')
INSERT INTO posts SELECT g, 'w' || g, s FROM generate_series(1, 8) g, unnest(enum_range(NULL::post_state)) s ORDER BY g
error: UPDATE posts SET team = 3 - team WHERE team IN (1, 2)
error: UPDATE posts SET team = 4 - team WHERE team IN (1, 3)
error: UPDATE posts SET team = 5 - team WHERE team IN (1, 4)
UPDATE posts SET team = 9 - team WHERE state = 'left'
UPDATE posts SET team = team - 1
TABLE posts
CREATE TABLE logins (team int, name text)
CREATE UNIQUE INDEX ON logins (team, lower(name))
sluice: SELECT create_distributed_table('logins', 'team')
INSERT INTO logins VALUES (1, 'Ann'), (2, 'ANN'), (3, 'ann'), (4, 'anN'), (1, 'Bo'), (2, 'Cy'), (3, 'Di'), (1, NULL), (2, NULL), (3, NULL)
error: UPDATE logins SET team = 3 - team WHERE team IN (1, 2)
error: UPDATE logins SET team = 4 - team WHERE team IN (1, 3)
error: UPDATE logins SET team = 5 - team WHERE team IN (1, 4)
UPDATE logins SET team = team % 3 + 1 WHERE lower(name) IS DISTINCT FROM 'ann'
TABLE logins
CREATE EXTENSION IF NOT EXISTS btree_gist
CREATE TABLE stays (room int, first int, last int, EXCLUDE USING gist (room WITH =, int4range(first, last) WITH &&))
sluice: SELECT create_distributed_table('stays', 'room')
INSERT INTO stays SELECT g, 1, n FROM generate_series(1, 4) g, generate_series(1, 2) n
error: UPDATE stays SET room = 3 - room WHERE room IN (1, 2)
error: UPDATE stays SET room = 4 - room WHERE room IN (1, 3)
error: UPDATE stays SET room = 5 - room WHERE room IN (1, 4)
UPDATE stays SET room = 5 - room WHERE first = last
TABLE stays
-- Nor can they swap parts of ranges.
CREATE TABLE visits (room int, during tstzrange, fee numrange, EXCLUDE USING gist (room WITH =, during WITH &&, fee WITH &&))
sluice: SELECT create_distributed_table('visits', 'room')
INSERT INTO visits SELECT g, tstzrange(to_timestamp(60 * g), to_timestamp(60 * g + 200)), numrange(g / 10.0, 1) FROM generate_series(1, 5) g
error: UPDATE visits SET room = 3 - room WHERE room IN (1, 2)
error: UPDATE visits SET room = 4 - room WHERE room IN (1, 3)
error: UPDATE visits SET room = 5 - room WHERE room IN (1, 4)
UPDATE visits SET room = 6 - room WHERE room IN (1, 5)
TABLE visits
-- Nor can their values go round by way of rows that stay on their shards.
CREATE TABLE ring (place int PRIMARY KEY, who int)
sluice: SELECT create_distributed_table('ring', 'place')
INSERT INTO ring SELECT g, g FROM generate_series(1, 30) g
error: UPDATE ring SET place = (place + 28) % 30 + 1
error: UPDATE ring SET place = (place + 27) % 29 + 1 WHERE place <= 29
error: UPDATE ring SET place = (place + 26) % 28 + 1 WHERE place <= 28
error: UPDATE ring SET place = (place + 25) % 27 + 1 WHERE place <= 27
UPDATE ring SET place = place - 1
TABLE ring
-- Under an index with a user's function, it is not known whether they do.
CREATE FUNCTION folded(text) RETURNS text LANGUAGE sql IMMUTABLE RETURN lower($1)
CREATE TABLE labels (hall int, label text)
CREATE UNIQUE INDEX ON labels (hall, folded(label))
sluice: SELECT create_distributed_table('labels', 'hall')
INSERT INTO labels SELECT g, 'A' FROM generate_series(1, 8) g
refused: UPDATE labels SET hall = 9 - hall
UPDATE labels SET hall = hall - 1
TABLE labels
