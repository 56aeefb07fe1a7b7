-- See pg_sluice.note_run. A row lasts from the insert that it is about until that row's deferred triggers fire.
CREATE TABLE sluice.runs (trigger oid, place tid, turn bigint) WITH (autovacuum_analyze_threshold = 2000000000);
CREATE INDEX ON sluice.runs (trigger, place);
