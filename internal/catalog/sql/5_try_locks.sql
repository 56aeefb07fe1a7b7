-- A session's advisory locks are on another backend than its transaction, their keeper, which PostgreSQL takes for a
-- stranger. So a try that only the keeper stands in the way of is refused: PostgreSQL would grant it, and false is wrong.

CREATE FUNCTION sluice.backend_try_lock(bigint) RETURNS boolean LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_try_advisory_xact_lock_int8';
CREATE FUNCTION sluice.backend_try_lock(integer, integer) RETURNS boolean LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_try_advisory_xact_lock_int4';
CREATE FUNCTION sluice.backend_try_lock_shared(bigint) RETURNS boolean LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_try_advisory_xact_lock_shared_int8';
CREATE FUNCTION sluice.backend_try_lock_shared(integer, integer) RETURNS boolean LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_try_advisory_xact_lock_shared_int4';

CREATE FUNCTION sluice.refuse_own_lock() RETURNS boolean LANGUAGE plpgsql PARALLEL RESTRICTED AS $$
BEGIN
  RAISE assert_failure USING SCHEMA = 'sluice', MESSAGE = 'a transaction can lock a key that its session holds only by a SELECT of nothing but that call',
    HINT = 'Use one level for each key, or release the lock first.';
END $$;

-- It gives false, or fails. As it is strict, it is not even planned for a session without a keeper.
CREATE FUNCTION sluice.check_keeper(key bigint[], shared boolean, keeper integer) RETURNS boolean LANGUAGE sql STRICT PARALLEL RESTRICTED
  RETURN CASE WHEN EXISTS (SELECT FROM sluice.advisory_rivals(key, false) WHERE granted AND pid = keeper)
      AND NOT EXISTS (SELECT FROM sluice.advisory_rivals(key, shared) WHERE granted AND pid IS DISTINCT FROM keeper AND pid IS DISTINCT FROM sluice.backend_pid())
    THEN sluice.refuse_own_lock() ELSE false END;

CREATE FUNCTION sluice.failed_try(key bigint[], shared boolean) RETURNS boolean LANGUAGE sql STRICT PARALLEL RESTRICTED
  RETURN coalesce(sluice.check_keeper(key, shared, sluice.session_value('lock keeper')::integer), false);

-- These are strict, so they stay calls, and cost what the built-in ones do. That keeps their place among a query's conditions.
CREATE FUNCTION sluice.try_lock(bigint) RETURNS boolean LANGUAGE sql STRICT PARALLEL RESTRICTED COST 1
  RETURN sluice.backend_try_lock($1) AND sluice.tell_lock(ARRAY[$1], false, false) OR sluice.failed_try(ARRAY[$1], false);
CREATE FUNCTION sluice.try_lock(integer, integer) RETURNS boolean LANGUAGE sql STRICT PARALLEL RESTRICTED COST 1
  RETURN sluice.backend_try_lock($1, $2) AND sluice.tell_lock(ARRAY[$1, $2], false, false) OR sluice.failed_try(ARRAY[$1, $2], false);
CREATE FUNCTION sluice.try_lock_shared(bigint) RETURNS boolean LANGUAGE sql STRICT PARALLEL RESTRICTED COST 1
  RETURN sluice.backend_try_lock_shared($1) AND sluice.tell_lock(ARRAY[$1], true, false) OR sluice.failed_try(ARRAY[$1], true);
CREATE FUNCTION sluice.try_lock_shared(integer, integer) RETURNS boolean LANGUAGE sql STRICT PARALLEL RESTRICTED COST 1
  RETURN sluice.backend_try_lock_shared($1, $2) AND sluice.tell_lock(ARRAY[$1, $2], true, false) OR sluice.failed_try(ARRAY[$1, $2], true);

-- As for nextval, the planner puts these bodies in place of the built-in functions.
CREATE OR REPLACE FUNCTION pg_catalog.pg_try_advisory_xact_lock(bigint) RETURNS boolean LANGUAGE sql PARALLEL RESTRICTED RETURN sluice.try_lock($1);
CREATE OR REPLACE FUNCTION pg_catalog.pg_try_advisory_xact_lock(integer, integer) RETURNS boolean LANGUAGE sql PARALLEL RESTRICTED RETURN sluice.try_lock($1, $2);
CREATE OR REPLACE FUNCTION pg_catalog.pg_try_advisory_xact_lock_shared(bigint) RETURNS boolean LANGUAGE sql PARALLEL RESTRICTED RETURN sluice.try_lock_shared($1);
CREATE OR REPLACE FUNCTION pg_catalog.pg_try_advisory_xact_lock_shared(integer, integer) RETURNS boolean LANGUAGE sql PARALLEL RESTRICTED RETURN sluice.try_lock_shared($1, $2);
