-- A locking query skips the rows that its own code has written since it began.
CREATE TABLE bills (id int PRIMARY KEY, account int, paid boolean)
sluice: SELECT create_distributed_table('bills', 'id')
INSERT INTO bills SELECT g, g / 2, false FROM generate_series(1, 90) g
CREATE FUNCTION by_cursor(OUT payouts int) LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT account FROM bills ORDER BY id FOR UPDATE; BEGIN payouts := 0;
 FOR r IN c LOOP payouts := payouts + 1; UPDATE bills SET paid = true WHERE account = r.account; END LOOP; END $$
SELECT by_cursor()
CREATE FUNCTION by_fetch(OUT payouts int) LANGUAGE plpgsql AS $$ DECLARE c refcursor; a int; BEGIN payouts := 0; UPDATE bills SET paid = false;
 OPEN c FOR SELECT account FROM bills WHERE account < 5 ORDER BY account FOR NO KEY UPDATE;
 LOOP FETCH c INTO a; EXIT WHEN NOT FOUND; payouts := payouts + 1; UPDATE bills SET paid = true WHERE account = a; END LOOP; END $$
SELECT by_fetch()
CREATE PROCEDURE by_loop(INOUT payouts int) LANGUAGE plpgsql AS $$ DECLARE a int; BEGIN
 FOR a IN SELECT account FROM bills WHERE id < 30 ORDER BY id FOR UPDATE LOOP payouts := payouts + 1; UPDATE bills SET paid = true WHERE account / 4 = a / 4; END LOOP; END $$
lone: CALL by_loop(0)
BEGIN ISOLATION LEVEL READ COMMITTED
CALL by_loop(0)
SELECT by_fetch()
COMMIT

-- Those rows do not count toward a LIMIT, however many they are.
INSERT INTO bills SELECT g, g / 2, false FROM generate_series(91, 400) g
CREATE FUNCTION limited(skipped int, most int, together int) RETURNS SETOF int LANGUAGE plpgsql AS $$
 DECLARE c CURSOR FOR SELECT id, account FROM bills ORDER BY id OFFSET skipped LIMIT most FOR UPDATE; BEGIN
 FOR r IN c LOOP RETURN NEXT r.id; UPDATE bills SET paid = true WHERE account / together = r.account / together; END LOOP; END $$
ordered: SELECT * FROM limited(0, 8, 1)
ordered: SELECT * FROM limited(3, 4, 2)
ordered: SELECT * FROM limited(390, NULL, 1)
ordered: SELECT * FROM limited(0, 8, 1000)
ordered: SELECT * FROM limited(0, 3, 20)
ordered: SELECT * FROM limited(0, 4, 30)
ordered: SELECT * FROM limited(0, 9, 50)
BEGIN ISOLATION LEVEL READ COMMITTED
ordered: SELECT * FROM limited(0, 5, 30)
ordered: SELECT * FROM limited(0, 5, 1)
COMMIT

-- So does a query that has to lock all its rows at once.
CREATE TABLE remarks (bill int PRIMARY KEY, remark text)
sluice: SELECT create_distributed_table('remarks', 'bill')
INSERT INTO remarks SELECT g, g FROM generate_series(1, 12, 2) g
CREATE FUNCTION settle(query text) RETURNS SETOF int LANGUAGE plpgsql AS $$ DECLARE c refcursor; r record; BEGIN OPEN c FOR EXECUTE query;
 LOOP FETCH c INTO r; EXIT WHEN NOT FOUND; RETURN NEXT r.id; UPDATE bills SET paid = true WHERE account = r.account; END LOOP; END $$
ordered: SELECT * FROM settle('SELECT * FROM bills b LEFT JOIN remarks ON bill = id WHERE id < 12 ORDER BY id FOR UPDATE OF b')
ordered: SELECT * FROM settle('WITH few AS (SELECT 12 AS n) SELECT * FROM bills WHERE id < (TABLE few) ORDER BY id FOR UPDATE')
ordered: SELECT * FROM settle('SELECT * FROM bills WHERE id < 12 ORDER BY id LIMIT 2 * 10 FOR NO KEY UPDATE')
ordered: SELECT * FROM settle('SELECT id, account, random() FROM bills WHERE id < 12 ORDER BY id FOR SHARE')
BEGIN ISOLATION LEVEL READ COMMITTED
ordered: SELECT * FROM settle('SELECT * FROM bills b WHERE id < 12 AND NOT EXISTS (SELECT FROM remarks WHERE bill = id + 100) ORDER BY id FOR UPDATE')
ordered: SELECT * FROM settle('SELECT * FROM bills b LEFT JOIN remarks ON bill = id WHERE id < 12 ORDER BY id FOR UPDATE OF b')
COMMIT

