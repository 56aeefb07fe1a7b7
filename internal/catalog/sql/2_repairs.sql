-- What the gateway needs to replace the values that DDL has given a table's rows. The table is locked against all others.

-- Between these two calls a table's triggers, rules and forced policies do not act, and its owner has all rights on it.
-- Nor do its checks if rows are only copied: an old row need not pass them any more. Only this transaction sees all that.
CREATE FUNCTION sluice.quiet_table(target regclass, copies boolean, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  INSERT INTO sluice.quieted SELECT oid, relhastriggers, relhasrules, relforcerowsecurity, relchecks, relacl FROM pg_class WHERE oid = target;
  UPDATE pg_class SET relhastriggers = false, relhasrules = false, relforcerowsecurity = false,
    relchecks = CASE WHEN copies THEN 0 ELSE relchecks END, relacl = relacl || acldefault('r', relowner) WHERE oid = target;
END $$;

CREATE FUNCTION sluice.wake_tables(token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  WITH woken AS (DELETE FROM sluice.quieted RETURNING *)
  UPDATE pg_class SET relhastriggers = triggers, relhasrules = rules, relforcerowsecurity = forced, relchecks = checks, relacl = rights
  FROM woken WHERE oid = relation;
END $$;

-- Between these two calls a table's stored generated columns take values, as others do. Computing them again need not give
-- what is stored, since their functions can be replaced. The first gives their names as a JSON array, for the second.
CREATE FUNCTION sluice.stop_generating(target regclass, token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  names jsonb;
BEGIN
  PERFORM sluice.authorize(token);
  WITH stopped AS (UPDATE pg_attribute SET attgenerated = '' WHERE attrelid = target AND attgenerated = 's' AND NOT attisdropped RETURNING attname)
  SELECT coalesce(jsonb_agg(attname), '[]') INTO names FROM stopped;
  RETURN names;
END $$;

CREATE FUNCTION sluice.resume_generating(target regclass, names jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  UPDATE pg_attribute SET attgenerated = 's' WHERE attrelid = target AND names ? attname::text;
END $$;

-- A deferred check looks for its rows on the shard that queued it, so none may be waiting while rows leave.
-- Those of a foreign key wait on either of its tables. Unless the table is placed anew, they are on the right shards if an earlier transaction placed the other.
-- Only DDL shows whether any does, and this takes it back.
CREATE FUNCTION sluice.require_no_deferred_checks(target regclass, anew boolean, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  moving oid[] := target::oid || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(target));
  written regclass;
BEGIN
  PERFORM sluice.authorize(token);
  FOR written IN SELECT DISTINCT tgrelid FROM pg_trigger WHERE tgdeferrable AND tgrelid IN (SELECT unnest(sluice.locked()))
    AND (tgrelid = ANY (moving) OR tgconstrrelid = ANY (moving) AND (anew OR tgrelid NOT IN (
      SELECT objoid FROM pg_seclabel WHERE provider = 'sluice' AND classoid = 'pg_class'::regclass AND NOT sluice.is_own(tableoid, ctid, xmin))))
  LOOP
    BEGIN
      EXECUTE format('ALTER TABLE ONLY %s RESET (fillfactor)', written);
      RAISE no_data_found;
    EXCEPTION
      WHEN no_data_found THEN NULL;
      WHEN object_in_use THEN
        RAISE object_in_use USING MESSAGE = format('cannot distribute %s while %s has deferred checks or an open cursor', target, written),
          HINT = 'Run SET CONSTRAINTS ALL IMMEDIATE first.';
    END;
  END LOOP;
END $$;

-- ADD COLUMN evaluates a stable default once, and keeps the value for the existing rows in an array of one. This replaces it,
-- and reports whether it could. It cannot once an index or constraint has seen the value, and reading a user's type can run the user's code.
CREATE FUNCTION sluice.set_missing_value(target regclass, name text, value text, token bytea) RETURNS boolean LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  UPDATE pg_attribute SET attmissingval = array_in(textout('{"' || regexp_replace(value, E'["\\\\]', E'\\\\\\&', 'g') || '"}'), atttypid, atttypmod)
  WHERE attrelid = target AND attname = name AND atttypid < 16384 AND atthasmissing AND NOT EXISTS (
    SELECT FROM pg_depend WHERE (refclassid, refobjid) = ('pg_class'::regclass, attrelid) AND refobjsubid IN (0, attnum) AND CASE classid
      WHEN 'pg_class'::regclass THEN objid IN (SELECT indexrelid FROM pg_index WHERE refobjsubid <> 0 OR concat(indexprs, indpred) ~ ':varattno 0 ')
      WHEN 'pg_constraint'::regclass THEN objid IN (SELECT oid FROM pg_constraint WHERE contype <> 'n' AND (refobjsubid <> 0 OR 0 = ANY (conkey))) END);
  RETURN FOUND;
END $$;

-- A table for rows on their way to other shards. No other transaction ever sees it.
CREATE FUNCTION sluice.open_stage(token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  CREATE TABLE sluice.stage (shard integer, line varchar);
  GRANT SELECT, INSERT ON sluice.stage TO PUBLIC;
END $$;

CREATE FUNCTION sluice.close_stage(token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  DROP TABLE sluice.stage;
END $$;
