-- A writing function runs as often as on one server, and for the same rows.
CREATE TABLE bill (k int PRIMARY KEY, paid int DEFAULT 0)
sluice: SELECT create_distributed_table('bill', 'k')
INSERT INTO bill SELECT generate_series(1, 16)
CREATE FUNCTION settle(who int) RETURNS int LANGUAGE sql AS 'UPDATE bill SET paid = paid + 1 WHERE k = who RETURNING 1'
SELECT settle(k) FROM bill ORDER BY k LIMIT 2
SELECT CASE WHEN false THEN (SELECT sum(settle(k)) FROM bill) END
SELECT * FROM (SELECT k, settle(k) FROM bill ORDER BY k) s WHERE k < 3
TABLE bill
BEGIN
SELECT 1 FROM bill WHERE settle(k) = 1 LIMIT 2
SELECT * FROM (SELECT settle(k) FROM bill) s LIMIT 2
SELECT EXISTS (SELECT FROM bill WHERE settle(k) = 1)
SELECT sum(paid) FROM bill
ROLLBACK
refused: WITH s AS (SELECT settle(k) FROM bill) SELECT * FROM s LIMIT 2
refused: SELECT settle(k) FROM bill ORDER BY k LIMIT 2 FOR UPDATE
SELECT sum(settle(k)), sum(settle(k)) FROM bill
SELECT (SELECT sum(settle(k)) FROM bill WHERE k > 3)
WITH s AS (SELECT settle(k) FROM bill WHERE k > 8) SELECT count(*) FROM s
BEGIN
DECLARE c CURSOR FOR SELECT settle(k) FROM bill
FETCH 3 c
SELECT sum(paid) FROM bill
ROLLBACK
TABLE bill
CREATE SEQUENCE ticket
SELECT k, nextval('ticket') FROM bill ORDER BY k DESC LIMIT 3
SELECT k, (SELECT nextval('ticket')) FROM bill WHERE paid < 0
UPDATE bill SET paid = (SELECT nextval('ticket')) WHERE paid < 0
SELECT nextval('ticket')

-- Nothing can tell that a write in WITH runs by itself.
CREATE TABLE cart (k int PRIMARY KEY, items int)
CREATE TABLE item (k int, n int)
sluice: SELECT create_distributed_table('cart', 'k'), create_distributed_table('item', 'k')
CREATE FUNCTION recount() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE cart SET items = (SELECT count(*) FROM item WHERE k = NEW.k) WHERE k = NEW.k; RETURN NULL; END'
CREATE TRIGGER recount AFTER INSERT ON cart FOR EACH ROW EXECUTE FUNCTION recount()
undone: WITH c AS (INSERT INTO cart SELECT generate_series(1, 9), 0 RETURNING k) INSERT INTO item SELECT k, 1 FROM c
WITH c AS (INSERT INTO cart VALUES (30, 0) RETURNING k) INSERT INTO item SELECT k, g FROM c, generate_series(1, 4) g
TABLE cart

CREATE TABLE fare (id int PRIMARY KEY, price int)
sluice: SELECT create_reference_table('fare')
INSERT INTO fare VALUES (1, 5)
CREATE FUNCTION fare_of(int) RETURNS int LANGUAGE sql STABLE AS 'SELECT price FROM fare WHERE id = $1'
CREATE FUNCTION twice(int) RETURNS int LANGUAGE sql STABLE AS 'SELECT 2 * $1'
undone: WITH u AS (UPDATE fare SET price = 6 RETURNING id) SELECT fare_of(id) FROM u
WITH u AS (UPDATE fare SET price = 6 RETURNING price) SELECT twice(price) FROM u

CREATE TABLE pass (k int)
CREATE TABLE room (k int)
sluice: SELECT create_distributed_table('pass', 'k'), create_distributed_table('room', 'k')
INSERT INTO pass SELECT generate_series(1, 6)
INSERT INTO room SELECT generate_series(1, 6)
ALTER TABLE room ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY
CREATE POLICY admitted ON room USING (EXISTS (SELECT FROM pass WHERE pass.k = room.k))
undone: WITH p AS (DELETE FROM pass RETURNING k) DELETE FROM room WHERE k IN (TABLE p)

CREATE TABLE band (k int PRIMARY KEY, live bool)
CREATE TABLE gig (k int REFERENCES band ON DELETE CASCADE, booked bool)
CREATE TABLE poster (k int, state text)
sluice: SELECT create_distributed_table('band', 'k'), create_distributed_table('gig', 'k'), create_distributed_table('poster', 'k')
INSERT INTO band SELECT generate_series(1, 6), true
INSERT INTO gig SELECT generate_series(1, 6), true
INSERT INTO poster SELECT generate_series(1, 6), 'up'
CREATE FUNCTION unpost() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN UPDATE poster SET state = 'down' WHERE k = OLD.k; RETURN NULL; END$$
CREATE TRIGGER unpost AFTER DELETE ON gig FOR EACH ROW EXECUTE FUNCTION unpost()
WITH b AS (UPDATE band SET live = false WHERE k > 4) UPDATE gig SET booked = false WHERE k > 3
WITH b AS (DELETE FROM band WHERE k < 4 RETURNING k) SELECT k, state FROM poster JOIN b USING (k)
undone: WITH b AS (DELETE FROM band RETURNING k) UPDATE gig SET booked = true
SELECT * FROM poster LEFT JOIN gig USING (k) LEFT JOIN band USING (k)

CREATE TABLE mother (k int, v int)
CREATE TABLE father (k int, v int)
sluice: SELECT create_distributed_table('mother', 'k'), create_distributed_table('father', 'k')
CREATE TABLE child () INHERITS (mother, father)
INSERT INTO child SELECT generate_series(1, 6), 0
WITH u AS (UPDATE father SET v = 1) SELECT sum(v) FROM child
WITH u AS (UPDATE father SET v = 2) SELECT sum(v) FROM mother

-- A transition table has all of a statement's rows.
CREATE TABLE spend (k int, amount int)
sluice: SELECT create_distributed_table('spend', 'k')
CREATE FUNCTION cap() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF (SELECT sum(amount) FROM added) > 10 THEN RAISE 'too much'; END IF; RETURN NULL; END$$
CREATE TRIGGER cap AFTER INSERT ON spend REFERENCING NEW TABLE AS added FOR EACH ROW EXECUTE FUNCTION cap()
refused: INSERT INTO spend VALUES (1, 6), (2, 6), (8, 6)
refused: INSERT INTO spend SELECT k, 6 FROM bill
refused: COPY spend FROM STDIN
error: INSERT INTO spend VALUES (1, 6), (1, 6)
INSERT INTO spend VALUES (1, 6)
UPDATE spend SET amount = 1

-- COPY needs rows before it runs a write.
error: COPY (UPDATE bill SET paid = 99) TO STDOUT
SELECT count(*) FROM bill WHERE paid = 99

-- A row that keeps its key is updated in place, whatever watches its table.
UPDATE band SET k = 5, live = true WHERE k + 0 = 5 RETURNING *
UPDATE band SET k = coalesce(NULL, k), live = NULL
UPDATE band SET (k, live) = ($1, false) WHERE k + 0 = $1 with 6
DELETE FROM gig
UPDATE band SET k = k + 100
TABLE band
