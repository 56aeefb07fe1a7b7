-- The dump's rights come last. Until then the roles of $1 are lent what they need to fill and define their objects, and nobody may call
-- a SECURITY DEFINER function that is closed to it on the old server. Each row has a statement, what undoes it unless the dump does,
-- and how a dump begins to make its function.
WITH roles AS (SELECT oid AS role FROM pg_roles WHERE rolname = ANY ($1::text[])),
schemas AS (SELECT * FROM pg_namespace n WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'sluice_import')
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (n.tableoid, n.oid, 'e'))),
closed AS (SELECT p.oid, proowner, pronamespace, has_function_privilege('public', p.oid, 'EXECUTE') AS is_public,
    CASE prokind WHEN 'p' THEN 'CREATE PROCEDURE ' ELSE 'CREATE FUNCTION ' END || format('%I.%I(', nspname, proname) AS make FROM pg_proc p JOIN schemas n ON n.oid = pronamespace
  WHERE prosecdef AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype) AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e'))
    AND NOT (has_function_privilege('public', p.oid, 'EXECUTE') AND has_schema_privilege('public', n.oid, 'USAGE'))),
-- A role's objects, with their indexes, triggers and so on, and the schemas of what those use.
own AS (SELECT role, classid, objid FROM roles JOIN pg_shdepend ON refobjid = role AND deptype = 'o' AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database())),
parts AS (TABLE own UNION SELECT role, d.classid, d.objid FROM own o JOIN pg_depend d ON (refclassid, refobjid) = (o.classid, o.objid) AND deptype IN ('a', 'i')),
used AS (SELECT role, schema, bool_or(is_home) AS is_home FROM (SELECT role, classid, objid, true FROM own
    UNION SELECT role, refclassid, refobjid, false FROM parts JOIN pg_depend USING (classid, objid)) AS o (role, class, object, is_home), pg_identify_object(class, object, 0)
  GROUP BY 1, 2),
rights (role, what, make) AS (
  SELECT role, CASE WHEN is_home THEN 'USAGE, CREATE' ELSE 'USAGE' END || ' ON SCHEMA ' || n.oid::regnamespace, ''
    FROM roles CROSS JOIN schemas n LEFT JOIN LATERAL (SELECT is_home FROM used WHERE used.role = roles.role AND schema = quote_ident(nspname)) u ON true
    WHERE (is_home IS NOT NULL OR has_schema_privilege(role, n.oid, 'USAGE')) AND NOT pg_has_role(role, nspowner, 'USAGE')
  UNION SELECT role, 'REFERENCES ON ' || p.oid::regclass, '' FROM roles JOIN pg_class c ON c.relowner = role JOIN pg_constraint ON conrelid = c.oid JOIN pg_class p ON p.oid = confrelid
    WHERE NOT pg_has_role(role, p.relowner, 'USAGE')
  UNION SELECT role, 'TRIGGER ON ' || p.oid::regclass, '' FROM roles JOIN pg_class c ON c.relowner = role AND c.relkind = 'p' AND c.relhastriggers,
    pg_partition_tree(c.oid) JOIN pg_class p ON p.oid = relid WHERE NOT pg_has_role(role, p.relowner, 'USAGE')
  UNION SELECT role, 'EXECUTE ON ROUTINE ' || f.oid::regprocedure, make FROM roles, closed f WHERE has_function_privilege(role, f.oid, 'EXECUTE') AND role <> proowner
    AND (has_schema_privilege(role, pronamespace, 'USAGE')
      OR EXISTS (SELECT FROM parts p JOIN pg_depend USING (classid, objid) WHERE p.role = roles.role AND (refclassid, refobjid) = ('pg_proc'::regclass, f.oid))))
SELECT format('REVOKE EXECUTE ON ROUTINE %s FROM PUBLIC', oid::regprocedure), CASE WHEN is_public THEN format('GRANT EXECUTE ON ROUTINE %s TO PUBLIC', oid::regprocedure) ELSE '' END, make FROM closed
UNION ALL SELECT format('GRANT %s TO %s', what, role::regrole), format('REVOKE %s FROM %s', what, role::regrole), make FROM rights
ORDER BY 1
