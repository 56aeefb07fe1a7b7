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
