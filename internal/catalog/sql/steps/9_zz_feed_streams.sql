-- On shard 0, who streams from each slot. A row counts only while its holder is the slot's. See type Client in package feed.
CREATE TABLE sluice.feed_streams (slot name PRIMARY KEY, holder bigint NOT NULL, client jsonb NOT NULL);
