-- PostgreSQL's views of locks and sessions describe the cluster, under the sessions' pids; see package shard/lookout.
-- The superuser still sees the server. Sluice's other scripts also run under clients' roles, and so must
-- use pg_lock_status(), pg_stat_get_activity() and sluice.backend_pid().

-- As for nextval, the planner puts this body in place of the built-in function.
CREATE OR REPLACE FUNCTION pg_catalog.pg_backend_pid() RETURNS integer LANGUAGE sql STABLE PARALLEL RESTRICTED
  RETURN coalesce(sluice.session_value('pid')::integer, sluice.backend_pid());

CREATE FUNCTION pg_sluice.ask_lookout(subject text, about jsonb) RETURNS json LANGUAGE plpgsql AS $$
DECLARE
  answer json;
BEGIN
  FOR tries IN 1..2 LOOP
    BEGIN
      IF ('sluice_lookout' = ANY (sluice.dblink_connections())) IS NOT TRUE THEN
        PERFORM sluice.dblink_connect('sluice_lookout', 'host=/proc/self/cwd/pg_stat_tmp port=3 user=sluice');
      END IF;
      SELECT a INTO answer FROM pg_sluice.dblink_rows('sluice_lookout',
        (about || jsonb_build_object('For', subject, 'Statement', backend_statement_timestamp()))::text) AS desk (a json);
      WHILE answer IS NULL LOOP
        SELECT a INTO answer FROM pg_sluice.dblink_rows('sluice_lookout', 'wait') AS desk (a json);
      END LOOP;
      EXIT;
    -- An earlier cancel may have left its question unanswered on the connection.
    EXCEPTION WHEN connection_exception OR internal_error THEN
      IF 'sluice_lookout' = ANY (sluice.dblink_connections()) THEN
        PERFORM sluice.dblink_disconnect('sluice_lookout');
      END IF;
    END;
  END LOOP;
  IF answer IS NULL AND sluice.own_shard() <> 0 THEN
    PERFORM sluice.refuse('only shard 0 can tell of the cluster''s locks and sessions', 'Ask in a statement of its own.');
  ELSIF answer IS NULL THEN
    PERFORM sluice.restart_code('PostgreSQL lost its connection to the shard node');
  ELSIF answer -> 'Value' IS NULL THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = answer ->> 'Failure';
  ELSIF answer -> 'Failure' IS NOT NULL THEN
    RAISE WARNING USING MESSAGE = answer ->> 'Failure', DETAIL = 'What sessions wait for on that shard is left out.';
  END IF;
  RETURN answer -> 'Value';
END $$;

CREATE FUNCTION pg_sluice.has_rights_of(member name, role name) RETURNS boolean LANGUAGE sql STABLE
  RETURN EXISTS (SELECT FROM pg_authid WHERE rolname = role AND pg_has_role(member, oid, 'USAGE'));

CREATE FUNCTION sluice.cluster_locks() RETURNS SETOF jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  locks CONSTANT jsonb := pg_sluice.ask_lookout('locks', '{}');
  here CONSTANT oid := (SELECT oid FROM pg_database WHERE datname = current_database());
BEGIN
  RETURN QUERY SELECT l || jsonb_build_object('relation', coalesce((l ->> 'relation')::oid, to_regclass(l ->> 'relation_name')::oid),
    'database', CASE WHEN l ? 'in_database' THEN here WHEN l ?| '{relation, classid}' THEN 0 END)
  FROM jsonb_array_elements(locks) l;
END $$;

-- Of a session whose role's rights it lacks, the caller sees what PostgreSQL would show.
CREATE FUNCTION pg_sluice.cluster_sessions(caller name) RETURNS SETOF jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  here CONSTANT jsonb := (SELECT jsonb_build_object('datid', oid, 'datname', datname) FROM pg_database WHERE datname = current_database());
  sees_all CONSTANT boolean := pg_sluice.has_rights_of(caller, 'sluice') OR pg_sluice.has_rights_of(caller, 'sluice_monitor');
