-- These have rows only between sluice.begin_notes and sluice.end_notes, so only the changing transaction sees any.

-- The commands of DDL that have run, in order.
CREATE TABLE sluice.commands (n integer PRIMARY KEY, note jsonb NOT NULL);

-- How things stood when the notes began.
CREATE TABLE sluice.outset (
  -- The first two have the tables' indexes too.
  plain oid[], distributed oid[], spread oid[], unexcused bigint,
  settings jsonb, memberships jsonb, digest numeric, definitions text[],
  -- Whether the block could read users' tables.
  queries boolean
);

-- How they stand now.
CREATE TABLE sluice.progress (
  commands integer NOT NULL DEFAULT 0,
  -- How many commands are under way. One may run others, as CREATE EXTENSION does.
  depth integer NOT NULL DEFAULT 0,
  -- The tables, foreign keys and sequences as the present ALTER TABLE found them, and the use of rows as the last command left it.
  tables jsonb, keys tid[], draws bigint, used jsonb,
  used_plain boolean NOT NULL DEFAULT false,
  -- Whether the present command has set this shard's copies of sequences from sluice.series.
  in_series boolean NOT NULL DEFAULT false,
  unrepeatable text
);

-- Each row is a stretch of a sequence from which new columns are numbered.
CREATE TABLE sluice.series (
  -- The sequence on shard 0, and by the number of each command that draws from it, the name that it had then.
  sequence oid, names jsonb NOT NULL DEFAULT '{}', cycles boolean,
  -- How far it has got, and how often shard 0 had read the sequence by then.
  last bigint, called boolean, reads bigint,
  -- Whether shard 0's sequence still stands there, and whether a block's own code has drawn from it. Room may limit how many numbers the other shards take.
  open boolean NOT NULL DEFAULT true, drawn boolean NOT NULL DEFAULT false, room numeric
);

-- It stays empty. It is scanned once for each scan of a distributed table that is excused, since only such a count outlasts a caught exception.
CREATE TABLE sluice.tally ();

-- What sluice.quiet_table has switched off.
CREATE TABLE sluice.quieted (relation oid, triggers boolean, rules boolean, forced boolean, checks smallint, rights aclitem[]);
