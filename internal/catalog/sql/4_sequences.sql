-- A sequence gives its values on shard 0. Its copy on another shard serves for locks and rights alone: that shard's
-- nextval draws a dummy from the copy, and then asks its node, which asks shard 0's. See package shard/sequence.

CREATE VIEW sluice.column_sequences AS
SELECT adrelid AS relation, adnum AS attnum, refobjid AS sequence FROM pg_attrdef a
JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = a.oid AND refclassid = 'pg_class'::regclass
JOIN pg_sequence ON seqrelid = refobjid
UNION ALL
SELECT refobjid, refobjsubid::smallint, objid FROM pg_depend JOIN pg_sequence ON seqrelid = objid
WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_class'::regclass AND deptype = 'i';

CREATE FUNCTION sluice.backend_nextval(regclass) RETURNS bigint LANGUAGE internal STRICT AS 'nextval_oid';
CREATE FUNCTION sluice.backend_setval(regclass, bigint, boolean) RETURNS bigint LANGUAGE internal STRICT AS 'setval3_oid';

CREATE FUNCTION sluice.dblink_connect(text, text) RETURNS text LANGUAGE c STRICT AS '$libdir/dblink', 'dblink_connect';
CREATE FUNCTION sluice.dblink_disconnect(text) RETURNS text LANGUAGE c STRICT AS '$libdir/dblink', 'dblink_disconnect';
CREATE FUNCTION sluice.dblink_connections() RETURNS text[] LANGUAGE c AS '$libdir/dblink', 'dblink_get_connections';
CREATE FUNCTION sluice.dblink_exec(text, text) RETURNS text LANGUAGE c STRICT AS '$libdir/dblink', 'dblink_exec';

-- Shows that the superuser has written some numbers into a setting, which any role can change.
-- The node keeps a secret in another setting, which has no use here, and which only the superuser can read.
CREATE FUNCTION pg_sluice.seal(numbers bigint[]) RETURNS bigint LANGUAGE sql STABLE AS $$
  SELECT ('x' || encode(substr(sha256(textsend(sluice.backend_setting('krb_server_keyfile', false)) || array_send(numbers)), 1, 8), 'hex'))::bit(64)::bigint;
$$;

-- Gets a value from shard 0. Only whoever may use the sequence can have drawn the dummy. To a statement that has drawn
-- many, the node gives a run of values, which is kept in a setting until the statement ends, as {first, step, count, statement, draws, seal}.
-- It also ends with its batch, sluice.told(7), since other shards draw while a statement waits for the gateway.
-- A block that fails puts settings back, so the place in the run is told by something that no rollback undoes: how often this
-- transaction has read the copy's page, which each dummy takes once. Any other read only leaves a gap.
-- PL/pgSQL compiles each expression that it reaches anew in every transaction, so the usual way has few, and no query.
CREATE FUNCTION sluice.fetch_value(target regclass, dummy bigint) RETURNS bigint LANGUAGE plpgsql STRICT SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  statement bigint := date_part('epoch', backend_statement_timestamp()) * 1000000
    + coalesce(nullif(split_part(sluice.backend_setting('backtrace_functions', false), ',', 7), '')::bigint, 0);
  run bigint[] := nullif(current_setting('sluice_drawn.s' || target::oid::text, true), '');
  draws bigint := pg_stat_get_xact_blocks_fetched(target);
  unused text;
