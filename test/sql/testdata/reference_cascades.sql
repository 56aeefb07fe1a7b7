-- A reference table's AFTER trigger finds the cascades of its row done on every shard, and those of later rows on none.
CREATE TABLE venues (id int PRIMARY KEY)
CREATE TABLE stats (n serial, what text, events bigint)
CREATE TABLE events (id int PRIMARY KEY, venue int REFERENCES venues ON DELETE CASCADE ON UPDATE CASCADE, told bool DEFAULT false)
sluice: SELECT create_reference_table('venues'), create_distributed_table('events', 'id')
INSERT INTO venues SELECT generate_series(1, 10)
INSERT INTO events SELECT g, g % 10 + 1 FROM generate_series(1, 100) g
CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO stats (what, events) SELECT tg_name, count(*) FROM events; RETURN NULL; END $$
CREATE FUNCTION follow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF tg_op = 'UPDATE' THEN UPDATE events SET told = true WHERE venue = new.id; RETURN NULL; END IF;
  INSERT INTO venues VALUES (old.id); INSERT INTO events SELECT g, old.id FROM generate_series(101, 112) g; RETURN NULL; END $$
CREATE TRIGGER follow AFTER UPDATE OR DELETE ON venues FOR EACH ROW EXECUTE FUNCTION follow()
UPDATE venues SET id = 17 WHERE id = 1
SELECT count(*) FROM events WHERE told
DELETE FROM venues WHERE id = 17
SELECT count(*) FROM events WHERE id > 100
CREATE OR REPLACE TRIGGER follow AFTER DELETE ON venues FOR EACH ROW EXECUTE FUNCTION tally()
DELETE FROM venues WHERE id IN (2, 3)
DO $$ BEGIN DELETE FROM venues WHERE id = 4; END $$
CREATE OR REPLACE TRIGGER follow AFTER DELETE ON venues EXECUTE FUNCTION tally()
CREATE TRIGGER child AFTER DELETE ON events FOR EACH ROW EXECUTE FUNCTION tally()
DELETE FROM venues WHERE id IN (5, 6)
DROP TRIGGER child ON events
-- So it does after many rows.
INSERT INTO venues SELECT generate_series(100, 300)
INSERT INTO events SELECT g, 300 FROM generate_series(200, 210) g
DELETE FROM venues WHERE id >= 100
-- Triggers fire by their names, and those of keys begin with RI.
DROP TRIGGER follow ON venues
CREATE TRIGGER "Early" AFTER DELETE ON venues FOR EACH ROW EXECUTE FUNCTION tally()
DELETE FROM venues WHERE id IN (7, 8)
TABLE stats
-- The cascades of those children come after all the table's triggers, wherever their names put them, and however rarely they call.
CREATE TABLE tickets (event int REFERENCES events ON DELETE CASCADE, venue int)
CREATE TABLE refunds (n serial, what text, venue int, events bigint, tickets bigint)
sluice: SELECT create_distributed_table('tickets', 'event')
INSERT INTO venues SELECT generate_series(401, 600)
INSERT INTO events SELECT g, 401 + g % 200 FROM generate_series(1000, 2999) g
INSERT INTO tickets SELECT id, venue FROM events
CREATE FUNCTION refund() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF old.id < 405 OR old.id > 598 THEN
    INSERT INTO refunds (what, venue, events, tickets) SELECT tg_name, old.id, (SELECT count(*) FROM events), count(*) FROM tickets;
  END IF; RETURN NULL; END $$
DROP TRIGGER "Early" ON venues
CREATE TRIGGER late AFTER DELETE ON venues FOR EACH ROW EXECUTE FUNCTION refund()
DELETE FROM venues WHERE id = 401
CREATE TRIGGER "Early" AFTER DELETE ON venues FOR EACH ROW EXECUTE FUNCTION refund()
DO $$ BEGIN DELETE FROM venues WHERE id IN (402, 403); END $$
DELETE FROM venues WHERE id > 403
TABLE refunds
