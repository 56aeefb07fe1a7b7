-- Shard 0 keeps a description of every user's object, with the field names of this package's Go types.
-- The other shards keep copies, without stamps, so that a gateway can do without shard 0.
-- A key is a letter (r relation, f function, t type, u role, h operators and casts) and an OID.

CREATE FUNCTION sluice.changes(since bigint) RETURNS json LANGUAGE plpgsql STABLE SET jit = off :BY_INDEX AS $$
DECLARE
  head record;
  keys json;
  gone json;
  changed json;
BEGIN
  SELECT starts, halves, version, v.dropped > since AS forgets INTO head FROM sluice.schema_version v, sluice.layout;
  IF head.forgets THEN
    keys := (SELECT json_agg(key) FROM sluice.objects);
  END IF;
  IF head.version > since THEN
    SELECT (SELECT json_agg(key) FROM sluice.dropped_objects WHERE version > since), json_object_agg(key, description)
      INTO gone, changed FROM sluice.objects WHERE version > since;
  END IF;
  RETURN json_build_object('Format', :FORMAT, 'Starts', head.starts, 'Halves', head.halves, 'Revision', head.version, 'Keys', keys, 'Dropped', gone, 'Changed', changed);
END $$;

CREATE VIEW sluice.user_schemas AS
SELECT oid, nspname FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname NOT IN ('sluice', 'information_schema');

CREATE FUNCTION sluice.is_implicit(target oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = target AND CASE classid
    WHEN 'pg_proc'::regclass THEN EXISTS (SELECT FROM pg_aggregate WHERE aggfnoid = objid)
    WHEN 'pg_constraint'::regclass THEN EXISTS (SELECT FROM pg_constraint WHERE oid = objid AND contypid <> 0)
    ELSE classid IN ('pg_operator'::regclass, 'pg_cast'::regclass) END);
END $$;

CREATE FUNCTION pg_sluice.is_user_schema(schema oid) RETURNS boolean LANGUAGE sql STABLE
  RETURN NOT schema::regnamespace::text ~ '^("?pg_|sluice$|information_schema$)';

-- A stamp changes whenever a catalog row of its object does. These give those of the users' objects among some OIDs.
CREATE FUNCTION pg_sluice.relation_stamps(given oid[]) RETURNS TABLE (id oid, stamp bigint) LANGUAGE plpgsql STABLE AS $$
DECLARE
  ids CONSTANT oid[] := ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (given) AND relkind IN ('r', 'p', 'v', 'm', 'S', 'f') AND pg_sluice.is_user_schema(relnamespace));
BEGIN
  RETURN QUERY SELECT relation, sum(hashtid(ctid)::bigint + xmin::text::bigint)::bigint FROM (
    SELECT oid, ctid, xmin FROM pg_class WHERE oid = ANY (ids)
    UNION ALL SELECT attrelid, ctid, xmin FROM pg_attribute WHERE attrelid = ANY (ids) AND attnum > 0
    UNION ALL SELECT adrelid, ctid, xmin FROM pg_attrdef WHERE adrelid = ANY (ids)
    UNION ALL SELECT indrelid, ctid, xmin FROM pg_index WHERE indrelid = ANY (ids)
    UNION ALL SELECT indrelid, i.* FROM pg_index, LATERAL (SELECT ctid, xmin FROM pg_class WHERE oid = indexrelid OFFSET 0) i WHERE indrelid = ANY (ids)
    UNION ALL SELECT conrelid, ctid, xmin FROM pg_constraint WHERE conrelid = ANY (ids)
    UNION ALL SELECT tgrelid, ctid, xmin FROM pg_trigger WHERE tgrelid = ANY (ids)
    UNION ALL SELECT ev_class, ctid, xmin FROM pg_rewrite WHERE ev_class = ANY (ids)
    UNION ALL SELECT polrelid, ctid, xmin FROM pg_policy WHERE polrelid = ANY (ids)
    UNION ALL SELECT inhrelid, ctid, xmin FROM pg_inherits WHERE inhrelid = ANY (ids)
    UNION ALL SELECT inhrelid, up.* FROM pg_inherits i, LATERAL (SELECT ctid, xmin FROM pg_inherits WHERE inhrelid = i.inhparent OFFSET 0) up WHERE inhrelid = ANY (ids)
    UNION ALL SELECT objoid, ctid, xmin FROM pg_seclabel WHERE objoid = ANY (ids)
  ) AS rows (relation, ctid, xmin) GROUP BY relation;
END $$;

CREATE FUNCTION pg_sluice.function_stamps(given oid[]) RETURNS TABLE (id oid, stamp bigint) LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT p.oid, hashtid(p.ctid)::bigint + p.xmin::text::bigint + (probin IS NULL AND sluice.is_implicit(p.oid))::int
    + coalesce((SELECT hashtext(label) FROM sluice.labels WHERE objoid = p.oid AND classoid = 'pg_proc'::regclass), 0)
  FROM pg_proc p WHERE p.oid = ANY (given) AND (pg_sluice.is_user_schema(pronamespace) OR proname ^@ 'default_' AND pronamespace = to_regnamespace('sluice'));
END $$;

CREATE FUNCTION pg_sluice.type_stamps(given oid[]) RETURNS TABLE (id oid, stamp bigint) LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT t.oid, hashtid(t.ctid)::bigint + t.xmin::text::bigint + CASE
    WHEN typtype = 'e' THEN (SELECT coalesce(sum(hashtext(pg_enum.oid || ' ' || enumlabel)), 0) FROM pg_enum WHERE enumtypid = t.oid)
    WHEN typtype = 'd' THEN (SELECT coalesce(sum(hashtid(ctid)::bigint + xmin::text::bigint), 0)::bigint FROM pg_constraint WHERE contypid = t.oid)
    WHEN typtype = 'c' THEN (SELECT coalesce(sum((atttypid::bigint + attcollation::bigint + hashtext(attname)) * attnum), 0)::bigint FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)
    ELSE 0 END
  FROM pg_type t WHERE t.oid = ANY (given) AND pg_sluice.is_user_schema(typnamespace);