BEGIN
  IF run[4] = statement AND draws - run[5] BETWEEN 1 AND run[3] - 1 AND run[6] = pg_sluice.seal(run[1:5] || target::oid::bigint) THEN
    RETURN (run[1] + (draws - run[5])::numeric * run[2])::bigint;
  ELSIF currval(target) <> dummy THEN
    RAISE insufficient_privilege USING MESSAGE = 'permission denied for sequence ' || target;
  ELSIF NOT (pg_sequence_parameters(target)).cycle_option THEN
    RETURN dummy; -- this copy has been lent values of its own
  ELSIF pg_current_xact_id_if_assigned() IS NOT NULL THEN
    PERFORM FROM sluice.schema_version WHERE changing IS NOT NULL;
    IF FOUND THEN
      RETURN dummy; -- DDL sets this copy itself, see sluice.enter_series
    END IF;
  END IF;
  BEGIN
    IF ('sluice' = ANY (sluice.dblink_connections())) IS NOT TRUE THEN
      PERFORM sluice.dblink_connect('sluice', 'host=/proc/self/cwd/pg_stat_tmp port=1 user=sluice');
    END IF;
    run := sluice.dblink_exec('sluice', statement::text || ' ' || target::text);
    -- The node answers with no values every so often, since older releases of dblink cannot be cancelled while they wait.
    WHILE run[1] IS NULL LOOP
      run := sluice.dblink_exec('sluice', 'wait');
    END LOOP;
  -- A cancel leaves its question unanswered on the connection, and dblink then fails with an internal error.
  EXCEPTION WHEN connection_exception OR query_canceled OR internal_error OR serialization_failure THEN
    IF 'sluice' = ANY (sluice.dblink_connections()) THEN
      PERFORM sluice.dblink_disconnect('sluice');
    END IF;
    IF SQLSTATE = '57014' THEN
      RAISE;
    END IF;
    PERFORM sluice.restart_code(CASE SQLSTATE WHEN '40001' THEN SQLERRM ELSE 'PostgreSQL lost its connection to the shard node' END);
  END;
  IF run[3] > 1 THEN
    run := run[1:3] || ARRAY[statement, draws];
    unused := set_config('sluice_drawn.s' || target::oid::text, (run || pg_sluice.seal(run || target::oid::bigint))::text, true);
  END IF;
  unused := set_config('sluice_drawn.last' || target::oid::text, ARRAY[dummy, run[1]]::text, true);
  RETURN run[1];
END $$;

-- currval on the shard of the transaction's last draw. It is NULL if the record that fetch_value keeps is not of that draw.
CREATE FUNCTION sluice.last_drawn(target regclass) RETURNS bigint LANGUAGE sql
  RETURN CASE WHEN sluice.own_shard() = 0 THEN currval(target) ELSE (SELECT drawn[2]
    FROM CAST(nullif(current_setting('sluice_drawn.last' || target::oid::text, true), '') AS bigint[]) drawn WHERE drawn[1] = currval(target)) END;

-- nextval on a shard other than 0. An identity brings its own dummy.
CREATE FUNCTION sluice.next_value(target regclass, dummy bigint) RETURNS bigint LANGUAGE sql
  RETURN sluice.fetch_value(target, coalesce(dummy, sluice.backend_nextval(target)));

-- The planner puts these bodies in place of the built-in functions, whose OIDs stay. It would not if they were strict.
-- With an xid, shard 0 takes part in the commit, so a failover cannot give a committed value again.
CREATE FUNCTION sluice.define_nextval() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF sluice.own_shard() = 0 THEN
    CREATE OR REPLACE FUNCTION pg_catalog.nextval(regclass) RETURNS bigint LANGUAGE sql
      RETURN CASE WHEN pg_current_xact_id() IS NOT NULL THEN sluice.backend_nextval($1) END;
  ELSE
    CREATE OR REPLACE FUNCTION pg_catalog.nextval(regclass) RETURNS bigint LANGUAGE sql
      RETURN sluice.next_value($1, NULL);
  END IF;
END $$;
REVOKE EXECUTE ON FUNCTION sluice.define_nextval FROM PUBLIC;
SELECT sluice.define_nextval();

CREATE OR REPLACE FUNCTION pg_catalog.setval(regclass, bigint, boolean) RETURNS bigint LANGUAGE sql
  RETURN CASE WHEN pg_current_xact_id() IS NOT NULL THEN sluice.backend_setval($1, $2, $3) END;
CREATE OR REPLACE FUNCTION pg_catalog.setval(regclass, bigint) RETURNS bigint LANGUAGE sql RETURN setval($1, $2, true);

-- nextval for an identity column that the gateway fills. As in PostgreSQL, it takes rights on the table and none on the sequence.
-- Rights on a view of the table will do, if its owner has them.
CREATE FUNCTION pg_sluice.nextval(target regclass, caller name) RETURNS bigint LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = target AND deptype = 'i'
    AND refclassid = 'pg_class'::regclass AND (has_any_column_privilege(caller, refobjid, 'INSERT, UPDATE') OR EXISTS (
      SELECT FROM pg_depend used JOIN pg_rewrite r ON r.oid = used.objid JOIN pg_class v ON v.oid = r.ev_class AND v.relkind = 'v'
      WHERE used.classid = 'pg_rewrite'::regclass AND used.refclassid = 'pg_class'::regclass AND used.refobjid = pg_depend.refobjid
        AND has_any_column_privilege(caller, v.oid, 'INSERT') AND has_any_column_privilege(v.relowner, used.refobjid, 'INSERT')))) THEN
    RAISE insufficient_privilege USING MESSAGE = 'permission denied for the table of sequence ' || target;
  END IF;
  RETURN nextval(target);
