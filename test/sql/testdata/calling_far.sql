-- A function that stays with its key is called for the keys of other shards.
CREATE TABLE users (id int PRIMARY KEY, name varchar(20), visits int DEFAULT 0)
CREATE TABLE listings (id int PRIMARY KEY, seller int, note text)
sluice: SELECT create_distributed_table('users', 'id'), create_distributed_table('listings', 'id')
INSERT INTO users SELECT g, 'user ' || g FROM generate_series(1, 12) g
INSERT INTO listings SELECT g, nullif(13 - g, 1) FROM generate_series(1, 12) g
CREATE FUNCTION name_of(who int, suffix int = 0) RETURNS text LANGUAGE sql STABLE AS 'SELECT name || suffix FROM users WHERE id = who'
CREATE FUNCTION visit(who bigint) RETURNS int LANGUAGE sql AS 'UPDATE users SET visits = visits + 1 WHERE id = who RETURNING visits'
CREATE FUNCTION forget(who int) RETURNS void LANGUAGE plpgsql AS 'BEGIN UPDATE users SET visits = 0 WHERE id = who; END'
SELECT name_of(seller) FROM listings ORDER BY id
SELECT name_of(seller) FROM listings WHERE id = 3
SELECT name_of(seller), name_of(id) FROM listings WHERE id = $1 with 4
SELECT id FROM listings WHERE name_of(seller) LIKE '%1_0' ORDER BY name_of(seller) DESC LIMIT 2
SELECT g, name_of(g), name_of(suffix => '2', who => g + 1) FROM generate_series(0, 5) g
SELECT name_of(1), name_of(2), name_of(length(name_of($1))), name_of(NULL) with 11
SELECT name_of(seller % 3), count(*) FROM listings WHERE name_of(seller % 2) IS NULL GROUP BY name_of(seller % 3) ORDER BY name_of
SELECT l.id, name_of(max(o.seller)), (SELECT name_of(l.seller)) FROM listings l JOIN listings o ON o.seller > l.id GROUP BY l.id
SELECT CASE WHEN seller > 100 THEN name_of(1 / (seller - seller)) END, now() > '2000-01-01' FROM listings
COPY (SELECT name_of(seller) FROM listings) TO STDOUT
sluice: EXPLAIN SELECT name_of(seller) FROM listings
sluice: EXPLAIN ANALYZE SELECT name_of(seller) FROM listings
SELECT sum(visit(seller % 4)) FROM listings
SELECT forget(seller) FROM listings WHERE id > 10
BEGIN ISOLATION LEVEL READ COMMITTED
UPDATE users SET name = upper(name) WHERE id < 7
INSERT INTO listings SELECT id + 100, seller, name_of(seller) FROM listings WHERE id > 4 RETURNING *
UPDATE listings SET note = name_of(seller) WHERE id < 9 RETURNING *
DELETE FROM listings WHERE name_of(seller) LIKE 'USER%' RETURNING id
DECLARE c CURSOR FOR SELECT name_of(seller) FROM listings ORDER BY id
ordered: FETCH 2 c
ordered: FETCH 2 c
COMMIT
CREATE FUNCTION sellers() RETURNS SETOF text LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT name_of(seller) FROM listings; END'
SELECT * FROM sellers()
TABLE users

-- In views.
CREATE VIEW board AS SELECT id, name_of(seller) FROM listings
CREATE VIEW top AS SELECT name_of, count(*) FROM board WHERE id < 100 GROUP BY 1
TABLE board
SELECT * FROM board WHERE id = 3
SELECT * FROM top ORDER BY 1 LIMIT 3
SELECT b.name_of, u.name FROM board b JOIN users u ON u.id = b.id + 1

