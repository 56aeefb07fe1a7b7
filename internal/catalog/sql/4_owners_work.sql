-- Statements on a user's table run as its owner, since even planning them may run that role's code.

-- Each such role has a copy of this function, which it cannot name. The statement qualifies all its names, and the role's code gets the path.
CREATE FUNCTION pg_sluice.runner(statement text, subjects text[], path text) RETURNS text[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  found text[];
BEGIN
  PERFORM pg_catalog.set_config('search_path', path, true);
  EXECUTE statement INTO found USING subjects;
  RETURN found;
END $$;
REVOKE EXECUTE ON FUNCTION pg_sluice.runner FROM PUBLIC;

-- The copies are written straight to pg_proc, so that they keep no role from being dropped.
CREATE FUNCTION sluice.make_runners() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  copy pg_proc := (SELECT p FROM pg_proc p WHERE oid = 'pg_sluice.runner'::regproc);
  owners CONSTANT oid[] := ARRAY(SELECT relowner FROM pg_constraint k JOIN pg_class c ON c.oid IN (conrelid, confrelid)
    WHERE contype = 'f' AND k.oid IN (SELECT tgconstraint FROM pg_trigger WHERE tgfoid = 'pg_sluice.watch'::regproc)
    UNION SELECT relowner FROM pg_class WHERE oid IN (SELECT relation FROM sluice.shard_keys UNION ALL SELECT relation FROM sluice.twins));
BEGIN
  DELETE FROM pg_proc WHERE proname >= 'run_as_' AND proname < 'run_at' AND pronamespace = copy.pronamespace
    AND (proowner NOT IN (SELECT oid FROM pg_authid) OR prosrc <> copy.prosrc);
  FOR copy.proowner IN SELECT oid FROM pg_authid WHERE oid = ANY (owners) AND NOT rolsuper AND to_regproc('pg_sluice.run_as_' || oid) IS NULL LOOP
    copy.oid := pg_nextoid('pg_proc', 'oid', 'pg_proc_oid_index');
    copy.proname := 'run_as_' || copy.proowner;
    copy.prosecdef := true;
    INSERT INTO pg_proc SELECT copy.*;
  END LOOP;
END $$;
REVOKE EXECUTE ON FUNCTION sluice.make_runners FROM PUBLIC;

-- Whether a relation may be among those. Both ends of a foreign key have triggers of PostgreSQL's.
CREATE FUNCTION pg_sluice.needs_runner(target oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM sluice.labels WHERE objoid = target AND label = 'shard key')
    OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = target AND tgconstraint <> 0 AND tgqual IS NOT NULL)
    OR EXISTS (SELECT FROM sluice.twins WHERE relation = target);
END $$;

-- A plain SET in the owner's code outlasts the SET clauses of all callers. So no name may be looked up after this has returned.
CREATE FUNCTION pg_sluice.call_runner(target regclass, statement text, subjects text[], path text) RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
  found text[];
BEGIN
  EXECUTE format('SELECT pg_sluice.run_as_%s($1, $2, $3)', (SELECT relowner FROM pg_class WHERE oid = target)) INTO found USING statement, subjects, path;
  RETURN found;
END $$;

-- A count that grows with each row that this backend writes to a user's table or the catalogs. Of the tables that it has yet to lock, only these count.
CREATE FUNCTION pg_sluice.rows_written(tables regclass[]) RETURNS numeric LANGUAGE plpgsql :BY_INDEX AS $$
BEGIN
  RETURN (SELECT sum(pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid))
    FROM pg_class WHERE relkind = 'r' AND relnamespace <> 'sluice'::regnamespace AND oid = ANY (tables::oid[]
      || ARRAY(SELECT oid FROM pg_class WHERE oid < 16384 AND relkind = 'r')
      || ARRAY(SELECT relation FROM pg_lock_status() WHERE pid = sluice.backend_pid() AND mode = 'RowExclusiveLock')));
END $$;

