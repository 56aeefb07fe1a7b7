-- The next holder of an advisory lock must see what the earlier ones committed. Code can give one up before the node lists
-- its backend's locks, by an unlock or by a handler's rollback. So each is told to the node as it is granted.

CREATE FUNCTION sluice.backend_lock(bigint) RETURNS void LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_advisory_xact_lock_int8';
CREATE FUNCTION sluice.backend_lock(integer, integer) RETURNS void LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_advisory_xact_lock_int4';
CREATE FUNCTION sluice.backend_lock_shared(bigint) RETURNS void LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_advisory_xact_lock_shared_int8';
CREATE FUNCTION sluice.backend_lock_shared(integer, integer) RETURNS void LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_advisory_xact_lock_shared_int4';
CREATE FUNCTION sluice.backend_session_lock(bigint) RETURNS void LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_advisory_lock_int8';
CREATE FUNCTION sluice.backend_session_lock(integer, integer) RETURNS void LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_advisory_lock_int4';
CREATE FUNCTION sluice.backend_session_lock_shared(bigint) RETURNS void LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_advisory_lock_shared_int8';
CREATE FUNCTION sluice.backend_session_lock_shared(integer, integer) RETURNS void LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_advisory_lock_shared_int4';
CREATE FUNCTION sluice.backend_session_try(bigint) RETURNS boolean LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_try_advisory_lock_int8';
CREATE FUNCTION sluice.backend_session_try(integer, integer) RETURNS boolean LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_try_advisory_lock_int4';
CREATE FUNCTION sluice.backend_session_try_shared(bigint) RETURNS boolean LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_try_advisory_lock_shared_int8';
CREATE FUNCTION sluice.backend_session_try_shared(integer, integer) RETURNS boolean LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_try_advisory_lock_shared_int4';

-- How many entries PostgreSQL's lock table has at least.
CREATE FUNCTION sluice.lock_table_size() RETURNS bigint LANGUAGE sql STABLE
  RETURN current_setting('max_locks_per_transaction')::bigint * (current_setting('max_connections')::bigint + current_setting('max_prepared_transactions')::bigint);

-- It gives true, or fails a backend whose advisory locks take a quarter of that table. So it does one with twice what
-- a session may hold, once all take half. No handler may catch that and go on, so it is the node that makes it 53200.
CREATE FUNCTION sluice.leaves_locks() RETURNS boolean LANGUAGE plpgsql PARALLEL RESTRICTED SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM FROM (SELECT count(*) AS total, count(*) FILTER (WHERE pid = sluice.backend_pid()) AS own FROM pg_lock_status() WHERE locktype = 'advisory') locks
    WHERE own > sluice.lock_table_size() / 4 OR own > 2048 AND total > sluice.lock_table_size() / 2;
  IF FOUND THEN
    RAISE assert_failure USING SCHEMA = 'sluice', CONSTRAINT = 'lock table', MESSAGE = 'too many advisory locks';
  END IF;
  RETURN true;
END $$;

-- Session-level locks are never taken away, so a gateway asks this before its session takes more.
CREATE FUNCTION sluice.has_room_for_locks() RETURNS boolean LANGUAGE sql
  RETURN (SELECT count(*) FROM pg_lock_status() WHERE locktype = 'advisory') < sluice.lock_table_size() / 2;

-- It gives true. No setting keeps INFO from the node, which passes this one on to nobody. Counting is slow, so only one key in 1,024 does.
CREATE FUNCTION sluice.tell_lock(key bigint[], shared boolean, for_session boolean) RETURNS boolean LANGUAGE plpgsql PARALLEL RESTRICTED AS $$
BEGIN
  RAISE INFO '% % %', key, shared, for_session USING ERRCODE = 'SL0CK';
  RETURN pg_catalog.int4ne(pg_catalog.int4and(pg_catalog.hashint4(pg_catalog.hash_array(key)), 1023), 0) OR sluice.leaves_locks();
END $$;

