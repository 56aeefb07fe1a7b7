-- Shards build an index concurrently one by one, outside any transaction. Until one transaction gives it its name on
-- all of them it is a scaffold, named after its table's OID on shard 0. So is what a failed REINDEX CONCURRENTLY leaves,
-- and an index that is dropped concurrently, from the one transaction that takes its name.

-- Built is that OID, or 0 for what REINDEX has left. A REINDEX under way keeps its table locked.
CREATE VIEW sluice.scaffolds AS
SELECT format('%s.%I', relnamespace::regnamespace, relname) AS name, indrelid AS relation, relispartition AS attached,
  coalesce(substring(relname FROM '^sluice_building_(\d{1,10})_')::bigint, 0) AS built
FROM pg_index JOIN pg_class c ON c.oid = indexrelid
WHERE indexrelid >= 16384 AND relkind = 'i' AND relnamespace <> 'pg_toast'::regnamespace AND sluice.is_scaffold(relname) AND CASE WHEN relname ^@ 'sluice_building_' THEN true
  WHEN NOT indisvalid AND NOT relispartition THEN NOT EXISTS (SELECT FROM pg_lock_status()
    WHERE relation = indrelid AND mode = 'ShareUpdateExclusiveLock' AND granted AND pid <> sluice.backend_pid()) END;

-- The scaffolds with that value of built. If an index is named, only the others on its table.
CREATE FUNCTION sluice.list_scaffolds(wanted bigint, beside text, token bytea) RETURNS SETOF text LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN QUERY SELECT name FROM sluice.scaffolds WHERE built = wanted
    AND (beside = '' OR name <> beside AND relation = (SELECT indrelid FROM pg_index WHERE indexrelid = to_regclass(nullif(beside, ''))));
END $$;

CREATE FUNCTION sluice.set_validity(index oid, valid boolean) RETURNS void LANGUAGE sql AS $$
  UPDATE pg_index SET indisvalid = valid, indisclustered = false, indisreplident = false WHERE indexrelid = index;
  -- This makes backends read the table's indexes again.
  UPDATE pg_class SET relname = relname WHERE oid = (SELECT indrelid FROM pg_index WHERE indexrelid = index);
$$;