END $$;

CREATE FUNCTION sluice.column_names(relation oid, numbers smallint[]) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT array_agg(attname ORDER BY n) FROM unnest(numbers) WITH ORDINALITY AS k (number, n)
    JOIN pg_attribute ON attrelid = relation AND attnum = number);
END $$;

-- The operator's schema for each use of a user's "=" in a stored tree. Some forms are printed without their operator.
CREATE FUNCTION pg_sluice.equals_from(tree pg_node_tree) RETURNS name[] LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
  RETURN (SELECT array_agg(nspname ORDER BY nspname) FROM regexp_matches(tree::text, ' :opno (\d{5,10}) ', 'g') AS used (number)
    JOIN pg_operator o ON o.oid = number[1]::oid JOIN pg_namespace n ON n.oid = oprnamespace WHERE o.oid >= 16384 AND oprname = '=');
END $$;

-- A default with such a form is refused under a search path that would give it another operator.
CREATE FUNCTION pg_sluice.print_default(tree pg_node_tree, target oid) RETURNS text LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
  schemas CONSTANT name[] := CASE WHEN tree::text ~ '[{](DISTINCTEXPR|NULLIFEXPR|CASETESTEXPR) ' THEN pg_sluice.equals_from(tree) END;
BEGIN
  RETURN CASE WHEN schemas IS NULL THEN pg_get_expr(tree, target) ELSE format('sluice.within_path(%s, %L)', pg_get_expr(tree, target), schemas) END;
END $$;

CREATE FUNCTION sluice.describe_columns(target oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT jsonb_agg(jsonb_build_object(
    'Name', attname, 'Type', atttypid::bigint, 'TypeName', format_type(atttypid, atttypmod),
    'Base', CASE WHEN typtype IN ('d', 'e')
      THEN (SELECT jsonb_build_object('OID', base::bigint, 'Modifier', base_modifier, 'Enum', is_enum) FROM sluice.base_type(atttypid, atttypmod))
      ELSE jsonb_build_object('OID', atttypid::bigint, 'Modifier', atttypmod) END,
    'Collation', CASE WHEN attcollation NOT IN (0, 100) THEN attcollation::regcollation::text END,
    'Nondeterministic', (SELECT true FROM pg_collation WHERE oid = attcollation AND NOT collisdeterministic),
    'NotNull', attnotnull, 'Identity', nullif(attidentity::text, ''), 'Generated', nullif(attgenerated <> '', false),
    'Additive', (SELECT true FROM pg_seclabel WHERE (objoid, classoid, objsubid, provider) = (target, 'pg_class'::regclass::oid, a.attnum, 'sluice_additive')),
    'Default', CASE WHEN attgenerated <> '' THEN NULL
      WHEN attidentity <> '' THEN format('sluice.nextval(%L::regclass)', s.sequence::regclass)
      WHEN atthasdef AND to_regproc('sluice.' || sluice.stand_in_name(target, attname)) IS NOT NULL
        THEN format('sluice.%s()', sluice.stand_in_name(target, attname))
      WHEN atthasdef THEN (SELECT pg_sluice.print_default(adbin, adrelid) FROM pg_attrdef WHERE adrelid = target AND adnum = a.attnum)
      ELSE pg_sluice.print_default(typdefaultbin, 0) END,
    'Sequence', s.sequence::bigint) ORDER BY a.attnum)
  FROM pg_attribute a JOIN pg_type t ON t.oid = atttypid
  LEFT JOIN LATERAL (
    SELECT sequence FROM sluice.column_sequences s WHERE (atthasdef OR attidentity <> '')
      AND (relation, s.attnum) = (target, a.attnum)
    -- A partition's identity column has its parent's sequence.
    UNION ALL SELECT sequence FROM sluice.column_sequences s JOIN pg_attribute root ON (root.attrelid, root.attnum) = (relation, s.attnum)
      WHERE a.attidentity <> '' AND relation = pg_partition_root(target) AND root.attname = a.attname
    LIMIT 1) s ON true
  WHERE attrelid = target AND a.attnum > 0 AND NOT attisdropped);
END $$;

CREATE FUNCTION sluice.describe_unique(target oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT jsonb_agg(jsonb_build_object('Name', relname, 'Primary', indisprimary, 'Excludes', nullif(indisexclusion, false), 'Columns', columns,
      'Uses', (SELECT array_agg(attname ORDER BY attnum) FROM pg_attribute WHERE attrelid = target AND attnum > 0 AND NOT attisdropped
        AND (attnum = ANY (indkey[:indnkeyatts - 1]) OR concat(indexprs, indpred) ~ format(':varattno (0|%s) ', attnum))),
      'Entry', CASE WHEN indisvalid AND indimmediate AND (indisexclusion OR indpred IS NOT NULL OR indexprs IS NOT NULL) THEN pg_sluice.index_entry(indexrelid) END,
      -- For a split's strays, a global key's index passes for a deferrable one.
      'Exact', NOT indisexclusion AND indisvalid AND indpred IS NULL AND cardinality(columns) = indnkeyatts
        AND (indimmediate OR NOT EXISTS (SELECT FROM pg_constraint WHERE (conrelid, conindid) = (target, indexrelid) AND contype <> 'f' AND condeferrable)))
    ORDER BY NOT indisprimary, relname)
  FROM pg_index JOIN pg_class i ON i.oid = indexrelid, LATERAL (
    SELECT array_agg(attname ORDER BY n) AS columns FROM generate_series(0, indnkeyatts - 1) n
    JOIN pg_attribute ON attrelid = target AND attnum = indkey[n]
    WHERE (indcollation[n] IN (0, attcollation) OR (SELECT collisdeterministic FROM pg_collation WHERE oid = indcollation[n]))
      AND (NOT indisexclusion OR EXISTS (SELECT FROM pg_constraint JOIN pg_operator o ON o.oid = conexclop[n + 1]
        WHERE conrelid = target AND conindid = indexrelid AND oprname = '=' AND o.oid < 16384))) k
  WHERE indrelid = target AND (indisunique OR indisexclusion)
    AND NOT (sluice.is_scaffold(relname) AND (relname ^@ 'sluice_building_' OR NOT indisvalid)));
