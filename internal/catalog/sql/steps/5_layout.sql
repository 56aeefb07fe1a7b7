-- Which shard this is, and where each shard's range of the hashes' top 32 bits starts. Strays says
-- that a split has left rows of another shard here. Halves are the two shards that gateways still take to have some.
CREATE TABLE sluice.layout (shard integer NOT NULL, starts bigint[] NOT NULL, strays boolean NOT NULL, halves integer[] NOT NULL DEFAULT '{}');
INSERT INTO sluice.layout
SELECT :SHARD, array_agg(((n::bigint << 32) + :SHARDS - 1) / :SHARDS ORDER BY n), false FROM generate_series(0, :SHARDS - 1) n;
