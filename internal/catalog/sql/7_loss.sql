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

CREATE FUNCTION sluice.log_change(made bigint, entry text, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED :BY_INDEX AS $$
BEGIN
  PERFORM sluice.authorize(token);
  INSERT INTO sluice.schema_log VALUES (made, nullif(entry, ''));
  DELETE FROM sluice.schema_log WHERE version < made - 10000;
END $$;

-- The last version in the log, once any DDL that is in doubt has ended.
CREATE FUNCTION sluice.last_logged(token bytea) RETURNS bigint LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM FROM sluice.schema_version FOR UPDATE;
  RETURN (SELECT max(version) FROM sluice.schema_log);
END $$;

-- The same for a split.
CREATE FUNCTION sluice.own_layout(token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM FROM sluice.schema_version FOR UPDATE;
  RETURN (SELECT jsonb_build_object('Starts', starts, 'Strays', strays) FROM sluice.layout);
END $$;

-- Gives nothing unless the log has the given version too.
CREATE FUNCTION sluice.logged_after(last bigint, token bytea) RETURNS SETOF sluice.schema_log LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN QUERY SELECT * FROM sluice.schema_log WHERE version > last AND EXISTS (SELECT FROM sluice.schema_log WHERE version = last) ORDER BY version LIMIT 1;
END $$;

-- Makes up for the next sluice.begin_change. A shard that catches up must not take on a version that others have, with other OIDs.
CREATE FUNCTION sluice.keep_version(token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  UPDATE sluice.schema_version SET version = version - 1;
END $$;

-- Takes a version that no shard has had. Whatever a gateway has cached, it then reads all descriptions anew.
-- What the shard has not redone by now, it never may, since clients go on from here. A move has lost rows of its twins.
CREATE FUNCTION sluice.take_version(common bigint, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token), pg_sluice.lose_slots(), sluice.log_change(common, '', token);
  PERFORM sluice.drop_twins(moved, token) FROM unnest(ARRAY(SELECT DISTINCT built FROM sluice.twins)) moved;
  UPDATE sluice.schema_version SET version = common, dropped = common;
  UPDATE sluice.objects SET version = common;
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
-- It first waits for the open and prepared transactions that have drawn a value here, or written such a column.
CREATE FUNCTION sluice.stored_values(token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  used record;
BEGIN
  PERFORM sluice.authorize(token);
  FOR used IN SELECT oid::regclass AS name, relowner::regrole AS owner FROM pg_class
    WHERE relkind = 'S' AND oid IN (SELECT relation FROM pg_lock_status() WHERE mode = 'RowExclusiveLock')
  LOOP
    EXECUTE format('ALTER SEQUENCE %s OWNER TO %s', used.name, used.owner); -- LOCK takes no sequence
  END LOOP;
  FOR used IN SELECT DISTINCT relation::regclass AS name FROM sluice.numbered_columns LOOP
    EXECUTE format('LOCK %s IN SHARE MODE', used.name);
  END LOOP;
  RETURN (SELECT coalesce(jsonb_object_agg(name, last), '{}') FROM (
    SELECT sequence::regclass::text AS name, CASE WHEN seqincrement > 0 THEN max(stored) ELSE min(stored) END AS last
    FROM sluice.numbered_columns JOIN pg_sequence ON seqrelid = sequence, CAST(sluice.run_as_owner(relation,
      format('SELECT %s(%I)::bigint::text FROM %s WHERE %2$I BETWEEN %4$s AND %s', CASE WHEN seqincrement > 0 THEN 'max' ELSE 'min' END, attname, relation::regclass,
        seqmin + (seqincrement < 0)::int, seqmax - (seqincrement > 0)::int),
      'pg_catalog, pg_temp') AS bigint) AS stored
    GROUP BY sequence, seqincrement) AS found WHERE last IS NOT NULL);
END $$;
