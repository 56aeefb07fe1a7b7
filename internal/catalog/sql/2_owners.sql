-- Things that dumps and restores leave to a superuser in PostgreSQL.

-- The default role may let another role read past row security.
CREATE FUNCTION sluice.set_bypass(role name, bypass boolean, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  IF (sluice.actor() <> 'sluice' OR role = 'sluice') AND (SELECT rolbypassrls <> bypass FROM pg_authid WHERE rolname = role) THEN
    RAISE insufficient_privilege USING MESSAGE = 'only the role sluice may change the BYPASSRLS attribute, and not its own';
  END IF;
  UPDATE pg_authid SET rolbypassrls = bypass WHERE rolname = role AND oid >= 16384 AND NOT rolsuper AND NOT rolreplication;
END $$;

-- The default role may make a role that is a member of itself. From PostgreSQL 16 on, no role may grant itself, and
-- the creator's ADMIN option on the new role counts as a circle. That option carries no privileges, and
-- PostgreSQL's walks of the memberships allow for circles. So it is set aside for the grant.
CREATE FUNCTION sluice.join_default_role(role name, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  superuser CONSTANT oid := 10;
  creator pg_auth_members;
BEGIN
  PERFORM sluice.authorize(token);
  IF current_setting('server_version_num')::int < 160000 THEN
    EXECUTE format('GRANT sluice TO %I GRANTED BY %I', role, sluice.actor());
    RETURN;
  END IF;
  IF 'sluice'::text::regrole <> quote_ident(sluice.actor())::regrole THEN
    RAISE insufficient_privilege USING MESSAGE = 'permission denied to grant role "sluice"', DETAIL = 'Only that role itself may grant it.';
  END IF;
  DELETE FROM pg_auth_members WHERE roleid = quote_ident(role)::regrole AND member = 'sluice'::text::regrole AND grantor = superuser
    RETURNING * INTO STRICT creator;
  EXECUTE format('GRANT sluice TO %I', role);
  INSERT INTO pg_auth_members SELECT creator.*;
END $$;

CREATE FUNCTION sluice.leave_default_role(role name, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  IF sluice.actor() <> 'sluice' AND NOT (current_setting('server_version_num')::int < 160000 AND (SELECT rolcreaterole FROM pg_authid WHERE rolname = sluice.actor()))
    AND NOT pg_has_role(sluice.actor(), 'sluice', 'MEMBER WITH ADMIN OPTION') THEN
    RAISE insufficient_privilege USING MESSAGE = 'permission denied to revoke role "sluice"';
  END IF;
  EXECUTE format('REVOKE sluice FROM %I', role);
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

-- A publication's new owner needs CREATE on the database, which is in no dump. This is lend_schemas for that.
CREATE FUNCTION sluice.lend_creation(role name, lend boolean, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  borrower oid := (SELECT oid FROM pg_authid WHERE rolname = role);
  superuser CONSTANT oid := 10;
  loan aclitem := makeaclitem(borrower, superuser, 'CREATE', false);
BEGIN
  PERFORM sluice.authorize(token);
  UPDATE pg_database SET datacl = CASE WHEN lend THEN datacl || loan ELSE datacl[:cardinality(datacl) - 1] END
  WHERE datname = current_database() AND CASE WHEN NOT lend THEN datacl[cardinality(datacl)] = loan
    ELSE has_database_privilege(sluice.actor(), oid, 'CREATE WITH GRANT OPTION') AND NOT has_database_privilege(borrower, oid, 'CREATE') END;
END $$;
