-- For sluice.common_oid.
CREATE INDEX relation_names ON sluice.objects ((description ->> 'Name'), (description ->> 'Schema')) WHERE key LIKE 'r%';
