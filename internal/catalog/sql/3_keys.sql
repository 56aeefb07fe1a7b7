-- Gives key_text, key_hash and shard_of a form for citext while that type exists. Without one it would pass for text, and keep its case.
-- They are written straight to pg_proc, so that they do not keep the extension from being moved or dropped.
CREATE FUNCTION sluice.hash_citext() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  citext oid := (SELECT oid FROM pg_type WHERE typname = 'citext' AND typtype = 'b');
  copy pg_proc;
BEGIN
  FOR copy IN DELETE FROM pg_proc WHERE proname IN ('key_text', 'key_hash', 'shard_of') AND pronamespace = 'sluice'::regnamespace
    AND proargtypes[0] >= 16384 AND proargtypes[0] IS DISTINCT FROM citext RETURNING *
  LOOP
    DELETE FROM pg_depend WHERE (classid, objid) = ('pg_proc'::regclass, copy.oid);
  END LOOP;
  FOR copy IN SELECT * FROM pg_proc p WHERE citext IS NOT NULL AND proname IN ('key_text', 'key_hash', 'shard_of')
    AND pronamespace = 'sluice'::regnamespace AND proargtypes[0] = 'anyenum'::regtype
    AND NOT EXISTS (SELECT FROM pg_proc WHERE (proname, pronamespace, proargtypes[0]) = (p.proname, p.pronamespace, citext))
  LOOP
    copy.oid := pg_nextoid('pg_proc', 'oid', 'pg_proc_oid_index');
    copy.proargtypes := citext::text::oidvector;
    copy.prosrc := format('SELECT sluice.%I(pg_catalog.lower(v::pg_catalog.text COLLATE pg_catalog."default"))', copy.proname);
    INSERT INTO pg_proc SELECT copy.*;
    -- pg_dump leaves out the members of an extension.
    INSERT INTO pg_depend SELECT 'pg_proc'::regclass, copy.oid, 0, 'pg_extension'::regclass, oid, 0, 'e' FROM pg_extension WHERE extname = 'plpgsql';
  END LOOP;
END $$;
REVOKE EXECUTE ON FUNCTION sluice.hash_citext FROM PUBLIC;

-- An upgrade drops the functions that it has not written, and triggers may call these.
UPDATE pg_proc SET proname = proname WHERE proname IN ('key_text', 'key_hash', 'shard_of') AND pronamespace = 'sluice'::regnamespace AND proargtypes[0] >= 16384;
SELECT sluice.hash_citext();

-- Marks a new foreign key as valid, with its parts for the partitions that it refers to. The gateway checks the rows before it commits.
CREATE FUNCTION sluice.trust_key(target regclass, name name, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  WITH RECURSIVE parts (part) AS (
    SELECT oid FROM pg_constraint WHERE conrelid = target AND conname = name UNION SELECT oid FROM pg_constraint JOIN parts ON conparentid = part
  )
  UPDATE pg_constraint SET convalidated = true WHERE oid IN (TABLE parts);
  -- This makes the backend read the table's keys again.
  UPDATE pg_class SET relname = relname WHERE oid = target;
END $$;

CREATE FUNCTION sluice.distrust_key(target regclass, name name, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  UPDATE pg_constraint SET convalidated = false WHERE conrelid = target AND conname = name;
END $$;
