-- What keeps the old database from being moved. One with a name changes answers or rights, and may be accepted. $1 says that the import has not begun.
WITH tables AS (
  SELECT c.* FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE relkind = 'r' AND nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'sluice_import')),
db AS (SELECT * FROM pg_database WHERE datname = current_database()),
forced AS (SELECT oid FROM pg_class WHERE relrowsecurity AND relforcerowsecurity),
logins AS (SELECT oid, rolname FROM pg_authid WHERE rolcanlogin AND NOT rolsuper AND rolpassword ~ '^SCRAM'),
-- The lines of pg_hba.conf that each of those roles can meet here.
rules AS (
  SELECT l.oid AS role, h.*, auth_method IN ('trust', 'password', 'md5', 'scram-sha-256') AND (options::text ~ 'clientcert') IS NOT TRUE AS admits
  FROM (SELECT row_number() OVER () AS place, * FROM pg_hba_file_rules) h, logins l, db
  WHERE EXISTS (SELECT FROM unnest(database) d WHERE d IN ('all', datname) OR d = 'sameuser' AND rolname = datname OR d ~ '^/' AND datname ~ substr(d, 2)
      OR d IN ('samerole', 'samegroup') AND pg_has_role(l.oid, (SELECT r.oid FROM pg_roles r WHERE r.rolname = datname), 'MEMBER'))
    AND EXISTS (SELECT FROM unnest(user_name) u WHERE u IN ('all', rolname) OR u ~ '^/' AND rolname ~ substr(u, 2)
      OR pg_has_role(l.oid, (SELECT r.oid FROM pg_roles r WHERE '+' || r.rolname = u), 'MEMBER')))
SELECT '', what FROM (
  SELECT 'wal_level is not logical: set it, and restart the old server' WHERE current_setting('wal_level') <> 'logical'
  UNION ALL SELECT 'two more replication slots are needed: raise max_replication_slots'
    WHERE $1 AND current_setting('max_replication_slots')::int < 2 + (SELECT count(*) FROM pg_replication_slots)
  UNION ALL SELECT 'another import has the schema sluice_import: end it with --finish, or with --reopen if it has switched' WHERE $1 AND to_regnamespace('sluice_import') IS NOT NULL
  UNION ALL SELECT format('changes of large objects cannot be followed, and there is the large object %s: keep them in bytea columns', min(oid))
    FROM pg_largeobject_metadata HAVING count(*) > 0
  UNION ALL SELECT format('the subscription %I would write on after the switch: disable it', subname) FROM pg_subscription, db WHERE subenabled AND subdbid = db.oid
  UNION ALL SELECT format('the check %I is NOT VALID, so a replayed row could break it: validate it, or drop it until after the switch', conname)
    FROM pg_constraint WHERE contype IN ('c', 'n') AND NOT convalidated
  UNION ALL SELECT format('%s is unlogged: ALTER TABLE %1$s SET LOGGED', oid::regclass) FROM tables WHERE relpersistence = 'u'
  UNION ALL SELECT format('%s is part of an extension, so its rows would be left out', t.oid::regclass)
    FROM tables t JOIN pg_depend ON (classid, objid, deptype) = ('pg_class'::regclass, t.oid, 'e')
  UNION ALL SELECT format('%s has the rule %I, which would run a second time: use a trigger', ev_class::regclass, rulename)
    FROM pg_rewrite JOIN tables t ON t.oid = ev_class
  UNION ALL SELECT format('%s has the trigger %I, which would fire for replayed rows: ALTER TABLE %1$s ENABLE TRIGGER %2$I', tgrelid::regclass, tgname)
    FROM pg_trigger JOIN tables t ON t.oid = tgrelid WHERE tgenabled IN ('A', 'R') AND tgname <> 'sluice_import_fence'
  UNION ALL SELECT format('%s has REPLICA IDENTITY FULL and the virtual column %I, so publishing it would stop its updates: use a key as its identity', attrelid::regclass, attname)
    FROM pg_attribute JOIN tables t ON t.oid = attrelid WHERE relreplident = 'f' AND attgenerated = 'v' AND NOT attisdropped
  UNION ALL SELECT format('%s has the generated column %I in its replica identity: ALTER TABLE %1$s REPLICA IDENTITY FULL', attrelid::regclass, attname)
    FROM tables t JOIN pg_index ON indexrelid = pg_get_replica_identity_index(t.oid) JOIN pg_attribute ON attrelid = t.oid AND attnum = ANY (indkey[:indnkeyatts - 1])
    WHERE relreplident <> 'f' AND attgenerated <> ''
  UNION ALL SELECT format('%s has no replica identity: add a primary key that is not deferrable, or ALTER TABLE %1$s REPLICA IDENTITY FULL', oid::regclass)
    FROM tables WHERE relreplident <> 'f' AND pg_get_replica_identity_index(oid) IS NULL
) AS barring (what)
UNION ALL SELECT 'collation', 'the cluster sorts and compares text by its bytes, and the old database by a locale: name a collation where the order matters'
  FROM db WHERE CASE to_jsonb(db) ->> 'datlocprovider' WHEN 'i' THEN true WHEN 'b' THEN false ELSE datcollate !~ '^(C|C\..*|POSIX)$' END