-- In FROM.
CREATE FUNCTION user_row(who int) RETURNS SETOF users LANGUAGE sql STABLE AS 'SELECT * FROM users WHERE id = who'
CREATE FUNCTION one_user(who int) RETURNS users LANGUAGE sql STABLE AS 'SELECT * FROM users WHERE id = who'
CREATE FUNCTION letters(who int) RETURNS TABLE (letter text) LANGUAGE sql STABLE AS $$SELECT regexp_split_to_table(name, '') FROM users WHERE id = who$$
CREATE FUNCTION facts(who int, times int) RETURNS TABLE (n int, "Name" varchar) LANGUAGE sql STABLE AS 'SELECT generate_series(1, times), name FROM users WHERE id = who'
CREATE FUNCTION counted(OUT was int, who int, OUT now int) LANGUAGE sql AS 'UPDATE users SET visits = visits + 1 WHERE id = who RETURNING visits - 1, visits'
SELECT l.id, u.*, u FROM listings l, user_row(l.seller) u
SELECT * FROM listings l LEFT JOIN LATERAL user_row(seller + 5) ON true
SELECT l.id, u.*, u IS NULL FROM listings l, one_user(l.seller) u
SELECT * FROM listings, letters(seller) WITH ORDINALITY WHERE id < 3
SELECT id, x, n.* FROM listings, letters(seller) AS t (x), name_of(seller) n WHERE id < 3
SELECT * FROM listings, name_of(length(name_of(seller))) ORDER BY id LIMIT 4
SELECT * FROM listings, facts(seller, id % 3) WITH ORDINALITY AS f (a)
SELECT sum(n), max("Name") FROM generate_series(1, 5) g, facts(g, $1) with 2
SELECT sum(was), sum(now) FROM listings, counted(seller % 3)
refused: SELECT * FROM listings, ROWS FROM (letters(seller), letters(id))

-- An INSTEAD OF trigger calls too.
CREATE VIEW people AS SELECT u.id, name, note FROM users u JOIN listings l ON l.seller = u.id
CREATE FUNCTION add_person() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF NEW.name = 'nobody' THEN RETURN NULL; END IF; NEW.name := lower(NEW.name);
 INSERT INTO users VALUES (NEW.id, NEW.name); INSERT INTO listings VALUES (NEW.id + 1000, NEW.id, (SELECT count(*) FROM users)); RETURN NEW; END$$
CREATE TRIGGER add_person INSTEAD OF INSERT ON people FOR EACH ROW EXECUTE FUNCTION add_person()
ALTER VIEW people ALTER name SET DEFAULT 'Unnamed'
INSERT INTO people VALUES (21, 'A'), (22, 'nobody'), (23, 'C'), (24, DEFAULT) RETURNING *
INSERT INTO people SELECT id + 30, name FROM people WHERE id > 20 ORDER BY id RETURNING *
error: INSERT INTO people VALUES (41, 'D'), (3, 'E')
CREATE FUNCTION enrol(n int) RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO people VALUES (n), (n + 1); END'
SELECT enrol(60)
TABLE people
INSERT INTO people VALUES (70) ON CONFLICT DO NOTHING
refused: DELETE FROM people

-- The caller's rights hold.
sluice: CREATE ROLE calling_far; GRANT calling_far TO current_user; GRANT USAGE ON SCHEMA calling_far TO calling_far; GRANT SELECT ON listings TO calling_far
sluice: SET ROLE calling_far; DO $$ BEGIN PERFORM name_of(seller) FROM listings; RAISE 'read'; EXCEPTION WHEN insufficient_privilege THEN END $$; RESET ROLE
sluice: REVOKE ALL ON listings FROM calling_far; GRANT SELECT ON users TO calling_far
sluice: SET ROLE calling_far; DO $$ BEGIN PERFORM * FROM board; RAISE 'read'; EXCEPTION WHEN insufficient_privilege THEN END $$; RESET ROLE
sluice: GRANT SELECT ON board TO calling_far; SET ROLE calling_far
SELECT * FROM board
sluice: RESET ROLE
DROP SCHEMA calling_far CASCADE
