-- Deferred triggers and checks fire in the order of their statements, whichever shards those ran on; see catalog/turns.go.
-- Each batch queues a turn ahead of its own events: a row of sluice.turns, whose trigger waits for the gateway. That table has
-- such a trigger for each constraint concerned, and as part of it. So SET CONSTRAINTS fires the turns with whatever it names.

-- Turns are taken in the order of these numbers: that of the statement's batch, and then that in which a run of its rows was written.
CREATE FUNCTION pg_sluice.turn_of(statement text, run text) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN (statement::bigint << 31) + run::bigint;

-- The condition of a table's hidden trigger, which PostgreSQL evaluates as each row is written. A role that forges the setting changes only the order.
CREATE FUNCTION pg_sluice.queue_turn() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  batch CONSTANT text := coalesce(sluice.told(7), '1');
BEGIN
  IF batch IS DISTINCT FROM sluice.backend_setting('sluice.last_turn', true) THEN
    PERFORM pg_sluice.add_turn(pg_sluice.turn_of(batch, '0'));
    PERFORM set_config('sluice.last_turn', batch, true);
  END IF;
  RETURN false;
END $$;

CREATE FUNCTION pg_sluice.add_turn(batch bigint) RETURNS void LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
DECLARE
  place tid;
BEGIN
  INSERT INTO sluice.turns VALUES (batch) RETURNING ctid INTO place;
  DELETE FROM sluice.turns WHERE ctid = place;
END $$;

-- Waits, if the deferred triggers are being fired in turns.
CREATE FUNCTION pg_sluice.await_deferred(turn bigint) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  state bigint[] := pg_sluice.state();
  reply jsonb;
BEGIN
  IF state[1] = 0 AND (state[7] = 0 OR turn > nullif(state[5], -1)) AND sluice.backend_trigger_depth() = state[4] + 1
    AND sluice.backend_query() ~* '^([[:space:]]|/[*]([^*]|[*]+[^*/])*[*]+/|--[^\n]*\n)*(SET\M|SELECT FROM sluice[.]fire_triggers[(][)]$)'
  THEN
    state[7] := 1;
    IF turn > nullif(state[5], -1) THEN
      reply := pg_sluice.await(state, json_build_object('Cue', 'DEFERRED', 'Batch', turn));
      state := pg_sluice.state();
      state[5] := reply -> 'Passes';
    END IF;
    RETURN pg_sluice.set_state(state);
  END IF;
  RETURN NULL;
END $$;

-- A row without a batch only asks which constraints are immediate.
CREATE FUNCTION pg_sluice.take_turn() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  keys CONSTANT oid[] := nullif(sluice.backend_setting('sluice.keys_in_turn', true), '');
  unused text := set_config('sluice.last_turn', '', true);
BEGIN
  -- PostgreSQL has chosen all that it will fire, so what the triggers queue now comes after that, as at a commit.
  IF keys IS NOT NULL THEN
    EXECUTE set_config('sluice.keys_in_turn', '', true) || sluice.constraints_command(keys, true);
  END IF;
  IF NEW.batch IS NULL THEN
    unused := set_config('sluice.immediate', concat(sluice.backend_setting('sluice.immediate', true), tg_name, ','), true);
  ELSE
    unused := pg_sluice.await_deferred(NEW.batch);
  END IF;
  RETURN NULL;
END $$;

-- All turns that an insert queues on sluice.turns come before its first event. So where its shards take turns at writing, the first row
-- of each run queues one on its own table. That has a hidden trigger for each deferrable one of the user's, whose condition is
-- writes_in_turns, the user's own, and note_run. The first stands in for queue_turn, whose later turn would keep the shard's earlier runs waiting.
CREATE FUNCTION pg_sluice.writes_in_turns() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  state CONSTANT bigint[] := pg_sluice.state();
BEGIN
  IF (state[10] > 0 AND state[13] = 0 AND sluice.backend_trigger_depth() = state[4] AND sluice.told(10) IS NOT NULL) IS NOT TRUE THEN
    RETURN false;
  ELSIF sluice.told(7) IS DISTINCT FROM sluice.backend_setting('sluice.last_turn', true) THEN
    PERFORM pg_sluice.add_turn(pg_sluice.turn_of(sluice.told(10), '0'));
    PERFORM set_config('sluice.last_turn', sluice.told(7), true);
  END IF;
  RETURN true;
END $$;

