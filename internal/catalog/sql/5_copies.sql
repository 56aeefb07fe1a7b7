-- Where a write to a reference table cannot return its rows, the gateway asks each copy afterwards what it holds of them.

-- Whether the transaction, or one of its savepoints, wrote a row that it can see. A frozen row's id may seem to lie in the future.
CREATE FUNCTION sluice.is_own(writer xid) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  own CONSTANT bigint := pg_current_xact_id()::text::bigint;
BEGIN
  RETURN pg_xact_status((own + ((writer::text::bigint - own) & 4294967295))::text::xid8) = 'in progress';
EXCEPTION WHEN invalid_parameter_value THEN
  RETURN false;
END $$;

-- The sum of the hashes of those rows, as far as the caller may read them. Policies run under the caller's search path, so this qualifies its names.
CREATE FUNCTION sluice.written(schema name, relation name) RETURNS text LANGUAGE plpgsql SET row_security = on AS $$
DECLARE
  target CONSTANT pg_catalog.text := pg_catalog.format('%I.%I', schema, relation);
  total pg_catalog.text;
BEGIN
  IF pg_catalog.has_schema_privilege(schema, 'USAGE') THEN
    IF pg_catalog.has_table_privilege(target, 'SELECT') THEN
      EXECUTE pg_catalog.format('SELECT pg_catalog.sum(pg_catalog.hashtextextended(pg_catalog.concat(ROW(t.*)) COLLATE pg_catalog."C", 0::pg_catalog.int8)) FROM %s t
        WHERE CASE WHEN pg_catalog.age(t.xmin) OPERATOR(pg_catalog.<=) 0 THEN sluice.is_own(t.xmin) END', target) INTO total;
    END IF;
  END IF;
  RETURN total;
END $$;
