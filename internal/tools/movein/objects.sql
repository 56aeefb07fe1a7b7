-- The users' objects, each with its name, its owner and rights, and a digest of its definition. This runs on both sides, which may be of
-- different versions. Superusers and sluice count as one, without a name. $1 says that the cluster's triggers and forced policies are on.
WITH schemas AS (SELECT * FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'sluice', 'sluice_import')),
users AS (SELECT * FROM pg_roles WHERE NOT rolsuper AND rolname !~ '^pg_' AND rolname NOT IN ('sluice', 'sluice_import')),
roles (oid, name) AS (
  SELECT oid, quote_ident(rolname) FROM users UNION ALL SELECT 0, 'PUBLIC'
  UNION ALL SELECT 'pg_database_owner'::regrole, quote_ident(rolname) FROM users u JOIN pg_database ON datdba = u.oid AND datname = current_database()),
relations AS (SELECT * FROM pg_class c WHERE relnamespace IN (SELECT oid FROM schemas)
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'e'))),
objects (class, object, part, owner, acl, state, definition) AS (
  SELECT 'pg_namespace'::regclass, oid, 0, nspowner, coalesce(nspacl, acldefault('n', nspowner)), NULL, NULL FROM schemas
  UNION ALL SELECT 'pg_class'::regclass, c.oid, 0, relowner, coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner)),
      concat(relrowsecurity, relforcerowsecurity AND $1), concat(CASE WHEN relkind IN ('v', 'm') THEN pg_get_viewdef(c.oid) || coalesce(reloptions, '{}')::text END,
      pg_get_partkeydef(c.oid), pg_get_expr(relpartbound, c.oid), ARRAY(SELECT inhparent::regclass FROM pg_inherits WHERE inhrelid = c.oid ORDER BY inhseqno),
      (SELECT (seqtypid, seqincrement) FROM pg_sequence WHERE seqrelid = c.oid))
    FROM relations c WHERE relkind NOT IN ('i', 'I', 'c')
  UNION ALL SELECT 'pg_class'::regclass, attrelid, attnum, NULL, attacl, NULL,
      concat(format_type(atttypid, atttypmod), attnotnull, attcollation::regcollation, attidentity, attgenerated, pg_get_expr(adbin, adrelid))
    FROM pg_attribute JOIN relations c ON c.oid = attrelid LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE attnum > 0 AND NOT attisdropped AND relkind NOT IN ('i', 'I', 'S')
  -- A dump leaves out indexes whose builds have failed.
  UNION ALL SELECT 'pg_class'::regclass, indexrelid, 0, NULL, NULL, NULL, pg_get_indexdef(indexrelid)
    FROM pg_index JOIN relations c ON c.oid = indexrelid WHERE indisvalid OR relkind = 'I'
  UNION ALL SELECT tableoid, oid, 0, NULL, NULL, NULL, pg_get_constraintdef(oid) FROM pg_constraint
    WHERE (conrelid IN (SELECT oid FROM relations) OR contypid <> 0 AND connamespace IN (SELECT oid FROM schemas)) AND contype NOT IN ('n', 't') AND conparentid = 0
  UNION ALL SELECT tableoid, oid, 0, NULL, NULL, CASE WHEN $1 THEN tgenabled::text END, pg_get_triggerdef(oid) FROM pg_trigger
    WHERE tgrelid IN (SELECT oid FROM relations) AND NOT tgisinternal AND tgparentid = 0 AND tgname <> 'sluice_import_fence'
  UNION ALL SELECT tableoid, oid, 0, NULL, NULL, ARRAY(SELECT name FROM roles r WHERE r.oid = ANY (polroles) ORDER BY name COLLATE "C")::text,
      concat(polcmd, polpermissive, pg_get_expr(polqual, polrelid), ' ', pg_get_expr(polwithcheck, polrelid)) FROM pg_policy WHERE polrelid IN (SELECT oid FROM relations)
  UNION ALL SELECT tableoid, oid, 0, NULL, NULL, NULL, pg_get_ruledef(oid) FROM pg_rewrite WHERE ev_class IN (SELECT oid FROM relations) AND rulename <> '_RETURN'
  UNION ALL SELECT tableoid, oid, 0, proowner, coalesce(proacl, acldefault('f', proowner)), prosecdef::text,
    -- An upgrade of the cluster can add this after each LOCK and TRUNCATE, during an import.
    CASE WHEN prokind <> 'a' THEN regexp_replace(pg_get_functiondef(oid), '/[*]sluice  [*]/[^*]*tell_strong_locks[^*]*/[*]sluice[*]/', '', 'g') END
    FROM pg_proc WHERE pronamespace IN (SELECT oid FROM schemas)
  UNION ALL SELECT tableoid, oid, 0, typowner, coalesce(typacl, acldefault('T', typowner)), NULL,
      concat(format_type(typbasetype, typtypmod), typnotnull, pg_get_expr(typdefaultbin, 0), ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder))
    FROM pg_type t WHERE typnamespace IN (SELECT oid FROM schemas)
  UNION ALL SELECT tableoid, oid, 0, NULL, NULL, NULL, NULL FROM pg_cast WHERE oid >= 16384
  UNION ALL SELECT classid, objid, 0, NULL, NULL, NULL, NULL FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid IN (SELECT oid FROM schemas)
    AND deptype = 'n' AND classid <> ALL ('{pg_class, pg_proc, pg_type}'::regclass[])),
named (name, owner, acl, state, definition) AS (
  SELECT type || ' ' || identity, owner, acl, state, definition FROM objects, pg_identify_object(class, object, part)
    WHERE NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, objsubid) = (class, object, 0) AND (deptype = 'e' OR deptype = 'i' AND class <> 'pg_class'::regclass))
  UNION ALL SELECT concat_ws(' ', 'default privileges', (SELECT 'of ' || name FROM roles r WHERE r.oid = defaclrole), 'in ' || nullif(defaclnamespace, 0)::regnamespace,
    'on', defaclobjtype), NULL, defaclacl, NULL, NULL FROM pg_default_acl
  UNION ALL SELECT 'role ' || quote_ident(rolname), NULL, NULL, concat(rolcanlogin, rolinherit, rolbypassrls,
    ARRAY(SELECT DISTINCT g.rolname FROM pg_auth_members JOIN users g ON g.oid = roleid WHERE member = u.oid ORDER BY 1)), NULL FROM users u)
-- MAINTAIN is new in PostgreSQL 17.
SELECT name, concat_ws(' ', (SELECT r.name FROM roles r WHERE r.oid = owner), state, ARRAY(
    SELECT DISTINCT concat(r.name, ' ', privilege_type, CASE WHEN is_grantable THEN '*' END) COLLATE "C"
    FROM aclexplode(nullif(acl, '{}')) JOIN roles r ON r.oid = grantee WHERE privilege_type <> 'MAINTAIN' ORDER BY 1)),
  encode(sha256(convert_to(coalesce(definition, ''), 'UTF8')), 'base64'), CASE WHEN strpos(definition, '/*sluice*/') > 0 THEN definition ELSE '' END
FROM named;
