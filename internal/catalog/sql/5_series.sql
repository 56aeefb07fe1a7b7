-- A new column's old rows get their numbers on one shard after another. Shard 0 draws from the sequence itself, and notes how far it
-- has got in sluice.series. Each other shard gets those rows from the one before, and goes on in its own copy of the sequence.
-- Last, shard 0's sequence is moved past them all. It is locked meanwhile.

CREATE FUNCTION sluice.read_sequence(target regclass, OUT last bigint, OUT called boolean, OUT reads bigint) LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('SELECT last_value, is_called FROM %s', target) INTO last, called;
  reads := pg_stat_get_xact_blocks_fetched(target);
END $$;

-- How many values a sequence gives between two states.
CREATE FUNCTION sluice.values_between(last bigint, called boolean, later bigint, later_called boolean, increment bigint) RETURNS numeric LANGUAGE sql IMMUTABLE
  RETURN div(later::numeric - last, increment) + later_called::integer - called::integer;

-- Locks a sequence, and makes its changes part of the transaction. This is no command to be noted.
CREATE FUNCTION sluice.hold_sequence(target regclass, cycles boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE sluice.progress SET depth = depth + 1;
  EXECUTE format('ALTER SEQUENCE %s %s CYCLE', target, CASE WHEN NOT cycles THEN 'NO' END);
  UPDATE sluice.progress SET depth = depth - 1;
END $$;

CREATE FUNCTION sluice.relation_in(path text, name text) RETURNS regclass LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  relation regclass;
BEGIN
  PERFORM set_config('search_path', path, true);
  relation := pg_catalog.to_regclass(name);
  PERFORM pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true);
  RETURN relation;
END $$;