END $$;

-- The users' relations or functions that the given objects depend on.
CREATE FUNCTION sluice.used_by(class regclass, objects oid[], used regclass) RETURNS bigint[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN CASE WHEN objects <> '{}' THEN ARRAY(SELECT DISTINCT refobjid::bigint FROM pg_depend
    WHERE classid = class AND objid = ANY (objects) AND refclassid = used AND refobjid >= 16384
      AND NOT EXISTS (SELECT FROM pg_proc WHERE oid = refobjid AND pronamespace = 'pg_catalog'::regnamespace) ORDER BY 1) END;
END $$;

-- Whether a table's partitions go by the hash of an enum, or of a value with one inside.
CREATE FUNCTION sluice.hashes_enum(target oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (WITH RECURSIVE hashed (type) AS (
    SELECT atttypid FROM pg_partitioned_table JOIN pg_attribute ON attrelid = partrelid
    WHERE partrelid = target AND partstrat = 'h' AND attnum = ANY (partattrs)
    UNION SELECT number[1]::oid FROM pg_partitioned_table, regexp_matches(partexprs::text, 'type(?:id)? (\d+) ', 'g') AS named (number)
    WHERE partrelid = target AND partstrat = 'h' AND EXISTS (SELECT FROM pg_opclass o JOIN pg_type t ON t.oid = opcintype WHERE o.oid = ANY (partclass) AND typtype = 'p')
    UNION SELECT part FROM hashed JOIN pg_type t ON t.oid = type, LATERAL (VALUES (typbasetype), (typelem)
      UNION SELECT rngsubtype FROM pg_range WHERE type IN (rngtypid, rngmultitypid)
      UNION SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0) AS parts (part)
  ) SELECT EXISTS (SELECT FROM hashed JOIN pg_type t ON t.oid = type WHERE typtype = 'e'));
END $$;

CREATE FUNCTION sluice.is_on(options text[], name text) RETURNS boolean LANGUAGE sql IMMUTABLE
  RETURN (SELECT option_value::boolean FROM pg_options_to_table(options) WHERE option_name = name);

-- A query takes time to start even where it finds nothing, so each part is left out where the relation cannot have it.
CREATE FUNCTION sluice.describe_relation(target oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  c pg_class;
  placement record;
  has record;
  d jsonb;
  entries text;
BEGIN
  SELECT * INTO c FROM pg_class WHERE oid = target;
  SELECT label, objsubid INTO placement FROM sluice.labels WHERE objoid = target AND classoid = 'pg_class'::regclass;
  SELECT ARRAY(SELECT oid FROM pg_policy WHERE polrelid = target) AS policies, indexes, unique_keys, without_key, checks, foreign_keys, defers, computes
    INTO has FROM (SELECT coalesce(array_agg(indexrelid ORDER BY indexrelid), '{}') AS indexes, bool_or(indisunique OR indisexclusion) AS unique_keys,
        bool_or(indisexclusion OR indisunique AND placement.objsubid <> ALL (indkey[:indnkeyatts - 1])) AS without_key,
        bool_or(indexprs IS NOT NULL OR indpred IS NOT NULL) AS computes FROM pg_index WHERE indrelid = target) i,
      (SELECT bool_or(conbin IS NOT NULL) AS checks, bool_or(contype = 'f') AS foreign_keys, bool_or(condeferrable) AS defers FROM pg_constraint WHERE conrelid = target) k;
  SELECT jsonb_build_object(
    'OID', target::bigint, 'Schema', (SELECT nspname FROM pg_namespace WHERE oid = c.relnamespace), 'Name', c.relname,
    'Kind', CASE WHEN c.relkind = 'S' THEN 4 WHEN c.relkind = 'v' THEN 3
      WHEN placement.label = 'reference' THEN 2 WHEN placement.label = 'shard key' THEN 1 ELSE 0 END,
    'Columns', sluice.describe_columns(target), 'Key', count(*) FILTER (WHERE attnum BETWEEN 1 AND placement.objsubid - 1 AND NOT attisdropped), 'KeyNumber', placement.objsubid,
    'Unique', CASE WHEN has.unique_keys THEN sluice.describe_unique(target) END,
    'GlobalKeys', CASE WHEN placement.label = 'shard key' AND has.without_key THEN sluice.describe_global_keys(target) END,
    'ForeignKeys', CASE WHEN has.foreign_keys THEN sluice.describe_references(target) END,
    'Materialized', c.relkind = 'm', 'Partitioned', c.relkind = 'p', 'RowSecurity', c.relrowsecurity,
    'Bounded', c.relpartbound::text LIKE '% :is_default false %', 'Astray', (SELECT true FROM sluice.astray WHERE key = 'r' || target),
    'ForcesPolicies', CASE WHEN c.relrowsecurity AND c.relforcerowsecurity THEN true END,
    'Parent', (SELECT inhparent::bigint FROM pg_inherits WHERE inhrelid = target ORDER BY inhseqno LIMIT 1),
    'OtherParents', (SELECT array_agg(inhparent::bigint ORDER BY inhseqno) FROM pg_inherits WHERE inhrelid = target AND inhseqno > 1),
    'Deferrable', has.defers IS TRUE, 'ColumnGrants', count(attacl) > 0, 'Rules', false, 'Reads', '[]'::jsonb, 'Computes', '[]'::jsonb, 'Storage', c.relfilenode::bigint),
    has.computes OR has.checks OR c.relkind = 'p' OR bool_or(attgenerated <> '')
    INTO d, has.computes FROM pg_attribute WHERE attrelid = target;
  -- That of any other partition would change with its siblings, or with its parent's place. An OID would be this shard's.
  -- Loading a key's expressions would run its owner's code as the superuser.
  IF d -> 'Bounded' = 'true' THEN
    d := d || jsonb_build_object('Bound', (SELECT replace(pg_get_partition_constraintdef(target),
        format('satisfies_hash_partition(%L::oid', inhparent), format('satisfies_hash_partition(%L::regclass::oid', inhparent::regclass))
      FROM pg_inherits JOIN pg_partitioned_table ON partrelid = inhparent
      WHERE inhrelid = target AND inhparent = pg_partition_root(target) AND partexprs IS NULL));
  END IF;
  IF c.relkind = 'p' THEN
    d := d || jsonb_build_object('HashesEnum', nullif(sluice.hashes_enum(target), false),
      'PartitionKey', (SELECT array_agg(attname ORDER BY attnum) FROM pg_depend JOIN pg_attribute ON (attrelid, attnum) = (target, objsubid)
        WHERE (classid, objid, refobjid, deptype) = ('pg_class'::regclass, target, target, 'i')));
  END IF;
  IF c.relhasrules OR c.relkind IN ('v', 'm') OR has.policies <> '{}' THEN
    d := d || pg_sluice.describe_reads(c, has.policies);
  END IF;
  -- Distributed and reference tables have triggers that no description tells of.
  IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = target AND tgfoid NOT IN ('pg_sluice.evict'::regproc, 'sluice.misplaced'::regproc, 'pg_sluice.sums_copies'::regproc)) THEN
    d := d || pg_sluice.describe_triggers(target);
    has.computes := true;
    -- A key's entries that are made anew are in a new table, which an older snapshot finds empty.
    entries := (SELECT string_agg(to_regclass(pg_sluice.entries(key))::oid::text, ' ' ORDER BY key) FROM sluice.key_triggers WHERE tgrelid = target AND NOT fills);
  END IF;
  IF has.computes THEN
    d := d || pg_sluice.describe_expressions(target, has.indexes);
  END IF;
  d := jsonb_strip_nulls(d);
  RETURN d || jsonb_build_object('Fingerprint', hashtextextended(concat(d, entries), 0) & 9223372036854775807);
END $$;

-- The users' triggers that are on, and some that are not.
CREATE FUNCTION pg_sluice.list_triggers(target oid, others oid[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT jsonb_agg(jsonb_build_object('Name', tgname, 'Function', tgfoid::bigint, 'On', tgtype & 60,
      'Row', tgtype & 1 = 1, 'Before', tgtype & 2 = 2, 'Always', tgenabled IN ('A', 'R'),
      'Definition', CASE WHEN tgqual IS NOT NULL THEN pg_get_triggerdef(oid) END,
      'Deferrable', nullif(tgdeferrable, false),
      'Transition', CASE WHEN coalesce(tgoldtable, tgnewtable) IS NOT NULL THEN true END) ORDER BY tgname)
    FROM pg_trigger WHERE tgrelid = target AND NOT tgisinternal AND (tgenabled <> 'D' OR oid = ANY (others)));
END $$;

CREATE FUNCTION pg_sluice.describe_triggers(target oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  suspended CONSTANT oid[] := ARRAY(SELECT trigger FROM sluice.suspended WHERE relation = target);
BEGIN
  RETURN jsonb_build_object(
    'Cues', (SELECT jsonb_object_agg(CASE WHEN tgtype & 1 = 0 THEN 'Statement' WHEN tgtype & 2 = 2 THEN 'Before' WHEN tgnargs = 0 THEN 'After' ELSE 'Turn' END,
        tgtype & 60 | CASE WHEN tgtype & 1 = 1 AND tgnargs > 0 AND (EXISTS (SELECT FROM pg_sluice.lacking_turn_triggers(target))
          OR EXISTS (SELECT FROM pg_sluice.lacking_run_triggers(target))) THEN 1 ELSE 0 END) -- no catalog wants that bit
      FROM pg_trigger WHERE tgrelid = target AND tgfoid IN ('pg_sluice.cue'::regproc, 'pg_sluice.bracket'::regproc)
        AND (tgtype & 2 = 2 OR tgqual IS NOT NULL)), -- 0.4.0's had no condition
    'Triggers', pg_sluice.list_triggers(target, '{}'), 'Awake', CASE WHEN suspended <> '{}' THEN pg_sluice.list_triggers(target, suspended) END,
    'Published', (SELECT true FROM pg_trigger WHERE tgrelid = target AND tgfoid = 'pg_sluice.capture_truncate'::regproc LIMIT 1));
END $$;

-- What a view's query, or a table's policies, add to a read.
CREATE FUNCTION pg_sluice.describe_reads(c pg_class, policies oid[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  target CONSTANT oid := c.oid;
  query CONSTANT oid[] := ARRAY(SELECT oid FROM pg_rewrite WHERE ev_class = target AND ev_type = '1');
BEGIN
  RETURN jsonb_build_object(
    'Definition', CASE WHEN c.relkind IN ('v', 'm') THEN rtrim(pg_get_viewdef(target), ';') END,
    'Owner', CASE WHEN c.relkind IN ('v', 'm') AND sluice.is_on(c.reloptions, 'security_invoker') IS NOT TRUE THEN pg_get_userbyid(c.relowner) END,
    'Barrier', CASE WHEN c.relkind = 'v' THEN sluice.is_on(c.reloptions, 'security_barrier') END,
    'Equals', (SELECT array_agg(DISTINCT oprcode::oid::bigint) FROM pg_depend JOIN pg_operator o ON o.oid = refobjid
      WHERE classid = 'pg_rewrite'::regclass AND objid = ANY (query) AND refclassid = 'pg_operator'::regclass AND oprname = '='),
    'EqualsFrom', CASE WHEN c.relkind IN ('v', 'm') THEN (SELECT pg_sluice.equals_from(ev_action) FROM pg_rewrite WHERE oid = ANY (query)) END,
    'Rules', EXISTS (SELECT FROM pg_rewrite WHERE ev_class = target AND ev_type <> '1' AND NOT (c.relkind = 'v' AND pg_get_ruledef(oid) LIKE '% DO INSTEAD NOTHING;'
      AND EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, target, 'e')))), -- as on PostGIS's geometry_columns
    'Reads', array_remove(sluice.used_by('pg_rewrite', query, 'pg_class') || sluice.used_by('pg_policy', policies, 'pg_class'), target::bigint)
      -- A policy always depends on its own table, but only reads it if a subquery names it.
      || ARRAY(SELECT DISTINCT target::bigint FROM pg_policy WHERE polrelid = target AND concat(polqual, polwithcheck) LIKE '%:relid ' || target || ' %'),
    'Calls', sluice.used_by('pg_rewrite', query, 'pg_proc') || sluice.used_by('pg_policy', policies, 'pg_proc'),
    'Policies', (SELECT array_agg(pg_get_expr(e, target) ORDER BY polname, n) FROM pg_policy, LATERAL (VALUES (1, polqual), (2, polwithcheck)) AS v (n, e)
      WHERE polrelid = target AND e IS NOT NULL),
    'ClockInReads', (SELECT true FROM (SELECT ev_action::text FROM pg_rewrite WHERE oid = ANY (query) AND c.relkind = 'v'
      UNION ALL SELECT concat(polqual, polwithcheck) FROM pg_policy WHERE polrelid = target) AS s (e) WHERE sluice.reads_clock(e) LIMIT 1));
END $$;

-- What indexes, checks, generated columns, a partition key and triggers' conditions add to a write.
CREATE FUNCTION pg_sluice.describe_expressions(target oid, indexes oid[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN jsonb_build_object(
    'Computes', sluice.used_by('pg_class', indexes || target, 'pg_proc')
      || sluice.used_by('pg_constraint', ARRAY(SELECT oid FROM pg_constraint WHERE conrelid = target), 'pg_proc')
      || sluice.used_by('pg_attrdef', ARRAY(SELECT d.oid FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
        WHERE adrelid = target AND attgenerated <> ''), 'pg_proc')
      || sluice.used_by('pg_trigger', ARRAY(SELECT oid FROM pg_trigger WHERE tgrelid = target AND tgqual IS NOT NULL AND NOT tgisinternal), 'pg_proc'),
    'Checks', (SELECT array_agg(pg_get_expr(conbin, target) ORDER BY conname) FROM pg_constraint WHERE conrelid = target AND contype = 'c'),
    'ClockInWrites', (SELECT true FROM (SELECT conbin::text FROM pg_constraint WHERE conrelid = target AND conbin IS NOT NULL
      UNION ALL SELECT tgqual::text FROM pg_trigger WHERE tgrelid = target AND tgqual IS NOT NULL) AS s (e) WHERE sluice.reads_clock(e) LIMIT 1));
END $$;

CREATE FUNCTION sluice.describe_function(target oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT jsonb_strip_nulls(jsonb_build_object(
    'OID', target::bigint, 'Schema', nspname, 'Name', proname, 'Volatility', strpos('isv', provolatile::text) - 1, 'Strict', proisstrict,
    'Aggregate', prokind = 'a', 'Window', prokind = 'w', 'ReturnsSet', proretset, 'Trigger', prorettype = 'trigger'::regtype,
    'Arguments', (SELECT jsonb_agg(jsonb_build_object('Name', name, 'Type', type::bigint, 'TypeName', format_type(type, -1)) ORDER BY n)
      FROM unnest(proargtypes::oid[], sluice.input_names(proargnames, proargmodes)) WITH ORDINALITY AS a (type, name, n)),
    'ReturnsCursor', 'refcursor'::regtype::oid = ANY (prorettype || ARRAY(SELECT t FROM unnest(proallargtypes, proargmodes) AS a (t, m) WHERE m <> 'i')),
    'Procedure', prokind = 'p', 'Outputs', (SELECT array_agg(n ORDER BY n) FROM unnest(proargmodes) WITH ORDINALITY AS a (mode, n) WHERE mode = 'o'),
    'Names', proargnames, 'HasOutputs', proargmodes && '{o,b,t}', 'Result', prorettype::bigint,
    'Types', ARRAY(SELECT unnest(coalesce(proallargtypes, proargtypes::oid[]))::bigint),
    'Cursors', (SELECT array_agg(n - 1) FROM unnest(coalesce(proallargtypes, proargtypes::oid[])) WITH ORDINALITY AS a (t, n) WHERE t = 'refcursor'::regtype),
    'Results', (SELECT array_agg(t::bigint ORDER BY n) FROM unnest(proallargtypes, proargmodes) WITH ORDINALITY AS a (t, mode, n) WHERE mode IN ('o', 'b', 't')),
    'Assigns', (SELECT array_agg(n ORDER BY n) FROM unnest(proargmodes) WITH ORDINALITY AS a (mode, n) WHERE mode IN ('o', 'b') AND prokind = 'p'),
    'Clauses', (SELECT array_agg(lower(split_part(setting, '=', 1))) FROM unnest(proconfig) AS c (setting)),
    'Configures', (SELECT true FROM unnest(proconfig) AS c (setting) WHERE split_part(setting, '=', 1) LIKE '%.%' LIMIT 1),
    'StringsClause', (SELECT true FROM unnest(proconfig) AS c (setting) WHERE setting ~* '^standard_conforming_strings=(?!(on|true)$)' LIMIT 1),
    'UserClause', (SELECT true FROM unnest(proconfig) AS c (setting) WHERE setting LIKE 'search_path=%$user%' LIMIT 1),
    'RoleClause', (SELECT true FROM unnest(proconfig) AS c (setting) WHERE lower(split_part(setting, '=', 1)) IN ('role', 'session_authorization') LIMIT 1),
    'Owner', proowner::bigint, 'Definer', nullif(prosecdef, false), 'Defaults', pronargdefaults, 'Variadic', provariadic <> 0,
    'Declared', label IS NOT NULL, 'KeyArgument', substring(label FROM '\d+')::int, 'Implicit', sluice.is_implicit(target),
    'Extension', (SELECT extname FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
      WHERE (classid, objid, deptype) = ('pg_proc'::regclass, target, 'e') AND lanname IN ('c', 'internal')),
    'EqualsFrom', pg_sluice.equals_from(prosqlbody), 'Language', lanname, 'BodyLength', octet_length(prosrc), 'Source', CASE
      WHEN prokind = 'a' THEN (SELECT concat('SELECT ', string_agg(format('%s.%I(%s)', s.pronamespace::regnamespace, s.proname,
          array_to_string(array_fill('NULL'::text, ARRAY[s.pronargs]), ', ')), ', '))
        FROM pg_aggregate JOIN pg_proc s ON s.oid IN (aggtransfn, aggfinalfn, aggcombinefn, aggmtransfn, aggminvtransfn, aggmfinalfn)
        WHERE aggfnoid = target AND ('internal'::regtype <> ALL (s.proargtypes) OR s.oid >= 16384 AND s.provolatile <> 'i'))
      WHEN lanname NOT IN ('c', 'internal')
      THEN concat_ws(E'\n; SELECT ', coalesce(pg_get_function_sqlbody(target), nullif(prosrc, ''), ' '), pg_get_expr(proargdefaults, 0)) END))
  FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
  LEFT JOIN sluice.labels ON objoid = target AND classoid = 'pg_proc'::regclass WHERE p.oid = target);
END $$;

CREATE FUNCTION sluice.describe_type(target oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT jsonb_strip_nulls(jsonb_build_object(
    'OID', target::bigint, 'Schema', nspname, 'Name', typname,
    'Kind', CASE WHEN typtype = 'b' AND typsubscript = 'array_subscript_handler'::regproc THEN 2 ELSE strpos('e-cdrm', typtype::text) END,
    'Element', CASE typtype WHEN 'd' THEN typbasetype WHEN 'r' THEN (SELECT rngsubtype FROM pg_range WHERE rngtypid = target)
      WHEN 'm' THEN (SELECT rngtypid FROM pg_range WHERE rngmultitypid = target) ELSE typelem END::bigint,
    'Modifier', nullif(typtypmod, -1), 'Default', pg_get_expr(typdefaultbin, 0),
    'Fields', (SELECT array_agg(atttypid::bigint ORDER BY attnum) FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped),
    'FieldNames', (SELECT array_agg(attname ORDER BY attnum) FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped),
    'Checks', (SELECT array_agg(pg_get_expr(conbin, 0) ORDER BY conname) FROM pg_constraint WHERE contypid = target AND contype = 'c'),
    'Clock', (SELECT true FROM pg_constraint WHERE contypid = target AND sluice.reads_clock(conbin::text) LIMIT 1),
    'Unsettled', (SELECT true FROM pg_constraint WHERE contypid = target AND contype = 'c' AND (NOT convalidated
      OR conbin::text ~ '[{](SQLVALUEFUNCTION|COERCETODOMAIN|COERCEVIAIO) ' OR EXISTS (
        SELECT FROM regexp_matches(conbin::text, ':(?:op)?funcid ([0-9]{1,10}) ', 'g') called JOIN pg_proc p ON p.oid = called[1]::oid JOIN pg_language l ON l.oid = prolang
        WHERE provolatile <> 'i' OR p.oid >= 16384 AND lanname NOT IN ('c', 'internal'))) LIMIT 1),
    'Collated', typcollation NOT IN (0, 100) OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = typrelid AND attcollation NOT IN (0, 100)),
    'Values', (SELECT jsonb_object_agg(enumlabel, pg_enum.oid::bigint) FROM pg_enum WHERE enumtypid = target),
    'OIDs', (SELECT description -> 'OIDs' FROM sluice.objects WHERE key = 't' || target)))
  FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE t.oid = target);
END $$;

-- Extensions' compiled operators and casts are left out. They are immutable, or listed as pure, or else DDL has refused them.
CREATE FUNCTION sluice.describe_hooks() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (WITH calls AS NOT MATERIALIZED (
    SELECT oid AS function, jsonb_build_object('OID', oid::bigint, 'Name', proname) AS call,
      oid < 16384 OR provolatile = 'v' OR prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('c', 'internal')) AS told FROM pg_proc)
  SELECT jsonb_build_object(
    'Operators', (SELECT jsonb_agg(jsonb_build_object('Schema', nspname, 'Name', oprname, 'Call', call) ORDER BY o.oid)
      FROM pg_operator o JOIN pg_namespace n ON n.oid = oprnamespace JOIN calls ON function = oprcode
      WHERE o.oid >= 16384 AND (told OR NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_operator'::regclass, o.oid, 'e')))),
    'Casts', (SELECT jsonb_agg(jsonb_build_object('From', castsource::bigint, 'To', casttarget::bigint, 'Explicit', castcontext = 'e', 'Call', call) ORDER BY oid)
      FROM pg_cast JOIN calls ON function = castfunc WHERE told AND greatest(castsource, casttarget) >= 16384),
    'Attached', (SELECT array_agg(DISTINCT refobjid::bigint) FROM pg_depend
      WHERE refclassid = 'pg_proc'::regclass AND refobjid >= 16384 AND CASE classid WHEN 'pg_statistic_ext'::regclass THEN true
        WHEN 'pg_type'::regclass THEN EXISTS (SELECT FROM pg_range WHERE rngtypid = objid)
        WHEN 'pg_class'::regclass THEN (SELECT provolatile <> 'i' AND pg_sluice.is_user_schema(pronamespace) FROM pg_proc WHERE oid = refobjid) END)));
END $$;

-- The schema version that first described an object, which is 0 if that was in 0.3.0 or before. OIDs wrap around, and so give no order.
CREATE FUNCTION pg_sluice.birth(object text, now bigint) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN jsonb_build_object('Born', coalesce((SELECT coalesce((description -> 'Born')::bigint, 0) FROM sluice.objects WHERE key = object), now));
END $$;

-- The keys of the objects whose queries and expressions may use some row types, however indirectly. How PostgreSQL prints those depends
-- on all of the types' columns: lists of aliases and rows go by position, and a name in USING gets aliases once it is ambiguous.
-- Printing a view locks all its tables, so one that has only columns by their names is left out. Its tree then has no USING, alias of a join,
-- list of aliases, function in FROM, whole row or escaped name, and it does not depend on one of those types.
CREATE FUNCTION pg_sluice.users_of_rows(types oid[]) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(WITH RECURSIVE users (class, id) AS (
      SELECT 'pg_type'::regclass::oid, unnest(types) UNION ALL SELECT 'pg_class'::regclass, typrelid FROM pg_type WHERE oid = ANY (types)
      UNION SELECT d.* FROM users, LATERAL (SELECT classid, objid FROM pg_depend WHERE refclassid = class AND refobjid = id OFFSET 0) d)
    SELECT DISTINCT key FROM users, LATERAL (SELECT key FROM sluice.objects WHERE key = CASE class::regclass
      WHEN 'pg_proc'::regclass THEN 'f' || id
      WHEN 'pg_type'::regclass THEN 't' || (SELECT oid FROM pg_type WHERE oid = id AND typtype = 'd')
      WHEN 'pg_class'::regclass THEN 'r' || (SELECT coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = id), oid) FROM pg_class WHERE oid = id AND relkind IN ('r', 'p', 'i', 'I'))
      WHEN 'pg_rewrite'::regclass THEN 'r' || (SELECT ev_class FROM pg_rewrite rule WHERE oid = id AND (ev_type <> '1'
        OR ev_action::text ~ ':usingClause [(]|[}] :rtindex |:alias [{]ALIAS [^}]* :colnames [(]|:rtekind 3 |:varattno 0 |[{]ROWEXPR' OR strpos(ev_action::text, chr(92)) > 0
        OR EXISTS (SELECT FROM pg_depend JOIN users used ON (used.class, used.id) = (refclassid, refobjid)
          WHERE (classid, objid) = ('pg_rewrite'::regclass, rule.oid) AND refclassid <> 'pg_class'::regclass)))
      WHEN 'pg_policy'::regclass THEN 'r' || (SELECT polrelid FROM pg_policy WHERE oid = id)
      WHEN 'pg_attrdef'::regclass THEN 'r' || (SELECT adrelid FROM pg_attrdef WHERE oid = id)
      WHEN 'pg_trigger'::regclass THEN 'r' || (SELECT tgrelid FROM pg_trigger WHERE oid = id AND NOT tgisinternal AND tgqual IS NOT NULL)
      WHEN 'pg_constraint'::regclass THEN (SELECT CASE conrelid WHEN 0 THEN 't' || contypid ELSE 'r' || conrelid END FROM pg_constraint WHERE oid = id AND contype = 'c')
    END OFFSET 0) described);
END $$;

-- Describes the objects that have changed, and those whose keys are given as holders: their descriptions may hold a name that has.
-- The scope is that of pg_sluice.survey, or 'anew' to describe all objects whatever their stamps.
CREATE FUNCTION pg_sluice.describe(scope text, touched oid[], written regclass[], holders text[]) RETURNS void LANGUAGE plpgsql
  SET datestyle = 'ISO' SET intervalstyle = 'postgres' SET timezone = 'UTC' SET extra_float_digits = 3 SET bytea_output = 'hex'
  SET standard_conforming_strings = on SET quote_all_identifiers = off SET jit = off :BY_INDEX AS $$
DECLARE
  searches CONSTANT boolean := scope NOT IN ('tables', 'objects');
  beyond CONSTANT boolean := 0 = ANY (touched);
  now bigint;
  held oid[] := '{}';
  types oid[];
  functions oid[];
  sought text[] := '{}';
  present text[] := '{}';
  fresh text[] := '{}';
  reshaped oid[] := '{}';
  o record;
BEGIN
  IF holders <> '{}' THEN
    UPDATE sluice.objects SET stamp = 0 WHERE key = ANY (holders);
    held := ARRAY(SELECT substr(key, 2)::oid FROM unnest(holders) key);
  END IF;
  touched := touched || held;
  SELECT version, touched || ARRAY(SELECT unnest(ARRAY[reltype, (SELECT typarray FROM pg_type WHERE oid = reltype)]) FROM pg_class WHERE oid = ANY (touched) AND reltype <> 0)
    INTO now, types FROM sluice.schema_version;
  IF beyond AND written && '{pg_type, pg_enum, pg_constraint}' THEN
    types := types || ARRAY(SELECT oid FROM pg_type WHERE oid >= 16384 AND (searches OR age(xmin) <= 0 OR typtype IN ('e', 'd')));
  END IF;
  IF 'pg_attribute'::regclass = ANY (written) AND scope <> 'anew' THEN
    PERFORM pg_sluice.keep_constants(types);
  END IF;
  -- A label, or what calls a function unnamed, changes no row of the function's own.
  IF beyond AND written && '{pg_seclabel, pg_operator, pg_cast, pg_aggregate, pg_constraint}' THEN
    functions := ARRAY(SELECT oid FROM pg_proc WHERE oid >= 16384);
  ELSIF 'pg_proc'::regclass = ANY (written) OR held <> '{}' THEN
    functions := held || ARRAY(SELECT oid FROM pg_proc WHERE oid >= 16384 AND age(xmin) <= 0);
  END IF;

  FOR o IN SELECT *, (SELECT stamp FROM sluice.objects WHERE key = kind || id) AS stored FROM (
    SELECT 'r' AS kind, * FROM pg_sluice.relation_stamps(touched)
    UNION ALL SELECT 't', * FROM pg_sluice.type_stamps(types)
    UNION ALL SELECT 'f', * FROM pg_sluice.function_stamps(functions) WHERE functions IS NOT NULL) stamps
  LOOP
    present := array_append(present, o.kind || o.id);
    CONTINUE WHEN o.stamp = o.stored AND scope <> 'anew';
    fresh := array_append(fresh, o.kind || o.id);
    IF o.kind = 't' AND o.stored <> 0 AND scope <> 'anew' THEN
      reshaped := array_append(reshaped, o.id);
    END IF;
    PERFORM pg_sluice.store(o.kind || o.id, o.stamp, now, CASE o.kind WHEN 't' THEN sluice.describe_type(o.id)
      WHEN 'r' THEN sluice.describe_relation(o.id) || pg_sluice.birth('r' || o.id, now) ELSE sluice.describe_function(o.id) || pg_sluice.birth('f' || o.id, now) END);
  END LOOP;

  IF beyond OR held <> '{}' OR written && '{pg_operator, pg_cast, pg_proc, pg_namespace}' THEN
    PERFORM pg_sluice.store('h0', hashtext(hooks::text), now, hooks) FROM sluice.describe_hooks() hooks;
  END IF;
  IF written && '{pg_authid, pg_auth_members, pg_database, pg_namespace, sluice.role_settings, sluice.role_logins, sluice.role_replicators}' THEN
    FOR o IN SELECT * FROM sluice.role_descriptions LOOP
      present := array_append(present, o.key);
      PERFORM pg_sluice.store(o.key, hashtext(o.description::text), now, o.description);
    END LOOP;
    sought := ARRAY(SELECT key FROM sluice.objects WHERE key > 'u' AND key < 'v');
  END IF;
  IF functions IS NOT NULL THEN
    sought := sought || ARRAY(SELECT key FROM sluice.objects WHERE key = ANY (ARRAY(SELECT 'f' || unnest(functions)))
      UNION ALL SELECT key FROM sluice.objects WHERE key > 'f' AND key < 'g' AND NOT EXISTS (SELECT FROM pg_proc WHERE oid = substr(key, 2)::oid OFFSET 0));
  END IF;
  sought := ARRAY(SELECT unnest(sought) UNION ALL SELECT key FROM sluice.objects WHERE searches AND key <> 'h0'
    UNION ALL SELECT key FROM sluice.objects WHERE NOT searches AND key = ANY (ARRAY(SELECT 'r' || unnest(touched) UNION ALL SELECT 't' || unnest(types)))
    EXCEPT SELECT unnest(present));
  IF sought <> '{}' THEN
    PERFORM pg_sluice.forget(sought, now);
  END IF;
  IF reshaped <> '{}' THEN
    holders := ARRAY(SELECT unnest(pg_sluice.users_of_rows(ARRAY(SELECT oid FROM pg_type WHERE oid = ANY (reshaped) AND typrelid <> 0))) EXCEPT SELECT unnest(fresh));
    PERFORM pg_sluice.describe('tables', '{}', '{}', holders) WHERE holders <> '{}';
  END IF;
END $$;

CREATE FUNCTION pg_sluice.store(object text, mark bigint, now bigint, described jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO sluice.objects AS o VALUES (object, mark, now, described)
  ON CONFLICT (key) DO UPDATE SET stamp = mark, description = described, version = CASE WHEN o.description = described THEN o.version ELSE now END
  WHERE (o.stamp, o.description) <> (mark, described);
END $$;

-- A gateway that is more than 1,000 versions behind is told which objects are left, and not which have gone.
CREATE FUNCTION pg_sluice.forget(keys text[], now bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  oldest bigint;
BEGIN
  WITH gone AS (DELETE FROM sluice.objects WHERE key = ANY (keys) RETURNING key)
  INSERT INTO sluice.dropped_objects SELECT now, key FROM gone ON CONFLICT DO NOTHING;
  WITH expired AS (DELETE FROM sluice.dropped_objects WHERE version < now - 1000 RETURNING version) SELECT max(version) INTO oldest FROM expired;
  IF oldest IS NOT NULL THEN
    UPDATE sluice.schema_version SET dropped = greatest(dropped, oldest);
  END IF;
END $$;

-- Describes what the gateway has changed since the statement ended. Holders is a JSON array.
CREATE FUNCTION sluice.describe_again(scope text, holders jsonb, since bigint, token bytea) RETURNS json LANGUAGE plpgsql :PRIVILEGED :BY_INDEX AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM pg_sluice.describe(scope, touched, written, ARRAY(SELECT jsonb_array_elements_text(holders))) FROM pg_sluice.survey(scope);
  RETURN sluice.changes(since);
END $$;

-- Applies on another shard what sluice.changes gave on shard 0.
CREATE FUNCTION sluice.copy_changes(changes jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED :BY_INDEX AS $$
DECLARE
  now bigint;
BEGIN
  PERFORM sluice.authorize(token);
  SELECT version INTO now FROM sluice.schema_version;
  IF changes -> 'Keys' <> 'null' THEN
    DELETE FROM sluice.objects WHERE key = ANY (ARRAY(SELECT key FROM sluice.objects EXCEPT SELECT jsonb_array_elements_text(changes -> 'Keys')));
    UPDATE sluice.schema_version SET dropped = version;
  END IF;
  IF changes -> 'Dropped' <> 'null' THEN
    PERFORM pg_sluice.forget(ARRAY(SELECT jsonb_array_elements_text(changes -> 'Dropped')), now);
  END IF;
  INSERT INTO sluice.objects SELECT key, 0, now, value FROM jsonb_each(nullif(changes -> 'Changed', 'null'))
  ON CONFLICT (key) DO UPDATE SET version = excluded.version, description = excluded.description;
END $$;

-- This shard's OIDs for a JSON array of types, each with Schema and Name.
CREATE FUNCTION sluice.type_oids(types jsonb, token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED :BY_INDEX AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN (SELECT jsonb_agg((SELECT t.oid::bigint FROM pg_type t JOIN pg_namespace s ON s.oid = typnamespace
      WHERE typname = (type ->> 'Name')::name AND nspname = (type ->> 'Schema')::name) ORDER BY n)
    FROM jsonb_array_elements(types) WITH ORDINALITY AS a (type, n));
END $$;

-- Stores types' OIDs, given as a JSON array that has for each type the array of its OIDs by shard. Shard 0 returns the changes.
CREATE FUNCTION sluice.store_type_oids(since bigint, types jsonb, token bytea) RETURNS json LANGUAGE plpgsql :PRIVILEGED :BY_INDEX AS $$
DECLARE
  now bigint;
  oids jsonb;
BEGIN
  PERFORM sluice.authorize(token);
  SELECT version INTO now FROM sluice.schema_version;
  FOR oids IN SELECT jsonb_array_elements(types) LOOP
    UPDATE sluice.objects SET description = description || jsonb_build_object('OIDs', oids), version = now WHERE key = 't' || (oids ->> 0);
  END LOOP;
  RETURN CASE WHEN sluice.own_shard() = 0 THEN sluice.changes(since) END;
END $$;
