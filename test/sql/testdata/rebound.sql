-- What is rewritten in a function's body still means the same.
CREATE TABLE t (k int PRIMARY KEY, due date)
sluice: SELECT create_distributed_table('t', 'k')
CREATE TABLE rebound_bills (id int, due date)
INSERT INTO rebound_bills VALUES (1, '2020-01-01'), (2, '2020-01-01'), (3, '2020-01-02')

-- NOTIFY leaves FOUND alone, and has no row.
CREATE FUNCTION rb_touch(n int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE rows int; BEGIN
 UPDATE rebound_bills SET id = id WHERE id <= n; NOTIFY touched, 'rebound_bills'; GET DIAGNOSTICS rows = ROW_COUNT; RETURN FOUND || ' ' || rows; END $$
SELECT rb_touch(0), rb_touch(2), rb_touch(0)
CREATE FUNCTION shadowed() RETURNS text LANGUAGE plpgsql AS $$ DECLARE found text := 'mine'; BEGIN
 IF true THEN NOTIFY touched; ELSE NOTIFY other; END IF; RETURN found || shadowed.found; END $$
SELECT shadowed()
CREATE FUNCTION rb_tell() RETURNS void LANGUAGE sql AS 'NOTIFY touched'
SELECT rb_tell() IS NULL
CREATE FUNCTION rb_keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
 PERFORM WHERE NEW.k % 2 = 0; NOTIFY touched; IF FOUND THEN RETURN NEW; END IF; RETURN NULL; END $$
CREATE TRIGGER keep BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION rb_keep()
INSERT INTO t SELECT generate_series(1, 9)
DO $$ BEGIN DELETE FROM rebound_bills WHERE id = 9; NOTIFY touched; IF NOT FOUND THEN INSERT INTO rebound_bills VALUES (9, '2020-01-03'); END IF; END $$
SELECT count(*) FROM rebound_bills

-- Expressions with the clock's keywords still match each other.
CREATE FUNCTION rb_ages() RETURNS SETOF bigint LANGUAGE sql AS $$
 SELECT n FROM (SELECT CURRENT_DATE - due, count(*) AS n FROM rebound_bills GROUP BY CURRENT_DATE - due HAVING CURRENT_DATE - due > 0) z $$
SELECT * FROM rb_ages() ORDER BY 1
CREATE FUNCTION distinct_ages() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; n int := 0; BEGIN
 FOR r IN SELECT DISTINCT LOCALTIMESTAMP(0) - due FROM rebound_bills ORDER BY LOCALTIMESTAMP(0) - due LOOP n := n + 1; END LOOP;
 PERFORM CURRENT_DATE - due, (CURRENT_DATE - due) * 2 FROM rebound_bills GROUP BY CURRENT_DATE - due; RETURN n; END $$
SELECT distinct_ages()

-- Columns keep their names.
CREATE FUNCTION rb_names() RETURNS SETOF text LANGUAGE sql AS $$ SELECT json_object_keys(to_json(z)) FROM
 (SELECT 'today'::timestamp, 'now'::date, CAST('now' AS time), timestamptz 'today', CURRENT_DATE, id current_time, localtime FROM rebound_bills LIMIT 1) z $$
SELECT * FROM rb_names()

-- Such a word may be a name.
CREATE FUNCTION rb_named() RETURNS text LANGUAGE plpgsql AS $$ DECLARE current_date date := CURRENT_DATE; current_timestamp int; other current_timestamp%TYPE; BEGIN
 SELECT count(*) INTO current_timestamp FROM rebound_bills, current_date x WHERE x = CURRENT_DATE; "current_date" := "current_date" + 1;
 FOR localtime IN 1..2 LOOP other := "localtime"; END LOOP;
 RETURN concat_ws(' ', "current_date" - CURRENT_DATE, "current_timestamp", other, CURRENT_TIMESTAMP = now()); END $$
SELECT rb_named()
