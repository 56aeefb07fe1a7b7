-- draw_values for INSERTs that have yet to begin, and so hold no lock. See package gateway/serial.
CREATE FUNCTION sluice.draw_keys(target regclass, wanted bigint, relation regclass, inserter name) RETURNS bigint[] LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE 'LOCK ONLY ' || relation::text || ' IN ROW EXCLUSIVE MODE NOWAIT';
  IF NOT has_table_privilege(inserter, relation, 'INSERT') THEN
    RAISE insufficient_privilege;
  ELSIF NOT has_sequence_privilege(inserter, target, 'USAGE, UPDATE') THEN
    -- An identity needs no right on its sequence.
    IF NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, refobjid, deptype) = ('pg_class'::regclass, target, relation, 'i')) THEN
      RAISE insufficient_privilege;
    END IF;
  END IF;
  RETURN sluice.draw_values(target, wanted);
END $$;

REVOKE EXECUTE ON FUNCTION sluice.draw_keys FROM PUBLIC;

-- Takes the lock of an INSERT whose own transaction is about to draw.
CREATE FUNCTION sluice.lock_for_insert(relation text, token bytea) RETURNS SETOF void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  -- LOCK of a view would lock all its tables, by its owner's rights.
  IF sluice.authorize(token) IS NOT NULL AND (pg_identify_object('pg_class'::regclass, relation::regclass, 0)).type = 'table' THEN
    EXECUTE 'LOCK ONLY ' || relation || ' IN ROW EXCLUSIVE MODE';
  END IF;
END $$;
