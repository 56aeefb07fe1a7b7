-- Shard 0 keeps a description of every user's object, with the field names of this package's Go types.
-- The other shards keep copies, without stamps, so that a gateway can do without shard 0.
-- A key is a letter (r relation, f function, t type, u role, h operators and casts) and an OID.

CREATE FUNCTION sluice.changes(since bigint) RETURNS json LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT json_build_object('Format', :FORMAT, 'Starts', l.starts, 'Halves', l.halves, 'Revision', v.version,
    'Keys', (SELECT json_agg(key) FROM sluice.objects WHERE v.dropped > since),
    'Changed', (SELECT json_object_agg(key, description) FROM sluice.objects o WHERE v.version > since AND o.version > since))
  FROM sluice.schema_version v, sluice.layout l);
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

CREATE VIEW sluice.stamps AS
SELECT 'r' AS kind, relation AS oid, sum(hashtid(ctid)::bigint + xmin::text::bigint)::bigint AS stamp FROM (
  SELECT oid, ctid, xmin, relkind IN ('r', 'p', 'v', 'm', 'S', 'f') AND relnamespace = ANY (ARRAY(SELECT oid FROM sluice.user_schemas))
    FROM pg_class WHERE oid >= 16384
  UNION ALL SELECT attrelid, ctid, xmin, false FROM pg_attribute WHERE attrelid >= 16384 AND attnum > 0
  UNION ALL SELECT adrelid, ctid, xmin, false FROM pg_attrdef
  UNION ALL SELECT indrelid, ctid, xmin, false FROM pg_index WHERE indrelid >= 16384
  UNION ALL SELECT indrelid, i.ctid, i.xmin, false FROM pg_index JOIN pg_class i ON i.oid = indexrelid WHERE indexrelid >= 16384 AND i.oid >= 16384
  UNION ALL SELECT conrelid, ctid, xmin, false FROM pg_constraint WHERE conrelid >= 16384
  UNION ALL SELECT tgrelid, ctid, xmin, false FROM pg_trigger WHERE NOT tgisinternal OR tgfoid IN ('pg_sluice.watch'::regproc, (SELECT to_regproc('pg_sluice.capture_truncate')))
  UNION ALL SELECT ev_class, ctid, xmin, false FROM pg_rewrite WHERE ev_class >= 16384
  UNION ALL SELECT polrelid, ctid, xmin, false FROM pg_policy
  UNION ALL SELECT inhrelid, ctid, xmin, false FROM pg_inherits
  UNION ALL SELECT objoid, ctid, xmin, false FROM pg_seclabel
) AS rows (relation, ctid, xmin, wanted) GROUP BY relation HAVING bool_or(wanted)
UNION ALL
SELECT 'f', p.oid, hashtid(p.ctid)::bigint + p.xmin::text::bigint + coalesce(hashtext(label), 0) 
  + (probin IS NULL AND sluice.is_implicit(p.oid))::int
FROM pg_proc p LEFT JOIN sluice.labels ON objoid = p.oid AND classoid = 'pg_proc'::regclass
WHERE p.oid >= 16384 AND (pronamespace = ANY (ARRAY(SELECT oid FROM sluice.user_schemas))
  OR pronamespace = to_regnamespace('sluice') AND proname ^@ 'default_')
UNION ALL
SELECT 't', t.oid, hashtid(t.ctid)::bigint + t.xmin::text::bigint + CASE
  WHEN typtype = 'e' THEN (SELECT coalesce(sum(hashtext(pg_enum.oid || ' ' || enumlabel)), 0) FROM pg_enum WHERE enumtypid = t.oid)
  WHEN typtype = 'd' THEN (SELECT coalesce(sum(oid::bigint), 0)::bigint FROM pg_constraint WHERE contypid = t.oid)
  WHEN typtype = 'c' THEN (SELECT coalesce(sum((atttypid::bigint + attcollation::bigint + hashtext(attname)) * attnum), 0)::bigint FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)
  ELSE 0 END
FROM pg_type t WHERE t.oid >= 16384 AND typnamespace = ANY (ARRAY(SELECT oid FROM sluice.user_schemas));

