-- Triggers, foreign keys and policies see an INSERT whole, also if RETURNING must tell which rows it skipped.
CREATE TABLE entries_kept (k int, id int, amount int, PRIMARY KEY (k, id))
CREATE TABLE sums_kept (k int, total bigint)
CREATE TABLE tree (k int, id int, parent int, PRIMARY KEY (k, id), FOREIGN KEY (k, parent) REFERENCES tree)
sluice: SELECT create_distributed_table('entries_kept', 'k')
sluice: SELECT create_distributed_table('sums_kept', 'k')
sluice: SELECT create_distributed_table('tree', 'k')
CREATE FUNCTION total() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO sums_kept SELECT new.k, sum(amount) FROM entries_kept WHERE k = new.k; RETURN NULL; END$$
CREATE TRIGGER total AFTER INSERT ON entries_kept FOR EACH ROW EXECUTE FUNCTION total()
INSERT INTO entries_kept VALUES (1, 1, 100), (2, 1, 0), (3, 1, 0), (4, 1, 0), (5, 1, 0), (2, 1, 9), (1, 2, -100) ON CONFLICT DO NOTHING RETURNING k, id
INSERT INTO entries_kept VALUES (1, 1, 0), (6, 1, 7), (2, 1, 0), (3, 2, 0), (4, 2, 0), (6, 2, -7) ON CONFLICT (k, id) DO UPDATE SET amount = 1 WHERE entries_kept.k = 2 RETURNING k, id
SELECT * FROM sums_kept
INSERT INTO tree VALUES (1, 1, 2), (2, 1, NULL), (3, 1, NULL), (4, 1, NULL), (5, 1, NULL), (1, 2, NULL) ON CONFLICT DO NOTHING RETURNING k, id
SELECT * FROM tree

-- A row repeats the global value of one that is skipped for another key.
CREATE TABLE readers (id int PRIMARY KEY, address text UNIQUE)
sluice: SELECT create_distributed_table('readers', 'id')
INSERT INTO readers VALUES (1, 'old')
ordered: INSERT INTO readers VALUES (1, 'a'), (2, 'a') ON CONFLICT DO NOTHING RETURNING *
ordered: INSERT INTO readers VALUES (1, 'b'), (3, 'b'), (4, 'b'), (2, 'c'), (5, 'c'), (6, 'c'), (1, 'd'), (7, 'd'), (7, 'e'), (8, 'e') ON CONFLICT DO NOTHING RETURNING *
ordered: INSERT INTO readers SELECT g, g / 3 FROM generate_series(12, 40) g ON CONFLICT DO NOTHING RETURNING *
INSERT INTO readers SELECT CASE WHEN g % 3 = 0 THEN 1 ELSE g END, g / 3 FROM generate_series(42, 70) g ON CONFLICT DO NOTHING
BEGIN ISOLATION LEVEL READ COMMITTED
INSERT INTO readers SELECT CASE WHEN g % 3 = 0 THEN 1 ELSE g END, g / 3 FROM generate_series(72, 90) g ON CONFLICT DO NOTHING
COMMIT
error: INSERT INTO readers VALUES (100, 'x'), (101, 'x'), (102, 'x'), (NULL, 'y') ON CONFLICT DO NOTHING
SELECT * FROM readers ORDER BY id
error: INSERT INTO readers VALUES (200, 'e')
