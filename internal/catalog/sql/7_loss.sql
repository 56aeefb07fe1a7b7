-- What brings the shards into step again after one has lost commits. See ddl.Runner.Mend.

-- Their consumers may have had transactions that are gone, and the log may have lost others that are not.
CREATE FUNCTION pg_sluice.lose_slots() RETURNS void LANGUAGE sql AS $$
  UPDATE sluice.feed_slots SET lost = true, held_until = 0 WHERE NOT lost;
$$;

CREATE FUNCTION sluice.own_version(token bytea) RETURNS bigint LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN (SELECT version FROM sluice.schema_version);
END $$;

-- Takes a version that no shard has had. Whatever a gateway has cached, it then reads all descriptions anew. Shard 0 returns those.
CREATE FUNCTION sluice.take_version(common bigint, token bytea) RETURNS json LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token), pg_sluice.lose_slots();
  UPDATE sluice.schema_version SET version = common, dropped = common;
  UPDATE sluice.objects SET version = common;
  RETURN CASE WHEN sluice.own_shard() = 0 THEN sluice.changes(0) END;
END $$;

-- Names the objects that this shard last heard of in another form than shard 0 has them in.
CREATE FUNCTION sluice.differing(changes jsonb, token bytea) RETURNS text LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN (SELECT string_agg(DISTINCT concat_ws('.', either ->> 'Schema', coalesce(either ->> 'Name', 'an operator or cast')), ', ')
    FROM jsonb_each(nullif(changes -> 'Changed', 'null')) FULL JOIN sluice.objects USING (key), coalesce(value, description) either
    WHERE value - 'Storage' - 'Fingerprint' IS DISTINCT FROM description - 'Storage' - 'Fingerprint'); -- TRUNCATE changes only those
END $$;

-- The columns that hold a sequence's values as it gave them, and those that refer to such a column.
CREATE VIEW sluice.numbered_columns AS
WITH RECURSIVE drawing (relation, attnum, sequence, expression) AS (
  SELECT relation, attnum, sequence, (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE (adrelid, adnum) = (relation, attnum)) FROM sluice.column_sequences
  UNION ALL SELECT attrelid, attnum, seqrelid, pg_get_expr(typdefaultbin, 0) FROM pg_sequence
    JOIN pg_depend ON (classid, refclassid, refobjid) = ('pg_type'::regclass, 'pg_class'::regclass, seqrelid)
    JOIN pg_type t ON t.oid = objid JOIN pg_attribute ON atttypid = t.oid AND NOT atthasdef
), numbered AS (
  SELECT relation, attnum, sequence FROM drawing
    WHERE EXISTS (SELECT FROM pg_depend WHERE (classid, objid, refobjid, refobjsubid) = ('pg_class'::regclass, sequence, relation, attnum))
      OR expression ~ '^[(]*nextval[(]''([^'']|'''')*''::regclass[)]([)]::[a-z ]+)*$'
  UNION SELECT conrelid, conkey[array_position(confkey, attnum)], sequence FROM numbered JOIN pg_constraint ON confrelid = relation AND attnum = ANY (confkey))
SELECT relation, attname, sequence FROM numbered n JOIN pg_class c ON c.oid = relation JOIN pg_attribute a ON (attrelid, a.attnum) = (relation, n.attnum)
  JOIN pg_type t ON t.oid = atttypid
WHERE relkind IN ('r', 'p') AND coalesce(nullif(typbasetype, 0), atttypid) = ANY ('{smallint, integer, bigint, numeric}'::regtype[]);

-- Gives an object for sluice.pass_values, with the last of each sequence's values that this shard stores.
-- A sequence's very last value was most likely set by hand, and would leave it none to give.
CREATE FUNCTION sluice.stored_values(token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN (SELECT coalesce(jsonb_object_agg(name, last), '{}') FROM (
    SELECT sequence::regclass::text AS name, CASE WHEN seqincrement > 0 THEN max(stored) ELSE min(stored) END AS last
    FROM sluice.numbered_columns JOIN pg_sequence ON seqrelid = sequence, CAST(sluice.run_as_owner(relation,
      format('SELECT %s(%I)::bigint::text FROM %s WHERE %2$I BETWEEN %4$s AND %s', CASE WHEN seqincrement > 0 THEN 'max' ELSE 'min' END, attname, relation::regclass,
        seqmin + (seqincrement < 0)::int, seqmax - (seqincrement > 0)::int),
      'pg_catalog, pg_temp') AS bigint) AS stored
    GROUP BY sequence, seqincrement) AS found WHERE last IS NOT NULL);
END $$;
