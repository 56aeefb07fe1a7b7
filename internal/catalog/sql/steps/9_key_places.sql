-- The table and ctid that the notes of one updated row share.
ALTER TABLE sluice.key_notes ADD COLUMN place text;
