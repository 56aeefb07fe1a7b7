-- For sluice.table_locks.
CREATE INDEX relation_names ON sluice.objects ((description ->> 'Name'), (description ->> 'Schema')) WHERE key LIKE 'r%';
