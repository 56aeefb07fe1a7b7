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

-- Runs statements that draw from a sequence as a table's owner. Whoever added the column could use the sequence, but the owner may not.
-- It has no SET clause in order to read the search path, so it qualifies its names.
CREATE FUNCTION sluice.draw_as_owner(target regclass, sequence regclass, statements text, token bytea) RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  rights pg_catalog.aclitem[];
BEGIN
  PERFORM sluice.authorize(token);
  rights := sluice.swap_rights(sequence, (SELECT ARRAY[pg_catalog.makeaclitem(relowner, relowner, 'USAGE', false)] FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) target));
  PERFORM sluice.as_owner(target, statements, token);
  PERFORM sluice.swap_rights(sequence, rights);
END $$;

CREATE FUNCTION sluice.swap_rights(target regclass, rights aclitem[]) RETURNS aclitem[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  replaced aclitem[] := (SELECT relacl FROM pg_class WHERE oid = target);
BEGIN
  UPDATE pg_class SET relacl = rights WHERE oid = target;
  RETURN replaced;
END $$;
REVOKE EXECUTE ON FUNCTION sluice.swap_rights FROM PUBLIC;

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
