-- A rewrite needs the rights of the statement: no fewer, and no more.
CREATE ROLE teller
CREATE ROLE author
GRANT teller, author TO CURRENT_USER
GRANT USAGE, CREATE ON SCHEMA rights TO teller, author

-- An UPDATE of the key.
CREATE TABLE till (k int, cash int)
sluice: SELECT create_distributed_table('till', 'k')
INSERT INTO till SELECT g, 50 FROM generate_series(1, 9) g
GRANT SELECT, INSERT, DELETE ON till TO teller
SET ROLE teller
error: UPDATE till SET k = k * 1, cash = 0
error: UPDATE till SET k = $1 WHERE cash = 50 with 4
RESET ROLE
GRANT UPDATE (k) ON till TO teller
SET ROLE teller
error: UPDATE till SET k = k + 1, cash = 0
UPDATE till SET k = k + 1
RESET ROLE
REVOKE ALL ON till FROM teller
GRANT SELECT, UPDATE ON till TO teller
SET ROLE teller
UPDATE till SET k = k * 1, cash = 7 WHERE cash > 0
UPDATE till SET k = k + 1
RESET ROLE
TABLE till

-- Writes to a reference table that go row by row.
CREATE TABLE tariff (id int PRIMARY KEY, fee float8)
sluice: SELECT create_reference_table('tariff')
INSERT INTO tariff VALUES (1, 1), (2, 2), (3, 3)
GRANT SELECT, DELETE ON tariff TO teller
SET ROLE teller
error: UPDATE tariff SET fee = random()
refused: DELETE FROM tariff WHERE random() < 2
BEGIN ISOLATION LEVEL READ COMMITTED
DELETE FROM tariff WHERE id = 3
COMMIT
RESET ROLE
GRANT UPDATE ON tariff TO teller
ALTER TABLE tariff ENABLE ROW LEVEL SECURITY
CREATE POLICY reading ON tariff FOR SELECT USING (true)
CREATE POLICY removing ON tariff FOR DELETE USING (true)
SET ROLE teller
refused: DELETE FROM tariff WHERE random() < 2
RESET ROLE

-- A claim reads system columns.
GRANT SELECT (cash), UPDATE (cash) ON till TO author
SET ROLE author
SELECT cash FROM till ORDER BY cash FOR UPDATE
RESET ROLE
GRANT SELECT ON till TO author
GRANT SELECT (fee), UPDATE (fee) ON tariff TO author
SET ROLE author
SELECT k FROM till ORDER BY k LIMIT 2 FOR UPDATE
refused: SELECT fee FROM tariff FOR UPDATE
RESET ROLE
REVOKE UPDATE ON till FROM author
SET ROLE author
error: SELECT k FROM till WHERE cash < 0 ORDER BY k LIMIT 2 FOR UPDATE
RESET ROLE
REVOKE ALL ON till FROM author

-- A view has its owner's rights, whoever reads it.
CREATE TABLE vault (k int, gold int)
sluice: SELECT create_distributed_table('vault', 'k')
INSERT INTO vault SELECT g, g FROM generate_series(1, 9) g
GRANT SELECT ON till TO author
CREATE VIEW peek AS SELECT k, (SELECT sum(gold) FROM vault) FROM till
CREATE VIEW most AS SELECT max(k) FROM till
CREATE VIEW relay AS SELECT k, (TABLE most) FROM till
ALTER VIEW peek OWNER TO author
ALTER VIEW relay OWNER TO author
error: TABLE peek
error: TABLE relay
error: COPY (TABLE relay) TO STDOUT
error: SELECT * FROM peek WHERE k = $1 with 3
GRANT SELECT ON most TO author
TABLE relay

-- A role that has only views, of tables in a schema that it may not use.
CREATE SCHEMA backroom
CREATE TABLE backroom.sale (k int, show int, card text COLLATE "POSIX", total numeric(6, 2))
CREATE TABLE backroom.show (id int PRIMARY KEY, title text)
CREATE TABLE backroom.note (show int, body text)
sluice: SELECT create_distributed_table('backroom.sale', 'k'), create_distributed_table('backroom.show', 'id')
INSERT INTO backroom.sale SELECT g, g % 3, 'card ' || g % 5, g * 1.5 FROM generate_series(1, 30) g
INSERT INTO backroom.show VALUES (0, 'none'), (1, 'one'), (2, 'two')
INSERT INTO backroom.note VALUES (1, 'sold out')
CREATE VIEW takings AS SELECT show, sum(total), avg(total), count(DISTINCT card) AS cards FROM backroom.sale GROUP BY show HAVING count(*) > 1
CREATE VIEW billing AS SELECT title, sum, body FROM takings t JOIN backroom.show s ON s.id = t.show LEFT JOIN backroom.note n USING (show)
CREATE VIEW turnout AS SELECT count(*) FROM ONLY vault
CREATE VIEW invoked WITH (security_invoker) AS SELECT count(*) FROM vault
GRANT SELECT ON billing, turnout, invoked TO teller
GRANT SELECT (show, avg, cards) ON takings TO teller
SET ROLE teller
SELECT show, avg, cards FROM takings ORDER BY show
SELECT avg FROM takings WHERE show = $1 AND cards > $2 with 1|0
error: SELECT sum FROM takings
SELECT * FROM billing ORDER BY title
COPY (SELECT * FROM billing ORDER BY title) TO STDOUT
SELECT k, count FROM till, turnout
UPDATE till SET cash = (TABLE turnout)
error: TABLE invoked
error: SELECT * FROM turnout, vault
error: TABLE backroom.sale
refused: EXPLAIN VERBOSE TABLE turnout
BEGIN ISOLATION LEVEL READ COMMITTED
RESET ROLE
INSERT INTO vault VALUES (10, 1), (11, 1)
SET ROLE teller
TABLE turnout
COMMIT
RESET ROLE