BEGIN
  RETURN QUERY SELECT here || jsonb_build_object('usename', rolname) || CASE WHEN sees_all OR pg_has_role(caller, r.oid, 'USAGE')
    THEN s || '{"gss_authenticated": false, "encrypted": false, "credentials_delegated": false}'
    ELSE (SELECT jsonb_object_agg(key, value) FROM jsonb_each(s) WHERE key IN ('pid', 'usesysid', 'application_name', 'backend_xid', 'backend_xmin'))
      || '{"query": "<insufficient privilege>"}' END
  FROM jsonb_array_elements(pg_sluice.ask_lookout('processes', '{}')::jsonb) s LEFT JOIN pg_authid r ON r.oid = (s ->> 'usesysid')::oid;
END $$;

CREATE FUNCTION sluice.cluster_sessions() RETURNS SETOF jsonb LANGUAGE sql
BEGIN ATOMIC
  SELECT pg_sluice.cluster_sessions(current_user);
END;

-- The views of an earlier release call a retired function. A prepared transaction may have read them, so this takes no lock.
WITH old AS (
  SELECT r.oid AS rule, ev_class AS view, p.oid AS function FROM pg_rewrite r
  JOIN pg_depend ON (classid, objid, refclassid) = (r.tableoid, r.oid, 'pg_proc'::regclass) JOIN pg_proc p ON p.oid = refobjid
  WHERE ev_class = ANY ('{pg_stat_activity, pg_stat_ssl, pg_stat_gssapi}'::regclass[]) AND proname LIKE 'retired %'
), rules AS (
  UPDATE pg_rewrite SET ev_action = sluice.node_tree(textout(replace(ev_action::text, format(':funcid %s ', function),
    format(':funcid %s ', 'sluice.cluster_sessions()'::regprocedure::oid)))) FROM old WHERE oid = rule
), dependencies AS (
  UPDATE pg_depend SET refobjid = 'sluice.cluster_sessions()'::regprocedure FROM old WHERE (classid, objid, refobjid) = ('pg_rewrite'::regclass, rule, function)
)
UPDATE pg_class SET relname = relname WHERE oid IN (SELECT view FROM old);

-- Each view takes the columns that it has in this version of PostgreSQL.
DO $$
DECLARE
  patience CONSTANT text := current_setting('lock_timeout');
  v record;
