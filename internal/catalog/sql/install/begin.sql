-- No event trigger may run while its functions are being replaced.
SET LOCAL session_replication_role = replica;
SET LOCAL search_path = pg_catalog;
SET LOCAL lock_timeout = '10s';
-- A body that is kept as text may name what a later script defines.
SET LOCAL check_function_bodies = off;

-- A function that the scripts replace gets a new row. These are the places of the present ones.
SELECT set_config('sluice.old_functions', ARRAY(SELECT ctid FROM pg_proc WHERE pronamespace = to_regnamespace('sluice'))::text, true);

-- A prepared transaction may hold a reader's lock on a view, and cannot end before this shard serves. So the
-- views are moved out of the way by a change of name that takes no lock. Those that users' objects need stay, to be replaced if they can.
WITH retired AS (
  UPDATE pg_class SET relname = 'retired ' || oid WHERE relkind = 'v' AND relnamespace = to_regnamespace('sluice')
    AND NOT EXISTS (SELECT FROM pg_depend d LEFT JOIN pg_rewrite r ON classid = 'pg_rewrite'::regclass AND r.oid = objid,
        pg_identify_object(CASE WHEN r.oid IS NULL THEN classid ELSE 'pg_class'::regclass END, coalesce(ev_class, objid), 0) o
      WHERE (refclassid, refobjid, deptype) = ('pg_class'::regclass, pg_class.oid, 'n') AND coalesce(o.schema, '') NOT IN ('sluice', 'pg_sluice', 'pg_catalog'))
  RETURNING reltype, relname
)
UPDATE pg_type SET typname = relname FROM retired WHERE oid = reltype;
