-- Compares what a statement uses with what its plan has claimed; see package overreach. Only clusters under test call these.
-- They work in blocks that they roll back, so that the transaction keeps none of their locks.

-- The first few of this shard's tables that claims know by those OIDs.
CREATE FUNCTION pg_sluice.claimed_tables(claimed jsonb) RETURNS oid[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(WITH RECURSIVE tree (member) AS (
      SELECT (SELECT (SELECT oid FROM pg_class WHERE relname = (description ->> 'Name')::name
          AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = (description ->> 'Schema')::name))
        FROM sluice.objects WHERE key = 'r' || common) FROM jsonb_array_elements_text(claimed) AS common
      UNION SELECT unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = member)) FROM tree)
    SELECT member FROM tree LIMIT 8);
END $$;

-- Has true for each of the backend's locks, and its counts for the locked tables and the targets. Each is named by a way and an OID.
CREATE FUNCTION pg_sluice.list_uses(targets oid[]) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  RETURN (WITH locks AS (
      SELECT relation, mode, CASE WHEN locktype = 'advisory' THEN concat_ws(' ', 'advise 0', classid, objid, objsubid, mode) END AS advisory
      FROM pg_lock_status() WHERE (relation >= 16384 AND locktype = 'relation' OR locktype = 'advisory') AND pid = sluice.backend_pid()
    ), used AS MATERIALIZED (
      SELECT oid, relkind FROM pg_class WHERE oid = ANY (targets || ARRAY(SELECT relation FROM locks)) AND relkind IN ('r', 'p', 'm', 'S')
        AND relpersistence <> 't' AND relnamespace NOT IN ('sluice'::regnamespace, 'pg_sluice'::regnamespace)
    )
    SELECT coalesce(jsonb_object_agg(name, amount), '{}') FROM (
      SELECT advisory, jsonb 'true' FROM locks WHERE advisory IS NOT NULL
      UNION ALL SELECT concat_ws(' ', CASE WHEN relkind = 'S' THEN 'draw' WHEN mode = 'AccessShareLock' THEN 'open' WHEN mode = 'RowShareLock' THEN 'lock'
        WHEN mode = 'RowExclusiveLock' THEN 'write' ELSE 'exclude' END, oid, mode), 'true'
        FROM locks JOIN used ON oid = relation WHERE relkind <> 'S' OR mode = 'RowExclusiveLock'
      UNION ALL SELECT way || ' ' || oid, to_jsonb(amount) FROM used, LATERAL (
        SELECT coalesce(sum(pg_stat_get_xact_numscans(indexrelid)) FILTER (WHERE NOT indisexclusion), 0)::bigint AS searches, bool_or(indisunique OR indisexclusion) AS keyed
        FROM pg_index WHERE indrelid = oid) AS indexes, LATERAL (VALUES
          ('scan', pg_stat_get_xact_numscans(oid) + searches),
          ('write', pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid)),
          ('remove', CASE WHEN keyed THEN pg_stat_get_xact_tuples_deleted(oid) - pg_stat_get_xact_tuples_inserted(oid) ELSE 0 END)) AS counts (way, amount)
        WHERE relkind IN ('r', 'm')
    ) AS uses (name, amount));
END $$;

-- Has a digest of a small table's rows under other keys than those, and a count of the ones that this transaction has locked.
-- They are named by the file and the snapshot too, since others' commits change them as well. It is empty if it would have to wait.
CREATE FUNCTION pg_sluice.list_other_rows(target oid, hashes text[]) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  pages CONSTANT integer := 2;
  key sluice.shard_keys := (SELECT k FROM sluice.shard_keys k WHERE relation = target);
  statement text;
  found text[];
  name text;
BEGIN
  IF key IS NULL THEN -- all its rows count as such
    RETURN jsonb_build_object('key ' || target, pg_stat_get_xact_tuples_inserted(target) + pg_stat_get_xact_tuples_updated(target) + pg_stat_get_xact_tuples_deleted(target));
  END IF;
  BEGIN
    IF (SELECT relkind = 'r' AND NOT relforcerowsecurity AND relpages <= pages FROM pg_class WHERE oid = target) THEN
      EXECUTE format('LOCK ONLY %s IN ACCESS SHARE MODE NOWAIT', target::regclass);
      IF pg_relation_size(target) <= pages * 8192 THEN
        name := concat_ws(' ', 'key', target, pg_relation_filenode(target));
        statement := format('SELECT ARRAY[pg_current_snapshot()::text, concat(count(*), '' '', sum(hashtid(ctid))),
            count(*) FILTER (WHERE xmax = xid(pg_current_xact_id_if_assigned()))::text]
          FROM ONLY %s WHERE ctid < ''(%s,0)'' AND sluice.key_hash(%s) <> ALL ($1::bigint[])', target::regclass, pages,
          format(CASE WHEN (sluice.base_type(key.atttypid, -1)).is_enum THEN 'sluice.enum_label(%I)' ELSE '%I' END, key.attname));
        found := pg_sluice.call_runner(target, statement, hashes, 'pg_catalog, pg_temp');
      END IF;
    END IF;
    RAISE SQLSTATE 'SLUND';
  EXCEPTION WHEN OTHERS THEN -- the statement itself will tell of a table that is gone or damaged
  END;
  RETURN CASE WHEN found IS NULL THEN '{}' ELSE jsonb_build_object(name || ' rows ' || found[1], found[2], name || ' locks ' || found[1], found[3]::bigint) END;
