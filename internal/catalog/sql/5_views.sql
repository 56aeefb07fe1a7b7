-- What the gateway needs to run a statement with exactly its own rights, once it has been rewritten.

-- Whether the caller has all these rights, given as a JSON array of objects.
CREATE FUNCTION sluice.has_rights(rights jsonb) RETURNS boolean LANGUAGE sql STABLE
  RETURN (SELECT bool_and(has_schema_privilege(n.oid, 'USAGE') AND CASE
      WHEN "Column" <> '' THEN has_column_privilege(c.oid, "Column", "Privilege")
      WHEN "Privilege" = 'ALL ROWS' THEN NOT row_security_active(c.oid)
      WHEN "Privilege" = 'UPDATE' THEN has_any_column_privilege(c.oid, 'UPDATE') ELSE has_table_privilege(c.oid, "Privilege") END)
    FROM jsonb_to_recordset(rights) AS r ("Schema" name, "Relation" name, "Privilege" text, "Column" text)
    JOIN pg_namespace n ON nspname = "Schema" JOIN pg_class c ON (relname, relnamespace) = ("Relation", n.oid));

-- A view that is taken apart reads its tables through a copy of this function, which belongs to the view's owner.
-- That role can alter the copy's search path, so the body qualifies its names.
CREATE FUNCTION sluice.reader(token bytea, query text) RETURNS SETOF record LANGUAGE plpgsql STABLE ROWS 100000 SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN QUERY EXECUTE query;
END $$;

CREATE FUNCTION sluice.reader_name(role name) RETURNS name LANGUAGE sql STABLE
  RETURN 'read_as_' || left(encode(sha256(convert_to(role, 'UTF8')), 'hex'), 32);

-- Keeps a copy for each role that owns a view. They are written straight to pg_proc, so that they keep no role from being dropped.
CREATE FUNCTION sluice.make_readers() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  owner record;
  copy pg_proc;
BEGIN
  FOR copy IN DELETE FROM pg_proc WHERE proname >= 'read_as_' AND proname < 'read_at' AND pronamespace = 'sluice'::regnamespace
    AND proname <> sluice.reader_name(pg_get_userbyid(proowner)) RETURNING *
  LOOP
    DELETE FROM pg_depend WHERE (classid, objid) = ('pg_proc'::regclass, copy.oid);
  END LOOP;
  FOR owner IN SELECT oid, rolname FROM pg_authid
    WHERE oid IN (SELECT relowner FROM pg_class WHERE oid >= 16384 AND relkind = 'v') AND oid >= 16384 AND NOT rolsuper
      AND to_regproc('sluice.' || sluice.reader_name(rolname)) IS NULL
  LOOP
    SELECT * INTO copy FROM pg_proc WHERE oid = 'sluice.reader'::regproc;
    copy.oid := pg_nextoid('pg_proc', 'oid', 'pg_proc_oid_index');
    copy.proname := sluice.reader_name(owner.rolname);
    copy.proowner := owner.oid;
    copy.prosecdef := true;
    INSERT INTO pg_proc SELECT copy.*;
    -- pg_dump leaves out the members of an extension.
    INSERT INTO pg_depend SELECT 'pg_proc'::regclass, copy.oid, 0, 'pg_extension'::regclass, oid, 0, 'e' FROM pg_extension WHERE extname = 'plpgsql';
  END LOOP;
END $$;
REVOKE EXECUTE ON FUNCTION sluice.make_readers FROM PUBLIC;

-- One of some functions that PostgreSQL may call, though no query names it, in a statement on these relations. A NULL among them stands for all.
CREATE FUNCTION sluice.attached_function(functions oid[], relations oid[]) RETURNS regproc LANGUAGE sql STABLE
  RETURN (SELECT refobjid FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = ANY (functions)
    AND classid <> ALL ('{pg_trigger, pg_rewrite, pg_policy, pg_attrdef, pg_proc}'::regclass[])
    AND (CASE classid -- NULL for what belongs to no relation, such as a type, an operator or a cast
      WHEN 'pg_class'::regclass THEN coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = objid), objid)
      WHEN 'pg_constraint'::regclass THEN (SELECT nullif(conrelid, 0) FROM pg_constraint WHERE oid = objid)
      WHEN 'pg_statistic_ext'::regclass THEN (SELECT stxrelid FROM pg_statistic_ext WHERE oid = objid)
    END = ANY (relations)) IS NOT FALSE LIMIT 1);

-- Changes whenever the transaction may have left work for later, which would run as the session's role: a deferred trigger, or a cursor.
CREATE FUNCTION sluice.later_work(token bytea) RETURNS text LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN concat((SELECT sum(pg_sluice.rows_written(oid)) FROM pg_class WHERE oid IN (SELECT tgrelid FROM pg_trigger WHERE tgdeferrable) AND relnamespace <> 'sluice'::regnamespace),
    ARRAY(SELECT ROW(name, creation_time) FROM pg_cursor() WHERE name <> '' ORDER BY name));
END $$;

-- While it is open, a materialized view is a table that its owner can fill. Only the transaction itself sees that. This returns the owner.
CREATE FUNCTION sluice.open_view(target regclass, must_have_rows boolean, token bytea) RETURNS name LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  view pg_class := (SELECT c FROM pg_class c WHERE oid = target AND relkind = 'm');
BEGIN
  PERFORM sluice.authorize(token);
  IF pg_has_role(sluice.actor(), view.relowner, 'USAGE') IS NOT TRUE THEN
    RAISE insufficient_privilege USING MESSAGE = 'must be owner of materialized view ' || view.relname;
  END IF;
  -- LOCK takes no materialized view. This changes nothing, runs no user's code, and keeps DDL and VACUUM away for
  -- the rest of the transaction. It must come first, since they hold their lock while they write the view's row below.
  EXECUTE format('ALTER MATERIALIZED VIEW %s RESET (sluice_no_option)', target);
  IF must_have_rows AND NOT (SELECT relispopulated FROM pg_class WHERE oid = target FOR NO KEY UPDATE) THEN
    RAISE feature_not_supported USING MESSAGE = 'CONCURRENTLY cannot be used when the materialized view is not populated', HINT = 'Refresh it once without.';
  END IF;
  UPDATE pg_class SET relkind = 'r', relreplident = 'f', relhasrules = false, relispopulated = true WHERE oid = target;
  EXECUTE format('LOCK %s IN EXCLUSIVE MODE', target);
  RETURN pg_get_userbyid(view.relowner);
END $$;

CREATE FUNCTION sluice.close_view(target regclass, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  UPDATE pg_class SET relkind = 'm', relreplident = 'd', relhasrules = true WHERE oid = target;
END $$;