-- Further lists serve any key, table and join.
CREATE TABLE fees (account int, code varchar(8), id int, paid boolean, PRIMARY KEY (account, code))
CREATE TABLE dues (token uuid PRIMARY KEY, account int, id int, paid boolean)
sluice: SELECT create_distributed_table('fees', 'account')
INSERT INTO fees SELECT g / 90, 'a,"' || g, g FROM generate_series(1, 400) g
INSERT INTO dues SELECT md5(g::text)::uuid, g / 90, g FROM generate_series(1, 400) g
INSERT INTO remarks SELECT g, g FROM generate_series(13, 400) g
CREATE FUNCTION sweep(query text, change text) RETURNS SETOF int LANGUAGE plpgsql AS $$ DECLARE c refcursor; r record; BEGIN OPEN c FOR EXECUTE query USING 4::int2;
 LOOP FETCH c INTO r; EXIT WHEN NOT FOUND; RETURN NEXT r.id; EXECUTE change USING r.id; END LOOP; END $$
ordered: SELECT * FROM sweep('SELECT * FROM fees ORDER BY 3 LIMIT $1 FOR UPDATE SKIP LOCKED', 'UPDATE fees SET paid = true WHERE account = $1 / 90')
ordered: SELECT * FROM sweep('SELECT id, paid AS listed FROM dues d ORDER BY id DESC FETCH FIRST 3 ROWS ONLY FOR UPDATE', 'DELETE FROM dues WHERE account = $1 / 90')
ordered: SELECT * FROM sweep('SELECT * FROM bills JOIN remarks ON bill = id ORDER BY id LIMIT 3 FOR UPDATE', 'UPDATE bills SET paid = true WHERE id / 90 = $1 / 90')
ordered: SELECT * FROM sweep('SELECT id FROM fees WHERE account = 1 ORDER BY id LIMIT 2 FOR UPDATE', 'UPDATE fees SET paid = true WHERE id < $1 + 80')
ordered: SELECT * FROM sweep('SELECT b.id FROM bills b JOIN fees f ON f.id = b.id ORDER BY 1 LIMIT 3 FOR UPDATE', 'SELECT $1')
ordered: SELECT * FROM sweep('SELECT id FROM bills ORDER BY id LIMIT ALL OFFSET 398 FOR UPDATE', 'SELECT $1')
error: SELECT * FROM sweep('SELECT id FROM bills LIMIT -1 FOR UPDATE', 'SELECT $1')

-- No item is computed for a row behind the limit, unless the order needs it.
ordered: SELECT * FROM sweep('SELECT id, 1 / (id - 50) + $1 FROM bills ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED', 'SELECT $1')
ordered: SELECT * FROM sweep('SELECT id, id + 1, -id AS account FROM bills ORDER BY account LIMIT 3 FOR UPDATE', 'SELECT $1')
ordered: SELECT * FROM sweep('SELECT id, id + 1, -id FROM bills ORDER BY 3 LIMIT 3 FOR UPDATE', 'SELECT $1')
ordered: SELECT * FROM sweep('SELECT *, -id FROM bills ORDER BY 4 LIMIT 3 FOR UPDATE', 'SELECT $1')
ordered: SELECT * FROM sweep('SELECT id, id + 1 FROM bills ORDER BY id LIMIT 3 FOR UPDATE', 'UPDATE bills SET paid = true WHERE id / 90 = $1 / 90')