END $$;

CREATE FUNCTION pg_sluice.measure_statement(claim jsonb, targets oid[]) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  uses jsonb := pg_sluice.list_uses(targets);
  target oid;
BEGIN
  IF claim -> 'Ways' ? 'key' THEN
    FOREACH target IN ARRAY targets LOOP
      uses := uses || pg_sluice.list_other_rows(target, ARRAY(SELECT jsonb_array_elements_text(claim -> 'Hashes')));
    END LOOP;
  END IF;
  RETURN uses;
END $$;

CREATE FUNCTION sluice.begin_audit(encoded bytea, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED :BY_INDEX AS $$
DECLARE
  claim CONSTANT jsonb := encode(encoded, 'escape');
  targets oid[] := '{}';
  uses jsonb;
BEGIN
  PERFORM sluice.authorize(token);
  BEGIN
    IF claim -> 'Targets' <> '[]' THEN
      targets := pg_sluice.claimed_tables(claim -> 'Targets');
    END IF;
    uses := pg_sluice.measure_statement(claim, array_remove(targets, NULL));
    RAISE SQLSTATE 'SLUND';
  EXCEPTION WHEN SQLSTATE 'SLUND' THEN
  END;
  PERFORM set_config('sluice.audit', jsonb_build_array(claim -> 'Serial', array_remove(targets, NULL)::text, uses)::text, true);
END $$;

-- Reports whether a list in a claim has a table. One that cannot be named passes.
CREATE FUNCTION pg_sluice.is_claimed(relation oid, allowed jsonb) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  names CONSTANT bytea := sluice.claimed_as(relation);
BEGIN
  RETURN coalesce((SELECT bool_or(allowed @> to_jsonb(('x' || encode(substr(names, i, 4), 'hex'))::bit(32)::bigint)) FROM generate_series(1, length(names), 4) AS i), true);
END $$;

CREATE FUNCTION sluice.end_audit(encoded bytea, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED :BY_INDEX AS $$
DECLARE
  claim CONSTANT jsonb := encode(encoded, 'escape');
  begun CONSTANT jsonb := nullif(sluice.backend_setting('sluice.audit', true), '');
  unclaimed text;
BEGIN
  PERFORM sluice.authorize(token);
  IF begun -> 0 IS DISTINCT FROM claim -> 'Serial' THEN -- a handler has rolled that back
    RETURN;
  END IF;
  BEGIN
    SELECT string_agg(DISTINCT concat(way, ' ', nullif(relation, 0)::regclass), ', ') INTO unclaimed
    FROM (SELECT split_part(key, ' ', 1) AS way, split_part(key, ' ', 2)::oid AS relation
      FROM jsonb_each(pg_sluice.measure_statement(claim, (begun ->> 1)::oid[]))
      WHERE CASE jsonb_typeof(value) WHEN 'boolean' THEN NOT begun -> 2 ? key WHEN 'number' THEN begun -> 2 -> key < value ELSE begun -> 2 -> key <> value END OFFSET 0) AS fresh
    WHERE CASE WHEN claim -> 'Ways' ? way THEN claim -> 'Ways' -> way = '[]' OR NOT pg_sluice.is_claimed(relation, claim -> 'Ways' -> way) END;
    -- A claim holds for the schema that it was made for. A snapshot hides later versions, but not from currtid2.
    IF unclaimed IS NOT NULL THEN
      SELECT unclaimed INTO unclaimed FROM sluice.schema_version
      WHERE (claim ->> 'Schema')::bigint IN (0, version) AND currtid2('sluice.schema_version', ctid) = ctid;
    END IF;
    RAISE SQLSTATE 'SLUND';
  EXCEPTION WHEN SQLSTATE 'SLUND' THEN
  END;
  IF unclaimed IS NOT NULL THEN
    RAISE internal_error USING MESSAGE = 'a statement has used more than its plan claimed', DETAIL = unclaimed, SCHEMA = 'sluice', CONSTRAINT = 'claim';
  END IF;
END $$;
