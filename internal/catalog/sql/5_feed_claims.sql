-- What each change frees and takes under the keys of a distributed table, so that the feed can order the shards' changes. See type claim in package feed.
-- Claims only suggest an order, so they need not be exact. They are no part of a layout, since shards build indexes at their own pace.

CREATE FUNCTION pg_sluice.row_of(side text, columns name[]) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT 'ROW(' || string_agg(format('%s.%I', side, c), ', ') || ')' FROM unnest(columns) c;
$$;

-- SQL for an index's expressions or predicate in the row OLD or NEW. It is NULL if they name users' objects other than enums,
-- since neither the superuser nor any writer may run those.
CREATE FUNCTION pg_sluice.computed(target oid, expression pg_node_tree, side text) RETURNS text LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
  -- Each column is printed as a parameter whose number starts so.
  mark CONSTANT text := '73519';
  spelled text;
  a record;
BEGIN
  IF expression::text ~ ':varattno [-0]' OR EXISTS (SELECT FROM regexp_matches(expression::text, ':(\w*(?:id|no|type)) ([0-9]{5,})', 'g') m
    WHERE m[1] !~ '^vartype|collid' AND NOT EXISTS (SELECT FROM pg_type WHERE typtype = 'e' AND m[2]::oid IN (oid, typarray)))
    OR strpos(pg_get_expr(expression, target), '$' || mark) > 0
  THEN
    RETURN NULL;
  END IF;
  spelled := pg_get_expr(sluice.node_tree(regexp_replace(expression::text, '\{VAR :varno 1 :varattno (\d+) :vartype (\d+) :vartypmod (\S+) :varcollid (\d+)[^}]*\}',
    '{PARAM :paramkind 0 :paramid ' || mark || '\1 :paramtype \2 :paramtypmod \3 :paramcollid \4 :location -1}', 'g')::cstring), target);
  FOR a IN SELECT attnum, attname FROM pg_attribute WHERE attrelid = target AND attnum > 0 ORDER BY attnum DESC LOOP
    spelled := replace(spelled, '$' || mark || a.attnum, format('(%s.%I)', side, a.attname));
  END LOOP;
  RETURN spelled;
END $$;

-- SQL for a row's claim under each key, with the columns that it depends on. Columns stand in for an expression that cannot be computed.
-- A value goes by its text unless its type prints equal ones in several ways, since not all types hash alike on all shards.
CREATE FUNCTION pg_sluice.claimed_keys(target oid, side text) RETURNS TABLE (claim text, used name[], global boolean) LANGUAGE sql STABLE AS $$
  SELECT DISTINCT format('CASE WHEN %s THEN %s int8send(hashtextextended(lower(ROW(%s)::text COLLATE "C"), %s)) ELSE %L END',
      concat_ws(' AND ', 'true', pg_sluice.computed(target, indpred, side), CASE WHEN NOT indnullsnotdistinct THEN 'num_nulls(' || every || ') = 0' END),
      ranges, equals, hashtext(replace(every, side || '.', '')), ''),
    ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = target AND attnum > 0 AND NOT attisdropped
      AND (attnum = ANY (indkey[:indnkeyatts - 1]) OR concat(indexprs, indpred) ~ format(':varattno %s ', attnum)) ORDER BY attname), NOT has_shard_key
  FROM sluice.shard_keys k JOIN pg_index ON indrelid = relation AND (indisunique OR indisexclusion)
  LEFT JOIN pg_constraint ON (conrelid, conindid) = (indrelid, indexrelid) AND conexclop IS NOT NULL,
    -- Some rows may make an expression fail, until its index is valid.
    pg_sluice.computed(target, CASE WHEN indisvalid AND (indpred IS NULL OR pg_sluice.computed(target, indpred, side) IS NOT NULL) THEN indexprs END, side) expressions,
    LATERAL (SELECT string_agg(part, ', ' ORDER BY n, part) AS every, coalesce(bool_or(indkey[n] = k.attnum), false) AS has_shard_key,
        string_agg(format(CASE WHEN base = ANY ('{numeric, numeric[], numrange, real, float8, interval, jsonb, bpchar}'::regtype[])
          THEN 'hash_record_extended(ROW(%s), 0)' ELSE '%s' END, part), ', ' ORDER BY n, part) FILTER (WHERE operator = '=') AS equals,
        string_agg(format('int8send(%s) || range_send(%s) ||', 1 + (base = 'numrange'::regtype)::integer, part), ' ' ORDER BY n) FILTER (WHERE operator = '&&') AS ranges,
        bool_and(operator = '=' OR operator = '&&' AND base = ANY ('{int4range, int8range, numrange, daterange, tsrange, tstzrange}'::regtype[])) AS understood
      FROM generate_series(0, indnkeyatts - 1) n, coalesce((SELECT oprname FROM pg_operator WHERE oid = conexclop[n + 1]), '=') operator, LATERAL (
        SELECT format('%s.%I', side, attname), atttypid FROM pg_attribute WHERE attrelid = target AND attnum > 0
          AND (attnum = indkey[n] OR indkey[n] = 0 AND expressions IS NULL AND indexprs::text ~ format(':varattno %s ', attnum))
        UNION ALL SELECT format('(ROW(%s)).f%s', expressions, cardinality(array_positions(indkey[:n], 0::smallint))), atttypid FROM pg_attribute
          WHERE (attrelid, attnum) = (indexrelid, n + 1) AND indkey[n] = 0 AND expressions IS NOT NULL) AS parts (part, type), sluice.base_type(type, -1)) AS spelled
  WHERE relation = target AND understood ORDER BY 1, 2, 3;
$$;

-- SQL for all that an event frees, if side is OLD, or takes. A row that may leave its shard frees something even without a key.
CREATE FUNCTION pg_sluice.claims(target oid, event text, side text) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT coalesce(string_agg(CASE WHEN event <> 'UPDATE' THEN claim
    ELSE format('CASE WHEN record_image_ne(%s, %s) THEN %s ELSE %L END', pg_sluice.row_of('OLD', used), pg_sluice.row_of('NEW', used), claim, '') END, ' || '), 'NULL')
  FROM (SELECT * FROM pg_sluice.claimed_keys(target, side) WHERE used <> '{}'
    UNION ALL SELECT 'int8send(-1)', ARRAY[attname], false FROM sluice.shard_keys WHERE relation = target AND (event, side) = ('UPDATE', 'OLD')) AS keys
  WHERE event = 'UPDATE' OR (event, side) = ('DELETE', 'OLD') OR (event, side) = ('INSERT', 'NEW') AND global;
$$;
