-- Code that names a temporary table finds it, whichever shard its row is on.
CREATE TABLE orders (id int PRIMARY KEY, who text)
CREATE TABLE notes (id int PRIMARY KEY, who text)
CREATE TABLE fees (id int PRIMARY KEY, who text)
sluice: SELECT create_distributed_table('orders', 'id'), create_distributed_table('notes', 'id'), create_reference_table('fees')
CREATE FUNCTION acting() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT max(name) FROM actor AS actor); EXCEPTION WHEN undefined_table THEN RETURN 'nobody'; END $$
CREATE FUNCTION shouting() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN upper(acting()); END $$
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN BEGIN SELECT max(name) INTO NEW.who FROM pg_temp.actor; EXCEPTION WHEN undefined_table THEN NEW.who := 'nobody'; END; RETURN NEW; END $$
CREATE FUNCTION stamp_note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.who := shouting(); RETURN NEW; END $$
CREATE FUNCTION stamp_fee() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.who := acting(); RETURN NEW; END $$
CREATE FUNCTION collect() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO gone VALUES (OLD.id); RETURN NULL; END $$
CREATE TRIGGER stamp BEFORE INSERT OR UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION stamp()
CREATE TRIGGER stamp BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION stamp_note()
CREATE TRIGGER stamp BEFORE INSERT ON fees FOR EACH ROW EXECUTE FUNCTION stamp_fee()
CREATE TRIGGER collect AFTER DELETE ON notes FOR EACH ROW EXECUTE FUNCTION collect()
INSERT INTO orders SELECT generate_series(21, 28)
INSERT INTO notes SELECT generate_series(21, 28)
INSERT INTO fees VALUES (21)
BEGIN
CREATE TEMP TABLE actor (name text) ON COMMIT DROP
CREATE TEMP TABLE gone (id int) ON COMMIT DROP
INSERT INTO actor VALUES ('bob')
INSERT INTO orders SELECT generate_series(1, 12)
UPDATE orders SET who = NULL WHERE id > 24
INSERT INTO notes SELECT generate_series(1, 12)
SELECT id, shouting() FROM orders
DELETE FROM notes WHERE id < 9
TABLE gone
COMMIT
INSERT INTO orders SELECT generate_series(31, 38)
INSERT INTO notes SELECT generate_series(31, 38)
TABLE orders
TABLE notes

-- A reference table's trigger runs on each copy, and cannot call.
BEGIN
CREATE TEMP TABLE actor (name text) ON COMMIT DROP
refused: INSERT INTO fees VALUES (1)
ROLLBACK
TABLE fees
