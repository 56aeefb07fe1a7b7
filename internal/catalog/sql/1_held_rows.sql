-- Whether another transaction may hold a row, going by its xmax. That is a transaction's id or a multixact's, and SQL cannot
-- tell which, so both readings count. So do locks that would not conflict. A wrong yes only has rows locked one by one.

CREATE FUNCTION sluice.is_other_running(locker xid) RETURNS boolean LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  near CONSTANT bigint := pg_snapshot_xmax(pg_current_snapshot())::text::bigint;
  number CONSTANT bigint := near + (locker::text::bigint - near)::bit(32)::integer;
BEGIN
  RETURN number > 0 AND number::text::xid8 IS DISTINCT FROM pg_current_xact_id_if_assigned() AND pg_xact_status(number::text::xid8) = 'in progress';
EXCEPTION WHEN invalid_parameter_value THEN -- it has not been given out
  RETURN false;
END $$;

CREATE FUNCTION sluice.has_running_member(multixact xid) RETURNS boolean LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF mxid_age(multixact) > (SELECT mxid_age(datminmxid) FROM pg_database WHERE datname = current_database()) THEN
    RETURN false;
  END IF;
  RETURN EXISTS (SELECT FROM pg_get_multixact_members(multixact) WHERE sluice.is_other_running(xid));
END $$;

-- The age of no id at all is the largest integer.
CREATE FUNCTION sluice.seems_held(xmax xid) RETURNS boolean LANGUAGE sql COST 1000
  RETURN CASE WHEN age(xmax) <= age(pg_snapshot_xmin(pg_current_snapshot())::xid) THEN sluice.is_other_running(xmax) END IS TRUE
    OR CASE WHEN mxid_age(xmax) BETWEEN 1 AND 2147483646 THEN sluice.has_running_member(xmax) END IS TRUE;
