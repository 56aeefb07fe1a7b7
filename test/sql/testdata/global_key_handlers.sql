-- A trigger's handler undoes its own block, and none of its statement's work on keys.
CREATE TABLE users (email text PRIMARY KEY, team int, tag text)
CREATE TABLE tags (tag text PRIMARY KEY, team int)
sluice: SELECT create_distributed_table('users', 'team'), create_distributed_table('tags', 'team')
INSERT INTO tags VALUES ('known', 1)
CREATE FUNCTION add_tag() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO tags VALUES (NEW.tag, NEW.team); RETURN NULL;
  EXCEPTION WHEN unique_violation THEN RETURN NULL; END $$
CREATE TRIGGER add_tag AFTER INSERT ON users FOR EACH ROW EXECUTE FUNCTION add_tag()
INSERT INTO users VALUES ('a', 2, 'known') ON CONFLICT (email) DO UPDATE SET tag = excluded.tag
INSERT INTO users VALUES ('a', 3, 'new'), ('b', 4, 'known'), ('c', 5, 'new') ON CONFLICT DO NOTHING
error: INSERT INTO users VALUES ('b', 1, 'other')
SELECT * FROM users FULL JOIN tags USING (tag)
CREATE TABLE posts (id int PRIMARY KEY, k int)
CREATE TABLE comments (id int PRIMARY KEY, k int, post int REFERENCES posts ON DELETE CASCADE, above int REFERENCES comments ON DELETE CASCADE)
CREATE TABLE likes (k int, comment int REFERENCES comments ON DELETE CASCADE)
sluice: SELECT create_distributed_table('posts', 'k'), create_distributed_table('comments', 'k'), create_distributed_table('likes', 'k')
INSERT INTO posts SELECT g, g FROM generate_series(1, 8) g
INSERT INTO comments SELECT g, g % 5 + 1, g % 8 + 1 FROM generate_series(1, 24) g
INSERT INTO likes SELECT g + 3, g FROM generate_series(1, 24) g
CREATE FUNCTION flag() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  BEGIN INSERT INTO tags VALUES ('known', OLD.id); EXCEPTION WHEN others THEN NULL; END; RETURN OLD; END $$
CREATE TRIGGER flag BEFORE DELETE ON comments FOR EACH ROW EXECUTE FUNCTION flag()
CREATE TRIGGER flag AFTER DELETE ON posts FOR EACH ROW EXECUTE FUNCTION flag()
DELETE FROM posts WHERE id = 1
DELETE FROM posts WHERE id = 2
DELETE FROM posts WHERE id BETWEEN 3 AND 6
TABLE likes
-- A call that returns rows may move them, from its caller's shard too.
CREATE TABLE tickets (id int PRIMARY KEY, team int)
sluice: SELECT create_distributed_table('tickets', 'team')
INSERT INTO tickets SELECT g, g FROM generate_series(1, 16) g
CREATE FUNCTION hand_on() RETURNS SETOF int LANGUAGE plpgsql AS $$ DECLARE taker int; BEGIN
  FOR n IN 1 .. 16 LOOP UPDATE tickets SET team = team + 1 WHERE id = n RETURNING team INTO taker; RETURN NEXT taker; END LOOP; END $$
SELECT hand_on()
TABLE tickets