CREATE FUNCTION sluice.await_advisory(key bigint, shared boolean, for_session boolean) RETURNS void LANGUAGE plpgsql STRICT PARALLEL RESTRICTED COST 1 AS $$
DECLARE
  told boolean;
BEGIN
  told := CASE WHEN for_session AND shared THEN sluice.backend_session_lock_shared(key) WHEN for_session THEN sluice.backend_session_lock(key)
    WHEN shared THEN sluice.backend_lock_shared(key) ELSE sluice.backend_lock(key) END IS NOT NULL AND sluice.tell_lock(ARRAY[key], shared, for_session);
END $$;

CREATE FUNCTION sluice.await_advisory(high integer, low integer, shared boolean, for_session boolean) RETURNS void LANGUAGE plpgsql STRICT PARALLEL RESTRICTED COST 1 AS $$
DECLARE
  told boolean;
BEGIN
  told := CASE WHEN for_session AND shared THEN sluice.backend_session_lock_shared(high, low) WHEN for_session THEN sluice.backend_session_lock(high, low)
    WHEN shared THEN sluice.backend_lock_shared(high, low) ELSE sluice.backend_lock(high, low) END IS NOT NULL AND sluice.tell_lock(ARRAY[high, low], shared, for_session);
END $$;

CREATE FUNCTION sluice.try_for_session(key bigint, shared boolean) RETURNS boolean LANGUAGE sql STRICT PARALLEL RESTRICTED COST 1
  RETURN CASE WHEN shared THEN sluice.backend_session_try_shared(key) ELSE sluice.backend_session_try(key) END AND sluice.tell_lock(ARRAY[key], shared, true);
CREATE FUNCTION sluice.try_for_session(high integer, low integer, shared boolean) RETURNS boolean LANGUAGE sql STRICT PARALLEL RESTRICTED COST 1
  RETURN CASE WHEN shared THEN sluice.backend_session_try_shared(high, low) ELSE sluice.backend_session_try(high, low) END AND sluice.tell_lock(ARRAY[high, low], shared, true);

-- As for nextval, the planner puts these bodies in place of the built-in functions.
CREATE OR REPLACE FUNCTION pg_catalog.pg_advisory_xact_lock(bigint) RETURNS void LANGUAGE sql PARALLEL RESTRICTED RETURN sluice.await_advisory($1, false, false);
CREATE OR REPLACE FUNCTION pg_catalog.pg_advisory_xact_lock(integer, integer) RETURNS void LANGUAGE sql PARALLEL RESTRICTED RETURN sluice.await_advisory($1, $2, false, false);
CREATE OR REPLACE FUNCTION pg_catalog.pg_advisory_xact_lock_shared(bigint) RETURNS void LANGUAGE sql PARALLEL RESTRICTED RETURN sluice.await_advisory($1, true, false);
CREATE OR REPLACE FUNCTION pg_catalog.pg_advisory_xact_lock_shared(integer, integer) RETURNS void LANGUAGE sql PARALLEL RESTRICTED RETURN sluice.await_advisory($1, $2, true, false);
CREATE OR REPLACE FUNCTION pg_catalog.pg_advisory_lock(bigint) RETURNS void LANGUAGE sql PARALLEL RESTRICTED RETURN sluice.await_advisory($1, false, true);
CREATE OR REPLACE FUNCTION pg_catalog.pg_advisory_lock(integer, integer) RETURNS void LANGUAGE sql PARALLEL RESTRICTED RETURN sluice.await_advisory($1, $2, false, true);
CREATE OR REPLACE FUNCTION pg_catalog.pg_advisory_lock_shared(bigint) RETURNS void LANGUAGE sql PARALLEL RESTRICTED RETURN sluice.await_advisory($1, true, true);
CREATE OR REPLACE FUNCTION pg_catalog.pg_advisory_lock_shared(integer, integer) RETURNS void LANGUAGE sql PARALLEL RESTRICTED RETURN sluice.await_advisory($1, $2, true, true);
CREATE OR REPLACE FUNCTION pg_catalog.pg_try_advisory_lock(bigint) RETURNS boolean LANGUAGE sql PARALLEL RESTRICTED RETURN sluice.try_for_session($1, false);
CREATE OR REPLACE FUNCTION pg_catalog.pg_try_advisory_lock(integer, integer) RETURNS boolean LANGUAGE sql PARALLEL RESTRICTED RETURN sluice.try_for_session($1, $2, false);
CREATE OR REPLACE FUNCTION pg_catalog.pg_try_advisory_lock_shared(bigint) RETURNS boolean LANGUAGE sql PARALLEL RESTRICTED RETURN sluice.try_for_session($1, true);
CREATE OR REPLACE FUNCTION pg_catalog.pg_try_advisory_lock_shared(integer, integer) RETURNS boolean LANGUAGE sql PARALLEL RESTRICTED RETURN sluice.try_for_session($1, $2, true);

