-- Triggers that use other shards than their rows', and deferred ones.
CREATE TABLE shop (id int PRIMARY KEY, sales int NOT NULL DEFAULT 0)
CREATE TABLE sale (id serial PRIMARY KEY, buyer int, shop int REFERENCES shop ON DELETE CASCADE, number int, follows int REFERENCES sale)
CREATE TABLE trail (n bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, what text)
CREATE TABLE receipt (sale int REFERENCES sale ON DELETE CASCADE, buyer int)
sluice: SELECT create_distributed_table('shop', 'id'), create_distributed_table('sale', 'buyer'), create_distributed_table('trail', 'n'), create_distributed_table('receipt', 'sale')
INSERT INTO shop SELECT generate_series(1, 5)
CREATE FUNCTION number_sale() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  UPDATE shop SET sales = sales + 1 WHERE id = NEW.shop RETURNING sales INTO NEW.number;
  IF NEW.buyer = 13 THEN RETURN NULL; END IF;
  NEW.number := NEW.number * 100 + (SELECT count(*) FROM sale);
  RETURN NEW; END $$
CREATE TRIGGER number_sale BEFORE INSERT ON sale FOR EACH ROW EXECUTE FUNCTION number_sale()
CREATE FUNCTION leave_trail() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO trail (what) VALUES (concat_ws(' ', TG_OP, TG_TABLE_NAME, TG_ARGV[0], to_jsonb(OLD), to_jsonb(NEW.*), (SELECT count(*) FROM sale), current_setting('app.actor', true)));
  IF TG_OP = 'INSERT' AND TG_TABLE_NAME = 'sale' THEN INSERT INTO receipt SELECT id, buyer FROM sale WHERE id = NEW.id; END IF;
  RETURN NULL; END $$
CREATE TRIGGER leave_trail AFTER INSERT OR UPDATE OR DELETE ON sale FOR EACH ROW EXECUTE FUNCTION leave_trail('x')
SET app.actor = 'me'
INSERT INTO sale (buyer, shop) VALUES (1, 2) RETURNING *
ordered: INSERT INTO sale (buyer, shop) VALUES (5, 1), (2, 1), (3, 2), (5, 1), (4, 1), (1, 3), (7, 2) RETURNING *
ordered: INSERT INTO sale (buyer, shop) SELECT g * 7 % 10, 1 + g % 3 FROM generate_series(1, 12) g RETURNING *
ordered: INSERT INTO sale (id, buyer, shop, follows) VALUES (101, 1, 1, 104), (102, 2, 1, 103), (103, 3, 1, 101), (104, 4, 1, NULL) RETURNING *
INSERT INTO sale (buyer, shop) VALUES (13, 1)
TABLE trail
TABLE receipt
error: INSERT INTO sale (id, buyer, shop, follows) VALUES (201, 1, 1, 999), (202, 2, 1, NULL)
error: INSERT INTO sale (id, buyer, shop) VALUES (201, 1, 1), (101, 2, 1)
UPDATE sale SET number = -number WHERE shop = 2
DELETE FROM sale WHERE id = 3
DELETE FROM shop WHERE id = 3
SELECT what FROM trail
TABLE shop
TABLE receipt

-- A plain table's triggers, for rows and for the statement.
CREATE TABLE news (line text)
CREATE TRIGGER leave_trail AFTER INSERT ON news FOR EACH ROW EXECUTE FUNCTION leave_trail()
CREATE TRIGGER once AFTER INSERT ON news EXECUTE FUNCTION leave_trail('once')
INSERT INTO news VALUES ('a'), ('b')
SELECT what FROM trail WHERE what LIKE '%news%'

-- A reference table's AFTER triggers act once, when all copies are written.
CREATE TABLE region (id int PRIMARY KEY, name text)
sluice: SELECT create_reference_table('region')
CREATE FUNCTION open_region() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  UPDATE shop SET sales = sales + (SELECT count(*) FROM region r WHERE r.id <= shop.id); RETURN NULL; END $$
CREATE TRIGGER leave_trail AFTER INSERT OR UPDATE OR DELETE ON region FOR EACH ROW EXECUTE FUNCTION leave_trail()
CREATE TRIGGER open_region AFTER INSERT ON region EXECUTE FUNCTION open_region()
INSERT INTO region VALUES (1, 'north'), (2, 'south')
UPDATE region SET name = upper(name) RETURNING *
DELETE FROM region WHERE id = 1
SELECT what FROM trail WHERE what LIKE '%region%'
TABLE shop

