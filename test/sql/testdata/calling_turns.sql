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

-- A constant would not keep its column's collation.
ALTER TABLE t ADD name text COLLATE "POSIX"
refused: DO $$ DECLARE r record; BEGIN SELECT * INTO r FROM t; END $$
DO $$ DECLARE r record; BEGIN SELECT k::text INTO r FROM t; PERFORM name FROM t; END $$
DROP SCHEMA calling_turns CASCADE