CREATE FUNCTION pg_sluice.note_run(trigger oid, place tid) RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  batch CONSTANT text := sluice.told(7);
  -- The batch, and the triggers that have their turn in it.
  noted bigint[] := nullif(sluice.backend_setting('sluice.last_run', true), '');
BEGIN
  IF (noted[1] = batch::bigint) IS NOT TRUE THEN
    noted := ARRAY[batch::bigint];
  END IF;
  IF trigger::bigint = ANY (noted[2:]) OR pg_sluice.is_amid_code() THEN
    RETURN false;
  END IF;
  INSERT INTO sluice.runs VALUES (trigger, place, pg_sluice.turn_of(sluice.told(10), batch));
  PERFORM set_config('sluice.last_run', (noted || trigger::bigint)::text, true);
  RETURN true;
END $$;

CREATE FUNCTION pg_sluice.take_run() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
DECLARE
  noted bigint;
BEGIN
  DELETE FROM sluice.runs WHERE trigger = tg_argv[0]::oid AND place = NEW.ctid RETURNING turn INTO noted;
  PERFORM pg_sluice.await_deferred(noted) WHERE FOUND;
  RETURN NULL;
END $$;

-- The users' deferrable triggers for a table's new rows that have no such hidden one, if its inserts may take turns.
CREATE FUNCTION pg_sluice.lacking_run_triggers(target oid) RETURNS SETOF pg_trigger LANGUAGE sql STABLE AS $$
  SELECT * FROM pg_trigger own WHERE tgrelid = target AND tgdeferrable AND NOT tgisinternal AND tgtype & 4 = 4
    AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = target AND tgfoid = 'pg_sluice.cue'::regproc AND tgtype & 7 = 7)
    AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgconstraint = own.tgconstraint AND tgfoid = 'pg_sluice.take_run'::regproc);
$$;

-- Each goes only with the user's own, since it may have events pending.
CREATE FUNCTION pg_sluice.make_run_triggers(target regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  own pg_trigger;
  name name;
  made oid;
BEGIN
  FOR own IN SELECT * FROM pg_sluice.lacking_run_triggers(target) LOOP
    name := ' Cue_sluice_RUN_' || own.oid;
    EXECUTE format('CREATE TRIGGER %I AFTER INSERT ON %s FOR EACH ROW WHEN (pg_sluice.writes_in_turns() AND true AND pg_sluice.note_run(%L, NEW.ctid))
      EXECUTE FUNCTION pg_sluice.take_run(%3$L)', name, target, own.oid);
    UPDATE pg_trigger SET (tgisinternal, tgconstraint, tgdeferrable, tginitdeferred) = (true, own.tgconstraint, true, own.tginitdeferred)
    WHERE tgrelid = target AND tgname = name RETURNING oid INTO made;
    -- The user's condition takes the place of that constant, so that no event is pending where PostgreSQL has none. A volatile one must not run twice.
    UPDATE pg_trigger SET tgqual = sluice.node_tree(replace(tgqual, substring(tgqual FROM '[{]CONST :consttype 16 [^}]*[}]'), own.tgqual)::cstring)
    WHERE oid = made AND own.tgqual IS NOT NULL AND NOT EXISTS (
      SELECT FROM regexp_matches(own.tgqual, ':(?:op)?funcid ([0-9]+)', 'g') called JOIN pg_proc p ON p.oid = called[1]::oid WHERE provolatile = 'v');
    INSERT INTO pg_depend VALUES ('pg_trigger'::regclass, made, 0, 'pg_trigger'::regclass, own.oid, 0, 'a');
  END LOOP;
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'sluice.turns'::regclass) THEN
    CREATE TRIGGER pattern AFTER INSERT ON sluice.turns FOR EACH ROW EXECUTE FUNCTION pg_sluice.take_turn();
    UPDATE pg_trigger SET tgisinternal = true, tgenabled = 'D' WHERE tgrelid = 'sluice.turns'::regclass;
  END IF;
END $$;

-- The deferrable constraints that act on a table, and have no trigger on sluice.turns. One of a partitioned table stands for its namesakes below.
-- A global key is left out, since its entries are right only once all its checks have been made.
CREATE FUNCTION pg_sluice.lacking_turn_triggers(target oid) RETURNS TABLE (constraint_oid oid, deferred boolean) LANGUAGE sql STABLE AS $$
  SELECT coalesce(whole.oid, k.oid), k.condeferred
  FROM pg_constraint k LEFT JOIN pg_constraint whole ON (whole.conrelid, whole.connamespace, whole.conname) = (pg_partition_root(k.conrelid), k.connamespace, k.conname)
  WHERE k.oid IN (SELECT tgconstraint FROM pg_trigger WHERE tgrelid = target AND tgdeferrable)
    AND (k.contype = 'f' OR NOT EXISTS (SELECT FROM pg_trigger WHERE tgconstraint = k.oid AND tgfoid = 'pg_sluice.watch'::regproc))
    AND NOT EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgconstraint, tginitdeferred) = ('sluice.turns'::regclass, coalesce(whole.oid, k.oid), k.condeferred));
