-- What the gateway needs to take DDL's locks on all shards or none, and to keep them from roles that have no use for them.

-- The users' relations that this transaction has locked against writers, as a JSON array of objects.
CREATE FUNCTION sluice.strong_locks(token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN (SELECT coalesce(jsonb_agg(jsonb_build_object('OID', relation::bigint, 'Mode', mode) ORDER BY relation), '[]') FROM pg_lock_status()
    WHERE pid = sluice.backend_pid() AND locktype = 'relation' AND relation >= 16384 AND mode ~ '^(Share|ShareRowExclusive|Exclusive|AccessExclusive)Lock');
END $$;

-- Takes such locks by Name. If patience is not empty, it waits no longer for each, and then takes none and returns false.
CREATE FUNCTION sluice.take_locks(locks jsonb, patience text, token bytea) RETURNS boolean LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  usual text := current_setting('lock_timeout');
  wanted record;
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM set_config('lock_timeout', patience, true) WHERE patience <> '';
  FOR wanted IN SELECT * FROM jsonb_to_recordset(locks) AS l ("Name" text, "Mode" text) LOOP
    EXECUTE format('LOCK ONLY %s IN %s MODE', wanted."Name", regexp_replace(left(wanted."Mode", -4), '([A-Z])', ' \1', 'g'));
  END LOOP;
  PERFORM set_config('lock_timeout', usual, true);
  RETURN true;
EXCEPTION WHEN lock_not_available THEN
  IF patience = '' THEN
    RAISE;
  END IF;
  RETURN false;
END $$;

-- The open transactions that use or else write some tables, which are objects with Schema and Name. Autovacuum does not count, and clearing ends it.
CREATE FUNCTION sluice.table_users(tables jsonb, writers boolean, clearing boolean, token bytea) RETURNS SETOF text LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  holder record;
BEGIN
  PERFORM sluice.authorize(token);
  FOR holder IN SELECT DISTINCT l.pid, virtualtransaction, mode = 'ShareUpdateExclusiveLock' AS tidies FROM pg_lock_status() l WHERE NOT (writers AND mode IN ('AccessShareLock', 'RowShareLock'))
    AND relation IN (SELECT to_regclass(format('%I.%I', "Schema", "Name")) FROM jsonb_to_recordset(tables) AS t ("Schema" text, "Name" text))
  LOOP
    IF NOT holder.tidies OR NOT EXISTS (SELECT FROM pg_stat_get_activity(holder.pid) WHERE backend_type = 'autovacuum worker' AND query NOT LIKE '%to prevent wraparound)') THEN
      RETURN NEXT holder.virtualtransaction;
    ELSIF clearing THEN
      PERFORM backend_pg_cancel_backend(holder.pid);
    END IF;
  END LOOP;
END $$;

-- Whether the role has a right that DDL needs, other than those that every role has over itself and its large objects.
-- With through_code, that of a SECURITY DEFINER function counts too.
CREATE FUNCTION sluice.has_ddl_right(through_code boolean, token bytea) RETURNS boolean LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  actor oid := (SELECT oid FROM pg_authid WHERE rolname = sluice.actor());
BEGIN
  PERFORM sluice.authorize(token);
  IF sluice.backend_database_privilege(actor, current_database(), 'CREATE') THEN
    RETURN true;
  ELSIF EXISTS (SELECT FROM sluice.user_schemas WHERE has_schema_privilege(actor, oid, 'CREATE')) THEN
    RETURN true;
  END IF;
  RETURN EXISTS (SELECT FROM sluice.role_admins WHERE role = actor)
    OR EXISTS (SELECT FROM pg_auth_members WHERE admin_option AND pg_has_role(actor, member, 'MEMBER'))
    OR EXISTS (SELECT FROM pg_shdepend WHERE deptype = 'o' AND pg_has_role(actor, refobjid, 'USAGE')
      AND classid NOT IN ('pg_class'::regclass, 'pg_largeobject'::regclass, 'pg_default_acl'::regclass))
    OR EXISTS (SELECT FROM pg_class c WHERE oid >= 16384 AND relpersistence = 'p' AND (pg_has_role(actor, relowner, 'USAGE')
      OR EXISTS (SELECT FROM aclexplode(relacl) WHERE (is_grantable OR privilege_type IN ('TRUNCATE', 'TRIGGER', 'MAINTAIN'))
        AND (grantee = 0 OR pg_has_role(actor, grantee, 'USAGE')))))
    OR through_code AND EXISTS (SELECT FROM pg_proc WHERE prosecdef AND pronamespace IN (SELECT oid FROM sluice.user_schemas)
      AND has_function_privilege(actor, oid, 'EXECUTE'));
END $$;

-- If this transaction has given a table a new file, as TRUNCATE does, the OIDs of that table and of its ancestors, four bytes each.
-- A snapshot from before the transaction finds such a table empty. The node asks under the client's role.
CREATE FUNCTION sluice.emptied(relation oid) RETURNS bytea LANGUAGE plpgsql STABLE STRICT
  SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN (WITH RECURSIVE tree (member) AS (
    SELECT oid FROM pg_class WHERE oid = relation AND relkind = 'r' AND relpersistence = 'p' AND relfilenode <> oid AND sluice.is_own(tableoid, ctid, xmin)
    UNION SELECT inhparent FROM pg_inherits JOIN tree ON inhrelid = member
  ) SELECT string_agg(oidsend(member), '') FROM tree);
END $$;

-- The holders of an advisory lock that conflict with a mode, and its waiters. It shows what pg_locks does.
CREATE FUNCTION sluice.advisory_rivals(key bigint[], shared boolean, OUT pid integer, OUT granted boolean) RETURNS SETOF record LANGUAGE sql BEGIN ATOMIC
  SELECT l.pid, l.granted FROM pg_lock_status() l WHERE locktype = 'advisory' AND (NOT shared OR mode = 'ExclusiveLock')
    AND key = CASE objsubid WHEN 1 THEN ARRAY[classid::bigint << 32 | objid::bigint] ELSE ARRAY[classid::integer, objid::integer]::bigint[] END;
END;

-- The other backends that keep this one from an advisory lock, by holding it or by being ahead in its queue.
CREATE FUNCTION sluice.advisory_holders(key bigint[], shared boolean) RETURNS text LANGUAGE sql
  RETURN (SELECT string_agg(pid::text, ' ') FROM sluice.advisory_rivals(key, shared) WHERE pid <> sluice.backend_pid());

-- Whether this backend keeps others from an advisory lock, and no other holder does.
CREATE FUNCTION sluice.holds_alone(key bigint[], shared boolean) RETURNS boolean LANGUAGE sql
  RETURN (SELECT bool_and(pid IS NOT DISTINCT FROM sluice.backend_pid()) FROM sluice.advisory_rivals(key, shared) WHERE granted);