CREATE FUNCTION sluice.column_names(relation oid, numbers smallint[]) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT array_agg(attname ORDER BY n) FROM unnest(numbers) WITH ORDINALITY AS k (number, n)
    JOIN pg_attribute ON attrelid = relation AND attnum = number);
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
      WHEN atthasdef THEN (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = target AND adnum = a.attnum)
      ELSE pg_get_expr(typdefaultbin, 0) END,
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
CREATE FUNCTION sluice.hashes_enum(target oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  WITH RECURSIVE hashed (type) AS (
    SELECT atttypid FROM pg_partitioned_table JOIN pg_attribute ON attrelid = partrelid
    WHERE partrelid = target AND partstrat = 'h' AND attnum = ANY (partattrs)
    UNION SELECT number[1]::oid FROM pg_partitioned_table, regexp_matches(partexprs::text, 'type(?:id)? (\d+) ', 'g') AS named (number)
    WHERE partrelid = target AND partstrat = 'h' AND EXISTS (SELECT FROM pg_opclass o JOIN pg_type t ON t.oid = opcintype WHERE o.oid = ANY (partclass) AND typtype = 'p')
    UNION SELECT part FROM hashed JOIN pg_type t ON t.oid = type, LATERAL (VALUES (typbasetype), (typelem)
      UNION SELECT rngsubtype FROM pg_range WHERE type IN (rngtypid, rngmultitypid)
      UNION SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0) AS parts (part)
  ) SELECT EXISTS (SELECT FROM hashed JOIN pg_type t ON t.oid = type WHERE typtype = 'e');
$$;

CREATE FUNCTION sluice.is_on(options text[], name text) RETURNS boolean LANGUAGE sql IMMUTABLE
  RETURN (SELECT option_value::boolean FROM pg_options_to_table(options) WHERE option_name = name);

CREATE FUNCTION sluice.describe_relation(target oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  c pg_class := (SELECT r FROM pg_class r WHERE oid = target);
  placement record;
  query oid[] := ARRAY(SELECT oid FROM pg_rewrite WHERE ev_class = target AND ev_type = '1');
  policies oid[] := ARRAY(SELECT oid FROM pg_policy WHERE polrelid = target);
  indexes oid[] := ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = target ORDER BY 1);
  d jsonb;
BEGIN
  SELECT label, objsubid INTO placement FROM sluice.labels WHERE objoid = target AND classoid = 'pg_class'::regclass;
  d := jsonb_strip_nulls(jsonb_build_object(
    'OID', target::bigint, 'Schema', (SELECT nspname FROM pg_namespace WHERE oid = c.relnamespace), 'Name', c.relname,
    'Kind', CASE WHEN c.relkind = 'S' THEN 4 WHEN c.relkind = 'v' THEN 3
      WHEN placement.label = 'reference' THEN 2 WHEN placement.label = 'shard key' THEN 1 ELSE 0 END,
    'Columns', sluice.describe_columns(target),
    'Key', (SELECT count(*) FROM pg_attribute WHERE attrelid = target AND attnum BETWEEN 1 AND placement.objsubid - 1 AND NOT attisdropped),
    'KeyNumber', placement.objsubid,
    'Unique', sluice.describe_unique(target), 'GlobalKeys', CASE WHEN placement.label = 'shard key' THEN sluice.describe_global_keys(target) END,
    'ForeignKeys', sluice.describe_references(target),
    'Cues', (SELECT jsonb_object_agg(CASE WHEN tgtype & 2 = 2 THEN 'Before' WHEN tgnargs = 0 THEN 'After' ELSE 'Turn' END,
        tgtype & 60 | CASE WHEN tgnargs > 0 AND EXISTS (SELECT FROM pg_sluice.lacking_turn_triggers(target)) THEN 1 ELSE 0 END) -- no catalog wants that bit
      FROM pg_trigger WHERE tgrelid = target AND tgfoid = 'pg_sluice.cue'::regproc AND (tgtype & 2 = 2 OR tgqual IS NOT NULL)), -- 0.4.0's had no condition
    'Triggers', (SELECT jsonb_agg(jsonb_build_object('Name', tgname, 'Function', tgfoid::bigint, 'On', tgtype & 60,
        'Row', tgtype & 1 = 1, 'Before', tgtype & 2 = 2, 'Always', tgenabled <> 'O',
        'Definition', CASE WHEN tgqual IS NOT NULL THEN pg_get_triggerdef(oid) END,
        'Deferrable', nullif(tgdeferrable, false),
        'Transition', CASE WHEN coalesce(tgoldtable, tgnewtable) IS NOT NULL THEN true END) ORDER BY tgname)
      FROM pg_trigger WHERE tgrelid = target AND NOT tgisinternal AND tgenabled <> 'D'),
    'Definition', CASE WHEN c.relkind IN ('v', 'm') THEN rtrim(pg_get_viewdef(target), ';') END,
    'Owner', CASE WHEN c.relkind IN ('v', 'm') AND sluice.is_on(c.reloptions, 'security_invoker') IS NOT TRUE THEN pg_get_userbyid(c.relowner) END,
    'Barrier', CASE WHEN c.relkind = 'v' THEN sluice.is_on(c.reloptions, 'security_barrier') END,
    'Equals', (SELECT array_agg(DISTINCT oprcode::oid::bigint) FROM pg_depend JOIN pg_operator o ON o.oid = refobjid
      WHERE classid = 'pg_rewrite'::regclass AND objid = ANY (query) AND refclassid = 'pg_operator'::regclass AND oprname = '='),
    'EqualsFrom', CASE WHEN c.relkind IN ('v', 'm') THEN (SELECT array_agg(nspname ORDER BY nspname)
      FROM pg_rewrite w, regexp_matches(ev_action::text, ' :opno (\d{5,10}) ', 'g') AS used (number)
      JOIN pg_operator o ON o.oid = number[1]::oid JOIN pg_namespace n ON n.oid = oprnamespace
      WHERE w.oid = ANY (query) AND o.oid >= 16384 AND oprname = '=') END,
    'Materialized', c.relkind = 'm', 'Partitioned', c.relkind = 'p', 'RowSecurity', c.relrowsecurity,
    'Bounded', c.relpartbound::text LIKE '% :is_default false %',
    -- That of any other partition would change with its siblings, or with its parent's place. An OID would be this shard's.
    'Bound', CASE WHEN c.relpartbound::text LIKE '% :is_default false %' THEN (SELECT replace(pg_get_partition_constraintdef(target),
        format('satisfies_hash_partition(%L::oid', inhparent), format('satisfies_hash_partition(%L::regclass::oid', inhparent::regclass))
      FROM pg_inherits WHERE inhrelid = target AND inhparent = pg_partition_root(target)) END,
    'PartitionKey', (SELECT array_agg(attname ORDER BY attnum) FROM pg_depend JOIN pg_attribute ON (attrelid, attnum) = (target, objsubid)
      WHERE c.relkind = 'p' AND (classid, objid, refobjid, deptype) = ('pg_class'::regclass, target, target, 'i')),
    'HashesEnum', CASE WHEN c.relkind = 'p' THEN nullif(sluice.hashes_enum(target), false) END,
    'ForcesPolicies', CASE WHEN c.relrowsecurity AND c.relforcerowsecurity THEN true END,
    'Parent', (SELECT inhparent::bigint FROM pg_inherits WHERE inhrelid = target ORDER BY inhseqno LIMIT 1),
    'OtherParents', (SELECT array_agg(inhparent::bigint ORDER BY inhseqno) FROM pg_inherits WHERE inhrelid = target AND inhseqno > 1),
    'Deferrable', EXISTS (SELECT FROM pg_constraint WHERE conrelid = target AND condeferrable),
    'Rules', EXISTS (SELECT FROM pg_rewrite WHERE ev_class = target AND ev_type <> '1' AND NOT (c.relkind = 'v' AND pg_get_ruledef(oid) LIKE '% DO INSTEAD NOTHING;'
      AND EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, target, 'e')))), -- as on PostGIS's geometry_columns
    'ColumnGrants', EXISTS (SELECT FROM pg_attribute WHERE attrelid = target AND attacl IS NOT NULL),
    'Reads', array_remove(sluice.used_by('pg_rewrite', query, 'pg_class') || sluice.used_by('pg_policy', policies, 'pg_class'), target::bigint)
      -- A policy always depends on its own table, but only reads it if a subquery names it.
      || ARRAY(SELECT DISTINCT target::bigint FROM pg_policy WHERE polrelid = target AND concat(polqual, polwithcheck) LIKE '%:relid ' || target || ' %'),
    'Calls', sluice.used_by('pg_rewrite', query, 'pg_proc') || sluice.used_by('pg_policy', policies, 'pg_proc'),
    'Computes', sluice.used_by('pg_class', indexes || target, 'pg_proc')
      || sluice.used_by('pg_constraint', ARRAY(SELECT oid FROM pg_constraint WHERE conrelid = target), 'pg_proc')
      || sluice.used_by('pg_attrdef', ARRAY(SELECT d.oid FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
        WHERE adrelid = target AND attgenerated <> ''), 'pg_proc')
      || sluice.used_by('pg_trigger', ARRAY(SELECT oid FROM pg_trigger WHERE tgrelid = target AND tgqual IS NOT NULL AND NOT tgisinternal), 'pg_proc'),
    'Policies', (SELECT array_agg(pg_get_expr(e, target)) FROM pg_policy, LATERAL (VALUES (polqual), (polwithcheck)) AS v (e)
      WHERE polrelid = target AND e IS NOT NULL),
    'Checks', (SELECT array_agg(pg_get_expr(conbin, target) ORDER BY conname) FROM pg_constraint WHERE conrelid = target AND contype = 'c'),
    'ClockInReads', (SELECT true FROM (SELECT ev_action::text FROM pg_rewrite WHERE oid = ANY (query) AND c.relkind = 'v'
      UNION ALL SELECT concat(polqual, polwithcheck) FROM pg_policy WHERE polrelid = target) AS s (e) WHERE sluice.reads_clock(e) LIMIT 1),
    'ClockInWrites', (SELECT true FROM (SELECT conbin::text FROM pg_constraint WHERE conrelid = target
      UNION ALL SELECT tgqual::text FROM pg_trigger WHERE tgrelid = target) AS s (e) WHERE sluice.reads_clock(e) LIMIT 1),
    'Published', (SELECT true FROM pg_trigger WHERE tgrelid = target AND tgfoid = 'pg_sluice.capture_truncate'::regproc LIMIT 1),
    'Storage', c.relfilenode::bigint));
  -- A key's entries that are made anew are in a new table, which an older snapshot finds empty.
  RETURN d || jsonb_build_object('Fingerprint', hashtextextended(concat(d, (SELECT string_agg(to_regclass(pg_sluice.entries(key))::oid::text, ' ' ORDER BY key)
    FROM sluice.key_triggers WHERE tgrelid = target AND NOT fills)), 0) & 9223372036854775807);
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
    'RoleClause', (SELECT true FROM unnest(proconfig) AS c (setting) WHERE lower(split_part(setting, '=', 1)) IN ('role', 'session_authorization') LIMIT 1),
    'Owner', proowner::bigint, 'Definer', nullif(prosecdef, false), 'Defaults', pronargdefaults, 'Variadic', provariadic <> 0,
    'Declared', label IS NOT NULL, 'KeyArgument', substring(label FROM '\d+')::int, 'Implicit', sluice.is_implicit(target),
    'Extension', (SELECT extname FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
      WHERE (classid, objid, deptype) = ('pg_proc'::regclass, target, 'e') AND lanname IN ('c', 'internal')),
    'Language', lanname, 'BodyLength', octet_length(prosrc), 'Source', CASE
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
      FROM pg_cast JOIN calls ON function = castfunc WHERE told AND greatest(castsource, casttarget) >= 16384)));
