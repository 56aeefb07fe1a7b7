-- Counts the calls of setval on shard 0, after which a position that was once durable may not be.
CREATE SEQUENCE sluice.resets;