-- Code must give up its session-level locks within its statement, since the backend is not its session's. So the node counts the unlocks too.
CREATE FUNCTION sluice.backend_unlock(bigint) RETURNS boolean LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_advisory_unlock_int8';
CREATE FUNCTION sluice.backend_unlock(integer, integer) RETURNS boolean LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_advisory_unlock_int4';
CREATE FUNCTION sluice.backend_unlock_shared(bigint) RETURNS boolean LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_advisory_unlock_shared_int8';
CREATE FUNCTION sluice.backend_unlock_shared(integer, integer) RETURNS boolean LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_advisory_unlock_shared_int4';
CREATE FUNCTION sluice.backend_unlock_all() RETURNS void LANGUAGE internal PARALLEL RESTRICTED AS 'pg_advisory_unlock_all';

-- A lock that the backend lacks may be the session's, which code cannot reach.
CREATE FUNCTION sluice.tell_unlock(done boolean, key bigint[], shared boolean) RETURNS boolean LANGUAGE plpgsql STRICT PARALLEL RESTRICTED AS $$
BEGIN
  IF done THEN
    RAISE INFO 'unlocked % % t', key, shared USING ERRCODE = 'SL0CK';
  ELSIF sluice.session_value('lock keeper') IS NOT NULL THEN
    PERFORM sluice.refuse('stored code cannot release the advisory locks of its session', 'Release them from the client.');
  END IF;
  RETURN done;
END $$;

CREATE FUNCTION sluice.unlock_backend() RETURNS void LANGUAGE plpgsql PARALLEL RESTRICTED AS $$
BEGIN
  PERFORM sluice.backend_unlock_all(), sluice.tell_unlock(false, '{}', false);
  RAISE INFO 'unlocked all' USING ERRCODE = 'SL0CK';
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.pg_advisory_unlock(bigint) RETURNS boolean LANGUAGE sql PARALLEL RESTRICTED
  RETURN sluice.tell_unlock(sluice.backend_unlock($1), ARRAY[$1], false);
CREATE OR REPLACE FUNCTION pg_catalog.pg_advisory_unlock(integer, integer) RETURNS boolean LANGUAGE sql PARALLEL RESTRICTED
  RETURN sluice.tell_unlock(sluice.backend_unlock($1, $2), ARRAY[$1, $2], false);
CREATE OR REPLACE FUNCTION pg_catalog.pg_advisory_unlock_shared(bigint) RETURNS boolean LANGUAGE sql PARALLEL RESTRICTED
  RETURN sluice.tell_unlock(sluice.backend_unlock_shared($1), ARRAY[$1], true);
CREATE OR REPLACE FUNCTION pg_catalog.pg_advisory_unlock_shared(integer, integer) RETURNS boolean LANGUAGE sql PARALLEL RESTRICTED
  RETURN sluice.tell_unlock(sluice.backend_unlock_shared($1, $2), ARRAY[$1, $2], true);
CREATE OR REPLACE FUNCTION pg_catalog.pg_advisory_unlock_all() RETURNS void LANGUAGE sql PARALLEL RESTRICTED RETURN sluice.unlock_backend();
