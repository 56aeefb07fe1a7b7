-- What the shards did for recent DDL, for one that loses those commits; see ddl/history.go. Nothing is redone past a row without an entry.
CREATE TABLE sluice.schema_log (version bigint PRIMARY KEY, entry text);
INSERT INTO sluice.schema_log SELECT version FROM sluice.schema_version;

-- The relations, by their keys in sluice.objects, and the global keys that a loss has left unfit for use. Only shard 0's rows count.
CREATE TABLE sluice.astray (key text PRIMARY KEY);
