-- The change feed's slots, on shard 0; see package feed.

-- Locks a slot, unless another holder has it.
CREATE FUNCTION pg_sluice.free_slot(slot name, caller bigint) RETURNS sluice.feed_slots LANGUAGE plpgsql AS $$
DECLARE
  s sluice.feed_slots;
BEGIN
  SELECT * INTO s FROM sluice.feed_slots WHERE name = slot FOR UPDATE;
  IF NOT FOUND THEN
    RAISE undefined_object USING MESSAGE = format('replication slot "%s" does not exist', slot);
  ELSIF s.holder <> caller THEN
    RAISE object_in_use USING MESSAGE = format('replication slot "%s" is active for PID %s', slot, s.pid);
  END IF;
  RETURN s;
END $$;

CREATE FUNCTION pg_sluice.sound_slot(slot name, caller bigint) RETURNS sluice.feed_slots LANGUAGE plpgsql AS $$
DECLARE
  s CONSTANT sluice.feed_slots := pg_sluice.free_slot(slot, caller);
BEGIN
  IF s.lost THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format('can no longer get changes from replication slot "%s"', slot),
      DETAIL = 'It has fallen further behind than --max-slot-lag, or the cluster has been restored.', HINT = 'Drop it, and copy the tables anew.';
  END IF;
  RETURN s;
END $$;

-- A holder other than 0 makes it temporary.
CREATE FUNCTION pg_sluice.create_slot(slot name, holder bigint, pid integer, held_until bigint) RETURNS pg_lsn LANGUAGE plpgsql AS $$
DECLARE
  most CONSTANT integer := 100;
  at CONSTANT bigint := (SELECT lsn FROM sluice.feed_head FOR UPDATE);
BEGIN
  IF slot !~ '^[a-z0-9_]+$' THEN
    RAISE invalid_name USING MESSAGE = format('replication slot name "%s" may only have lower case letters, numbers and underscores', slot);
  ELSIF EXISTS (SELECT FROM sluice.feed_slots WHERE name = slot) THEN
    RAISE duplicate_object USING MESSAGE = format('replication slot "%s" already exists', slot);
  ELSIF (SELECT count(*) FROM sluice.feed_slots) >= most THEN
    RAISE configuration_limit_exceeded USING MESSAGE = 'all replication slots are in use', HINT = format('A cluster has %s. Drop one.', most);
  ELSIF holder = 0 THEN
    INSERT INTO sluice.feed_slots VALUES (slot, false, at);
  ELSE
    INSERT INTO sluice.feed_slots VALUES (slot, true, at, false, holder, pid, held_until);
  END IF;
  DELETE FROM sluice.slot_gaps g WHERE g.slot = create_slot.slot;
  RETURN pg_lsn(at);
END $$;

CREATE FUNCTION pg_sluice.drop_slot(slot name, caller bigint) RETURNS void LANGUAGE sql AS $$
  SELECT pg_sluice.free_slot(slot, caller);
  DELETE FROM sluice.feed_slots WHERE name = slot;
$$;

-- Takes a slot for streaming, and says from where.
CREATE FUNCTION pg_sluice.open_slot(slot name, caller bigint, session integer, lease bigint, asked pg_lsn, publications json, who jsonb) RETURNS json LANGUAGE plpgsql AS $$
DECLARE
  at CONSTANT bigint := greatest((pg_sluice.sound_slot(slot, caller)).confirmed, asked - '0/0');
  missing CONSTANT text := (SELECT min(p) FROM json_array_elements_text(publications) p WHERE p NOT IN (SELECT pubname FROM pg_publication));
BEGIN
  IF missing IS NOT NULL THEN
    RAISE undefined_object USING MESSAGE = format('publication "%s" does not exist', missing);
  END IF;
  UPDATE sluice.feed_slots SET holder = caller, pid = session, held_until = lease WHERE name = slot;
  INSERT INTO sluice.feed_streams VALUES (slot, caller, who) ON CONFLICT ON CONSTRAINT feed_streams_pkey DO UPDATE SET holder = caller, client = who;
  RETURN json_build_object('From', at, 'Chunk', pg_sluice.restart_position(at));
END $$;