END $$;

-- The relations and types that a statement on tables may have changed.
CREATE FUNCTION sluice.touched() RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE
  relations oid[] := sluice.locked();
BEGIN
  RETURN relations || ARRAY(
    SELECT indrelid FROM pg_index WHERE indexrelid = ANY (relations)
    UNION SELECT reltype FROM pg_class WHERE oid = ANY (relations)
    UNION SELECT oid FROM pg_type WHERE oid >= 16384 AND sluice.is_own(tableoid, ctid, xmin)
    UNION SELECT conrelid FROM pg_constraint WHERE conrelid >= 16384 AND sluice.is_own(tableoid, ctid, xmin));
END $$;

-- The schema version that first described an object, which is 0 if that was in 0.3.0 or before. OIDs wrap around, and so give no order.
CREATE FUNCTION sluice.birth(object text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN jsonb_build_object('Born', coalesce((SELECT coalesce((description -> 'Born')::bigint, 0) FROM sluice.objects WHERE key = object),
    (SELECT version FROM sluice.schema_version)));
END $$;

-- Describes the objects that changed. scope says where to look: 'tables' only at those touched, and empty at all.
-- A new name can also show in others' descriptions: 'column' is for one that only views and foreign keys can hold, and 'any' for any other.
CREATE FUNCTION sluice.describe(scope text) RETURNS void LANGUAGE plpgsql
  SET datestyle = 'ISO' SET intervalstyle = 'postgres' SET timezone = 'UTC' SET extra_float_digits = 3 SET bytea_output = 'hex'
  SET standard_conforming_strings = on SET quote_all_identifiers = off SET plan_cache_mode = force_generic_plan
  -- Statistics on the catalogs lag far behind a migration, and a cached plan outlives them.
  SET enable_seqscan = off SET enable_mergejoin = off AS $$
DECLARE
  holders oid[];
  touched oid[] := CASE WHEN scope = 'tables' AND NOT EXISTS (SELECT FROM pg_proc WHERE proname >= 'default_' AND proname < 'default`' AND sluice.is_own(tableoid, ctid, xmin))
    THEN sluice.touched() END;
  keys text[] := ARRAY(SELECT kind || oid FROM unnest(touched) oid, unnest('{r,t}'::text[]) kind);
BEGIN
  IF scope = 'column' THEN
    holders := ARRAY(SELECT ev_class FROM pg_rewrite WHERE ev_class >= 16384 UNION SELECT conrelid FROM pg_constraint
      WHERE confrelid = ANY (sluice.locked()));
  END IF;
  WITH present AS MATERIALIZED (
    SELECT kind || oid AS key, kind, oid, stamp, NULL::jsonb AS description FROM sluice.stamps WHERE touched IS NULL
    UNION ALL SELECT key, 'u', 0, hashtext(description::text), description FROM sluice.role_descriptions WHERE touched IS NULL
    UNION ALL SELECT 'h0', 'h', 0, hashtext(hooks::text), hooks FROM sluice.describe_hooks() hooks WHERE touched IS NULL
    UNION ALL SELECT kind || oid, kind, oid, stamp, NULL FROM sluice.stamps WHERE oid = ANY (touched) AND kind <> 'f'
  ), stored AS MATERIALIZED (
    SELECT key, stamp FROM sluice.objects WHERE touched IS NULL UNION ALL SELECT key, stamp FROM sluice.objects WHERE key = ANY (keys)
  ), differing AS MATERIALIZED (
    SELECT key, p.kind, p.oid, p.stamp, p.description FROM present p FULL JOIN stored o USING (key)
    WHERE scope = 'any' OR p.oid = ANY (holders) OR p.stamp IS DISTINCT FROM o.stamp
  ), dropped AS (
    DELETE FROM sluice.objects WHERE key = ANY (ARRAY(SELECT key FROM differing WHERE kind IS NULL))
  ), noted AS (
    UPDATE sluice.schema_version SET dropped = version WHERE EXISTS (SELECT FROM differing WHERE kind IS NULL)
  )
  INSERT INTO sluice.objects AS o
  SELECT key, stamp, (SELECT version FROM sluice.schema_version), CASE kind WHEN 'r' THEN sluice.describe_relation(oid) || sluice.birth(key)
    WHEN 'f' THEN sluice.describe_function(oid) || sluice.birth(key) WHEN 't' THEN sluice.describe_type(oid) ELSE description END
  FROM differing WHERE kind IS NOT NULL
  ON CONFLICT (key) DO UPDATE SET stamp = excluded.stamp, description = excluded.description,
    version = CASE WHEN o.description = excluded.description THEN o.version ELSE excluded.version END
  WHERE (o.stamp, o.description) <> (excluded.stamp, excluded.description);
END $$;

CREATE FUNCTION sluice.describe_changes(since bigint, scope text, token bytea) RETURNS json LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token), sluice.describe(scope), sluice.make_readers();
  RETURN sluice.changes(since);
