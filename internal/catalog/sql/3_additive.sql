-- An additive column has a security label, as a shard key has. Its provider differs, since the table need not be placed.

CREATE VIEW sluice.additive_columns AS
SELECT attrelid::regclass AS table_name, attname AS column_name FROM pg_seclabel
JOIN pg_attribute ON attrelid = objoid AND attnum = objsubid WHERE classoid = 'pg_class'::regclass AND provider = 'sluice_additive';
GRANT SELECT ON sluice.additive_columns TO PUBLIC;

CREATE FUNCTION pg_sluice.label_additive(target regclass, name text, additive boolean, caller name)
RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  relation pg_class := (SELECT c FROM pg_class c WHERE oid = target);
  part integer;
BEGIN
  IF num_nulls(target, name, additive) > 0 THEN
    RAISE null_value_not_allowed USING MESSAGE = 'the arguments of sluice.set_additive cannot be null';
  END IF;
  PERFORM sluice.check_declaration(relation.relowner, 'table ' || target, caller);
  IF relation.relkind NOT IN ('r', 'p') THEN
    RAISE wrong_object_type USING MESSAGE = format('"%s" is not a table', relation.relname);
  END IF;
  EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', target);
  SELECT attnum INTO part FROM pg_attribute WHERE attrelid = target AND attnum > 0 AND NOT attisdropped
    AND (attname = name OR quote_ident(attname) = name OR attname = lower(name)) ORDER BY attname <> name LIMIT 1;
  IF NOT FOUND THEN
    RAISE undefined_column USING MESSAGE = format('column "%s" of relation "%s" does not exist', name, relation.relname);
  END IF;
  DELETE FROM pg_seclabel WHERE (objoid, classoid, objsubid, provider) = (target::oid, 'pg_class'::regclass::oid, part, 'sluice_additive');
  INSERT INTO pg_seclabel SELECT target, 'pg_class'::regclass, part, 'sluice_additive', 'additive' WHERE additive;
  IF additive AND (relation.relrowsecurity OR relation.relhasrules OR EXISTS (SELECT FROM pg_inherits WHERE inhrelid = target)
    OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = target AND NOT tgisinternal AND tgtype & 16 <> 0)
    OR EXISTS (SELECT FROM sluice.labels WHERE objoid = target AND label = 'reference')) THEN
    RAISE WARNING USING MESSAGE = format('additions to %s will still lock their rows at once', target),
      DETAIL = 'None is put off in a reference table, by way of a partition, or under update triggers, rules or row security.';
  END IF;
END $$;

CREATE FUNCTION sluice.set_additive(table_name regclass, column_name text, additive boolean DEFAULT true) RETURNS void LANGUAGE sql
  RETURN pg_sluice.label_additive(table_name, column_name, additive, current_user);

-- Refuses a schema in which one addition could decide whether another succeeds, other than by an overflow.
CREATE FUNCTION pg_sluice.guard_additive(touched oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  labelled CONSTANT oid[] := ARRAY(SELECT objoid FROM pg_seclabel WHERE objoid = ANY (pg_sluice.with_ancestors(touched)) AND provider = 'sluice_additive');
  unfit record;
BEGIN
  IF labelled = '{}' THEN
    RETURN;
  END IF;
  WITH RECURSIVE tables AS (
    SELECT table_name, column_name, table_name::oid AS relation FROM sluice.additive_columns WHERE table_name::oid = ANY (labelled)
    UNION SELECT table_name, column_name, inhrelid FROM tables JOIN pg_inherits ON inhparent = relation)
  SELECT table_name, column_name, reason INTO unfit FROM tables JOIN pg_attribute a ON attrelid = relation AND attname = column_name, LATERAL (
    SELECT 'its type is ' || format_type(atttypid, atttypmod) WHERE atttypid <> ALL ('{int2, int4, int8, numeric, float4, float8, money, interval}'::regtype[])
    UNION ALL SELECT 'it is generated' WHERE attgenerated <> '' OR attidentity <> ''
    UNION ALL SELECT 'it is the shard key' FROM sluice.shard_keys k WHERE (k.relation, k.attnum) = (attrelid, a.attnum)
    UNION ALL SELECT 'it is in the partition key' FROM pg_partitioned_table
      WHERE partrelid = attrelid AND (attnum = ANY (partattrs) OR sluice.mentions(partexprs::text, attnum))
    UNION ALL SELECT format('constraint %I uses it', conname) FROM pg_constraint
      WHERE conrelid = attrelid AND contype <> 'n' AND (attnum = ANY (conkey) OR sluice.mentions(conbin::text, attnum))
    UNION ALL SELECT format('unique index %I uses it', relname) FROM pg_index JOIN pg_class i ON i.oid = indexrelid
      WHERE indrelid = attrelid AND (indisunique OR indisexclusion) AND NOT sluice.is_scaffold(relname)
        AND (attnum = ANY (indkey[:indnkeyatts - 1]) OR sluice.mentions(concat(indexprs, indpred), attnum))
    UNION ALL SELECT format('generated column %I uses it', g.attname) FROM pg_attrdef JOIN pg_attribute g ON (g.attrelid, g.attnum) = (adrelid, adnum)
      WHERE adrelid = a.attrelid AND g.attgenerated <> '' AND sluice.mentions(adbin::text, a.attnum)
  ) AS obstacles (reason) LIMIT 1;
  IF FOUND THEN
    PERFORM sluice.refuse(format('column %I of %s cannot be additive if %s', unfit.column_name, unfit.table_name, unfit.reason),
      format('An additive column is a number that is in no check, key or generated column. sluice.set_additive(%L, %L, false) ends a declaration.',
        unfit.table_name, unfit.column_name));
  END IF;
END $$;

-- Whether a table's stored expression uses a column, or the whole row.
CREATE FUNCTION sluice.mentions(expression text, part smallint) RETURNS boolean LANGUAGE sql STABLE
  RETURN expression ~ format(':varattno (0|%s) ', part);
