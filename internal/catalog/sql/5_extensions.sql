-- Extensions that PostgreSQL does not trust. One that the operator allows is installed as a trusted one
-- would be: its script runs as the superuser, and the extension then belongs to the role that asked.

-- Those that CREATE EXTENSION or an update would have to install, and that take a superuser. An empty version is the default one.
CREATE FUNCTION sluice.untrusted_extensions(extension text, wanted text, updating boolean) RETURNS SETOF name LANGUAGE sql STABLE
  SET search_path = pg_catalog, pg_temp AS $$
  WITH RECURSIVE versions AS MATERIALIZED (
    SELECT v.name, superuser AND NOT trusted AS untrusted, requires FROM pg_available_extension_versions v JOIN pg_available_extensions e USING (name)
    WHERE version = coalesce(CASE WHEN v.name = extension THEN nullif(wanted, '') END, default_version)
      AND (installed_version IS NOT NULL) = (updating AND v.name = extension)
  ), needed AS (
    SELECT * FROM versions WHERE name = extension UNION SELECT v.* FROM needed JOIN versions v ON v.name = ANY (needed.requires)
  ) SELECT name FROM needed WHERE untrusted ORDER BY name <> extension, name;
$$;

-- Such a script is not written for schemas in which others have put namesakes and overloads. So until pg_sluice.show_names, the
-- users' functions, operators and types have names that no script has. Only this transaction sees that. It returns the real ones.
CREATE FUNCTION pg_sluice.hide_names() RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  schemas CONSTANT oid[] := pg_my_temp_schema() || ARRAY(SELECT oid FROM sluice.user_schemas);
  superusers CONSTANT oid[] := ARRAY(SELECT oid FROM pg_authid WHERE rolsuper);
  names CONSTANT jsonb := jsonb_build_object(
    'functions', (SELECT jsonb_object_agg(oid, proname) FROM pg_proc WHERE pronamespace = ANY (schemas) AND proowner <> ALL (superusers)),
    'operators', (SELECT jsonb_object_agg(oid, oprname) FROM pg_operator WHERE oprnamespace = ANY (schemas) AND oprowner <> ALL (superusers)),
    'types', (SELECT jsonb_object_agg(oid, typname) FROM pg_type WHERE typnamespace = ANY (schemas) AND typowner <> ALL (superusers)));
BEGIN
  -- A relation's row cannot be changed without waiting for VACUUM. Only one that could pass for another extension's matters.
  PERFORM sluice.refuse(format('a script could take %s for %s', mine.oid::regclass, theirs.oid::regclass), 'Rename it while the extension is installed.')
  FROM pg_class mine JOIN pg_class theirs USING (relname)
  WHERE ARRAY[mine.relnamespace, theirs.relnamespace] <@ schemas AND mine.relowner <> ALL (superusers) AND theirs.relowner = ANY (superusers) AND mine.relkind NOT IN ('i', 'I');
  UPDATE pg_proc SET proname = 'hidden ' || oid WHERE names -> 'functions' ? oid::text;
  UPDATE pg_operator SET oprname = 'hidden ' || oid WHERE names -> 'operators' ? oid::text;
  UPDATE pg_type SET typname = 'hidden ' || oid WHERE names -> 'types' ? oid::text;
  RETURN names;
END $$;

