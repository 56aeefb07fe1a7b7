-- See 5_feed_gaps.sql. A name has a gap while no publication has it. That is the schema's version at the drop, and since is the shard's own position.
-- Files has the file and size that each of the publication's tables had, and the dropper's count of the rows that it had written.
CREATE TABLE sluice.publication_names (name name PRIMARY KEY, gap bigint, dropper xid8, since pg_lsn, files jsonb);

-- On shard 0, the slots that are older than each gap.
CREATE TABLE sluice.slot_gaps (slot name NOT NULL, gap bigint NOT NULL);
