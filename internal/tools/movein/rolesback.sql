-- Like roles.sql, for what goes back and objects.sql does not compare. A subject is a role's id, which outlasts a new name, or 0.
-- In the statements, %[1]s stands for the role and %[2]s for the old database.
WITH roles AS (SELECT * FROM sluice.declared_roles()),
settings AS (SELECT DISTINCT ON (role, name) role, name, substr(s, strpos(s, '=') + 1) AS value
  FROM roles, unnest(settings) WITH ORDINALITY AS u (s, place), lower(split_part(s, '=', 1)) name ORDER BY role, name, place DESC)
SELECT role::text, key, make, make, undo FROM (
  -- Each attribute has a line of its own. An MD5 password never came along, and must outlast a change of the others.
  SELECT role, key, 'ALTER ROLE %[1]s ' || make, 'ALTER ROLE %[1]s ' || undo FROM roles JOIN pg_roles ON oid = role, LATERAL (VALUES
    ('password', 'PASSWORD ' || quote_literal(password), 'PASSWORD NULL'),
    ('expiry', 'VALID UNTIL ' || quote_literal(rolvaliduntil), 'VALID UNTIL ''infinity'''),
    ('createrole', CASE WHEN createrole THEN 'CREATEROLE' END, 'NOCREATEROLE'),
    ('replication', CASE WHEN rolreplication THEN 'REPLICATION' END, 'NOREPLICATION')) AS a (key, make, undo) WHERE make IS NOT NULL
  UNION ALL SELECT role, 'comment', 'COMMENT ON ROLE %[1]s IS ' || replace(quote_literal(note), '%', '%%'), 'COMMENT ON ROLE %[1]s IS NULL'
    FROM roles, shobj_description(role, 'pg_authid') note WHERE note IS NOT NULL
  -- The superuser's grant to PUBLIC is only for the backends of open sessions.
  UNION ALL SELECT DISTINCT grantee, concat(privilege_type, is_grantable),
      concat('GRANT ', privilege_type, ' ON DATABASE %[2]s TO %[1]s', CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END),
      concat('REVOKE ', privilege_type, ' ON DATABASE %[2]s FROM %[1]s')
    FROM pg_database, aclexplode(datacl) WHERE datname = current_database() AND (grantee, grantor, privilege_type) <> (0, datdba, 'CONNECT')
  UNION ALL SELECT role, 'set ' || name, target || replace(format(' SET %I = %s', name, coalesce((SELECT string_agg(quote_literal(coalesce(replace(m[1], '""', '"'), lower(m[2]))), ', ')
        FROM regexp_matches(value, '"((?:[^"]|"")*)"|([^,\s"]+)', 'g') m WHERE name = 'search_path'), quote_literal(value))), '%', '%%'),
      concat(target, reset, CASE WHEN role <> 0 THEN '; ALTER ROLE %[1]s' || reset END)
    FROM settings, concat('ALTER ', CASE WHEN role <> 0 THEN 'ROLE %[1]s IN ' END, 'DATABASE %[2]s') target, replace(format(' RESET %I', name), '%', '%%') reset
) AS lines (role, key, make, undo) ORDER BY 1, 2;