-- On shard 0, after a command has computed new columns of distributed tables. Its text names the sequences of a default that it also replaced.
-- Another shard refuses to draw from one that is missed here.
CREATE FUNCTION sluice.open_series(filled jsonb, command text, path text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  s pg_sequence;
BEGIN
  FOR s IN
    WITH added AS (
      SELECT (t ->> 'OID')::oid AS relation, (a -> 'Number')::smallint AS attnum, (a ->> 'Sequence')::oid AS own
      FROM jsonb_array_elements(filled) t, jsonb_array_elements(nullif(t -> 'Added', 'null')) a
      WHERE (t -> 'Rewritten')::boolean AND (t ->> 'OID')::oid IN (SELECT relation FROM sluice.shard_keys)
    )
    SELECT * FROM pg_sequence WHERE EXISTS (TABLE added) AND seqrelid IN (
      SELECT own FROM added UNION SELECT sequence FROM added JOIN sluice.column_sequences USING (relation, attnum)
      UNION SELECT sluice.relation_in(path, m[1])::oid FROM regexp_matches(command, 'nextval[\s(]+''((?:(?:\w+|"[^"'']+")\.)?(?:\w+|"[^"'']+"))''', 'gi') m)
    ORDER BY seqrelid
  LOOP
    IF NOT EXISTS (SELECT FROM sluice.series WHERE sequence = s.seqrelid AND open) THEN
      PERFORM sluice.hold_sequence(s.seqrelid, s.seqcycle);
      INSERT INTO sluice.series (sequence, cycles, last, called, reads) SELECT s.seqrelid, s.seqcycle, * FROM sluice.read_sequence(s.seqrelid);
    END IF;
    UPDATE sluice.series SET names = names || jsonb_build_object(commands, sequence::regclass::text) FROM sluice.progress WHERE sequence = s.seqrelid AND open;
  END LOOP;
END $$;

-- On shard 0, after each later command, and after the code between. A series goes on while its sequence only gives values, each of which
-- reads its page once. It ends when the sequence is set, and the other shards then take the numbers that would have come next.
CREATE FUNCTION sluice.follow_series(after_code boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  s record;
  now record;
  given numeric;
BEGIN
  FOR s IN SELECT *, pg_stat_get_xact_blocks_fetched(sequence) - reads AS uses FROM sluice.series JOIN pg_sequence ON seqrelid = sequence
    WHERE open AND pg_stat_get_xact_blocks_fetched(sequence) <> reads
  LOOP
    now := sluice.read_sequence(s.sequence);
    given := sluice.values_between(s.last, s.called, now.last, now.called, s.seqincrement);
    IF (now.last, now.called) = (s.last, s.called) OR now.called AND given BETWEEN 1 AND s.uses::numeric * s.seqcache THEN
      -- Code that has read the sequence has seen a count that lacks the other shards' rows.
      UPDATE sluice.series SET last = now.last, called = now.called, reads = now.reads, drawn = drawn OR after_code,
        room = least(room, CASE WHEN after_code AND s.uses > given THEN 0 END) WHERE sequence = s.sequence AND open;
    ELSE
      -- Code may have drawn unseen before it set the sequence, or have set it by how far shard 0 had got.
      UPDATE sluice.series SET open = false, room = least(room, CASE WHEN after_code AND s.uses > 1 THEN 0 WHEN given >= 0 THEN given END)
      WHERE sequence = s.sequence AND open;
    END IF;
  END LOOP;
  -- Or it may have started another sequence by that.
  UPDATE sluice.series SET room = 0 WHERE drawn AND sequence NOT IN (SELECT seqrelid FROM pg_sequence);
END $$;

-- On another shard, the series that the present command goes on with.
CREATE VIEW sluice.present_series AS
SELECT s.ctid AS id, s.*, seqrelid AS copy, seqincrement FROM sluice.series s, sluice.progress, pg_sequence
WHERE seqrelid = to_regclass(names ->> commands::text) AND sluice.own_shard() <> 0;

-- Just before the command rewrites a table. By now it has made the sequence of a serial or identity.
-- The copy is not locked, since its users may be waiting for shard 0's. Their dummies only leave gaps.
CREATE FUNCTION sluice.enter_series() RETURNS event_trigger LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  s record;
BEGIN
  PERFORM sluice.refuse_code(format('the statement rewrites %s, which it does not name', pg_event_trigger_table_rewrite_oid()::regclass), 'Run it in a DO block.')
    FROM sluice.progress WHERE pg_event_trigger_table_rewrite_oid() <> ALL (named);
  UPDATE sluice.progress SET in_series = true WHERE depth = 1 AND NOT in_series;
  FOR s IN SELECT * FROM sluice.present_series WHERE FOUND LOOP
    UPDATE pg_sequence SET seqcycle = s.cycles WHERE seqrelid = s.copy;
    PERFORM setval(s.copy, s.last, s.called);
  END LOOP;
END $$;

-- Once the command has ended.
CREATE FUNCTION sluice.leave_series() RETURNS void LANGUAGE sql AS $$
  -- For other transactions the copy cycles, so a dummy may have taken it past its end.
  SELECT sluice.refuse_code(format('sequence %s has run out of numbers', copy::regclass), 'Give it a wider range.')
  FROM sluice.present_series p, sluice.read_sequence(copy) now
  WHERE NOT cycles AND (SELECT in_series FROM sluice.progress) AND sluice.values_between(p.last, p.called, now.last, now.called, seqincrement) < 0;
  UPDATE sluice.series SET last = now.last, called = now.called, room = p.room - sluice.values_between(p.last, p.called, now.last, now.called, seqincrement)
  FROM sluice.present_series p, sluice.read_sequence(copy) now WHERE series.ctid = id AND (SELECT in_series FROM sluice.progress);
  SELECT sluice.refuse_code('the shards would not number the rows from one sequence', 'Add the column in a statement of its own.')
  FROM sluice.series, sluice.progress WHERE names ? commands::text AND NOT (in_series AND series.ctid IN (SELECT id FROM sluice.present_series));
  SELECT sluice.refuse_code(format('the block uses sequence %s before all shards have numbered their rows', copy::regclass), 'Add the column in a statement of its own.')
  FROM sluice.present_series WHERE room < 0;
$$;

-- On shard 0, with the series as the last shard left them.
CREATE FUNCTION sluice.close_series(given jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM setval(seqrelid, last) FROM jsonb_populate_recordset(NULL::sluice.series, given) JOIN pg_sequence ON seqrelid = sequence WHERE open AND called;
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'sluice_enter_series') THEN
    CREATE EVENT TRIGGER sluice_enter_series ON table_rewrite EXECUTE FUNCTION sluice.enter_series();
    ALTER EXTENSION plpgsql ADD EVENT TRIGGER sluice_enter_series;
  END IF;
END $$;

REVOKE EXECUTE ON FUNCTION sluice.read_sequence, sluice.hold_sequence, sluice.relation_in, sluice.open_series, sluice.follow_series, sluice.enter_series,
  sluice.leave_series FROM PUBLIC;
