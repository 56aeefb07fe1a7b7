-- What brings the roles and settings along: whose it is, its key, and the statements that make, change and undo it. What is left behind comes last, without a key.
WITH roles AS (SELECT * FROM pg_authid WHERE NOT rolsuper AND rolname !~ '^pg_'),
db AS (SELECT * FROM pg_database WHERE datname = current_database()),
members AS (SELECT m.*, to_jsonb(m) AS options, rolinherit, roleid IN (SELECT oid FROM roles) AS comes
  FROM pg_auth_members m JOIN roles r ON r.oid = member),
given (rank, role, name, value) AS (
  SELECT 0, 0::oid, lower(name), setting FROM pg_file_settings WHERE applied
  UNION ALL SELECT 1, 0, lower(name), current_setting(name) FROM pg_settings WHERE source = 'command line'
  UNION ALL SELECT 2 + (setdatabase <> 0)::int, setrole, lower(split_part(s, '=', 1)), substr(s, strpos(s, '=') + 1)
    FROM pg_db_role_setting, db, unnest(setconfig) s WHERE setdatabase IN (0, db.oid)),
settings AS (SELECT g.*, coalesce(context, 'user') = 'user' AND (role IN (SELECT oid FROM roles) AND g.name !~ '\.'
    OR role = 0 AND g.name <> 'default_transaction_read_only') AS comes
  FROM given g LEFT JOIN pg_settings s ON lower(s.name) = g.name
  WHERE rank > 1 OR g.name ~ '\.' OR context = 'user' AND category ~ '^(Client Connection|Version)')
SELECT coalesce('role ' || nullif(role, 0)::regrole, 'settings'), key, make, coalesce(change, make), undo FROM (
  SELECT 1, oid, 'role', format('CREATE ROLE %I %s;', rolname, attributes), format('ALTER ROLE %I %s;', rolname, attributes), format('DROP ROLE %I;', rolname)
    FROM roles, format('%s %s %s %s %s PASSWORD %L %s', CASE WHEN rolcanlogin THEN 'LOGIN' ELSE 'NOLOGIN' END, CASE WHEN rolinherit THEN 'INHERIT' ELSE 'NOINHERIT' END,
      CASE WHEN rolcreaterole THEN 'CREATEROLE' ELSE 'NOCREATEROLE' END, CASE WHEN rolbypassrls THEN 'BYPASSRLS' ELSE 'NOBYPASSRLS' END,
      CASE WHEN rolreplication THEN 'REPLICATION' ELSE 'NOREPLICATION' END, substring(rolpassword FROM '^SCRAM.*'),
      'VALID UNTIL ' || quote_literal(to_json(rolvaliduntil) #>> '{}')) attributes
  UNION ALL SELECT 2, oid, 'comment', format('COMMENT ON ROLE %I IS %L;', rolname, note), NULL, format('COMMENT ON ROLE %I IS NULL;', rolname)
    FROM roles, shobj_description(oid, 'pg_authid') note WHERE note IS NOT NULL
  UNION ALL SELECT DISTINCT 2, member, make, make, NULL, format('REVOKE %s FROM %s;', roleid::regrole, member::regrole)
    FROM members, format('GRANT %s TO %s%s;', roleid::regrole, member::regrole, ' WITH ' || nullif(concat_ws(', ',
      CASE WHEN admin_option THEN 'ADMIN OPTION' END, 'INHERIT ' || nullif(options ->> 'inherit_option', rolinherit::text),
      'SET ' || nullif(options ->> 'set_option', 'true')), '')) make WHERE comes
  -- It must act for those that own objects, or have passed rights on.
  UNION ALL SELECT 2, oid, 'sluice', format('GRANT %I TO sluice;', rolname), NULL, '' FROM roles
    WHERE oid IN (SELECT refobjid FROM pg_shdepend, db WHERE dbid = db.oid UNION ALL SELECT datdba FROM db)
  UNION ALL SELECT 3, 0, 'public', 'REVOKE ALL ON DATABASE sluice FROM PUBLIC;', NULL, ''
  UNION ALL SELECT DISTINCT 4, grantee, concat(privilege_type, is_grantable), format('GRANT %s ON DATABASE sluice TO %s%s;', privilege_type, who,
      CASE WHEN is_grantable OR grantee = datdba THEN ' WITH GRANT OPTION' END), NULL, format('REVOKE %s ON DATABASE sluice FROM %s;', privilege_type, who)
    FROM db, aclexplode(coalesce(datacl, acldefault('d', datdba))), coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC') who
    WHERE grantee = 0 OR grantee IN (SELECT oid FROM roles)
  UNION ALL (SELECT DISTINCT ON (role, name) 5, role, 'set ' || name, CASE WHEN name ~ '\.'
      THEN format('SECURITY LABEL FOR sluice ON SCHEMA public IS %L;', 'database settings ' || json_build_array(name || '=' || value))
      ELSE format('ALTER %s SET %I = %s;', target, name, coalesce((SELECT string_agg(quote_literal(coalesce(replace(m[1], '""', '"'), lower(m[2]))), ', ')
        FROM regexp_matches(value, '"((?:[^"]|"")*)"|([^,\s"]+)', 'g') m WHERE name = 'search_path'), quote_literal(value))) END,
      NULL, format('ALTER %s RESET %I;', target, name)
    FROM settings, coalesce('ROLE ' || nullif(role, 0)::regrole, 'DATABASE sluice') target WHERE comes ORDER BY role, name, rank DESC)
  UNION ALL SELECT 9, 0, '', 'left behind: ' || what, NULL, '' FROM (
    SELECT format('%s of %I', what, rolname) FROM pg_authid, LATERAL (VALUES ('the whole superuser role', rolsuper),
      ('CREATEDB', rolcreatedb > rolsuper), ('CONNECTION LIMIT', rolconnlimit >= 0),
      ('the MD5 password', rolpassword ~ '^md5')) a (what, has) WHERE has
    UNION ALL SELECT format('the membership of %s in %s', member::regrole, roleid::regrole) FROM members WHERE NOT comes
    UNION ALL SELECT format('the setting %s of %s', name, coalesce(nullif(role, 0)::regrole::text, 'the database'))
      FROM settings WHERE NOT comes
    UNION ALL SELECT 'the rights on ' || pg_describe_object(classid, objid, 0) FROM pg_shdepend
      WHERE classid = to_regclass('pg_parameter_acl')
    UNION ALL SELECT what || ' of the database' FROM db, LATERAL (VALUES ('CONNECTION LIMIT', datconnlimit >= 0),
      ('the comment', shobj_description(oid, 'pg_database') <> ''),
      ('the LC_CTYPE', datctype IN ('C', 'POSIX'))) a (what, has) WHERE has
    UNION ALL SELECT 'the replication slot ' || slot_name FROM pg_replication_slots WHERE database = current_database() AND slot_name !~ '^sluice_import'
    UNION ALL SELECT 'the publication ' || pubname FROM pg_publication WHERE pubname !~ '^sluice_import'
  ) lost (what)
) lines (turn, role, key, make, change, undo) ORDER BY turn, make;
