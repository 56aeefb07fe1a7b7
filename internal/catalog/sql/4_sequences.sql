-- An interleaved sequence steps by STEP x SHARDS, and shard i starts i steps after shard 0.

CREATE VIEW sluice.column_sequences AS
SELECT adrelid AS relation, adnum AS attnum, refobjid AS sequence FROM pg_attrdef a
JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = a.oid AND refclassid = 'pg_class'::regclass
JOIN pg_sequence ON seqrelid = refobjid
UNION ALL
SELECT refobjid, refobjsubid::smallint, objid FROM pg_depend JOIN pg_sequence ON seqrelid = objid
WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_class'::regclass AND deptype = 'i';

-- nextval for an identity column that the gateway fills. As in PostgreSQL, it takes rights on the table and none on the sequence.
CREATE FUNCTION sluice.nextval(target regclass) RETURNS bigint LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = target AND deptype = 'i'
    AND refclassid = 'pg_class'::regclass AND has_any_column_privilege(sluice.actor(), refobjid, 'INSERT, UPDATE')) THEN
    RAISE insufficient_privilege USING MESSAGE = 'permission denied for the table of sequence ' || target;
  END IF;
  RETURN nextval(target);
END $$;

-- The step that the user asked for. The label's holds unless the increment was changed since.
CREATE FUNCTION sluice.sequence_step(target oid) RETURNS bigint LANGUAGE sql STABLE RETURN (
  SELECT CASE WHEN seqincrement = n[1]::numeric * n[2]::numeric THEN n[1]::bigint ELSE seqincrement END
  FROM pg_sequence LEFT JOIN sluice.labels ON objoid = seqrelid AND classoid = 'pg_class'::regclass
  LEFT JOIN regexp_match(label, '^interleaved (-?\d+) x (\d+)$') n ON true WHERE seqrelid = target);

CREATE FUNCTION sluice.interleave(target regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  step bigint := sluice.sequence_step(target);
BEGIN
  -- This also locks out nextval until the transaction ends.
  EXECUTE format('ALTER SEQUENCE %s INCREMENT BY %s', target, step * :SHARDS);
  PERFORM sluice.put_label('pg_class', target, 0, format('interleaved %s x :SHARDS', step));
END $$;

CREATE FUNCTION sluice.mark_interleaved() RETURNS void LANGUAGE plpgsql SET enable_seqscan = off SET enable_mergejoin = off SET enable_hashjoin = off AS $$
DECLARE
  locked oid[] := sluice.locked();
BEGIN
  PERFORM sluice.interleave(sequence) FROM (
    SELECT DISTINCT sequence FROM sluice.labels k,
      LATERAL (SELECT * FROM sluice.column_sequences WHERE relation = k.objoid AND attnum <> k.objsubid OFFSET 0) s
    WHERE k.objoid = ANY (locked) AND k.label = 'shard key'
      AND NOT EXISTS (SELECT FROM sluice.labels WHERE objoid = sequence AND classoid = 'pg_class'::regclass)
  ) AS fresh;
END $$;

-- Restores the label that pg_dump wrote, perhaps in a cluster of another size.
CREATE FUNCTION sluice.place_sequence(target regclass, label text) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.check_declaration((SELECT relowner FROM pg_class WHERE oid = target), 'sequence ' || target);
  IF sluice.sequence_step(target) IS NULL THEN
    RAISE wrong_object_type USING MESSAGE = format('%s is not a sequence', target);
  END IF;
  PERFORM sluice.put_label('pg_class', target, 0, label);
  PERFORM sluice.interleave(target);
END $$;

-- The first value that this shard is sure not to have given, and the sequence's step.
CREATE FUNCTION sluice.sequence_position(target regclass, token bytea, OUT unused numeric, OUT step bigint)
LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token), sluice.interleave(target);
  step := sluice.sequence_step(target);
  EXECUTE format('SELECT last_value::numeric + is_called::int * $1 FROM %s', target) INTO unused USING step;
END $$;

-- Makes shard 0 go on with the given value, and each later shard one step further.
CREATE FUNCTION sluice.align_sequence(target regclass, unused numeric, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  s pg_sequence;
  first numeric;
BEGIN
  PERFORM sluice.authorize(token), sluice.interleave(target);
  SELECT * INTO s FROM pg_sequence WHERE seqrelid = target;
  first := unused + :SHARD * sluice.sequence_step(target);
  IF first BETWEEN s.seqmin AND s.seqmax THEN
    EXECUTE format('ALTER SEQUENCE %s RESTART WITH %s', target, first);
  ELSE
    PERFORM setval(target, CASE WHEN s.seqincrement > 0 THEN s.seqmax ELSE s.seqmin END);
  END IF;
END $$;

-- setval for an interleaved sequence. Once interleave has given it new storage, the real
-- setval, which checks the bounds, is undone by a rollback like the rest.
CREATE FUNCTION sluice.set_sequence(target regclass, value bigint, called boolean, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  IF NOT has_sequence_privilege(sluice.actor(), target, 'UPDATE') THEN
    RAISE insufficient_privilege USING MESSAGE = 'permission denied for sequence ' || target;
  END IF;
  PERFORM sluice.interleave(target);
  PERFORM setval(target, value, called);
  PERFORM sluice.align_sequence(target, value::numeric + called::int * sluice.sequence_step(target), token);
END $$;