END $$;

CREATE FUNCTION sluice.nextval(target regclass) RETURNS bigint LANGUAGE sql RETURN pg_sluice.nextval(target, current_user);

-- Shard 0's node draws up to so many values for other shards.
CREATE FUNCTION sluice.draw_values(target regclass, wanted bigint) RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE
  first bigint := sluice.backend_nextval(target);
BEGIN
  IF wanted = 1 THEN
    RETURN ARRAY[first];
  END IF;
  RETURN first || ARRAY(SELECT sluice.backend_nextval(target) FROM pg_sequence_parameters(target) s, generate_series(1,
    least(wanted - 1, div(CASE WHEN s.increment > 0 THEN s.maximum_value ELSE s.minimum_value END::numeric - first, s.increment))::integer));
END $$;

-- The position of the last WAL record, from the page of each sequence from which this transaction has drawn. The node asks under the client's role.
-- Its locks tell which, but listing those holds up every backend. Statistics are quicker, if the snapshot shows all sequences and they are few.
CREATE FUNCTION sluice.drawn_pages(sees_all boolean) RETURNS SETOF bytea LANGUAGE plpgsql :PRIVILEGED SET lock_timeout = 0 AS $$
BEGIN
  IF sees_all AND current_setting('track_counts') = 'on' AND pg_relation_size('pg_sequence') <= 64 * 1024 THEN
    BEGIN
      SET LOCAL lock_timeout = '1ms'; -- only where its error is caught
      RETURN QUERY SELECT substr(sluice.raw_page(seqrelid::regclass::text, 0), 1, 8) FROM pg_sequence WHERE pg_stat_get_xact_blocks_fetched(seqrelid) > 0;
      RETURN;
    EXCEPTION WHEN lock_not_available OR undefined_table OR invalid_schema_name THEN
      NULL; -- DDL has one that only an earlier transaction drew from.
    END;
  END IF;
  RETURN QUERY SELECT substr(sluice.raw_page(relation::regclass::text, 0), 1, 8) FROM pg_lock_status()
    WHERE CASE WHEN pid = sluice.backend_pid() AND locktype = 'relation' AND mode = 'RowExclusiveLock'
      THEN (pg_identify_object('pg_class'::regclass, relation, 0)).type = 'sequence' END;
END $$;

-- Follows each DDL statement. Dummies must never run out.
CREATE FUNCTION pg_sluice.settle_sequences(touched oid[], written regclass[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF 'pg_sequence'::regclass = ANY (written) THEN
    PERFORM sluice.hide_caches();
    UPDATE pg_sequence SET seqcycle = true WHERE seqrelid = ANY (touched) AND NOT seqcycle AND sluice.own_shard() <> 0;
  END IF;
  IF sluice.own_shard() <> 0 THEN
    PERFORM pg_sluice.hide_identities(touched);
  END IF;
END $$;

-- A cache would be lost whenever a session changes backends. So CACHE is 1, except while DDL runs, which may copy or change it.
CREATE FUNCTION sluice.hide_caches() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO sluice.sequence_caches SELECT seqrelid, seqcache FROM pg_sequence WHERE seqcache <> 1;
  UPDATE pg_sequence SET seqcache = 1 WHERE seqcache <> 1;
END $$;
CREATE FUNCTION sluice.show_caches() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM sluice.sequence_caches WHERE sequence > 0) THEN -- the condition has the index used
    WITH shown AS (DELETE FROM sluice.sequence_caches RETURNING *) UPDATE pg_sequence SET seqcache = size FROM shown WHERE seqrelid = sequence;
  END IF;
END $$;

GRANT SELECT ON sluice.sequence_caches TO PUBLIC;

-- An identity column draws from its sequence without calling any function. So on shards other than 0, a distributed
-- table's identity is replaced by a default, and a label remembers its kind. The bytes are those of a little-endian machine.
CREATE FUNCTION pg_sluice.hide_identities(touched oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  tables CONSTANT oid[] := ARRAY(SELECT objoid FROM sluice.labels WHERE objoid = ANY (touched) AND label = 'shard key'
    AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = objoid AND attnum > 0 AND attidentity <> '' OFFSET 0));
BEGIN
  IF tables = '{}' THEN
    RETURN;
  END IF;
  WITH found AS MATERIALIZED (
    SELECT a.attrelid, a.attnum, a.attidentity, a.atttypid, s.sequence::bigint, pg_nextoid('pg_attrdef', 'oid', 'pg_attrdef_oid_index') AS id
    FROM pg_attribute a, LATERAL (
      -- A partition's identity column has its parent's sequence.
      SELECT sequence FROM sluice.column_sequences s JOIN pg_attribute own ON (own.attrelid, own.attnum) = (s.relation, s.attnum)
      WHERE s.relation = ANY (a.attrelid || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(a.attrelid))) AND own.attname = a.attname LIMIT 1) s
    WHERE a.attrelid = ANY (tables) AND a.attidentity <> '' AND NOT a.attisdropped
  ), trees AS (
    SELECT *, format(call, 'sluice.next_value'::regproc::oid, 20, format(
      '{CONST :consttype 2205 :consttypmod -1 :constcollid 0 :constlen 4 :constbyval true :constisnull false :location -1 :constvalue 4 [ %s %s %s %s 0 0 0 0 ]} {NEXTVALUEEXPR :seqid %s :typeId 20}',
      sequence & 255, sequence >> 8 & 255, sequence >> 16 & 255, sequence >> 24, sequence)) AS tree
    FROM found, concat('{FUNCEXPR :funcid %s :funcresulttype %s :funcretset false :funcvariadic false :funcformat 0 :funccollid 0 :inputcollid 0 :args (%s) :location -1}') call
  ), defaults AS (
    INSERT INTO pg_attrdef (oid, adrelid, adnum, adbin) SELECT id, attrelid, attnum, sluice.node_tree(textout(
      coalesce((SELECT format(call, castfunc, atttypid, tree) FROM pg_cast WHERE castsource = 20 AND casttarget = atttypid), tree))) FROM trees
  ), dependencies AS (
    INSERT INTO pg_depend SELECT 'pg_attrdef'::regclass, id, 0, 'pg_class'::regclass, attrelid, attnum, 'a' FROM found
  ), labels AS (
    INSERT INTO pg_seclabel SELECT attrelid, 'pg_class'::regclass, attnum, 'sluice identity', attidentity FROM found
  )
  UPDATE pg_attribute a SET attidentity = '', atthasdef = true FROM found WHERE (a.attrelid, a.attnum) = (found.attrelid, found.attnum);
