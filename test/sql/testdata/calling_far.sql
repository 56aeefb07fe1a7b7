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

-- The caller's rights hold.
sluice: CREATE ROLE calling_far; GRANT calling_far TO current_user; GRANT USAGE ON SCHEMA calling_far TO calling_far; GRANT SELECT ON listings TO calling_far
sluice: SET ROLE calling_far; DO $$ BEGIN PERFORM name_of(seller) FROM listings; RAISE 'read'; EXCEPTION WHEN insufficient_privilege THEN END $$; RESET ROLE
DROP SCHEMA calling_far CASCADE
