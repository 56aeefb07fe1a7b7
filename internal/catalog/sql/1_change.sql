-- The schema version, and the bracket that the gateway puts around each DDL statement.

CREATE FUNCTION sluice.refuse(message text, hint text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE feature_not_supported USING MESSAGE = message, HINT = hint;
END $$;

-- The role of the gateway's statement, as seen from inside a SECURITY DEFINER function. That of a call's statement comes with the clock.
-- A function that users' code can call, having no token, must go by a sluice.caller instead.
CREATE FUNCTION sluice.actor() RETURNS name LANGUAGE sql STABLE
  RETURN coalesce(convert_from(decode(nullif(split_part(current_setting('backtrace_functions'), ',', 8), ''), 'hex'), 'UTF8')::name,
    nullif(current_setting('role'), 'none')::name, session_user);

-- The users' relations on which this transaction has more than a reader's lock, dropped ones included.
CREATE FUNCTION sluice.locked() RETURNS oid[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(SELECT DISTINCT relation FROM pg_lock_status()
    WHERE pid = sluice.backend_pid() AND locktype = 'relation' AND relation >= 16384 AND mode <> 'AccessShareLock');
END $$;

-- Takes the cluster's DDL lock, and returns what others committed after the given version.
CREATE FUNCTION sluice.lock_schema(since bigint, token bytea) RETURNS json LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM FROM sluice.schema_version FOR UPDATE;
  RETURN sluice.changes(since);
END $$;

-- Statement is the text of one that may depend on which columns are identities.
CREATE FUNCTION sluice.begin_change(kind text, statement text, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  UPDATE sluice.schema_version SET version = version + 1, changing = kind;
  IF sluice.own_shard() <> 0 AND (kind = 'block' OR statement <> '') THEN
    PERFORM sluice.show_identities(CASE WHEN kind <> 'block' THEN statement END);
  END IF;
  PERFORM sluice.show_caches();
  IF kind NOT IN ('statement', 'rehearsal') THEN
    -- A block runs users' code, which could use CREATEROLE before reconcile checks what it did.
    PERFORM sluice.lend_role_rights(kind = 'roles');
  END IF;
  IF kind = 'database' THEN
    PERFORM sluice.lend_database();
  END IF;
END $$;

-- Follows the user's statement on each shard. It refuses what no shard can support, and keeps Sluice's own objects in step.
CREATE FUNCTION sluice.reconcile(token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED
  SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM pg_sluice.check_import_fence();
  IF sluice.changing() = 'rehearsal' THEN -- it is only described, and then rolled back
    PERFORM sluice.inherit_placement(), sluice.guard_additive();
    RETURN;
  END IF;
  PERFORM sluice.refuse(format('%I would be unlogged or temporary, which is not supported', relname),
      'Use an ordinary table or sequence. Unlogged data would be lost at each failover, and sessions share backends.')
    FROM pg_class WHERE oid >= 16384 AND relpersistence <> 'p' AND relkind NOT IN ('i', 't');
  PERFORM sluice.refuse('temporary objects are not supported', 'Create it in an ordinary schema. Sessions share backends.')
    FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema();
  -- No dependency records such a call, so the setting would stay on the backend for other sessions.
  PERFORM sluice.refuse(format('%I calls set_config, which is not supported', name), 'Call it through a function of your own.')
    FROM (SELECT conname, conbin::text FROM pg_constraint WHERE oid >= 16384 AND conbin IS NOT NULL
      UNION ALL SELECT polname, concat(polqual, polwithcheck) FROM pg_policy
      UNION ALL SELECT tgname, tgqual::text FROM pg_trigger WHERE tgqual IS NOT NULL) AS stored (name, expression)
    WHERE expression LIKE '%:funcid ' || 'set_config'::regproc::oid || ' %';
  IF (SELECT changing FROM sluice.schema_version) <> 'statement' THEN
    PERFORM sluice.collect_role_rights();
  END IF;
  IF (SELECT changing FROM sluice.schema_version) = 'database' THEN
    PERFORM sluice.collect_database();
  END IF;
  PERFORM sluice.admit_owners(), sluice.label_database(), sluice.settle_scaffolds(), sluice.record_collations();
  PERFORM sluice.inherit_placement(), sluice.guard_additive(), sluice.make_derived(false);
END $$;

-- Makes the objects of Sluice's own that follow from the users'. DDL and upgrades both end with it.
CREATE FUNCTION sluice.make_derived(upgrading boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM sluice.settle_sequences(), sluice.guard_placement(), sluice.bind_stored(upgrading), sluice.make_stand_ins();
  PERFORM sluice.make_runners(), sluice.watch_publications(), sluice.make_steppers();
END $$;
REVOKE EXECUTE ON FUNCTION sluice.make_derived FROM PUBLIC;

CREATE FUNCTION sluice.end_change(token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM sluice.hide_caches();
  UPDATE sluice.schema_version SET changing = NULL, digest = sluice.digest_of_roles();
END $$;

CREATE FUNCTION sluice.changing() RETURNS text LANGUAGE sql STABLE SECURITY DEFINER
  RETURN (SELECT changing FROM sluice.schema_version);

-- This runs under the statement's search path, so it qualifies every name.
CREATE FUNCTION sluice.guard_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$
DECLARE
  stack pg_catalog.text;
BEGIN
  GET DIAGNOSTICS stack = PG_CONTEXT;
  PERFORM sluice.check_ddl(tg_tag, stack);
END $$;

-- Only the gateway can send a statement that no function called, and it sends DDL to all shards. DDL from a
-- function would change this shard alone, unless all shards run the same block, or the gateway repeats the DDL on them.
CREATE FUNCTION sluice.check_ddl(tag text, stack text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- The superuser's DDL is that of Sluice's own functions, and of trusted extensions.
  IF (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN
    RETURN;
  ELSIF sluice.changing() = 'block' THEN
    IF tag IN ('CREATE TABLE AS', 'SELECT INTO', 'CREATE MATERIALIZED VIEW', 'REFRESH MATERIALIZED VIEW') THEN
      PERFORM sluice.refuse(tag || ' is not supported in a DO block', 'Run it as a statement of its own.');
    ELSIF stack !~ '^[^\n]*\nSQL statement "' OR current_user <> sluice.actor() THEN
      PERFORM sluice.bar_repeat(tag);
    END IF;
  -- Concurrent work on indexes cannot be bracketed, and temporary tables need not be.
  ELSIF strpos(stack, E'\n') > 0 OR sluice.changing() IS NULL AND tag NOT IN ('CREATE INDEX', 'DROP INDEX', 'REINDEX', 'CREATE TABLE', 'CREATE TABLE AS', 'ALTER TABLE', 'DROP TABLE') THEN
    PERFORM sluice.refuse(tag || ' inside a function would change one shard alone', 'Run it as a statement of its own, or in a DO block.');
  END IF;
END $$;
