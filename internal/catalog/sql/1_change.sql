-- The schema version, and the bracket that the gateway puts around each DDL statement.

CREATE FUNCTION sluice.refuse(message text, hint text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE feature_not_supported USING MESSAGE = message, HINT = hint;
END $$;

-- The role whose rights count, as seen from inside a SECURITY DEFINER function.
CREATE FUNCTION sluice.actor() RETURNS name LANGUAGE sql STABLE
  RETURN coalesce(nullif(current_setting('role'), 'none')::name, session_user);

-- The users' relations on which this transaction has more than a reader's lock, dropped ones included.
CREATE FUNCTION sluice.locked() RETURNS oid[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(SELECT DISTINCT relation FROM pg_locks
    WHERE pid = pg_backend_pid() AND locktype = 'relation' AND relation >= 16384 AND mode <> 'AccessShareLock');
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
  UPDATE sluice.schema_version SET version = version + 1, changing = kind, relayed = '[]',
    digest = CASE WHEN kind IN ('block', 'relay') THEN sluice.digest() END;
  IF sluice.own_shard() <> 0 AND (kind = 'block' OR statement <> '') THEN
    PERFORM sluice.show_identities(CASE WHEN kind <> 'block' THEN statement END);
  END IF;
  UPDATE sluice.layout SET halves = '{}' WHERE halves <> '{}'; -- DDL has waited for a split to finish
  PERFORM sluice.show_caches();
  IF kind <> 'statement' THEN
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
  PERFORM sluice.refuse(format('%I would be unlogged or temporary, which is not supported', relname),
      'Use an ordinary table or sequence. Unlogged data would be lost at each failover, and sessions share backends.')
    FROM pg_class WHERE oid >= 16384 AND relpersistence <> 'p' AND relkind NOT IN ('i', 't');
  PERFORM sluice.refuse('temporary objects are not supported', 'Create it in an ordinary schema. Sessions share backends.')
    FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema();
  -- Such a trigger runs during COMMIT, where it could turn replication off for that commit.
  PERFORM sluice.refuse(format('trigger %I is deferrable, which is not supported', tgname), 'Make it NOT DEFERRABLE.')
    FROM pg_trigger t WHERE tgdeferrable AND tgfoid >= 16384;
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
  PERFORM sluice.label_database();
  PERFORM sluice.inherit_placement(), sluice.settle_sequences(), sluice.guard_placement(), sluice.bind_expressions(0), sluice.make_stand_ins();
END $$;

CREATE FUNCTION sluice.end_change(token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM sluice.hide_caches();
  UPDATE sluice.schema_version SET changing = NULL;
END $$;

CREATE FUNCTION sluice.changing() RETURNS text LANGUAGE sql STABLE SECURITY DEFINER
  RETURN (SELECT changing FROM sluice.schema_version);

CREATE FUNCTION sluice.note_ddl(sql text, path text) RETURNS void LANGUAGE sql SECURITY DEFINER BEGIN ATOMIC
  UPDATE sluice.schema_version SET relayed = relayed || jsonb_build_object('SQL', sql, 'Path', path) WHERE changing = 'relay';
END;

CREATE FUNCTION sluice.relayed(token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN (SELECT relayed FROM sluice.schema_version);
END $$;

-- This runs under the statement's search path, in order to read it, so it qualifies every name.
CREATE FUNCTION sluice.guard_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$
DECLARE
  stack pg_catalog.text;
BEGIN
  GET DIAGNOSTICS stack = PG_CONTEXT;
  PERFORM sluice.check_ddl(tg_tag, stack, pg_catalog.current_setting('search_path'));
END $$;

-- Only the gateway can send a statement that no function called, and it sends DDL to all shards. DDL from a
-- function would change this shard alone, unless all shards run the same block, or the gateway relays the DDL to them.
CREATE FUNCTION sluice.check_ddl(tag text, stack text, path text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  sql text;
BEGIN
  -- The superuser's DDL is that of Sluice's own functions, and of trusted extensions.
  IF (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN
    RETURN;
  ELSIF sluice.changing() IN ('block', 'relay') THEN
    IF tag IN ('CREATE TABLE AS', 'SELECT INTO', 'CREATE MATERIALIZED VIEW', 'REFRESH MATERIALIZED VIEW') THEN
      PERFORM sluice.refuse(tag || ' is not supported in a DO block', 'Run it as a statement of its own.');
    ELSIF sluice.changing() = 'relay' THEN
      sql := substring(split_part(stack, E'"\nPL/pgSQL function ', 1) FROM '^[^\n]*\nSQL statement "(.*)$');
      IF sql IS NULL OR current_user <> sluice.actor() THEN
        PERFORM sluice.refuse(tag || ' cannot be repeated on the other shards', 'Run it from PL/pgSQL as the role of the session, or as a statement of its own.');
      END IF;
      PERFORM sluice.note_ddl(sql, path);
    END IF;
  -- Concurrent work on indexes cannot be bracketed, and temporary tables need not be.
  ELSIF strpos(stack, E'\n') > 0 OR sluice.changing() IS NULL AND tag NOT IN ('CREATE INDEX', 'DROP INDEX', 'REINDEX', 'CREATE TABLE', 'CREATE TABLE AS', 'ALTER TABLE', 'DROP TABLE') THEN
    PERFORM sluice.refuse(tag || ' inside a function would change one shard alone', 'Run it as a statement of its own, or in a DO block.');
  END IF;
END $$;

-- A summary of what the running block changed, which is equal on all shards unless it took different paths.
CREATE FUNCTION sluice.block_digest(token bytea) RETURNS numeric LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN (SELECT sluice.digest() - digest FROM sluice.schema_version);
END $$;

-- A sum over the schema by names, since OIDs differ between shards.
CREATE FUNCTION sluice.digest() RETURNS numeric LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT coalesce(sum(hashtextextended(line, 0)), 0) FROM (
    SELECT concat_ws(' ', oid::regclass, relkind, relacl, relowner::regrole, relrowsecurity, pg_get_expr(relpartbound, 0)) FROM pg_class
      WHERE oid >= 16384 AND relnamespace <> 'pg_toast'::regnamespace
    UNION ALL SELECT concat_ws(' ', attrelid::regclass, attname, format_type(atttypid, atttypmod), attnotnull, atthasdef OR attidentity <> '')
      FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
      WHERE attrelid >= 16384 AND attnum > 0 AND NOT attisdropped AND relkind IN ('r', 'p', 'v', 'm', 'c')
    UNION ALL SELECT concat_ws(' ', conrelid::regclass, conname, contype) FROM pg_constraint WHERE oid >= 16384
    UNION ALL SELECT concat_ws(' ', tgrelid::regclass, tgname, tgenabled) FROM pg_trigger WHERE NOT tgisinternal
    UNION ALL SELECT concat_ws(' ', polrelid::regclass, polname) FROM pg_policy
    UNION ALL SELECT concat_ws(' ', oid::regprocedure, prosrc) FROM pg_proc WHERE oid >= 16384
    UNION ALL SELECT oid::regtype::text FROM pg_type WHERE oid >= 16384
    UNION ALL SELECT concat_ws(' ', enumtypid::regtype, enumlabel) FROM pg_enum
    UNION ALL SELECT nspname::text FROM pg_namespace WHERE nspname !~ '^pg_'
    UNION ALL SELECT concat_ws(' ', (pg_identify_object(classoid, objoid, objsubid)).identity, label) FROM sluice.labels
  ) AS lines (line));
END $$;