BEGIN
  SET LOCAL allow_system_table_mods = on;
  SET LOCAL lock_timeout = '1ms';
  FOR v IN SELECT * FROM (VALUES ('pg_locks'::regclass, 'sluice.cluster_locks()', 'true'), ('pg_stat_activity', 'sluice.cluster_sessions()', 'true'),
    ('pg_stat_ssl', 'sluice.cluster_sessions()', 'r ? ''client_port'''), ('pg_stat_gssapi', 'sluice.cluster_sessions()', 'r ? ''client_port''')) AS views (name, source, condition)
    WHERE pg_get_viewdef(name) NOT LIKE '%sluice.cluster%'
  LOOP
    BEGIN
      EXECUTE format('CREATE OR REPLACE VIEW %s AS SELECT * FROM (%s) own WHERE session_user = %L
          UNION ALL SELECT c.* FROM %s r, jsonb_to_record(r) AS c (%s) WHERE session_user <> %3$L AND %6$s',
        v.name, rtrim(pg_get_viewdef(v.name), ';'), 'postgres', v.source,
        (SELECT string_agg(format('%I %s', attname, atttypid::regtype), ', ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = v.name), v.condition);
    EXCEPTION WHEN lock_not_available THEN
      NULL; -- A prepared transaction has read it. The next upgrade tries again.
    END;
  END LOOP;
  PERFORM set_config('lock_timeout', patience, true);
END $$;

CREATE FUNCTION pg_sluice.backend_blocking_pids(integer) RETURNS integer[] LANGUAGE internal STRICT AS 'pg_blocking_pids';
CREATE FUNCTION sluice.blocking_pids(pid integer) RETURNS integer[] LANGUAGE plpgsql STRICT :PRIVILEGED AS $$
BEGIN
  IF session_user = 'postgres' THEN
    RETURN pg_sluice.backend_blocking_pids(pid);
  END IF;
  RETURN translate(pg_sluice.ask_lookout('blockers', jsonb_build_object('PID', greatest(pid, 0)))::text, '[]', '{}');
END $$;
CREATE OR REPLACE FUNCTION pg_catalog.pg_blocking_pids(integer) RETURNS integer[] LANGUAGE sql RETURN sluice.blocking_pids($1);

-- A signal to a backend would make a commit visible before it is replicated. So PostgreSQL's own functions stay closed, under other names.
UPDATE pg_proc SET proname = 'backend_' || proname WHERE oid < 16384 AND proname IN ('pg_cancel_backend', 'pg_terminate_backend');
REVOKE EXECUTE ON FUNCTION backend_pg_cancel_backend, backend_pg_terminate_backend FROM PUBLIC;

CREATE FUNCTION pg_sluice.signal(pid integer, terminate boolean, timeout bigint, caller name) RETURNS boolean LANGUAGE plpgsql STRICT :PRIVILEGED AS $$
DECLARE
  signal jsonb := jsonb_build_object('PID', greatest(pid, 0), 'Terminate', terminate);
  sender CONSTANT jsonb := jsonb_build_object('PID', sluice.session_value('pid')::bigint, 'Attempt', sluice.session_value('attempt')::bigint);
  waited bigint := 0;
BEGIN
  IF session_user = 'postgres' THEN
    RETURN CASE WHEN terminate THEN backend_pg_terminate_backend(pid, timeout) ELSE backend_pg_cancel_backend(pid) END;
  ELSIF timeout < 0 THEN
    RAISE numeric_value_out_of_range USING MESSAGE = '"timeout" must not be negative';
  END IF;
  -- A signal for no role only finds out whose session it is.
  signal := signal || jsonb_build_object('Role', (pg_sluice.ask_lookout('signal', signal) -> 'Role'));
  IF signal -> 'Role' = '0' THEN
    RAISE WARNING 'PID % is not a PostgreSQL backend process', pid;
    RETURN false;
  ELSIF (pg_sluice.has_rights_of(caller, 'sluice') OR pg_has_role(caller, (signal ->> 'Role')::oid, 'USAGE')) IS NOT TRUE THEN
    RAISE insufficient_privilege USING MESSAGE = 'permission denied to signal a session of another role';
  END IF;
  -- The sender's gateway must first give up its silent retries, or it might send a second signal.
  IF sender ->> 'PID' IS NOT NULL AND pg_sluice.ask_lookout('signal', jsonb_build_object('Sender', sender)) ->> 'Cleared' = 'false' THEN
    PERFORM sluice.restart_code('the gateway did not hear of a signal in time');
  END IF;
  WHILE pg_sluice.ask_lookout('signal', signal) ->> 'Role' <> '0' AND timeout > 0 LOOP
    IF waited >= timeout THEN
      RAISE WARNING 'backend with PID % did not terminate within % milliseconds', pid, timeout;
      RETURN false;
    END IF;
    PERFORM pg_sleep(0.02);
    waited := waited + 20;
  END LOOP;
  RETURN true;
END $$;
CREATE FUNCTION pg_catalog.pg_cancel_backend(integer) RETURNS boolean LANGUAGE sql RETURN pg_sluice.signal($1, false, 0, current_user);
CREATE FUNCTION pg_catalog.pg_terminate_backend(pid integer, timeout bigint DEFAULT 0) RETURNS boolean LANGUAGE sql RETURN pg_sluice.signal(pid, true, timeout, current_user);