UNION ALL SELECT concat_ws(' ', type, identity), format('the %s %s passes forced row security as a superuser''s, and would not as that of sluice: give it to a role with BYPASSRLS', type, identity)
  FROM (SELECT tableoid, oid, proowner FROM pg_proc WHERE prosecdef AND pronamespace IS DISTINCT FROM to_regnamespace('sluice_import')
    UNION SELECT c.tableoid, c.oid, relowner FROM pg_class c JOIN pg_rewrite r ON ev_class = c.oid JOIN pg_depend ON (classid, objid) = (r.tableoid, r.oid)
      WHERE relkind = 'm' OR refclassid = c.tableoid AND refobjid IN (TABLE forced) AND (reloptions::text ~* 'security_invoker=(t|y|on|1)') IS NOT TRUE
  ) AS o (class, object, owner) JOIN pg_roles r ON r.oid = owner, pg_identify_object(class, object, 0)
  WHERE rolsuper AND EXISTS (TABLE forced) AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (class, object, 'e'))
-- The objects of PostgreSQL and its extensions are a superuser's, so the cluster has them with their first rights.
UNION ALL SELECT 'rights in ' || part, format('PUBLIC has lost rights in %s, as on the %s, and would have them on the cluster', part, min(type || ' ' || identity))
  FROM (SELECT tableoid, oid, proacl, acldefault('f', proowner) FROM pg_proc UNION ALL SELECT tableoid, oid, relacl, NULL FROM pg_class
    UNION ALL SELECT tableoid, oid, typacl, acldefault('T', typowner) FROM pg_type UNION ALL SELECT tableoid, oid, lanacl, acldefault('l', lanowner) FROM pg_language
  ) AS o (class, object, acl, usual) LEFT JOIN pg_init_privs ON (classoid, objoid, objsubid) = (class, object, 0), pg_identify_object(class, object, 0),
    coalesce((SELECT quote_ident(extname) FROM pg_depend JOIN pg_extension e ON e.oid = refobjid WHERE (classid, objid, deptype) = (class, object, 'e')),
      CASE WHEN object < 16384 THEN 'pg_catalog' END) part
  WHERE acl IS NOT NULL AND part IS NOT NULL AND EXISTS (SELECT privilege_type FROM aclexplode(nullif(coalesce(initprivs, usual), '{}')) WHERE grantee = 0
    EXCEPT SELECT privilege_type FROM aclexplode(nullif(acl, '{}')) WHERE grantee = 0)
  GROUP BY part
UNION ALL SELECT format('login %I', rolname), format('pg_hba.conf holds %I back, and the cluster would let it in by its password, from anywhere: take its password or its LOGIN', rolname)
  FROM logins l WHERE NOT EXISTS (SELECT FROM rules WHERE role = l.oid AND admits)
    -- A line that comes before one which admits it rejects it, or asks for more than a password.
    OR EXISTS (SELECT FROM rules a JOIN rules b ON a.role = b.role AND a.place < b.place AND (a.type = 'local') = (b.type = 'local')
      WHERE a.role = l.oid AND NOT a.admits AND b.admits)
    -- Others may come from an address that it may not.
    OR EXISTS (SELECT FROM rules a WHERE admits AND type <> 'local' AND NOT EXISTS (SELECT FROM rules b WHERE b.role = l.oid AND b.admits
      AND (b.address = 'all' OR b.netmask IN ('0.0.0.0', '::') OR (b.address, b.netmask) IS NOT DISTINCT FROM (a.address, a.netmask))));
