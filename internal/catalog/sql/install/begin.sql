-- No event trigger may run while its functions are being replaced.
SET LOCAL session_replication_role = replica;
SET LOCAL search_path = pg_catalog;
SET LOCAL lock_timeout = '10s';
-- A body that is kept as text may name what a later script defines.
SET LOCAL check_function_bodies = off;

-- A function that the scripts replace gets a new row. These are the places of the present ones.
SELECT set_config('sluice.old_functions', ARRAY(SELECT ctid FROM pg_proc WHERE pronamespace = to_regnamespace('sluice'))::text, true);

-- A prepared transaction may hold a reader's lock on a view, and cannot end before this shard serves. So the
-- views are moved out of the way by a change of name that takes no lock.
WITH retired AS (
  UPDATE pg_class SET relname = 'retired ' || oid WHERE relkind = 'v' AND relnamespace = to_regnamespace('sluice') RETURNING reltype, relname
)
UPDATE pg_type SET typname = relname FROM retired WHERE oid = reltype;