END $$;

-- Undoes hide_identities for as long as a DDL statement runs.
CREATE FUNCTION pg_sluice.show_identities(named oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  tables CONSTANT oid[] := ARRAY(SELECT objoid FROM pg_seclabel WHERE objoid = ANY (named) AND provider = 'sluice identity');
BEGIN
  IF tables = '{}' THEN
    RETURN;
  END IF;
  PERFORM pg_sluice.touch(tables);
  WITH hidden AS (
    DELETE FROM pg_seclabel WHERE provider = 'sluice identity' AND objoid = ANY (tables) RETURNING objoid, objsubid, label
  ), defaults AS (
    DELETE FROM pg_attrdef USING hidden WHERE (adrelid, adnum) = (objoid, objsubid::smallint) RETURNING oid
  ), dependencies AS (
    DELETE FROM pg_depend WHERE classid = 'pg_attrdef'::regclass AND objid = ANY (ARRAY(TABLE defaults))
  )
  UPDATE pg_attribute SET attidentity = label::"char", atthasdef = false FROM hidden WHERE (attrelid, attnum) = (objoid, objsubid::smallint);
END $$;

-- Shard 0's node cannot reach a sequence that an open transaction has made or locked. That transaction
-- lends it to all shards instead, for one statement at a time. See package gateway/loan.

-- The sequences that only this transaction can reach, and whose distributed tables some function names.
CREATE FUNCTION sluice.held_sequences(token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN (SELECT coalesce(jsonb_agg(DISTINCT sequence::regclass::text), '[]') FROM sluice.column_sequences s
    JOIN sluice.shard_keys k ON k.relation = s.relation AND k.attnum <> s.attnum JOIN pg_class c ON c.oid = s.relation
    WHERE sequence = ANY (ARRAY(SELECT relation FROM pg_lock_status() WHERE pid = sluice.backend_pid() AND mode ~ '^(ShareRow|Access)Exclusive'))
      AND EXISTS (SELECT FROM pg_proc p WHERE p.oid >= 16384 AND pronamespace IN (SELECT oid FROM sluice.user_schemas)
        AND strpos(lower(coalesce(pg_get_function_sqlbody(p.oid), prosrc)), lower(relname)) > 0));
END $$;

-- Takes a JSON array of names, and gives an object with the last value that each has given on this shard, if any.
CREATE FUNCTION sluice.last_values(names jsonb, token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN (SELECT coalesce(jsonb_object_agg(name, pg_sequence_last_value(name::regclass)), '{}') FROM jsonb_array_elements_text(names) name);
END $$;

-- Moves shard 0's sequences past what last_values gave on another shard. One that has been restarted has no last value, but a next.
CREATE FUNCTION sluice.pass_values(given jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM setval(seqrelid, value::bigint) FROM jsonb_each_text(given) JOIN pg_sequence ON seqrelid = to_regclass(key)
  WHERE value::bigint BETWEEN seqmin AND seqmax
    AND sign(value::numeric - coalesce(pg_sequence_last_value(seqrelid),
      (sluice.next_values(jsonb_build_array(seqrelid::regclass), token) ->> seqrelid::regclass::text)::numeric)) <> -sign(seqincrement);
END $$;

-- Gives an object with the value that each of these sequences gives next.
CREATE FUNCTION sluice.next_values(names jsonb, token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  target regclass;
  next numeric;
  result jsonb := '{}';
BEGIN
  PERFORM sluice.authorize(token);
  FOR target IN SELECT seqrelid FROM jsonb_array_elements_text(names) name JOIN pg_sequence ON seqrelid = name::regclass LOOP
    EXECUTE format('SELECT last_value::numeric + is_called::int * seqincrement FROM %s, pg_sequence WHERE seqrelid = $1', target) INTO next USING target;
    result := result || jsonb_build_object(target::text, next);
  END LOOP;
  RETURN result;
END $$;

-- From the values that next_values gave on shard 0, shard i of n gives the i-th and every n-th after it.
-- ALTER SEQUENCE would make a new file, so that a rollback to a savepoint took the draws back with it.
CREATE FUNCTION sluice.borrow_sequences(next jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  s record;
BEGIN
  PERFORM sluice.authorize(token);
  FOR s IN SELECT *, value::numeric + sluice.own_shard() * seqincrement AS first FROM jsonb_each_text(next) JOIN pg_sequence ON seqrelid = key::regclass LOOP
    -- This only locks the copy. Another transaction's dummy would move it on to the next shard's values.
    IF sluice.own_shard() <> 0 THEN
      EXECUTE format('ALTER SEQUENCE %s OWNER TO %s', s.key, (SELECT relowner::regrole FROM pg_class WHERE oid = s.seqrelid));
    END IF;
    UPDATE pg_sequence SET seqincrement = seqincrement * sluice.shard_count(), seqcycle = seqcycle AND sluice.own_shard() = 0 WHERE seqrelid = s.seqrelid;
    PERFORM setval(s.seqrelid, least(greatest(s.first, s.seqmin), s.seqmax)::bigint, s.first NOT BETWEEN s.seqmin AND s.seqmax);
  END LOOP;
END $$;

CREATE FUNCTION sluice.return_sequences(names jsonb, token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  UPDATE pg_sequence SET seqincrement = seqincrement / sluice.shard_count(), seqcycle = seqcycle OR sluice.own_shard() <> 0
  WHERE seqrelid = ANY (ARRAY(SELECT jsonb_array_elements_text(names)::regclass));
  RETURN sluice.last_values(names, token);
END $$;

-- Takes what last_values gave before a loan. A sequence that shard 0 has not drawn from since gets that last value back.
CREATE FUNCTION sluice.resume_values(given jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM setval(seqrelid, value::bigint) FROM jsonb_each_text(given) JOIN pg_sequence ON seqrelid = key::regclass
  WHERE pg_sequence_last_value(seqrelid) IS NULL AND value::bigint BETWEEN seqmin AND seqmax
    AND (sluice.next_values(jsonb_build_array(key), token) ->> key)::numeric = value::numeric + seqincrement;
END $$;

-- Release 388c4e5 multiplied some sequences' increments by the number of shards, and labelled them "interleaved STEP x SHARDS".
CREATE FUNCTION pg_sluice.restore_increment(target regclass, label text, caller name) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  factors numeric[] := regexp_match(label, '^interleaved (-?\d+) x (\d+)$');
BEGIN
  PERFORM sluice.check_declaration((SELECT relowner FROM pg_class WHERE oid = target), 'sequence ' || target, caller);
  IF (SELECT seqincrement FROM pg_sequence WHERE seqrelid = target) = factors[1] * factors[2] THEN
    EXECUTE format('ALTER SEQUENCE %s INCREMENT %s', target, factors[1]);
  END IF;
END $$;

CREATE FUNCTION sluice.restore_increment(target regclass, label text) RETURNS void LANGUAGE sql RETURN pg_sluice.restore_increment(target, label, current_user);