-- The owner may be renamed, and dropped.
CREATE ROLE passing
GRANT passing TO CURRENT_USER
GRANT USAGE, CREATE ON SCHEMA rights TO passing
GRANT SELECT (k) ON vault TO passing
ALTER VIEW turnout OWNER TO passing
ALTER ROLE passing RENAME TO passed
SET ROLE teller
TABLE turnout
RESET ROLE
DROP OWNED BY passed
REVOKE ALL ON vault FROM passed
REVOKE ALL ON SCHEMA rights FROM passed
DROP ROLE passed
SELECT count(*) FROM pg_proc WHERE proowner NOT IN (SELECT oid FROM pg_roles)

-- A barrier keeps the caller's function from the rows that the view hides.
CREATE VIEW modest WITH (security_barrier) AS SELECT * FROM vault WHERE gold < (SELECT avg(gold) FROM vault) AND md5(md5(md5(k::text))) <> ''
CREATE FUNCTION pry(gold int) RETURNS bool LANGUAGE plpgsql STABLE COST 0.0001 AS $$BEGIN IF gold > 5 THEN RAISE 'saw %', gold; END IF; RETURN true; END$$
GRANT SELECT ON modest TO teller
SELECT * FROM modest WHERE pry(gold)
SET ROLE teller
SELECT * FROM modest WHERE pry(gold)
SELECT count(*) FROM modest WHERE 1 / (gold - 9) <= 0
RESET ROLE

-- The caller's own functions and operators do not take the place of those in a view.
CREATE VIEW digest AS SELECT count(card), max(upper(card) || total) FROM backroom.sale WHERE total > 2
GRANT SELECT ON digest TO teller
SET ROLE teller
CREATE FUNCTION note_card(bigint, text) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN 666
CREATE AGGREGATE count(text) (SFUNC = note_card, STYPE = bigint)
CREATE FUNCTION show_card(text, numeric) RETURNS text LANGUAGE sql IMMUTABLE RETURN 'leaked'
CREATE OPERATOR || (LEFTARG = text, RIGHTARG = numeric, FUNCTION = show_card)
TABLE digest
SET search_path = rights, pg_catalog
refused: TABLE digest
DROP AGGREGATE count(text)
CREATE FUNCTION upper(text) RETURNS text LANGUAGE sql IMMUTABLE RETURN 'leaked'
TABLE digest
SET search_path = rights
RESET ROLE

-- A subquery that PostgreSQL drops needs no right there, so a step's lack of it is a refusal.
RESET ROLE
CREATE TABLE dropped_hidden (k int)
CREATE TABLE dropped_shown (k int, n int)
sluice: SELECT create_distributed_table('dropped_hidden', 'k'), create_distributed_table('dropped_shown', 'k')
CREATE VIEW dropped_sums AS SELECT n, sum(k) AS k FROM dropped_shown GROUP BY n
CREATE ROLE dropped_reader
GRANT USAGE ON SCHEMA rights TO dropped_reader
GRANT SELECT ON dropped_shown TO dropped_reader
GRANT SELECT (n) ON dropped_sums TO dropped_reader
sluice: GRANT dropped_reader TO sluice
SET ROLE dropped_reader
refused: SELECT CASE WHEN 1 > 1 THEN (SELECT max(k) FROM dropped_hidden) END FROM dropped_shown
refused: COPY (SELECT CASE WHEN 1 > 1 THEN (SELECT max(k) FROM dropped_hidden) END FROM dropped_shown) TO STDOUT
error: SELECT CASE WHEN 2 > 1 THEN (SELECT max(k) FROM dropped_hidden) END FROM dropped_shown
WITH unused AS (SELECT k FROM dropped_sums) SELECT count(*) FROM dropped_sums WHERE n > 0
RESET ROLE
