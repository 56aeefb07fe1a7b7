-- A variable must not have the name of a column, even of one that only PostgreSQL knows.
CREATE TABLE accounts (id int PRIMARY KEY, note text)
CREATE TYPE line AS (item int, amount int)
sluice: SELECT create_distributed_table('accounts', 'id')
INSERT INTO accounts SELECT generate_series(1, 4)
CREATE FUNCTION words(v tsvector, lexeme text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT min(lexeme) FROM accounts, unnest(v)); END'
error: SELECT words('a', 'mine')
CREATE FUNCTION words(v text[], lexeme text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT min(lexeme) FROM accounts, unnest(v)); END'
SELECT words(ARRAY['a'], 'mine')
CREATE FUNCTION book(lines doubtful_names.line[], amount int) RETURNS void LANGUAGE plpgsql AS 'BEGIN UPDATE accounts SET note = amount FROM unnest(lines) l WHERE l.item = id; END'
error: SELECT book('{"(1,5)", "(2,6)"}', 9)
CREATE FUNCTION tried() RETURNS text LANGUAGE plpgsql AS $$ BEGIN PERFORM book('{"(1,5)"}', 9); EXCEPTION WHEN ambiguous_column THEN RETURN SQLERRM || (SELECT count(*) FROM accounts); END $$
SELECT tried()
CREATE FUNCTION mine(lines doubtful_names.line[], amount int) RETURNS int LANGUAGE plpgsql AS $$ #variable_conflict use_variable
  BEGIN RETURN (SELECT sum(amount) FROM accounts JOIN unnest(lines) l ON l.item = id); END $$
SELECT mine('{"(1,5)", "(2,6)"}', 9)
CREATE FUNCTION pair(int, OUT low int, OUT high int) LANGUAGE sql IMMUTABLE AS 'SELECT $1, $1'
CREATE FUNCTION pair(text, OUT first text, OUT last text) LANGUAGE sql IMMUTABLE AS 'SELECT $1, $1'
CREATE FUNCTION by_number(low int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(low) FROM accounts, pair(id)); END'
CREATE FUNCTION by_text(low int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(low) FROM accounts, pair(note)); END'
error: SELECT by_number(7)
SELECT by_text(7)

-- Other variables stand wherever they could.
CREATE FUNCTION grouped(ids int[], step int, "Odd ""one""" text) RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE r record; a accounts := (1, 'x'); BEGIN
  FOR r IN SELECT id / step AS part, "Odd ""one""", ids[step], to_jsonb(a), (a).note, sum(x + step) OVER (ORDER BY id / step ROWS step PRECEDING)
    FROM accounts JOIN unnest(ids) x ON x = id, generate_series(1, step) GROUP BY id / step, x ORDER BY id / step, x LIMIT step + 1
  LOOP RETURN NEXT to_json(r); END LOOP;
  INSERT INTO accounts SELECT x + step + 10, "Odd ""one""" FROM unnest(ids) x ON CONFLICT (id) DO UPDATE SET note = step; END $$
ordered: SELECT grouped('{1, 2, 3, 4}', 2, 'odd')
CREATE FUNCTION among(ids int[], patterns text[]) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
  UPDATE accounts SET note = g FROM generate_series(1, 1) g WHERE id = ANY (ids) AND id::text NOT LIKE ALL (patterns);
  RETURN (SELECT count(*) FROM accounts, unnest(ids) u WHERE id <> ALL (ids) AND u = SOME (ids[1:2]) AND u NOT IN (ids[3]) AND concat(VARIADIC patterns) <> ''); END $$
SELECT among('{1, 2, 3}', '{2}')
BEGIN
CREATE TABLE later (id int)
SELECT among('{1, 2, 3}', '{3}')
error: SELECT by_number(7)
ROLLBACK
TABLE accounts
DROP SCHEMA doubtful_names CASCADE
