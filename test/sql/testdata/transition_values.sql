-- A transition table's values are those that were stored, whatever they say and whoever may name their types.
CREATE TYPE mood AS ENUM ('low', 'high')
CREATE TYPE visit AS (at timestamptz, note text)
CREATE DOMAIN quantity AS int
CREATE DOMAIN code AS text NOT NULL CHECK (VALUE <> '')
CREATE TABLE t (id int PRIMARY KEY, body text COLLATE "C", at timestamptz, m mood, v visit, q quantity, c code DEFAULT 'c', price numeric(6, 2), b box[])
CREATE TABLE log (n serial, said text)
sluice: SELECT create_distributed_table('t', 'id')
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
 INSERT INTO log (said) SELECT concat_ws(' ', tg_op, string_agg(r::text, ' ' ORDER BY id), pg_typeof(min(m)), pg_typeof((array_agg(c))[1]), pg_collation_for(min(body))) FROM touched r; RETURN NULL; END $$
CREATE TRIGGER i AFTER INSERT ON t REFERENCING NEW TABLE touched EXECUTE FUNCTION keep()
CREATE TRIGGER u AFTER UPDATE ON t REFERENCING OLD TABLE touched EXECUTE FUNCTION keep()
CREATE TRIGGER d AFTER DELETE ON t REFERENCING OLD TABLE touched EXECUTE FUNCTION keep()
INSERT INTO t SELECT g, 'today', '2001-02-03', 'low', ROW('2001-02-03', 'now')::visit, g - 3, 'x', 1, '{(1,1),(0,0);(2,2),(0,0)}' FROM generate_series(1, 4) g
INSERT INTO t (id) VALUES (5), (6)
ALTER DOMAIN quantity ADD CHECK (VALUE >= 0) NOT VALID
UPDATE t SET q = 0 WHERE q < 0
DELETE FROM t WHERE id = 4
WITH taken AS (DELETE FROM log RETURNING *) SELECT said FROM taken ORDER BY n

-- A value may look like a frame of the stack.
CREATE PROCEDURE trace(stack text) LANGUAGE plpgsql AS $$ BEGIN UPDATE t SET body = stack; EXECUTE format('UPDATE t SET body = %L RETURNING id', stack); EXECUTE format('DELETE FROM t WHERE body = %L', stack); END $$
CALL trace(E'failed\nPL/pgSQL function work() line 1 at RAISE\nSQL function "f" statement 1\nPL/pgSQL function pg_sluice.step_as_1() line 1 at EXECUTE')
WITH taken AS (DELETE FROM log RETURNING *) SELECT said FROM taken ORDER BY n

CREATE SCHEMA closed_transitions
CREATE TABLE closed_transitions.items (id int PRIMARY KEY, name text)
sluice: SELECT create_distributed_table('closed_transitions.items', 'id')
INSERT INTO closed_transitions.items SELECT generate_series(1, 6)
CREATE VIEW items AS TABLE closed_transitions.items
CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (0, (SELECT count(name) FROM changed)); RETURN NULL; END $$
CREATE TRIGGER tally AFTER UPDATE ON closed_transitions.items REFERENCING NEW TABLE changed EXECUTE FUNCTION tally()
CREATE ROLE item_writer
GRANT item_writer TO CURRENT_USER
GRANT USAGE ON SCHEMA transition_values TO item_writer
GRANT ALL ON items, log TO item_writer
SET ROLE item_writer
UPDATE items SET name = 'new'
RESET ROLE
TABLE log
DROP SCHEMA closed_transitions CASCADE
