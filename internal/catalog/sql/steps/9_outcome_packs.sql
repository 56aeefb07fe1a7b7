-- Older commits from sluice.outcomes, some of one session in each row; see package outcome. Issued is the latest of theirs.
CREATE TABLE sluice.outcome_packs (
    session bigint  NOT NULL,
    first   bigint  NOT NULL,
    last    bigint  NOT NULL,
    issued  integer NOT NULL,
    commits bytea   NOT NULL
) WITH (autovacuum_analyze_threshold = 2000000000);
ALTER TABLE sluice.outcome_packs ALTER commits SET STORAGE PLAIN;
CREATE INDEX ON sluice.outcome_packs (session, first);
CREATE INDEX ON sluice.outcome_packs (issued);