-- The settings by which the rest of a move finds names, prints and reads values, and checks rows. This runs under any search path.
CREATE FUNCTION pg_sluice.move_settings() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN pg_catalog.concat(ARRAY(SELECT coalesce(sluice.backend_setting(name, true), '') FROM pg_catalog.unnest('{search_path, datestyle, intervalstyle, extra_float_digits, lc_monetary, xmloption,
    array_nulls, standard_conforming_strings, row_security, sluice.arriving, sluice.relocating}'::pg_catalog.text[]) name));
END $$;

-- For a part of the caller's own write, which has checks to defer. The owner gains nothing by that, since its triggers can do as much.
-- The statement writes tables of one owner, and returns an element for each row. All tables' triggers are off meanwhile,
-- so it fails if anything else was written, wherever the code was that did it.
CREATE FUNCTION pg_sluice.write_as_owner(tables regclass[], statement text, subjects text[], path text) RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  before CONSTANT numeric := pg_sluice.rows_written(tables);
  settings CONSTANT text := pg_sluice.move_settings();
  found CONSTANT text[] := pg_sluice.call_runner(tables[1], statement, subjects, path);
BEGIN
  IF pg_catalog.textne(pg_sluice.move_settings(), settings) THEN
    RAISE assert_failure USING SCHEMA = 'sluice', MESSAGE = 'a table''s code has changed a setting while its rows moved to another shard',
      HINT = 'Give that function a SET clause instead.';
  END IF;
  IF pg_sluice.rows_written(tables) - before IS DISTINCT FROM cardinality(found) THEN
    RAISE assert_failure USING SCHEMA = 'sluice', MESSAGE = format('the code of %s has written while its rows moved to another shard', tables[1]),
      HINT = 'Delete the row and insert it again. Or write only in triggers that have neither ENABLE ALWAYS nor ENABLE REPLICA.';
  END IF;
  RETURN cardinality(found);
END $$;

-- All other work is a security-restricted operation, as PostgreSQL's own maintenance is: settings are put back, and no deferred
-- trigger, temporary object, prepared statement or held cursor is left for the caller. See journal/superuser-leaves.md.
--
-- A check of an index is the only such operation that writes nothing and keeps nobody waiting. It evaluates the index's predicate
-- for each row, so the work is done by the predicate of a table with one row. A cursor takes the work there and the result back.
-- Its name is in a setting that only the superuser can change.
CREATE FUNCTION pg_sluice.check_index(index regclass, with_rows boolean) RETURNS void LANGUAGE c STRICT AS '$libdir/amcheck', 'bt_index_check';

CREATE FUNCTION pg_sluice.as_owner(target regclass, statement text, subjects text[], path text) RETURNS text[] LANGUAGE plpgsql
  SET session_preload_libraries = '' AS $$
DECLARE
  carrier refcursor;
  done boolean;
  result text[];
BEGIN
  OPEN carrier NO SCROLL FOR SELECT false, subjects, target, statement, path;
  PERFORM set_config('session_preload_libraries', carrier::text, true);
  PERFORM pg_sluice.check_index('sluice.restricted_work'::text::regclass, true);
  FETCH carrier INTO done, result;
  CLOSE carrier;
  IF done IS NOT TRUE THEN
    RAISE internal_error USING MESSAGE = 'the check of an index did not evaluate its predicate';
  END IF;
  RETURN result;
END $$;

CREATE FUNCTION pg_sluice.do_restricted_work(boolean) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  carrier refcursor := current_setting('session_preload_libraries');
  done boolean; texts text[]; target regclass; statement text; path text;
BEGIN
  IF carrier::text ^@ '<unnamed portal ' THEN -- and not for VACUUM and its kin
    FETCH carrier INTO done, texts, target, statement, path;
    CLOSE carrier;
    PERFORM set_config('session_preload_libraries', '', true), set_config('session_replication_role', 'origin', true);
    texts := pg_sluice.call_runner(target, statement, texts, path);
    OPEN carrier NO SCROLL FOR SELECT true, texts; -- this fails if the owner's code has left a cursor of that name
  END IF;
  RETURN false;
END $$;

DO $$
BEGIN
  IF to_regclass('sluice.restricted_work') IS NULL THEN
    ALTER FUNCTION pg_sluice.do_restricted_work IMMUTABLE;
    CREATE INDEX restricted_work ON sluice.restriction (once) WHERE pg_sluice.do_restricted_work(once);
    ALTER FUNCTION pg_sluice.do_restricted_work VOLATILE;
  END IF;
END $$;
