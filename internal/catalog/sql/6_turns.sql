-- Deferred triggers and checks fire in the order of their statements, whichever shards those ran on; see catalog/turns.go.
-- Each batch queues a turn ahead of its own events: a row of sluice.turns, whose trigger waits for the gateway. That table has
-- such a trigger for each constraint concerned, and as part of it. So SET CONSTRAINTS fires the turns with whatever it names.

-- The condition of a table's hidden trigger, which PostgreSQL evaluates as each row is written. A role that forges the setting changes only the order.
CREATE FUNCTION pg_sluice.queue_turn() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  batch CONSTANT text := coalesce(sluice.told(7), '1');
BEGIN
  IF batch IS DISTINCT FROM sluice.backend_setting('sluice.last_turn', true) THEN
    PERFORM pg_sluice.add_turn(batch::bigint);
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

-- A row without a batch only asks which constraints are immediate.
CREATE FUNCTION pg_sluice.take_turn() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  state bigint[] := pg_sluice.state();
  keys CONSTANT oid[] := nullif(sluice.backend_setting('sluice.keys_in_turn', true), '');
  reply jsonb;
  unused text := set_config('sluice.last_turn', '', true);
BEGIN
  -- PostgreSQL has chosen all that it will fire, so what the triggers queue now comes after that, as at a commit.
  IF keys IS NOT NULL THEN
    EXECUTE set_config('sluice.keys_in_turn', '', true) || sluice.constraints_command(keys, true);
  END IF;
  IF NEW.batch IS NULL THEN
    unused := set_config('sluice.immediate', concat(sluice.backend_setting('sluice.immediate', true), tg_name, ','), true);
  ELSIF state[1] = 0 AND (state[7] = 0 OR NEW.batch > nullif(state[5], -1)) AND sluice.backend_trigger_depth() = state[4] + 1
    AND sluice.backend_query() ~* '^([[:space:]]|/[*]([^*]|[*]+[^*/])*[*]+/|--[^\n]*\n)*(SET\M|SELECT FROM sluice[.]fire_triggers[(][)]$)'
  THEN
    state[7] := 1;
    IF NEW.batch > nullif(state[5], -1) THEN
      reply := pg_sluice.await(state, json_build_object('Cue', 'DEFERRED', 'Batch', NEW.batch));
      state := pg_sluice.state();
      state[5] := reply -> 'Passes';
    END IF;
    unused := pg_sluice.set_state(state);
  END IF;
  RETURN NULL;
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
