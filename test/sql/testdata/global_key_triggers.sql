-- An insert that is skipped leaves its other values free, also if the table's trigger makes calls.
CREATE TABLE logins (id int PRIMARY KEY, name text UNIQUE)
CREATE TABLE seen (name text)
sluice: SELECT create_distributed_table('logins', 'id')
CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO seen VALUES (NEW.name); RETURN NULL; END $$
CREATE TRIGGER see AFTER INSERT ON logins FOR EACH ROW EXECUTE FUNCTION see()
INSERT INTO logins VALUES (1, 'ann')
INSERT INTO logins VALUES (1, 'bo'), (1, 'cy') ON CONFLICT DO NOTHING
INSERT INTO logins VALUES (2, 'bo')
INSERT INTO logins VALUES (3, 'cy') ON CONFLICT (name) DO NOTHING
SELECT * FROM logins JOIN seen USING (name)
-- The trigger of a proposed row finds that row's neighbours, wherever the row in conflict is.
CREATE TABLE depots (id int PRIMARY KEY, rate int, asked int DEFAULT 0)
CREATE TABLE vans (plate int PRIMARY KEY, depot int REFERENCES depots, rate int)
CREATE TABLE visits (depot int, plate int)
sluice: SELECT create_distributed_table('depots', 'id'), create_distributed_table('vans', 'depot'), create_distributed_table('visits', 'depot')
INSERT INTO depots SELECT g, 7 * g FROM generate_series(1, 12) g
INSERT INTO vans SELECT g, 1, 0 FROM generate_series(1, 9) g
CREATE FUNCTION set_rate() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE depots SET asked = asked + 1 WHERE id = NEW.depot RETURNING rate INTO NEW.rate; INSERT INTO visits VALUES (NEW.depot, NEW.plate); RETURN NEW; END $$
CREATE TRIGGER rate BEFORE INSERT ON vans FOR EACH ROW EXECUTE FUNCTION set_rate()
INSERT INTO vans SELECT g, g FROM generate_series(1, 10) g ON CONFLICT (plate) DO UPDATE SET rate = excluded.rate
INSERT INTO vans SELECT g, 12 - g FROM generate_series(1, 11) g ON CONFLICT DO NOTHING
TABLE vans
INSERT INTO vans SELECT g, 13 - g FROM generate_series(1, 12) g ON CONFLICT (plate) DO UPDATE SET depot = excluded.depot, rate = excluded.rate
TABLE vans
TABLE depots
TABLE visits
-- Such a trigger has a second body for that, whatever its first is like.
CREATE TABLE bills (code int PRIMARY KEY, depot int, n int, day date)
sluice: SELECT create_distributed_table('bills', 'depot')
CREATE FUNCTION number() RETURNS trigger LANGUAGE plpgsql AS $$ #variable_conflict use_column
  <<top>> DECLARE n int := 0; r record; written text := '2020-01-01'; BEGIN
  FOR r IN SELECT * FROM bills WHERE depot = NEW.depot LOOP top.n := top.n + 1; END LOOP;
  NEW.n := top.n + 1; NEW.day := written; RETURN NEW; EXCEPTION WHEN division_by_zero THEN RETURN NULL; END top; $$
CREATE TRIGGER number BEFORE INSERT ON bills FOR EACH ROW EXECUTE FUNCTION number()
INSERT INTO bills SELECT g, nullif(g % 5, 0) FROM generate_series(1, 20) g
INSERT INTO bills SELECT g, g % 3 FROM generate_series(25, 15, -1) g ON CONFLICT (code) DO UPDATE SET n = -excluded.n
INSERT INTO bills VALUES (30, 1), (2, 1), (31, 1), (3, 1), (32, 1), (4, 1) ON CONFLICT (code) DO UPDATE SET n = -excluded.n
TABLE bills
