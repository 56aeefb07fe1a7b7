-- Rows change shards under deferrable keys that leave out the shard key, whenever those are checked.
CREATE TABLE cards (list int, rank int UNIQUE DEFERRABLE, slot int4range, EXCLUDE USING gist (slot WITH &&) DEFERRABLE)
sluice: SELECT create_distributed_table('cards', 'list')
INSERT INTO cards SELECT g, g, int4range(g, g + 1) FROM generate_series(1, 20) g
UPDATE cards SET list = list + 100 WHERE rank <= 10
UPDATE cards SET list = list + 7, rank = 21 - rank, slot = int4range(21 - rank, 22 - rank)
error: UPDATE cards SET list = list + 1, rank = 2 WHERE rank = 1
error: UPDATE cards SET list = list + 2, rank = 2 WHERE rank = 1
error: UPDATE cards SET list = list + 3, rank = 2 WHERE rank = 1
CREATE FUNCTION move(card int, target int, new_rank int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
  UPDATE cards SET list = target, rank = new_rank WHERE rank = card; RETURN 'moved'; EXCEPTION WHEN unique_violation THEN RETURN 'taken'; END $$
SELECT g, move(g, g + 200, g), move(g, g + 300, 20) FROM generate_series(1, 6) g
BEGIN
SET CONSTRAINTS ALL DEFERRED
UPDATE cards SET list = list + 1, rank = 1
UPDATE cards SET list = list - 1, rank = lower(slot)
UPDATE cards SET list = list + 5
SET CONSTRAINTS ALL IMMEDIATE
UPDATE cards SET list = list - 5
COMMIT
TABLE cards
-- The entries have followed their rows.
error: INSERT INTO cards VALUES (1, 3)
DELETE FROM cards
INSERT INTO cards SELECT g, g, int4range(g, g + 1) FROM generate_series(1, 20) g
