-- Functions that need no declaration, and materialized views.
CREATE TABLE purse (holder text PRIMARY KEY, coins int)
CREATE TABLE purse_line (holder text REFERENCES purse, coins int)
sluice: SELECT create_distributed_table('purse', 'holder'), create_distributed_table('purse_line', 'holder')
CREATE FUNCTION coins_of(who text) RETURNS int STABLE LANGUAGE sql RETURN (SELECT coins FROM purse WHERE holder = who)
CREATE FUNCTION open_purse(first int, who text) RETURNS void LANGUAGE sql AS 'INSERT INTO purse VALUES (who, first)'
CREATE FUNCTION spend(memo text, who text, n int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE held purse; BEGIN
 SELECT * INTO STRICT held FROM purse WHERE holder = who FOR UPDATE; IF held.coins < n THEN RAISE 'poor'; END IF;
 INSERT INTO purse_line (coins, holder) VALUES (-n, held.holder); UPDATE purse SET coins = coins - n WHERE holder = held.holder; RETURN coins_of(who); END $$
CREATE FUNCTION hand_over(a text, b text) RETURNS void LANGUAGE sql AS $$ SELECT spend('', a, 1); SELECT spend('', b, -1) $$
CREATE FUNCTION two_purses(a text, b text) RETURNS void LANGUAGE sql AS 'INSERT INTO purse VALUES (a, 0), (b, 0)'
CREATE FUNCTION rename_purse(a text, b text) RETURNS void LANGUAGE sql AS 'UPDATE purse SET holder = b WHERE holder = a'
SELECT open_purse(5, 'ann')
SELECT open_purse(6, 'bob')
SELECT open_purse($1, $2) with 7|cy
SELECT open_purse(who => 'di', first => 8)
SELECT spend('x', 'bob', 2)
error: SELECT spend('x', 'ann', 20)
SELECT holder, spend('all', holder, 1) FROM purse
SELECT holder, coins_of(holder), (SELECT sum(coins) FROM purse_line l WHERE l.holder = p.holder) FROM purse p
undone: SELECT hand_over('ann', 'bob')
undone: SELECT two_purses('x', 'y')
undone: SELECT rename_purse('di', 'y')
CREATE SEQUENCE tickets
CREATE FUNCTION ticket() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('tickets') $$
CREATE FUNCTION blank_line(who text) RETURNS void LANGUAGE sql AS 'INSERT INTO purse_line (holder) VALUES (who)'
SELECT blank_line('ann')
ALTER TABLE purse_line ALTER coins SET DEFAULT ticket()
undone: SELECT blank_line('ann')

-- CALL and PL/pgSQL count output arguments.
CREATE PROCEDURE look(OUT n int, who text, memo text) LANGUAGE plpgsql AS 'BEGIN SELECT coins INTO n FROM purse WHERE holder = $2; END'
CREATE PROCEDURE peek(memo text, OUT n int, who text) LANGUAGE sql AS 'SELECT coins FROM purse WHERE holder = $2'
CREATE PROCEDURE glance(OUT n int, who text) LANGUAGE plpgsql AS 'BEGIN SELECT coins INTO n FROM purse WHERE holder = who; END'
CALL look(NULL, 'ann', 'bob')
CALL look(NULL, 'bob', 'ann')
CALL peek('', NULL, 'cy')
CALL peek('', NULL, who => 'di')
CALL glance(NULL, 'ann')
CALL glance(NULL, 'bob')
CALL glance(NULL, 'cy')
CREATE FUNCTION coins_of(times int, who text) RETURNS int STABLE LANGUAGE sql RETURN times * coins_of(who)
SELECT coins_of(2, 'ann')
SELECT coins_of('bob')

-- A field may be a call.
CREATE FUNCTION rank_of(p purse) RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM purse WHERE coins > p.coins'
CREATE FUNCTION doubled(p purse) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT p.coins * 2'
CREATE FUNCTION rank_by_key(who text) RETURNS bigint LANGUAGE sql AS 'SELECT p.rank_of FROM purse p WHERE holder = who'
SELECT p.doubled, (p).doubled, r.rank_of FROM purse p, (SELECT 1 AS rank_of) r ORDER BY p.doubled
SELECT sum(p.doubled) FROM purse p
CREATE FUNCTION spent(p purse) RETURNS bigint STABLE LANGUAGE sql AS 'SELECT sum(coins) FROM purse_line WHERE holder IN (p.holder, $1.holder)'
CREATE FUNCTION spent_by(who text) RETURNS bigint LANGUAGE sql AS 'SELECT p.spent FROM purse p WHERE holder = who'
CREATE FUNCTION swapped(p purse) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN p := ('bob', 1); RETURN (SELECT count(*) FROM purse WHERE holder = p.holder); END $$
SELECT holder, p.spent, spent(p), spent_by(holder) FROM purse p ORDER BY p.spent, 1
SELECT spent(p.*) FROM purse p WHERE holder = 'bob'
refused: SELECT spent(('bob', 1)) FROM purse
refused: SELECT spent($1) with (bob,1)
refused: SELECT a.spent, b.spent FROM purse a, purse b
undone: SELECT swapped(p) FROM purse p
undone: SELECT p.rank_of FROM purse p
refused: SELECT (p).rank_of FROM purse p
refused: SELECT (upper(holder)).coins_of, (holder).coins_of FROM purse
undone: SELECT rank_by_key('ann')

CREATE FUNCTION frozen() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no %', TG_OP; END $$
CREATE TRIGGER frozen BEFORE UPDATE ON purse_line EXECUTE FUNCTION frozen()
error: UPDATE purse_line SET coins = 0 WHERE coins > 99

CREATE MATERIALIZED VIEW rich (n, total) AS SELECT coins / 2, sum(coins) FROM purse GROUP BY 1
CREATE UNIQUE INDEX ON rich (n)
CREATE MATERIALIZED VIEW lines AS SELECT * FROM purse JOIN rich ON n = coins / 2 WITH NO DATA
CREATE MATERIALIZED VIEW IF NOT EXISTS rich AS TABLE purse
error: TABLE lines
UPDATE purse SET coins = coins * 3
TABLE rich
REFRESH MATERIALIZED VIEW lines
TABLE lines
BEGIN
REFRESH MATERIALIZED VIEW CONCURRENTLY rich
SELECT * FROM rich WHERE n > 5
ROLLBACK
TABLE rich
REFRESH MATERIALIZED VIEW rich
SELECT * FROM rich JOIN purse ON total = coins
error: DELETE FROM rich
REFRESH MATERIALIZED VIEW rich WITH NO DATA
error: TABLE rich
SELECT matviewname, ispopulated FROM pg_matviews WHERE schemaname = 'functions'

-- Types that round a key.
CREATE DOMAIN tens AS numeric(6, -1)
CREATE TABLE rounded (k int, coarse tens)
sluice: SELECT create_distributed_table('rounded', 'k')
INSERT INTO rounded SELECT generate_series(1, 99)
CREATE FUNCTION by_own_type(a int) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE v rounded.k%TYPE := a; BEGIN RETURN (SELECT sum(k) FROM rounded WHERE k = v); END $$
CREATE FUNCTION by_other_type(a int) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE v rounded.coarse%TYPE := a; BEGIN RETURN (SELECT sum(k) FROM rounded WHERE k = v); END $$
CREATE FUNCTION by_domain(a int) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE v tens := a; BEGIN RETURN (SELECT sum(k) FROM rounded WHERE k = v); END $$
CREATE FUNCTION by_argument(a tens) RETURNS bigint LANGUAGE sql AS $$ SELECT sum(k) FROM rounded WHERE k = a $$
SELECT by_own_type(14)
undone: SELECT by_other_type(14)
undone: SELECT by_domain(14)
SELECT by_argument(14)
SELECT by_argument(27)
SELECT by_argument('33')
refused: SELECT by_argument($1) with 46
CREATE DOMAIN short_name AS varchar(9)
CREATE TABLE named (k short_name)
sluice: SELECT create_distributed_table('named', 'k')
INSERT INTO named SELECT generate_series(1, 9)
CREATE FUNCTION by_name(a short_name) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE v named.k%TYPE := a; w short_name := v; BEGIN RETURN (SELECT count(*) FROM named WHERE k = w); END $$
SELECT by_name('3')
SELECT by_name($1) with 4
SELECT by_argument(k) FROM rounded
