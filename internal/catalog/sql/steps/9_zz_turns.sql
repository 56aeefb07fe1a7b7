-- See 6_turns.sql. No row of it is ever committed.
CREATE TABLE sluice.turns (batch bigint) WITH (autovacuum_analyze_threshold = 2000000000);