CREATE FUNCTION pg_sluice.confirm_slot(slot name, caller bigint, flushed bigint, release boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF (pg_sluice.sound_slot(slot, caller)).holder IS NULL THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format('replication slot "%s" was freed while its gateway could not reach shard 0', slot);
  END IF;
  UPDATE sluice.feed_slots SET confirmed = flushed WHERE name = slot AND confirmed < flushed;
  UPDATE sluice.feed_slots SET holder = NULL, pid = NULL, held_until = NULL WHERE name = slot AND release AND NOT temporary;
  DELETE FROM sluice.feed_streams s WHERE s.slot = confirm_slot.slot AND release;
END $$;

-- The gateway tells the position to the views and code that it knows to ask. Others get the log's end, which their snapshot covers.
CREATE FUNCTION sluice.feed_position() RETURNS pg_lsn LANGUAGE sql STABLE SECURITY DEFINER
  RETURN coalesce(sluice.session_value('feed position')::pg_lsn, (SELECT pg_lsn(lsn) FROM sluice.feed_head));

CREATE FUNCTION sluice.backend_wal_lsn() RETURNS pg_lsn LANGUAGE internal PARALLEL SAFE AS 'pg_current_wal_lsn';
CREATE FUNCTION sluice.backend_wal_flush_lsn() RETURNS pg_lsn LANGUAGE internal PARALLEL SAFE AS 'pg_current_wal_flush_lsn';
CREATE FUNCTION sluice.backend_wal_insert_lsn() RETURNS pg_lsn LANGUAGE internal PARALLEL SAFE AS 'pg_current_wal_insert_lsn';

-- The planner puts these bodies in place of the built-in functions. On a client's backend, Sluice's own code must call those above.
CREATE OR REPLACE FUNCTION pg_catalog.pg_current_wal_lsn() RETURNS pg_lsn LANGUAGE sql
  RETURN CASE session_user WHEN 'postgres' THEN sluice.backend_wal_lsn() ELSE sluice.feed_position() END;
CREATE OR REPLACE FUNCTION pg_catalog.pg_current_wal_flush_lsn() RETURNS pg_lsn LANGUAGE sql
  RETURN CASE session_user WHEN 'postgres' THEN sluice.backend_wal_flush_lsn() ELSE sluice.feed_position() END;
CREATE OR REPLACE FUNCTION pg_catalog.pg_current_wal_insert_lsn() RETURNS pg_lsn LANGUAGE sql
  RETURN CASE session_user WHEN 'postgres' THEN sluice.backend_wal_insert_lsn() ELSE sluice.feed_position() END;

-- The gateway puts the rest in the place of PostgreSQL's objects of the same names.

-- It takes from this view those columns that PostgreSQL's has in this version. The others are NULL.
CREATE VIEW sluice.pg_replication_slots AS
SELECT name AS slot_name, 'pgoutput'::name AS plugin, 'logical'::text AS slot_type, d.oid AS datoid, datname AS database, temporary,
  holder IS NOT NULL AS active, pid AS active_pid, NULL::xid AS xmin, NULL::xid AS catalog_xmin,
  CASE WHEN NOT lost THEN pg_lsn(confirmed) END AS restart_lsn, pg_lsn(confirmed) AS confirmed_flush_lsn,
  CASE WHEN lost THEN 'lost' ELSE 'reserved' END AS wal_status, NULL::bigint AS safe_wal_size, false AS two_phase,
  false AS conflicting, CASE WHEN lost THEN 'wal_removed' END AS invalidation_reason, false AS failover, false AS synced
FROM sluice.feed_slots, pg_database d WHERE datname = current_database();
GRANT SELECT ON sluice.pg_replication_slots TO PUBLIC;

-- Only what a consumer has confirmed is stored, so that stands for all its positions.
CREATE VIEW sluice.pg_stat_replication AS
SELECT pid, r.oid AS usesysid, rolname AS usename, client ->> 'Application' AS application_name,
  CASE WHEN seen THEN (client ->> 'Address')::inet END AS client_addr, CASE WHEN seen THEN (client -> 'Port')::integer END AS client_port,
  (client ->> 'Connected')::timestamptz AS backend_start, 'streaming'::text AS state,
  at AS sent_lsn, at AS write_lsn, at AS flush_lsn, at AS replay_lsn, 0 AS sync_priority, 'async'::text AS sync_state
FROM sluice.feed_slots s JOIN sluice.feed_streams c ON (c.slot, c.holder) = (s.name, s.holder) LEFT JOIN pg_roles r ON rolname = client ->> 'User',
  LATERAL (SELECT pg_lsn(confirmed), pg_has_role(r.oid, 'USAGE') OR pg_has_role('sluice', 'USAGE') OR pg_has_role('pg_read_all_stats', 'USAGE')) AS shown (at, seen);

-- PostgreSQL's own views, which users' views and code get too, show the shard's slots and senders to the superuser alone.
DO $$
DECLARE
  patience CONSTANT text := current_setting('lock_timeout');
  name text;
  own regclass;
  feed regclass;
BEGIN
  FOREACH name IN ARRAY '{pg_replication_slots, pg_stat_replication}'::text[] LOOP
    own := 'pg_catalog.' || name;
    feed := 'sluice.' || name;
    CONTINUE WHEN pg_get_viewdef(own) LIKE '%feed_slots%';
    BEGIN
      SET LOCAL allow_system_table_mods = on;
      SET LOCAL lock_timeout = '1ms';
      EXECUTE (SELECT format('CREATE OR REPLACE VIEW %s AS SELECT * FROM (%s) own WHERE session_user = %L UNION ALL SELECT %s FROM (%s) feed WHERE session_user <> %3$L',
          own, rtrim(pg_get_viewdef(own), ';'), 'postgres',
          string_agg(coalesce(quote_ident(f.attname), 'NULL::' || a.atttypid::regtype), ', ' ORDER BY a.attnum), rtrim(pg_get_viewdef(feed), ';'))
        FROM pg_attribute a LEFT JOIN pg_attribute f ON (f.attrelid, f.attname) = (feed, a.attname) WHERE a.attrelid = own);
      PERFORM set_config('lock_timeout', patience, true);
    EXCEPTION WHEN lock_not_available THEN
      NULL; -- A prepared transaction has read it. The next upgrade tries again.
    END;
  END LOOP;
END $$;

CREATE FUNCTION pg_sluice.require_replicator(caller name) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT sluice.replicates(quote_ident(caller)::regrole) THEN
    RAISE insufficient_privilege USING MESSAGE = 'permission denied to use replication slots', DETAIL = 'Only roles with the REPLICATION attribute may use replication slots.';
  END IF;
END $$;

-- The gateway finds the first argument by bringing the log up to date.
CREATE FUNCTION pg_sluice.pg_create_logical_replication_slot(pg_lsn, INOUT slot_name name, plugin name, temporary boolean, twophase boolean,
  failover boolean, caller name, OUT lsn pg_lsn) STRICT LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM pg_sluice.require_replicator(caller);
  IF plugin <> 'pgoutput' OR temporary OR twophase THEN
    PERFORM sluice.refuse('this function can only make a lasting slot for pgoutput, without two-phase decoding', 'Use pgoutput, and leave out the other arguments.');
  END IF;
  lsn := pg_sluice.create_slot(slot_name, 0, NULL, NULL);
END $$;

CREATE FUNCTION sluice.pg_create_logical_replication_slot(pg_lsn, INOUT slot_name name, plugin name, temporary boolean = false, twophase boolean = false,
  failover boolean = false, OUT lsn pg_lsn) STRICT LANGUAGE sql
BEGIN ATOMIC
  SELECT * FROM pg_sluice.pg_create_logical_replication_slot($1, $2, $3, $4, $5, $6, current_user);
END;

CREATE FUNCTION pg_sluice.pg_drop_replication_slot(name, caller name) RETURNS void STRICT LANGUAGE sql :PRIVILEGED AS $$
  SELECT pg_sluice.require_replicator(caller);
  SELECT pg_sluice.drop_slot($1, 0);
$$;

CREATE FUNCTION sluice.pg_drop_replication_slot(name) RETURNS void LANGUAGE sql RETURN pg_sluice.pg_drop_replication_slot($1, current_user);

CREATE FUNCTION pg_sluice.pg_replication_slot_advance(INOUT slot_name name, upto_lsn pg_lsn, caller name, OUT end_lsn pg_lsn)
STRICT LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM pg_sluice.require_replicator(caller);
  end_lsn := pg_lsn((pg_sluice.sound_slot(slot_name, 0)).confirmed);
  IF upto_lsn < end_lsn THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format('cannot advance replication slot to %s, minimum is %s', upto_lsn, end_lsn);
  END IF;
  UPDATE sluice.feed_slots SET confirmed = least(upto_lsn - '0/0', lsn) FROM sluice.feed_head WHERE name = slot_name RETURNING pg_lsn(confirmed) INTO end_lsn;
END $$;

CREATE FUNCTION sluice.pg_replication_slot_advance(INOUT slot_name name, upto_lsn pg_lsn, OUT end_lsn pg_lsn) STRICT LANGUAGE sql
BEGIN ATOMIC
  SELECT * FROM pg_sluice.pg_replication_slot_advance($1, $2, current_user);
END;
