-- The functions in a select list run as their rows are fetched: ten at first in a loop, and then fifty at a time.
CREATE DOMAIN positive AS int CHECK (VALUE > 0)
CREATE TABLE jobs (id int PRIMARY KEY, name text COLLATE "en-x-icu" DEFAULT 'a', price numeric(6, 2) DEFAULT 1)
CREATE TABLE log (k int, n serial)
sluice: SELECT create_distributed_table('jobs', 'id'), create_distributed_table('log', 'k')
INSERT INTO jobs SELECT generate_series(1, 90)
CREATE FUNCTION take(job int) RETURNS int LANGUAGE sql AS 'DELETE FROM jobs WHERE id = job RETURNING id'
CREATE FUNCTION logged(x int) RETURNS positive LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (x), (x + 1); RETURN x; END $$
CREATE FUNCTION noted(j jobs) RETURNS jobs LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (j.id + 1); RETURN j; END $$
CREATE FUNCTION mark(x int, name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (x + (name < 'B')::int); END $$
CREATE FUNCTION log_size() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM log'
CREATE FUNCTION steady_size(x int) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM log'
CREATE FUNCTION work(most int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE job int; n int := 0; BEGIN
  FOR job IN SELECT take(id) FROM jobs ORDER BY id DESC LOOP n := n + 1; EXIT WHEN n = most; END LOOP; RETURN job; END $$
SELECT work(1)
SELECT count(*) FROM jobs
SELECT work(11)
SELECT count(*) FROM jobs
CREATE FUNCTION first_rows(query text, most int) RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
  FOR r IN EXECUTE query USING most LOOP RETURN NEXT to_json(r); most := most - 1; EXIT WHEN most = 0; END LOOP; END $$
ordered: SELECT * FROM first_rows('SELECT *, logged(id + $1), price, noted(j), mark(id, name) FROM jobs j ORDER BY 1', 2)
ordered: SELECT * FROM first_rows('SELECT id % 3, logged(count(*)::int) + sum(id) AS total FROM jobs GROUP BY 1 ORDER BY 1', 1)
ordered: SELECT * FROM first_rows('SELECT CASE WHEN id > 1 THEN logged(100 / (id - 1)) END, logged((SELECT count(*) FROM log)::int) FROM jobs ORDER BY id', 3)
ordered: SELECT * FROM first_rows('SELECT log_size(), logged(steady_size(id)::int), logged(1) FROM jobs ORDER BY id LIMIT 15', 12)
ordered: SELECT * FROM first_rows('SELECT logged(id) FROM jobs WHERE id < 0', 1)
DELETE FROM log RETURNING k, n
SELECT count(*) FROM first_rows('SELECT DISTINCT ON (id % 20) logged(id) FROM jobs', 1)
DELETE FROM log RETURNING k
CREATE VIEW logging AS SELECT logged(id) FROM jobs
refused: SELECT * FROM first_rows('TABLE logging', 1)
refused: SELECT * FROM first_rows('SELECT id FROM jobs WHERE logged(id) > 0', 1)
refused: SELECT * FROM first_rows('SELECT DISTINCT logged(id) FROM jobs', 1)
refused: SELECT * FROM first_rows('SELECT steady_size(logged(id)) FROM jobs', 1)
refused: SELECT * FROM first_rows('SELECT logged(id) FROM jobs OFFSET 1', 1)

-- A loop's body and its query's functions see each other's writes, and a handler undoes both.
CREATE FUNCTION mixed() RETURNS SETOF bigint LANGUAGE plpgsql AS $$ DECLARE x bigint; BEGIN
  FOR x IN SELECT log_size() FROM jobs WHERE id < 13 LOOP PERFORM logged(1); RETURN NEXT x; END LOOP;
  BEGIN FOR x IN SELECT logged(12 - id) FROM jobs ORDER BY id LOOP RETURN NEXT x; EXIT WHEN x = 0; END LOOP; EXCEPTION WHEN check_violation THEN RETURN NEXT log_size(); END; END $$
ordered: SELECT * FROM mixed()

-- Cursors, INTO and SQL functions take one row at a time.
CREATE FUNCTION fetches() RETURNS SETOF bigint LANGUAGE plpgsql AS $$ DECLARE c refcursor; d CURSOR (low int) FOR SELECT logged(id) FROM jobs WHERE id > low ORDER BY id; x int; BEGIN
  OPEN c FOR EXECUTE 'SELECT logged(id) FROM jobs ORDER BY id'; OPEN d(4); RETURN NEXT log_size();
  FETCH c INTO x; RETURN NEXT x; FETCH d INTO x; RETURN NEXT x; MOVE FORWARD 2 IN c; RETURN NEXT log_size(); CLOSE c; CLOSE d;
  OPEN c FOR SELECT logged(1); CLOSE c;
  SELECT take(id) INTO x FROM jobs ORDER BY id; RETURN NEXT x; RETURN NEXT log_size(); END $$
ordered: SELECT * FROM fetches()
CREATE FUNCTION log_each() RETURNS SETOF int LANGUAGE sql AS 'SELECT logged(id) FROM jobs WHERE id < 9 ORDER BY id'
CREATE FUNCTION log_first() RETURNS int LANGUAGE sql AS 'SELECT logged(id) FROM jobs ORDER BY id'
CREATE FUNCTION note_each(most int) RETURNS SETOF jobs LANGUAGE sql AS 'SELECT logged(id), name, price FROM jobs WHERE id < most ORDER BY id'
SELECT log_each() LIMIT 2
SELECT log_size()
ordered: SELECT * FROM log_each()
SELECT log_first(), (SELECT count(*) FROM note_each(0))
SELECT * FROM note_each(5)
DELETE FROM log RETURNING k
SELECT count(*) FROM jobs

-- A function in WHERE runs only up to the first row.
INSERT INTO log VALUES (7, 1), (7, 2), (7, 3), (7, 4)
CREATE TABLE tried (n int)
CREATE FUNCTION attempt(x int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN INSERT INTO tried VALUES (x); PERFORM FROM jobs; RETURN x = 2; END $$
DO $$ DECLARE x int; BEGIN SELECT n INTO x FROM log WHERE k = 7 AND attempt(n); END $$
DO $$ DECLARE x int; BEGIN SELECT id INTO x FROM jobs WHERE attempt(id * 0 + 2); END $$
TABLE tried

-- Outside a transaction block PostgreSQL fetches no rows ahead in a DO block, and never for a declared cursor.
BEGIN
DO $$ DECLARE x int; BEGIN FOR x IN SELECT logged(id) FROM jobs ORDER BY id LOOP EXIT; END LOOP; END $$
SELECT count(*) FROM log
COMMIT
lone: DO $$ DECLARE x int; BEGIN FOR x IN SELECT logged(id) FROM jobs LOOP EXIT; END LOOP; END $$
SELECT count(*) FROM log
CREATE FUNCTION declared() RETURNS void LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT logged(id) FROM jobs; BEGIN FOR r IN c LOOP EXIT; END LOOP; END $$
SELECT declared()
SELECT count(*) FROM log

-- A row is locked as it is fetched, and so is left out if the code has deleted it meanwhile.
CREATE TABLE lots (item text, day date, amount numeric(6, 2), n positive, PRIMARY KEY (item, day))
sluice: SELECT create_distributed_table('lots', 'item')
INSERT INTO lots SELECT 'it''s ' || i % 5, date '2020-01-01' + i, i, nullif(i % 3, 0) FROM generate_series(1, 30) i
ordered: SELECT * FROM first_rows('SELECT *, l, $1 AS most FROM lots l (a, b) WHERE amount > $1 OR n IS NULL ORDER BY 3 DESC FOR UPDATE OF l', 12)
ordered: SELECT * FROM first_rows('SELECT n FROM lots WHERE amount < 0 FOR SHARE', 1)
CREATE FUNCTION thin(unless text) RETURNS SETOF text LANGUAGE plpgsql SET datestyle = 'German' AS $$ DECLARE r record;
  c CURSOR FOR SELECT amount, n FROM lots WHERE item IS DISTINCT FROM unless AND day IS NOT NULL ORDER BY amount FOR UPDATE; BEGIN
  OPEN c; LOOP FETCH c INTO r; EXIT WHEN NOT FOUND; DELETE FROM lots WHERE amount = r.amount + 1; r.amount := r.amount / 7; RETURN NEXT concat(r, pg_typeof(r.n)); END LOOP; CLOSE c; END $$
ordered: SELECT * FROM thin(NULL)
INSERT INTO lots SELECT i % 20, date '2021-01-01' + i / 20, i * 37 % 401 + 31 FROM generate_series(1, 400) i
SELECT count(*), md5(string_agg(r, '')) FROM first_rows('SELECT * FROM lots ORDER BY amount FOR UPDATE', 0) r
ordered: SELECT * FROM first_rows('SELECT l.item, l.day, o.day AS other FROM lots l JOIN lots o ON o.item = l.item AND o.n = 1 ORDER BY 1, 2, 3 FOR UPDATE', 70)
CREATE TABLE tags (name text COLLATE "C" PRIMARY KEY)
INSERT INTO tags VALUES ('a'), ('b')
ordered: SELECT * FROM first_rows('SELECT * FROM tags ORDER BY 1 FOR UPDATE', 1)
CREATE TABLE done (item text)
sluice: SELECT create_distributed_table('done', 'item')
CREATE FUNCTION undone() RETURNS SETOF numeric LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
  FOR r IN SELECT * FROM lots l WHERE NOT EXISTS (SELECT FROM done WHERE item = l.item) ORDER BY amount, item, day FOR UPDATE LOOP
  INSERT INTO done VALUES (r.item); RETURN NEXT r.amount; EXIT WHEN r.amount > 80; END LOOP; END $$
ordered: SELECT * FROM undone()

CREATE FUNCTION starred() RETURNS text LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT * FROM jobs ORDER BY id; r record; BEGIN
  OPEN c; FETCH c INTO r; CLOSE c; RETURN r::text; END $$
SELECT starred()

-- A query's names mean what they did when it was opened.
CREATE SCHEMA calling_fetches_too
CREATE TABLE calling_fetches_too.jobs (id int PRIMARY KEY, name text DEFAULT 'other')
sluice: SELECT create_distributed_table('calling_fetches_too.jobs', 'id')
INSERT INTO calling_fetches_too.jobs SELECT generate_series(1, 90)
CREATE FUNCTION calling_fetches_too.logged(x int) RETURNS int LANGUAGE sql AS 'SELECT -1'
ALTER FUNCTION logged SET search_path = calling_fetches
CREATE FUNCTION take_there(c refcursor) RETURNS text LANGUAGE plpgsql SET search_path = calling_fetches_too AS $$ DECLARE r record; BEGIN FETCH c INTO r; RETURN r::text; END $$
CREATE FUNCTION paths() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE c refcursor; d refcursor; r record; BEGIN
  OPEN c FOR SELECT id, name FROM jobs ORDER BY id FOR UPDATE; OPEN d FOR SELECT logged(id) FROM jobs ORDER BY id;
  FETCH c INTO r; RETURN NEXT r::text; RETURN NEXT take_there(c); RETURN NEXT take_there(d); CLOSE c; CLOSE d; END $$
ordered: SELECT * FROM paths()
DROP SCHEMA calling_fetches_too CASCADE

-- A sequence is drawn from only for the rows that are fetched.
CREATE SEQUENCE tickets
CREATE FUNCTION two_tickets() RETURNS text LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT id, nextval('tickets') FROM jobs ORDER BY id; a record; b record; BEGIN
  OPEN c; FETCH c INTO a; PERFORM nextval('tickets'); FETCH c INTO b; CLOSE c; RETURN concat(to_json(a), to_json(b), nextval('tickets')); END $$
SELECT two_tickets()
CREATE FUNCTION one_ticket() RETURNS text LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN SELECT nextval('tickets') + id INTO n FROM jobs ORDER BY id; RETURN concat(n, ' ', nextval('tickets')); END $$
SELECT one_ticket()
CREATE FUNCTION some_tickets() RETURNS SETOF bigint LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
  FOR r IN SELECT id, nextval('tickets') AS n FROM jobs ORDER BY id LOOP RETURN NEXT r.n; EXIT WHEN r.n % 4 = 0; END LOOP; RETURN NEXT nextval('tickets'); END $$
ordered: SELECT some_tickets()
CREATE FUNCTION all_tickets() RETURNS SETOF bigint LANGUAGE sql AS $$ SELECT nextval('tickets') FROM jobs $$
SELECT all_tickets() LIMIT 3
SELECT nextval('tickets')
SELECT count(*) FROM first_rows('SELECT DISTINCT nextval(''tickets'') FROM jobs', 2)
SELECT count(*) FROM first_rows('SELECT logged(id), nextval(''tickets'') AS n FROM jobs ORDER BY n', 2)
CREATE FUNCTION sifted_tickets() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
  FOR r IN SELECT id, nextval('tickets') FROM jobs WHERE id < log_size() + 1000 ORDER BY id LOOP RETURN r.id; END LOOP; END $$
SELECT sifted_tickets()
DROP SCHEMA calling_fetches CASCADE