$$;

-- They are written straight to pg_trigger, and depend on nothing, so that no DDL has to lock a table that open transactions have written.
CREATE FUNCTION pg_sluice.make_turn_triggers() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  copy pg_trigger := (SELECT t FROM pg_trigger t WHERE tgrelid = 'sluice.turns'::regclass AND tgconstraint = 0);
  changed boolean;
BEGIN
  DELETE FROM pg_trigger WHERE tgrelid = copy.tgrelid AND tgdeferrable
    AND NOT EXISTS (SELECT FROM pg_constraint k WHERE k.oid = tgconstraint AND condeferrable AND condeferred = tginitdeferred);
  changed := FOUND;
  FOR copy.tgconstraint, copy.tginitdeferred IN SELECT DISTINCT lacking.* FROM pg_trigger, pg_sluice.lacking_turn_triggers(tgrelid) lacking
    WHERE tgfoid = 'pg_sluice.cue'::regproc AND tgnargs > 0
  LOOP
    copy.oid := pg_nextoid('pg_trigger', 'oid', 'pg_trigger_oid_index');
    copy.tgname := copy.tgconstraint;
    copy.tgenabled := 'A';
    copy.tgdeferrable := true;
    INSERT INTO pg_trigger SELECT copy.*;
    changed := true;
  END LOOP;
  -- This makes backends read the table's triggers again.
  UPDATE pg_class SET relname = relname WHERE oid = copy.tgrelid AND changed;
END $$;

-- The gateway leaves the triggers with these functions out of queries of pg_trigger.
CREATE FUNCTION sluice.is_turn_trigger(function oid) RETURNS boolean LANGUAGE sql IMMUTABLE PARALLEL SAFE
  RETURN function IN ('pg_sluice.take_turn'::regproc, 'pg_sluice.take_run'::regproc);

-- The keys with turns that are deferred now, and that can be deferred again by their names.
CREATE FUNCTION sluice.deferred_keys() RETURNS oid[] LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  deferred oid[];
BEGIN
  IF sluice.backend_setting('transaction_read_only', false)::boolean THEN
    RETURN '{}';
  END IF;
  PERFORM set_config('sluice.immediate', '', true);
  PERFORM pg_sluice.add_turn(NULL);
  deferred := ARRAY(SELECT tgconstraint FROM pg_trigger WHERE tgrelid = 'sluice.turns'::regclass AND tgdeferrable
    AND tgname::text <> ALL (string_to_array(sluice.backend_setting('sluice.immediate', true), ',')));
  RETURN ARRAY(SELECT oid FROM pg_constraint k WHERE oid = ANY (deferred) AND contype <> 't' AND condeferrable
    AND pg_describe_object(tableoid, oid, 0) IS NOT NULL -- the snapshot may show one that has been dropped
    AND NOT EXISTS (
    SELECT FROM pg_constraint namesake WHERE (conname, connamespace) = (k.conname, k.connamespace) AND oid <> ALL (deferred)
      AND (NOT condeferrable OR conparentid = 0 AND (condeferred <> k.condeferred OR contype <> 'f'))));
END $$;

CREATE FUNCTION sluice.deferrable_triggers() RETURNS oid[] LANGUAGE sql STABLE
  RETURN sluice.constraints_by_access(ARRAY(SELECT tgconstraint FROM pg_trigger WHERE oid >= 16384 AND tgdeferrable AND NOT tgisinternal), true);

-- Fires the users' deferred triggers and those keys' checks, as far as the caller may name them. The triggers get the session's path, and find the keys still deferred.
CREATE FUNCTION sluice.fire_triggers() RETURNS SETOF void LANGUAGE plpgsql AS $$
DECLARE
  keys CONSTANT pg_catalog.oid[] := sluice.constraints_by_access(sluice.deferred_keys(), true);
BEGIN
  PERFORM pg_catalog.set_config('sluice.keys_in_turn', keys::pg_catalog.text, true);
  EXECUTE sluice.constraints_command(pg_catalog.array_cat(sluice.deferrable_triggers(), keys), false);
END $$;
