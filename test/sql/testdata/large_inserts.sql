-- An INSERT of 12 MB on one shard stays one statement if a partition's key or trigger can tell.
CREATE TABLE src (k int PRIMARY KEY)
CREATE TABLE tree (t int, id int, parent int, note text, PRIMARY KEY (t, id)) PARTITION BY RANGE (id)
CREATE TABLE tree1 PARTITION OF tree DEFAULT
CREATE TABLE log (t int, id int, note text) PARTITION BY RANGE (id)
CREATE TABLE log1 PARTITION OF log DEFAULT
sluice: SELECT create_distributed_table('src', 'k'), create_distributed_table('tree', 't'), create_distributed_table('log', 't')
INSERT INTO src SELECT generate_series(1, 6000)
ALTER TABLE tree ADD FOREIGN KEY (t, parent) REFERENCES tree
INSERT INTO tree1 SELECT 1, k, 6000, repeat('x', 2000) FROM src ORDER BY k
CREATE FUNCTION has_last() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF NOT EXISTS (SELECT FROM large_inserts.log WHERE t = NEW.t AND id = 6000) THEN RAISE 'too early'; END IF; RETURN NULL; END $$
CREATE TRIGGER has_last AFTER INSERT ON log1 FOR EACH ROW WHEN (NEW.id = 1) EXECUTE FUNCTION has_last()
INSERT INTO log SELECT 1, k, repeat('x', 2000) FROM src ORDER BY k
-- A trigger that cannot fire does not keep 72 MB from going in pieces.
CREATE TABLE log2 PARTITION OF log FOR VALUES FROM (-6000) TO (0)
CREATE TRIGGER never AFTER DELETE ON log1 FOR EACH ROW EXECUTE FUNCTION has_last()
INSERT INTO log2 SELECT k + 1, -k, repeat('x', 12000) FROM src
SELECT count(*) FROM log2
DROP TABLE src, tree, log
DROP FUNCTION has_last
