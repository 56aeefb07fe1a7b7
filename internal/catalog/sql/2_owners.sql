-- Two things that dumps and restores leave to a superuser in PostgreSQL.

-- The default role may let another role read past row security.
CREATE FUNCTION sluice.set_bypass(role name, bypass boolean, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  IF (sluice.actor() <> 'sluice' OR role = 'sluice') AND (SELECT rolbypassrls <> bypass FROM pg_authid WHERE rolname = role) THEN
    RAISE insufficient_privilege USING MESSAGE = 'only the role sluice may change the BYPASSRLS attribute, and not its own';
  END IF;
  UPDATE pg_authid SET rolbypassrls = bypass WHERE rolname = role AND oid >= 16384 AND NOT rolsuper AND NOT rolreplication;
END $$;

-- An object's new owner needs CREATE on its schema, which a dump grants last. The schema's owner could grant it
-- for a moment, so this does: it appends the privilege before OWNER TO, and takes it off afterwards.
CREATE FUNCTION sluice.lend_schemas(role name, lend boolean, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  borrower oid := (SELECT oid FROM pg_authid WHERE rolname = role);
  superuser CONSTANT oid := 10;
  loan aclitem := makeaclitem(borrower, superuser, 'CREATE', false);
BEGIN
  PERFORM sluice.authorize(token);
  IF lend THEN
    UPDATE pg_namespace SET nspacl = coalesce(nspacl, acldefault('n', nspowner)) || loan
    WHERE oid IN (SELECT oid FROM sluice.user_schemas) AND pg_has_role(sluice.actor(), nspowner, 'USAGE') AND NOT has_schema_privilege(borrower, oid, 'CREATE');
  ELSE
    UPDATE pg_namespace SET nspacl = nullif(array_remove(nspacl, loan), acldefault('n', nspowner)) WHERE nspacl[cardinality(nspacl)] = loan;
  END IF;
END $$;
