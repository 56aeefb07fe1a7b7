-- Every shard evaluates a sample's arguments.
CREATE TABLE setup (share int)
INSERT INTO setup VALUES (100)
CREATE FUNCTION share() RETURNS int STABLE LANGUAGE sql AS 'SELECT coalesce(max(share), 0) FROM setup'
CREATE TABLE sampled (k int)
sluice: SELECT create_distributed_table('sampled', 'k')
INSERT INTO sampled SELECT generate_series(1, 40)
refused: SELECT count(*) FROM sampled TABLESAMPLE bernoulli (share())
SELECT count(*) FROM sampled TABLESAMPLE bernoulli ((SELECT coalesce(max(share), 0) FROM setup))
SELECT count(*) FROM sampled TABLESAMPLE bernoulli (abs(100))
