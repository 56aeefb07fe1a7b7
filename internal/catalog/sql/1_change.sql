-- The schema version, and the bracket that the gateway puts around each DDL statement.

CREATE FUNCTION sluice.refuse(message text, hint text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE feature_not_supported USING MESSAGE = message, HINT = hint;
END $$;

-- The role of the gateway's statement, as seen from inside a SECURITY DEFINER function. That of a call's statement comes with the clock.
-- A function that users' code can call, having no token, must be told its caller instead. It lies in pg_sluice, where no role
-- can name it, behind a function whose body is bound by OID and passes current_user.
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

-- Named is a JSON array of the tables' names in a statement that may depend on which columns are identities, or else empty.
CREATE FUNCTION sluice.begin_change(kind text, named text, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED :BY_INDEX AS $$
BEGIN
  PERFORM sluice.authorize(token), pg_stat_force_next_flush(); -- or the next transaction would count this one's writes
  UPDATE sluice.schema_version SET version = version + 1, changing = kind;
  IF sluice.own_shard() <> 0 AND (kind = 'block' OR named <> '') THEN
    PERFORM pg_sluice.show_identities(CASE WHEN kind = 'block' THEN ARRAY(SELECT objoid FROM pg_seclabel WHERE provider = 'sluice identity')
      ELSE pg_sluice.families(named::jsonb) END);
  END IF;
  PERFORM sluice.show_caches();
  IF kind NOT IN ('statement', 'rehearsal') THEN
    -- A block runs users' code, which could use CREATEROLE before reconcile checks what it did.
    PERFORM sluice.lend_role_rights(kind = 'roles');
    PERFORM pg_sluice.note_operators() WHERE kind = 'roles';
  END IF;
  IF kind = 'database' THEN
    PERFORM sluice.lend_database();
  END IF;
END $$;

-- Follows the user's statement on each shard, and ends the bracket. Scope is that of pg_sluice.survey.
-- Revived lists the indexes that may be copies of REINDEX's. Shard 0 also gives its strong locks, and the changes since a version.
CREATE FUNCTION sluice.finish_change(scope text, since bigint, token bytea, OUT revived jsonb, OUT locks jsonb, OUT changes json)
LANGUAGE plpgsql :PRIVILEGED :BY_INDEX AS $$
DECLARE
  s record;
  counts bigint[];
BEGIN
  PERFORM sluice.authorize(token), pg_sluice.check_import_fence();
  s := pg_sluice.survey(scope);
  revived := pg_sluice.reconcile(s.touched, s.written);
  counts := pg_sluice.write_counts();
  IF counts <> s.counts AND sluice.own_shard() = 0 THEN -- a hidden trigger may have locked another table
    s := pg_sluice.survey(scope);
  ELSIF counts <> s.counts THEN
    s.written := s.written || pg_sluice.grown(s.counts, counts);
  END IF;
  IF sluice.own_shard() = 0 THEN
    PERFORM pg_sluice.describe(scope, s.touched, s.written, '{}');
    locks := s.strong;
    changes := sluice.changes(since);
  END IF;
  PERFORM pg_sluice.close_bracket(s.written, jsonb_build_object('xid', pg_current_xact_id()::text, 'counts', counts::text));
END $$;

-- Refuses what no shard can support, and keeps Sluice's own objects in step. It returns what pg_sluice.settle_scaffolds does.
CREATE FUNCTION pg_sluice.reconcile(touched oid[], written regclass[]) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  kind CONSTANT text := sluice.changing();
  revived jsonb;
BEGIN
  IF kind = 'rehearsal' THEN -- it is only described, and then rolled back
    PERFORM pg_sluice.inherit_placement(touched), pg_sluice.guard_additive(touched);
    RETURN NULL;
  END IF;
  PERFORM sluice.refuse(format('%I would be unlogged or temporary, which is not supported', relname),
      'Use an ordinary table or sequence. Unlogged data would be lost at each failover, and sessions share backends.')
    FROM pg_class WHERE oid = ANY (touched) AND relpersistence <> 'p' AND relkind NOT IN ('i', 't');
  IF pg_my_temp_schema() <> 0 THEN
    PERFORM sluice.refuse('temporary objects are not supported', 'Create it in an ordinary schema. Sessions share backends.')
      FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema();
  END IF;
  IF written && '{pg_constraint, pg_policy, pg_trigger}' THEN
    -- No dependency records such a call, so the setting would stay on the backend for other sessions.
    PERFORM sluice.refuse(format('%I calls set_config, which is not supported', name), 'Call it through a function of your own.')
      FROM (SELECT conname, conbin::text FROM pg_constraint WHERE conrelid = ANY (touched) AND conbin IS NOT NULL
        UNION ALL SELECT polname, concat(polqual, polwithcheck) FROM pg_policy WHERE polrelid = ANY (touched)
        UNION ALL SELECT tgname, tgqual::text FROM pg_trigger WHERE tgrelid = ANY (touched) AND tgqual IS NOT NULL AND NOT tgisinternal) AS stored (name, expression)
      WHERE expression LIKE '%:funcid ' || 'set_config'::regproc::oid || ' %';
  END IF;
  IF kind <> 'statement' THEN
    PERFORM pg_sluice.guard_operators() WHERE kind = 'roles';
    PERFORM sluice.collect_role_rights();
    PERFORM sluice.collect_database() WHERE kind = 'database';
  END IF;
  IF kind <> 'statement' OR 'pg_namespace'::regclass = ANY (written) THEN
    PERFORM sluice.label_database();
  END IF;
  IF 'pg_collation'::regclass = ANY (written) THEN
    PERFORM sluice.record_collations();
  END IF;
  revived := pg_sluice.settle_scaffolds(touched);
  IF written && '{pg_inherits, pg_seclabel}' THEN
    PERFORM pg_sluice.inherit_placement(touched);
    written := written || 'pg_seclabel'::regclass;
  END IF;
  PERFORM pg_sluice.guard_additive(touched), pg_sluice.make_derived(touched, written, false);
  RETURN revived;
END $$;

-- Makes the objects of Sluice's own that follow from the users'. DDL and upgrades both end with it.
CREATE FUNCTION pg_sluice.make_derived(touched oid[], written regclass[], upgrading boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF written && '{pg_sequence, pg_seclabel, pg_attribute}' THEN
    PERFORM pg_sluice.settle_sequences(touched, written);
  END IF;
  IF 'pg_extension'::regclass = ANY (written) THEN
    PERFORM sluice.hash_citext();
  END IF;
  IF written && '{pg_seclabel, pg_trigger, pg_attribute}' THEN
    PERFORM pg_sluice.watch_shard_keys(touched);
  END IF;
  IF written && '{pg_seclabel, pg_index, pg_attribute}' THEN
    PERFORM pg_sluice.watch_copies(touched);
  END IF;
  PERFORM pg_sluice.guard_placement(touched, written), pg_sluice.bind_stored(touched, written, upgrading), pg_sluice.make_stand_ins(touched, written),
    pg_sluice.serve_owners(touched, written), pg_sluice.watch_publications(touched, written);
END $$;

-- Gives the owners of relations what Sluice needs in order to act for them. Each function searches the whole catalog, and so is called only when it is needed.
CREATE FUNCTION pg_sluice.serve_owners(touched oid[], written regclass[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF 'pg_authid'::regclass = ANY (written) THEN
    PERFORM sluice.admit_owners(), sluice.make_readers(), sluice.make_runners(), sluice.make_steppers();
  ELSIF written && '{pg_class, pg_seclabel}' AND EXISTS (SELECT FROM pg_class c, LATERAL (SELECT * FROM pg_authid WHERE oid = relowner OFFSET 0) r
    WHERE c.oid = ANY (touched) AND NOT rolsuper AND (NOT rolcanlogin OR CASE relkind
      WHEN 'v' THEN to_regproc('sluice.' || sluice.reader_name(rolname)) IS NULL
      ELSE to_regproc('pg_sluice.run_as_' || relowner) IS NULL AND pg_sluice.needs_runner(c.oid) END))
  THEN
    PERFORM sluice.admit_owners(), sluice.make_readers(), sluice.make_runners();
  END IF;
END $$;

-- Ends a bracket in which the gateway has only repaired rows, or upgraded.
CREATE FUNCTION sluice.end_change(token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM sluice.hide_caches(), pg_sluice.close_bracket(pg_sluice.catalogs(), NULL);
END $$;

-- Mark, unless NULL, replaces what sluice.schema_version.reconciled has. That and the digest are for sluice.refuse_role_change too.
CREATE FUNCTION pg_sluice.close_bracket(written regclass[], mark jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE sluice.schema_version SET changing = NULL,
    reconciled = coalesce(mark, reconciled, '{}') || jsonb_build_object('owners', pg_sluice.count_of_owners()),
    digest = CASE WHEN digest IS NULL OR written && '{pg_authid, pg_auth_members, pg_db_role_setting, pg_database}' THEN sluice.digest_of_roles() ELSE digest END;
END $$;

CREATE FUNCTION sluice.changing() RETURNS text LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT changing FROM sluice.schema_version);
END $$;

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
DECLARE
  changing text;
BEGIN
  -- The superuser's DDL is that of Sluice's own functions, and of trusted extensions.
  IF (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN
    RETURN;
  END IF;
  changing := sluice.changing();
  IF changing = 'block' THEN
    IF tag IN ('CREATE TABLE AS', 'SELECT INTO', 'CREATE MATERIALIZED VIEW', 'REFRESH MATERIALIZED VIEW') THEN
      PERFORM sluice.refuse(tag || ' is not supported in a DO block', 'Run it as a statement of its own.');
    ELSIF stack !~ '^[^\n]*\nSQL statement "' OR current_user <> sluice.actor() THEN
      PERFORM sluice.bar_repeat(tag);
    END IF;
  -- Concurrent work on indexes cannot be bracketed, and temporary tables need not be.
  ELSIF strpos(stack, E'\n') > 0 OR changing IS NULL AND tag NOT IN ('CREATE INDEX', 'DROP INDEX', 'REINDEX', 'CREATE TABLE', 'CREATE TABLE AS', 'ALTER TABLE', 'DROP TABLE') THEN
    PERFORM sluice.refuse(tag || ' inside a function would change one shard alone', 'Run it as a statement of its own, or in a DO block.');
  END IF;
END $$;