CREATE FUNCTION pg_sluice.show_names(names jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  detail text;
  catalog text;
BEGIN
  UPDATE pg_proc SET proname = names -> 'functions' ->> oid::text WHERE names -> 'functions' ? oid::text;
  UPDATE pg_operator SET oprname = names -> 'operators' ->> oid::text WHERE names -> 'operators' ? oid::text;
  UPDATE pg_type SET typname = names -> 'types' ->> oid::text WHERE names -> 'types' ? oid::text;
EXCEPTION WHEN unique_violation THEN
  GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL, catalog = TABLE_NAME;
  RAISE USING ERRCODE = CASE catalog WHEN 'pg_type' THEN 'duplicate_object' ELSE 'duplicate_function' END,
    MESSAGE = format('the extension has an object "%s", which already exists', substring(detail FROM '=[(]([^,]*)'));
END $$;

-- Action is create, cascade or update. A session could give the setting any value, so the list comes from the file.
CREATE FUNCTION sluice.install_extension(extension text, wanted text, action text, schema text, path_schema text, token bytea)
RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  actor CONSTANT name := sluice.actor();
  extensions CONSTANT oid[] := ARRAY(SELECT oid FROM pg_extension);
  tables CONSTANT oid[] := ARRAY(SELECT oid FROM pg_class WHERE relkind = 'r');
  triggers CONSTANT oid[] := ARRAY(SELECT oid FROM pg_event_trigger);
  barred name;
  made regclass;
  filled boolean;
  names jsonb;
BEGIN
  PERFORM sluice.authorize(token);
  SELECT min(e) INTO barred FROM sluice.untrusted_extensions(extension, wanted, action = 'update') e
  WHERE NOT EXISTS (SELECT FROM pg_file_settings WHERE name = 'sluice_extensions.allowed' AND e = ANY (string_to_array(setting, ',')));
  IF barred IS NOT NULL THEN
    RAISE insufficient_privilege USING MESSAGE = format('permission denied to %s extension "%s"', replace(action, 'cascade', 'create'), barred),
      DETAIL = format('PostgreSQL does not trust it, and shard %s does not allow it.', sluice.own_shard()),
      HINT = format('Start all shard nodes with --extension %s.', barred);
  ELSIF action = 'update' AND NOT EXISTS (SELECT FROM pg_extension WHERE extname = extension AND pg_has_role(actor, extowner, 'USAGE')) THEN
    RAISE insufficient_privilege USING MESSAGE = format('must be owner of extension %s', extension);
  ELSIF NOT has_database_privilege(actor, current_database(), 'CREATE') THEN
    RAISE insufficient_privilege USING MESSAGE = format('permission denied to %s extension "%s"', replace(action, 'cascade', 'create'), extension),
      HINT = 'Must have CREATE privilege on current database.';
  END IF;
  PERFORM sluice.refuse(format('extension %s cannot be put in the schema %s', extension, s), 'Name another schema.')
    FROM coalesce(nullif(schema, ''), path_schema) s WHERE action <> 'update' AND (s IN ('sluice', 'information_schema') OR s ^@ 'pg_');

  names := pg_sluice.hide_names();
  -- PostgreSQL installs into the first schema of the path, unless the extension or the statement names one.
  PERFORM set_config('search_path', CASE WHEN path_schema <> '' THEN quote_ident(path_schema) ELSE '' END, true);
  EXECUTE CASE WHEN action OPERATOR(pg_catalog.=) 'update'
    THEN pg_catalog.format('ALTER EXTENSION %I UPDATE %s', extension, CASE WHEN wanted OPERATOR(pg_catalog.<>) '' THEN pg_catalog.format('TO %L', wanted) END)
    ELSE pg_catalog.format('CREATE EXTENSION %I %s %s %s', extension,
      CASE WHEN schema OPERATOR(pg_catalog.<>) '' THEN pg_catalog.format('SCHEMA %I', schema) END,
      CASE WHEN wanted OPERATOR(pg_catalog.<>) '' THEN pg_catalog.format('VERSION %L', wanted) END,
      CASE WHEN action OPERATOR(pg_catalog.=) 'cascade' THEN 'CASCADE' END) END;
  SET LOCAL search_path = pg_catalog, pg_temp;
  PERFORM pg_sluice.show_names(names);

  PERFORM sluice.refuse(format('extension %s has the event trigger %s, which would fire once on each shard', extension, evtname), 'Do without it.')
    FROM pg_event_trigger WHERE oid <> ALL (triggers);
  -- There is no ALTER EXTENSION ... OWNER.
  WITH given AS (UPDATE pg_extension SET extowner = (SELECT oid FROM pg_roles WHERE rolname = actor) WHERE oid <> ALL (extensions) RETURNING tableoid, oid, extowner)
  INSERT INTO pg_shdepend SELECT (SELECT oid FROM pg_database WHERE datname = current_database()), tableoid, oid, 0, 'pg_authid'::regclass, extowner, 'o' FROM given;
  FOR made IN SELECT oid FROM pg_class WHERE relkind = 'r' AND oid <> ALL (tables) LOOP
    -- Compiled functions read such a table wherever they run, as PostGIS's do spatial_ref_sys.
    EXECUTE format('SELECT EXISTS (SELECT FROM %s)', made) INTO filled;
    PERFORM sluice.put_label('pg_class', made, 0, 'reference') WHERE filled;
    -- A dump has the rows of these, and there is no superuser to restore them.
    IF EXISTS (SELECT FROM pg_extension WHERE made = ANY (extconfig)) THEN
      EXECUTE format('GRANT SELECT, INSERT, UPDATE, DELETE ON %s TO %I', made, actor);
    END IF;
  END LOOP;
END $$;

-- Loads the extensions' libraries, as any call of their functions would, and lists the settings that have a dot. A backend knows no others.
CREATE FUNCTION sluice.library_settings() RETURNS text LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  library text;
BEGIN
  FOR library IN SELECT DISTINCT probin FROM pg_proc WHERE oid >= 16384 AND probin <> '' AND pg_sluice.is_user_schema(pronamespace) LOOP
    EXECUTE format('LOAD %L', library);
  END LOOP;
  RETURN (SELECT coalesce(string_agg(lower(name), ' '), '') FROM pg_show_all_settings() WHERE strpos(name, '.') > 0);
END $$;

-- Each shard has run the script by itself. This sums up what the extensions' tables hold, for the gateway to compare.
CREATE FUNCTION sluice.extensions_rows(token bytea) RETURNS text LANGUAGE plpgsql :PRIVILEGED :EXACT AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN (SELECT string_agg(sluice.run_as_owner(oid,
      format('SELECT pg_catalog.sum(pg_catalog.hashtextextended(pg_catalog.concat(ROW(t.*)), 0)) FROM ONLY %s t', oid::regclass), 'pg_catalog'), ' ' ORDER BY oid::regclass::text)
    FROM sluice.tables WHERE placement = 'reference'
      AND oid IN (SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e'));
END $$;
