CREATE TABLE sluice.release (
  -- The names of the steps that have run.
  steps text[] NOT NULL,
  -- The digest of the scripts as installed on this shard, and as they were when the cluster last ran sluice.upgrade.
  installed text NOT NULL,
  described text NOT NULL
);
INSERT INTO sluice.release VALUES ('{}', '', '');