-- A row is found again behind views and subqueries, without a key, among heirs, in a reference table, and in a join across shards.
CREATE VIEW open_bills AS SELECT account, id, paid, now() > '2000-01-01' AS late FROM bills WHERE id < 12
CREATE VIEW remarked AS SELECT b.*, remark FROM open_bills b JOIN remarks ON bill = id
CREATE TABLE tabs (LIKE bills)
INSERT INTO tabs SELECT * FROM bills WHERE id < 12
CREATE VIEW sorted_tabs AS SELECT * FROM tabs ORDER BY id
CREATE VIEW all_remarks AS TABLE remarks
CREATE TABLE slips (id int, account int, paid boolean)
CREATE TABLE named (name text COLLATE "en-x-icu" PRIMARY KEY, id int, account int, paid boolean)
CREATE TABLE rates (id int PRIMARY KEY, account int, paid boolean)
CREATE TABLE parts (id int, account int, paid boolean) PARTITION BY LIST ((id % 2))
CREATE TABLE even PARTITION OF parts FOR VALUES IN (0)
CREATE TABLE odd PARTITION OF parts DEFAULT
CREATE TABLE elder (id int PRIMARY KEY, account int, paid boolean)
CREATE TABLE heir () INHERITS (elder)
sluice: SELECT create_distributed_table('slips', 'account'), create_distributed_table('named', 'name'), create_reference_table('rates'), create_distributed_table('parts', 'account')
INSERT INTO slips SELECT g, nullif(g / 2, 3) FROM generate_series(1, 12) g
INSERT INTO named SELECT g, g, g / 2 FROM generate_series(1, 12) g
INSERT INTO rates SELECT g, g / 2 FROM generate_series(1, 12) g
INSERT INTO parts SELECT g, g / 4 FROM generate_series(1, 12) g
INSERT INTO elder SELECT g, g / 2 FROM generate_series(1, 6) g
INSERT INTO heir SELECT g, g / 2 FROM generate_series(7, 12) g
CREATE FUNCTION visits(query text, target text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE c refcursor; r record; seen text; BEGIN OPEN c FOR EXECUTE query;
 LOOP FETCH c INTO r; EXIT WHEN NOT FOUND; seen := concat(seen, to_jsonb(r) - 'paid');
 EXECUTE format('UPDATE %I SET paid = true WHERE id IN ($1, $1 + 2, $1 - 2)', target) USING r.id; END LOOP; RETURN seen; END $$
CREATE TABLE cursors (query text, target text)
INSERT INTO cursors VALUES ('SELECT * FROM open_bills ORDER BY id FOR UPDATE', 'bills'), ('SELECT v.*, 1 AS one FROM remarked v ORDER BY 2 FOR NO KEY UPDATE OF v', 'bills'),
 ('TABLE sorted_tabs FOR UPDATE', 'tabs'), ('SELECT * FROM sorted_tabs ORDER BY -id FOR UPDATE', 'tabs'),
 ('SELECT * FROM (SELECT id, account FROM bills WHERE id < 12) b LEFT JOIN all_remarks ON bill = id ORDER BY id FOR SHARE OF b', 'bills'),
 ('SELECT * FROM open_bills ORDER BY id FOR KEY SHARE', 'bills'), ('SELECT id, v FROM open_bills v WHERE id IN (1, 2) ORDER BY 1 FOR UPDATE', 'rates'),
 ('SELECT * FROM slips ORDER BY id FOR UPDATE', 'slips'), ('SELECT * FROM named ORDER BY id FOR UPDATE', 'named'), ('SELECT * FROM rates ORDER BY id FOR UPDATE', 'rates'),
 ('SELECT * FROM parts ORDER BY id FOR UPDATE', 'parts'), ('SELECT * FROM elder ORDER BY id FOR UPDATE', 'elder'),
 ('SELECT b.id, r.bill FROM bills b JOIN remarks r ON r.bill = b.id + 20 WHERE b.id < 12 ORDER BY 1 FOR UPDATE', 'bills'),
 ('SELECT * FROM bills b JOIN remarks r ON r.bill = b.id + 20 WHERE b.id < 12 ORDER BY 1 FOR UPDATE OF b', 'bills'),
 ('SELECT b.id, n.name FROM bills b JOIN named n USING (id) ORDER BY 1 FOR UPDATE', 'named'),
 ('SELECT s.* FROM bills b JOIN slips s USING (id) ORDER BY 1 FOR UPDATE', 'slips'),
 ('SELECT b.id, r.account FROM bills b JOIN rates r USING (id) ORDER BY 1 FOR UPDATE', 'rates')
CREATE FUNCTION all_visits() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE c record; BEGIN
 FOR c IN TABLE cursors LOOP RETURN NEXT visits(c.query, c.target) || c.query; END LOOP; END $$
SELECT all_visits()
BEGIN ISOLATION LEVEL READ COMMITTED
SELECT all_visits()
SELECT all_visits()
COMMIT