END $$;

-- Applies on another shard what describe_changes gave on shard 0.
CREATE FUNCTION sluice.copy_changes(changes jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM sluice.make_readers();
  IF changes -> 'Keys' <> 'null' THEN
    DELETE FROM sluice.objects WHERE key IN (SELECT key FROM sluice.objects EXCEPT SELECT jsonb_array_elements_text(changes -> 'Keys'));
    UPDATE sluice.schema_version SET dropped = version;
  END IF;
  INSERT INTO sluice.objects
  SELECT key, 0, (SELECT version FROM sluice.schema_version), value FROM jsonb_each(nullif(changes -> 'Changed', 'null'))
  ON CONFLICT (key) DO UPDATE SET version = excluded.version, description = excluded.description;
END $$;

-- This shard's OIDs for a JSON array of types, each with Schema and Name.
CREATE FUNCTION sluice.type_oids(types jsonb, token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN (SELECT jsonb_agg((SELECT t.oid::bigint FROM pg_type t JOIN pg_namespace s ON s.oid = typnamespace
      WHERE typname = (type ->> 'Name')::name AND nspname = (type ->> 'Schema')::name) ORDER BY n)
    FROM jsonb_array_elements(types) WITH ORDINALITY AS a (type, n));
END $$;

-- Stores types' OIDs, given as a JSON array that has for each type the array of its OIDs by shard.
CREATE FUNCTION sluice.store_type_oids(since bigint, types jsonb, token bytea) RETURNS json LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  oids jsonb;
BEGIN
  PERFORM sluice.authorize(token);
  FOR oids IN SELECT jsonb_array_elements(types) LOOP
    UPDATE sluice.objects SET description = description || jsonb_build_object('OIDs', oids), version = (SELECT version FROM sluice.schema_version)
    WHERE key = 't' || (oids ->> 0);
  END LOOP;
  RETURN sluice.changes(since);
END $$;
