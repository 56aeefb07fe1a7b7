-- One shard's code runs to its end before another's begins.
CREATE TABLE t (k int PRIMARY KEY, v int)
CREATE TABLE log (k int, source int)
sluice: SELECT create_distributed_table('t', 'k'), create_distributed_table('log', 'k')
INSERT INTO t SELECT g, g FROM generate_series(1, 8) g
CREATE FUNCTION spread(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO log SELECT k, n FROM t; RETURN 1 / (n % 2); EXCEPTION WHEN division_by_zero THEN RETURN 0; END $$
SELECT spread(k) FROM t
UPDATE t SET v = v + spread(k + 1)
SELECT source, count(*) FROM log GROUP BY 1
CREATE TABLE cause (k int)
sluice: SELECT create_distributed_table('cause', 'k')
CREATE FUNCTION pass_on() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE had int; BEGIN
  SELECT v INTO had FROM t WHERE k = NEW.k;
  UPDATE t SET v = v + 10 WHERE k = NEW.k % 8 + 1;
  UPDATE t SET v = had - 10 WHERE k = NEW.k;
  PERFORM spread(NEW.k); RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER pass_on AFTER INSERT ON cause INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION pass_on()
INSERT INTO cause SELECT k FROM t
SELECT sum(v) FROM t
SELECT source, count(*) FROM log GROUP BY 1

-- A variable is not taken for a column of a source whose columns are unknown.
DO $$ DECLARE origin int := 77; BEGIN
  INSERT INTO log SELECT g, origin FROM generate_series(1, 6) g;
  INSERT INTO log WITH RECURSIVE r AS (SELECT 1 AS n UNION SELECT n + 40 FROM r WHERE n < origin) SELECT n, origin FROM r; END $$
SELECT k FROM log WHERE source = 77

-- Columns keep their lengths and precisions.
CREATE TABLE priced (k int, name varchar(10), price numeric(6, 2))
sluice: SELECT create_distributed_table('priced', 'k')
INSERT INTO priced SELECT g, g, g * 10 FROM generate_series(1, 6) g
CREATE FUNCTION thirds() RETURNS SETOF priced LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
  RETURN QUERY SELECT * FROM priced;
  FOR r IN SELECT k, name, p.price AS cost FROM priced p LOOP r.cost := r.cost / 3; r.k := r.cost * 3000; RETURN NEXT r; END LOOP;
  FOR r IN SELECT price / 3 AS price FROM priced LOOP RETURN NEXT (r.price * 3000, '', 0)::priced; END LOOP; END $$
SELECT * FROM thirds()
DROP SCHEMA calling_turns CASCADE
