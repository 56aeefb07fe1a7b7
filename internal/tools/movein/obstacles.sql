-- What keeps the old database from being followed.
WITH tables AS (
  SELECT c.* FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE relkind = 'r' AND nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'sluice_import'))
SELECT 'wal_level is not logical: set it, and restart the old server' WHERE current_setting('wal_level') <> 'logical'
UNION ALL SELECT 'two more replication slots are needed: raise max_replication_slots'
  WHERE current_setting('max_replication_slots')::int < 2 + (SELECT count(*) FROM pg_replication_slots)
UNION ALL SELECT 'another import has the schema sluice_import: end it with --finish' WHERE to_regnamespace('sluice_import') IS NOT NULL
UNION ALL SELECT 'changes of large objects cannot be followed: keep them in bytea columns' WHERE EXISTS (TABLE pg_largeobject_metadata)
UNION ALL SELECT format('the subscription %I would write on after the switch: disable it', subname)
  FROM pg_subscription JOIN pg_database d ON d.oid = subdbid WHERE subenabled AND datname = current_database()
UNION ALL SELECT format('the check %I is NOT VALID, so a replayed row could break it: validate it, or drop it until after the switch', conname)
  FROM pg_constraint WHERE contype IN ('c', 'n') AND NOT convalidated
UNION ALL SELECT format('%s is unlogged: ALTER TABLE %1$s SET LOGGED', oid::regclass) FROM tables WHERE relpersistence = 'u'
UNION ALL SELECT format('%s has the rule %I, which would run a second time: use a trigger', ev_class::regclass, rulename)
  FROM pg_rewrite JOIN tables t ON t.oid = ev_class
UNION ALL SELECT format('%s has the trigger %I, which would fire for replayed rows: ALTER TABLE %1$s ENABLE TRIGGER %2$I', tgrelid::regclass, tgname)
  FROM pg_trigger JOIN tables t ON t.oid = tgrelid WHERE tgenabled IN ('A', 'R')
UNION ALL SELECT format('%s has no replica identity: add a primary key that is not deferrable, or ALTER TABLE %1$s REPLICA IDENTITY FULL', oid::regclass)
  FROM tables WHERE relreplident <> 'f' AND pg_get_replica_identity_index(oid) IS NULL;