-- Triggers that write each other's tables, and stop by their depth.
CREATE TABLE twin (id int PRIMARY KEY, other int, depth int)
sluice: SELECT create_distributed_table('twin', 'id')
INSERT INTO twin SELECT g, g % 6 + 1 FROM generate_series(1, 6) g
CREATE FUNCTION pass_on() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  UPDATE twin SET depth = pg_trigger_depth() WHERE id = NEW.other; RETURN NULL; END $$
CREATE TRIGGER pass_on AFTER UPDATE ON twin FOR EACH ROW WHEN (pg_trigger_depth() < 9) EXECUTE FUNCTION pass_on()
UPDATE twin SET depth = 0 WHERE id = 1
TABLE twin

-- Deferred triggers.
CREATE TABLE leg (transfer int, account int, amount int)
sluice: SELECT create_distributed_table('leg', 'account')
CREATE FUNCTION must_balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF (SELECT sum(amount) FROM leg WHERE transfer = NEW.transfer) <> 0 THEN RAISE 'transfer % is off', NEW.transfer USING ERRCODE = 'check_violation'; END IF;
  UPDATE shop SET sales = sales + 1 WHERE id = 5;
  RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER must_balance AFTER INSERT ON leg INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION must_balance()
INSERT INTO leg VALUES (1, 1, 5), (1, 2, -3), (1, 3, -2)
error: INSERT INTO leg VALUES (2, 1, 5)
error: DO $$ BEGIN INSERT INTO leg VALUES (2, 1, 5); END $$
DO $$ BEGIN INSERT INTO leg VALUES (2, 1, 5); INSERT INTO leg VALUES (2, 2, -5); END $$
BEGIN
INSERT INTO leg VALUES (3, 1, 5)
SAVEPOINT s
error: SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK TO s
INSERT INTO leg VALUES (3, 4, -5)
SET CONSTRAINTS must_balance IMMEDIATE
INSERT INTO leg VALUES (4, 1, 1), (4, 2, 1), (4, 3, 1), (4, 4, -3)
COMMIT
BEGIN ISOLATION LEVEL READ COMMITTED
INSERT INTO leg VALUES (5, 1, 5), (5, 2, -4)
error: COMMIT
TABLE leg
TABLE shop
CREATE TABLE quota (used int)
CREATE FUNCTION within_quota() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF (SELECT sum(used) FROM quota) > 10 THEN RAISE 'over'; END IF; RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER within_quota AFTER INSERT ON quota INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION within_quota()
INSERT INTO quota VALUES (20); INSERT INTO quota VALUES (-15)
error: INSERT INTO quota VALUES (6)

-- A migration's transaction can fill what it has made.
BEGIN
ALTER TABLE shop ADD COLUMN buyers int[]
DO $$ DECLARE s record; BEGIN FOR s IN SELECT shop, array_agg(DISTINCT buyer) AS buyers FROM sale GROUP BY 1 LOOP UPDATE shop SET buyers = s.buyers WHERE id = s.shop; END LOOP;
  INSERT INTO sale (id, buyer, shop) VALUES (300, 8, 1), (301, 9, 1); END $$
COMMIT
TABLE shop
SELECT tgname FROM pg_trigger WHERE tgrelid = 'sale'::regclass AND NOT tgisinternal

CREATE FUNCTION book_again() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO leg VALUES (9, 9, 0); RETURN NULL; END $$
refused: CREATE CONSTRAINT TRIGGER book_again AFTER INSERT ON quota INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION book_again()

-- A row that moves to another shard is on none while its triggers run.
CREATE TABLE nomad (k int, name text)
sluice: SELECT create_distributed_table('nomad', 'k')
INSERT INTO nomad SELECT g, g FROM generate_series(1, 8) g
CREATE FUNCTION track() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF NEW.name = 'counts' THEN PERFORM count(*) FROM nomad; END IF;
  INSERT INTO trail (what) VALUES ('moved ' || NEW::text); RETURN NULL; END $$
CREATE TRIGGER track AFTER UPDATE ON nomad FOR EACH ROW EXECUTE FUNCTION track()
UPDATE nomad SET k = k + 100
DO $$ BEGIN UPDATE nomad SET k = k + 1; UPDATE nomad SET k = 1 WHERE k = 105; END $$
refused: UPDATE nomad SET k = k + 1, name = 'counts'
TABLE nomad
SELECT what FROM trail WHERE what LIKE 'moved%'
DROP SCHEMA calling_triggers CASCADE
