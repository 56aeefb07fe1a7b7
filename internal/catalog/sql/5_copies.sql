-- Where a write to a reference table cannot return its rows, the gateway asks each copy afterwards what it holds of them.

-- Lets everyone read all rows of a table, if a role may not. The caller must roll this back.
CREATE FUNCTION sluice.lay_open(schema name, relation name, reader name, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  target pg_class;
BEGIN
  PERFORM sluice.authorize(token);
  SELECT c.* INTO STRICT target FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE (nspname, relname) = (schema, relation);
  UPDATE pg_namespace SET nspacl = coalesce(nspacl, acldefault('n', nspowner)) || makeaclitem(0, nspowner, 'USAGE', false)
    WHERE oid = target.relnamespace AND NOT has_schema_privilege(reader, oid, 'USAGE');
  UPDATE pg_class SET relrowsecurity = false, relacl = coalesce(relacl, acldefault('r', relowner)) || makeaclitem(0, relowner, 'SELECT', false)
    WHERE oid = target.oid AND (relrowsecurity OR NOT has_table_privilege(reader, oid, 'SELECT'));
END $$;

-- The sum of the hashes of those rows, whether or not the caller may read them. Planning may call a function in one of the table's
-- indexes, so the query runs as the caller and under the caller's search path, as the write did. It qualifies its names.
-- COPY FREEZE marks its rows as committed, but takes only a table that has none of another transaction.
CREATE FUNCTION sluice.written(schema name, relation name, token bytea, frozen boolean DEFAULT false) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  total pg_catalog.text;
BEGIN
  PERFORM sluice.lay_open(schema, relation, current_user, token);
  EXECUTE pg_catalog.format('SELECT pg_catalog.sum(pg_catalog.hashtextextended(pg_catalog.concat(ROW(t.*)) COLLATE pg_catalog."C", 0::pg_catalog.int8)) FROM %I.%I t
    WHERE $1 OR sluice.is_own(t.tableoid, t.ctid, t.xmin)', schema, relation) INTO STRICT total USING frozen;
  total := COALESCE(total, '');
  RAISE SQLSTATE 'SL000';
EXCEPTION WHEN SQLSTATE 'SL000' THEN
  IF total IS NULL THEN -- it came from that function
    RAISE;
  END IF;
  RETURN total;
END $$;