-- Follows each command. A dump would hold a valid scaffold, so shard 0's stays invalid when it has been built, and gets a label instead.
CREATE FUNCTION sluice.hide_scaffold(event text, tag text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  index oid;
BEGIN
  IF event = 'ddl_command_end' AND tag = 'CREATE INDEX' AND sluice.own_shard() = 0 AND sluice.changing() IS NULL THEN
    FOR index IN SELECT oid FROM pg_event_trigger_ddl_commands() JOIN pg_class c ON (c.tableoid, oid) = (classid, objid) WHERE relname ^@ 'sluice_building_' LOOP
      -- The table is no longer locked, so this keeps to the row that the build has just written. Backends read that again anyway.
      UPDATE pg_index SET indisvalid = false WHERE indexrelid = index;
      INSERT INTO pg_seclabel VALUES (index, 'pg_class'::regclass, 0, 'sluice built', '');
    END LOOP;
  END IF;
END $$;

-- Renames an index before set_validity, and reports whether it still existed. This waits for a concurrent drop of it to end.
-- VACUUM FULL, CLUSTER and REINDEX fail if they meet another's change of the table's row in pg_class, so the table's lock keeps them out.
CREATE FUNCTION sluice.rename_index(index text, name name) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  relation regclass := (SELECT c.oid FROM pg_index JOIN pg_class c ON c.oid = indrelid WHERE indexrelid = to_regclass(index) AND relkind = 'r');
BEGIN
  IF relation IS NOT NULL THEN
    EXECUTE format('LOCK ONLY %s IN ROW EXCLUSIVE MODE', relation);
  END IF;
  EXECUTE format('ALTER INDEX %s RENAME TO %I', index, name);
  RETURN true;
EXCEPTION WHEN undefined_table OR invalid_schema_name THEN
  RETURN false;
END $$;
REVOKE EXECUTE ON FUNCTION sluice.set_validity, sluice.hide_scaffold, sluice.rename_index FROM PUBLIC;

-- Gives a scaffold its name, and returns its definition. That is NULL unless this shard has built it to the end.
CREATE FUNCTION sluice.publish_index(scaffold text, name name, token bytea) RETURNS text LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  index oid := to_regclass(scaffold);
BEGIN
  PERFORM sluice.authorize(token);
  IF NOT sluice.rename_index(scaffold, name) THEN
    RETURN NULL;
  END IF;
  DELETE FROM pg_seclabel WHERE (objoid, classoid, provider) = (index, 'pg_class'::regclass, 'sluice built');
  -- Another builder or the reaper may have begun to drop it. The renaming has waited for that to end.
  IF FOUND AND EXISTS (SELECT FROM pg_index WHERE indexrelid = index AND indisready AND indislive) THEN
    PERFORM sluice.set_validity(index, true);
  END IF;
  RETURN (SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indexrelid = index AND indisvalid);
END $$;

-- The transactions that have a lock on an index's table, or NULL. If some are given, only those. Autovacuum gives way by itself.
CREATE FUNCTION sluice.table_users(index text, among text, token bytea) RETURNS text LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN (SELECT string_agg(DISTINCT virtualtransaction, ' ') FROM pg_lock_status() l JOIN pg_index ON indrelid = relation AND indexrelid = to_regclass(index)
    WHERE granted AND pid IS DISTINCT FROM sluice.backend_pid() AND (among = '' OR virtualtransaction = ANY (string_to_array(among, ' ')))
      AND NOT EXISTS (SELECT FROM pg_stat_get_activity(NULL) a WHERE a.pid = l.pid AND backend_type = 'autovacuum worker'));
END $$;

-- Makes a scaffold of an index. Writes keep it up to date, since open transactions may still have plans that use it.
CREATE FUNCTION sluice.retire_index(name text, scaffold name, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  index regclass := to_regclass(name);
BEGIN
  PERFORM sluice.authorize(token);
  IF sluice.rename_index(name, scaffold) THEN
    PERFORM sluice.set_validity(index, false);
  END IF;
END $$;

-- A dump lists the indexes of its snapshot, but pg_get_indexdef reads the latest catalog, in which one may have been retired since.
-- So this gives a scaffold the name that the snapshot has for it. As for nextval, the planner puts it in place of the built-in function.
CREATE FUNCTION sluice.backend_indexdef(oid) RETURNS text LANGUAGE internal STABLE STRICT PARALLEL SAFE AS 'pg_get_indexdef';
CREATE FUNCTION sluice.index_definition(index oid) RETURNS text LANGUAGE sql STABLE STRICT PARALLEL SAFE
  RETURN (SELECT coalesce((SELECT parts[1] || quote_ident(relname) || parts[2] FROM pg_class WHERE oid = index AND parts IS NOT NULL), definition)
    FROM sluice.backend_indexdef(index) definition, regexp_match(definition, '^(CREATE (?:UNIQUE )?INDEX )"?sluice_building_[0-9a-f_]+"?( ON .*)$') parts);
CREATE OR REPLACE FUNCTION pg_catalog.pg_get_indexdef(oid) RETURNS text LANGUAGE sql STABLE STRICT PARALLEL SAFE RETURN sluice.index_definition($1);

-- Follows each DDL statement. No catalog shows what REINDEX has left on a shard other than 0, so that must not outlast the index that it copies.
-- Whatever rebuilds a table's indexes makes such a copy valid. Only other shards can tell that from a user's index, so this returns their names.
CREATE FUNCTION pg_sluice.settle_scaffolds(touched oid[]) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  tables CONSTANT oid[] := ARRAY(SELECT indrelid FROM pg_index WHERE indrelid = ANY (touched) AND (SELECT sluice.is_scaffold(relname) FROM pg_class WHERE oid = indexrelid));
  s record;
BEGIN
  IF tables = '{}' THEN
    RETURN NULL;
  END IF;
  FOR s IN SELECT * FROM sluice.scaffolds WHERE relation = ANY (tables) LOOP
    IF s.attached THEN
      RAISE serialization_failure USING MESSAGE = format('an index of %s is being built', s.relation::regclass);
    ELSIF s.built = 0 AND sluice.own_shard() <> 0
      AND EXISTS (SELECT FROM pg_lock_status() WHERE pid = sluice.backend_pid() AND relation = s.relation AND mode = 'AccessExclusiveLock') THEN
      EXECUTE 'DROP INDEX ' || s.name;
    END IF;
  END LOOP;
  RETURN (SELECT jsonb_agg(oid::regclass::text) FROM pg_class c JOIN pg_index ON indexrelid = oid
    WHERE indrelid = ANY (tables) AND relkind = 'i' AND relpersistence = 'p' AND relnamespace <> 'pg_toast'::regnamespace AND NOT relispartition AND indisvalid
      AND sluice.is_scaffold(relname) AND NOT relname ^@ 'sluice_building_' AND NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = c.oid));
END $$;

CREATE FUNCTION sluice.retire_copy(name text, scaffold name, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM sluice.retire_index(name, scaffold, token);
  PERFORM pg_sluice.settle_scaffolds(sluice.locked());
END $$;

-- A table's indexes from the oldest on, each with its definition apart from its name.
CREATE FUNCTION sluice.index_shapes(target regclass, token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN (SELECT coalesce(jsonb_agg(jsonb_build_object('Name', relname,
      'Definition', replace(pg_get_indexdef(indexrelid), ' INDEX ' || quote_ident(relname) || ' ON ', ' '),
      'Constraint', (SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conindid = indexrelid AND contype <> 'f')) ORDER BY indexrelid), '[]')
    FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = target);
END $$;

-- Takes an object with a new table's indexes. Each gets the name that is its value, or is dropped if that is null.
CREATE FUNCTION sluice.align_indexes(target regclass, names jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  command text;
BEGIN
  PERFORM sluice.authorize(token);
  -- Two may have to swap their names, so all give up theirs first.
  FOREACH command IN ARRAY ARRAY(
    SELECT step FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN jsonb_each_text(names) ON key = relname AND value IS DISTINCT FROM key,
      concat('sluice_aligning_', indexrelid) spare, unnest(CASE WHEN value IS NULL THEN ARRAY['DROP INDEX ' || indexrelid::regclass]
        ELSE ARRAY[format('ALTER INDEX %s RENAME TO %I', indexrelid::regclass, spare), format('ALTER INDEX %s.%I RENAME TO %I', relnamespace::regnamespace, spare, value)]
      END) WITH ORDINALITY AS steps (step, turn)
    WHERE indrelid = target ORDER BY turn)
  LOOP
    EXECUTE command;
  END LOOP;
EXCEPTION WHEN dependent_objects_still_exist THEN
  RAISE serialization_failure USING MESSAGE = format('a key of %s rests on an index that is being rebuilt', target);
END $$;

-- The foreign keys that the transaction has written, each with the index on which it rests.
CREATE FUNCTION sluice.key_indexes(token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN (SELECT jsonb_agg(key ORDER BY key) FROM pg_constraint, jsonb_build_object('relation', conrelid::regclass, 'name', conname, 'index', conindid::regclass) key
    WHERE contype = 'f' AND sluice.is_own(tableoid, ctid, xmin));
END $$;

-- Takes what key_indexes gave on shard 0, and moves the keys to those indexes, as REINDEX CONCURRENTLY moves them to its copy.
-- A key stays if its index compares otherwise, or belongs to a partitioned one.
CREATE FUNCTION sluice.move_keys(chosen jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  k record;
BEGIN
  PERFORM sluice.authorize(token);
  FOR k IN SELECT c.oid, conindid AS source, wanted.indexrelid AS target FROM jsonb_to_recordset(chosen) AS f (relation text, name name, index text)
    JOIN pg_constraint c ON (conrelid, conname, contype) = (to_regclass(f.relation), f.name, 'f') JOIN pg_index own ON own.indexrelid = conindid
    JOIN pg_index wanted ON wanted.indexrelid = to_regclass(f.index) AND wanted.indexrelid <> conindid AND wanted.indrelid = confrelid
    WHERE wanted.indisvalid AND wanted.indisunique AND wanted.indimmediate AND wanted.indpred IS NULL
      AND NOT EXISTS (SELECT FROM pg_class WHERE oid IN (conindid, wanted.indexrelid) AND (relkind <> 'i' OR relispartition))
      AND sluice.index_keys(own) = sluice.index_keys(wanted)
  LOOP
    UPDATE pg_constraint SET conindid = k.target WHERE oid = k.oid;
    UPDATE pg_trigger SET tgconstrindid = k.target WHERE tgconstraint = k.oid AND tgconstrindid = k.source;
    UPDATE pg_depend SET refobjid = k.target WHERE (classid, objid, refclassid, refobjid) = ('pg_constraint'::regclass, k.oid, 'pg_class'::regclass, k.source);
  END LOOP;
END $$;

-- An index's key columns in the table's order, each with its operator class and collation.
CREATE FUNCTION sluice.index_keys(i pg_index) RETURNS text[] LANGUAGE sql IMMUTABLE
  RETURN ARRAY(SELECT format('%s %s %s', (i.indkey)[n], (i.indclass)[n], (i.indcollation)[n]) FROM generate_series(0, i.indnkeyatts - 1) n ORDER BY 1);
REVOKE EXECUTE ON FUNCTION sluice.index_keys FROM PUBLIC;

-- Earlier releases built under the index's own name, and on shard 0 last. These two let an upgrade find what such a build has left.
CREATE FUNCTION sluice.index_names(token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN (SELECT coalesce(jsonb_agg(jsonb_build_object('relation', t.oid::regclass, 'id', t.oid::bigint,
    'names', ARRAY(SELECT indexrelid::regclass::text FROM pg_index JOIN pg_class i ON i.oid = indexrelid
      WHERE indrelid = t.oid AND NOT relname ^@ 'sluice_building_'))), '[]') FROM sluice.tables t);
END $$;

-- Makes scaffolds of the indexes that shard 0 lacks. If this shard also lacks one of that table's, they may be one index under two names.
CREATE FUNCTION sluice.disown_indexes(first jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  extra record;
BEGIN
  PERFORM sluice.authorize(token);
  FOR extra IN SELECT indexrelid::regclass AS index, id FROM jsonb_to_recordset(first) AS f (relation text, id bigint, names text[])
    JOIN pg_index ON indrelid = to_regclass(relation) JOIN pg_class c ON c.oid = indexrelid
    WHERE indexrelid::regclass::text <> ALL (names) AND relkind = 'i' AND NOT relispartition AND NOT sluice.is_scaffold(relname)
      AND NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = indexrelid)
      AND NOT EXISTS (SELECT FROM unnest(names) name WHERE to_regclass(name) IS NULL)
  LOOP
    EXECUTE format('ALTER INDEX %s RENAME TO sluice_building_%s_%s', extra.index, extra.id, lpad(to_hex(extra.index::oid::bigint), 8, '0'));
  END LOOP;
END $$;

-- Earlier releases dropped an index on shard 0 last, and a failure left it there, invalid. A rebuild would make that valid.
-- This makes scaffolds of shard 0's invalid indexes that another shard lacks, unless that may have them under other names.
CREATE FUNCTION sluice.disown_half_dropped(other jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM sluice.retire_index(indexrelid::regclass::text, format('sluice_building_%s_%s', indrelid, lpad(to_hex(indexrelid::bigint), 8, '0')), token)
  FROM jsonb_to_recordset(other) AS o (relation text, names text[]) JOIN pg_index ON indrelid = to_regclass(relation) JOIN pg_class c ON c.oid = indexrelid
  WHERE NOT indisvalid AND indexrelid::regclass::text <> ALL (names) AND relkind = 'i' AND NOT relispartition AND NOT sluice.is_scaffold(relname)
    AND NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = indexrelid)
    AND NOT EXISTS (SELECT FROM unnest(names) name WHERE to_regclass(name) IS NULL AND name !~ '_cc(new|old)\d*$');
END $$;
