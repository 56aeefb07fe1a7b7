-- The rows of the twins of 5_twins.sql.
--
-- Even planning a statement on a table may run its owner's code, and no privileged function may go on after that. So the gateway nests
-- up to three calls: one that prepares a statement, sluice.run_for_twin with that, and one that takes its result.
-- Line and spelling are SQL for texts of a row called stored, and session_path is as in 2_paths.sql.

CREATE FUNCTION pg_sluice.last_place() RETURNS tid LANGUAGE sql IMMUTABLE RETURN '(4294967295,65535)'::tid;

CREATE FUNCTION sluice.require_matching(matches boolean) RETURNS text[] LANGUAGE plpgsql AS $$
BEGIN
  IF matches IS NOT TRUE THEN
    RAISE internal_error USING MESSAGE = 'the copy of a table does not match its rows', HINT = 'Nothing has moved.';
  END IF;
  RETURN NULL;
END $$;

-- Runs a statement, unless NULL, as the owner of a twin's table.
CREATE FUNCTION sluice.run_for_twin(twin name, statement text, subjects text[], token bytea) RETURNS text[] LANGUAGE plpgsql :PRIVILEGED :EXACT
  SET enable_seqscan = off SET enable_bitmapscan = off SET enable_tidscan = on AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN CASE WHEN statement IS NOT NULL
    THEN pg_sluice.as_owner((SELECT relation FROM sluice.twins WHERE name = twin), statement, subjects, 'pg_catalog, pg_temp') END;
END $$;

CREATE FUNCTION pg_sluice.under_code_path(query text, target regclass, session_path text) RETURNS text LANGUAGE sql STABLE
  RETURN format('SELECT * FROM (%s OFFSET 0) planned WHERE sluice.use_code_path(%L, %L)', query, target, session_path);

-- Makes a view that gets the owner past a table's policies, and returns its name. No other transaction sees it.
-- The replication role turns the event triggers off.
CREATE FUNCTION pg_sluice.open_window(twin name, query text) RETURNS text LANGUAGE plpgsql SET session_replication_role = replica AS $$
DECLARE
  name CONSTANT text := format('sluice.%I', twin || '_window');
BEGIN
  EXECUTE format('CREATE VIEW %s AS %s', name, query);
  EXECUTE format('GRANT SELECT ON %s TO PUBLIC', name);
  RETURN name;
END $$;

CREATE FUNCTION pg_sluice.close_window(twin name) RETURNS void LANGUAGE plpgsql SET session_replication_role = replica AS $$
BEGIN
  EXECUTE format('DROP VIEW sluice.%I', twin || '_window');
END $$;

-- Runs a query for places and lines, until those have taken the room. It returns the lines, the last place unless it has run to the end,
-- and its snapshot. Being STABLE, it has only one. The query changes the path, so this qualifies its names.
CREATE FUNCTION sluice.fetch_lines(query text, room integer) RETURNS text[] LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  place tid;
  last tid := '(0,0)';
  line text;
  lines text[] := '{}';
BEGIN
  FOR place, line IN EXECUTE query LOOP
    IF place OPERATOR(pg_catalog.<=) last THEN
      RAISE internal_error USING MESSAGE = 'a table is not read in the order of its pages';
    END IF;
    lines := pg_catalog.array_append(lines, line);
    last := place;
    room := room OPERATOR(pg_catalog.-) pg_catalog.octet_length(line);
    EXIT WHEN room OPERATOR(pg_catalog.<=) 0;
  END LOOP;
  RETURN pg_catalog.array_cat(lines, ARRAY[CASE WHEN room OPERATOR(pg_catalog.<=) 0 THEN last::pg_catalog.text END, pg_catalog.pg_current_snapshot()::pg_catalog.text]);
END $$;

-- Prepares the statement that fetches a table's next rows, if it has any.
CREATE FUNCTION sluice.read_rows(twin name, line text, room integer, session_path text, token bytea) RETURNS text LANGUAGE plpgsql :PRIVILEGED :EXACT AS $$
DECLARE
  t sluice.twins;
  rest text;
BEGIN
  PERFORM sluice.authorize(token);
  t := pg_sluice.hold_twin(twin, true);
  IF t.copied = pg_sluice.last_place() THEN
    RETURN NULL;
  END IF;
  rest := pg_sluice.open_window(twin, format('SELECT ctid, * FROM ONLY %s WHERE ctid > %L', t.relation::regclass, t.copied));
  RETURN format('SELECT sluice.fetch_lines(%L, %s)', pg_sluice.under_code_path(format('SELECT ctid, %s FROM %s stored', line, rest), t.relation, session_path), room);
END $$;

-- Returns the lines that it has fetched, and forgets the changes that they show.
CREATE FUNCTION sluice.end_read(twin name, fetched text[], token bytea) RETURNS SETOF text LANGUAGE plpgsql :PRIVILEGED SET enable_seqscan = off SET enable_bitmapscan = off AS $$
DECLARE
  count CONSTANT integer := cardinality(fetched) - 2;
  reached CONSTANT tid := coalesce(fetched[count + 1]::tid, pg_sluice.last_place());
BEGIN
  PERFORM sluice.authorize(token);
  IF fetched IS NULL THEN
    RETURN;
  END IF;
  PERFORM pg_sluice.close_window(twin);
  DELETE FROM sluice.twin_changes c WHERE c.twin = end_read.twin AND place > (SELECT copied FROM sluice.twins WHERE name = end_read.twin) AND place <= reached
    AND pg_visible_in_snapshot(xid, fetched[count + 2]::pg_snapshot);
  UPDATE sluice.twins SET copied = reached WHERE name = twin;
  RETURN QUERY SELECT unnest(fetched[:count]);
END $$;

-- Takes some changes, once all rows are copied, and prepares the statement that spells them, if there are any.
-- That gives each line after a + or a -, and a NULL if there may be more.
CREATE FUNCTION sluice.take_changes(twin name, line text, room integer, session_path text, token bytea) RETURNS text LANGUAGE plpgsql :PRIVILEGED :EXACT
  SET enable_seqscan = off SET enable_bitmapscan = off SET enable_sort = off AS $$
DECLARE
  most CONSTANT integer := 8192;
  target regclass;
  sample text;
  taken tid[];
  more boolean;
  side record;
  queries text[];
BEGIN
  PERFORM sluice.authorize(token);
  target := (pg_sluice.hold_twin(twin, true)).relation;
  sample := (SELECT 'NULL::' || reltype::regtype FROM pg_class WHERE oid = target);
  SELECT array_agg(at) FILTER (WHERE earlier < room), count(*) = most OR max(earlier) >= room INTO taken, more
  FROM (SELECT at, sum(size) OVER (ORDER BY place, moment ROWS UNBOUNDED PRECEDING) - size AS earlier FROM (
    SELECT ctid AS at, place, moment, octet_length(image) AS size FROM sluice.twin_changes c WHERE c.twin = take_changes.twin ORDER BY place, moment LIMIT most) first) sized;
  FOR side IN WITH gone AS (DELETE FROM sluice.twin_changes WHERE ctid = ANY (taken) RETURNING added, image) SELECT added, array_agg(image) AS images FROM gone GROUP BY added LOOP
    EXECUTE format('SELECT sluice.offer_rows($3, ARRAY(SELECT pg_sluice.imaged_row(image, %s) FROM unnest($1) image), $2)', sample) USING side.images, token, side.added::integer;
    queries := queries || format('SELECT %L || %s FROM sluice.offered_rows(%s, %s) stored', CASE WHEN side.added THEN '+' ELSE '-' END, line, side.added::integer, sample);
  END LOOP;
  RETURN CASE WHEN queries IS NOT NULL THEN
    pg_sluice.under_code_path(format('SELECT ARRAY(%s UNION ALL SELECT NULL WHERE %L)', array_to_string(queries, ' UNION ALL '), more), target, session_path) END;
END $$;

CREATE FUNCTION sluice.each_line(lines text[]) RETURNS SETOF text LANGUAGE sql BEGIN ATOMIC SELECT unnest(lines); END;

-- The statement that inserts or deletes one of a twin's rows for each text in $1. Opening is a query that is planned first.
CREATE FUNCTION pg_sluice.twin_write(part name, spelling text, adds boolean, opening text) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN format('WITH opening AS MATERIALIZED (%4$s), done AS (' || CASE WHEN adds
      THEN 'INSERT INTO %1$s SELECT (parsed).* FROM (SELECT unnest($1)::%1$s OFFSET 0) AS lines (parsed)'
      ELSE 'DELETE FROM %1$s WHERE ctid = ANY (ARRAY(SELECT found.place
        FROM (SELECT line::%1$s, count(*) FROM unnest($1) line GROUP BY line OFFSET 0) AS "sluice lines" (gone, copies),
        LATERAL (SELECT %2$s FROM (SELECT ("sluice lines".gone).*) stored OFFSET 0) AS "sluice wanted" (spelled),
        LATERAL (SELECT stored.ctid FROM %1$s stored WHERE %3$s AND %2$s = "sluice wanted".spelled LIMIT "sluice lines".copies) AS found (place)))' END
    || ' RETURNING NULL) SELECT sluice.require_matching((SELECT count(*) FROM done) = cardinality($1)) FROM opening',
    format('sluice.%I', part), spelling, (SELECT finder FROM sluice.twins WHERE name = part), opening);
END $$;

-- Prepares that statement for a table's rows.
CREATE FUNCTION sluice.write_twin(twin name, spelling text, adds boolean, session_path text, token bytea) RETURNS text LANGUAGE plpgsql :PRIVILEGED :EXACT AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN pg_sluice.twin_write(twin, spelling, adds, format('SELECT sluice.use_code_path(%L, %L)', (pg_sluice.hold_twin(twin, false)).relation::regclass, session_path));
END $$;

-- Runs it for a key's entries, which are Sluice's own and have only built-in types.
CREATE FUNCTION sluice.write_twin_entries(twin name, part name, adds boolean, lines text[], token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED :EXACT
  SET enable_seqscan = off SET enable_bitmapscan = off AS $$
BEGIN
  PERFORM sluice.authorize(token), pg_sluice.hold_twin(twin, false);
  EXECUTE pg_sluice.twin_write(part, 'concat(ROW(stored.*))', adds, 'SELECT') USING lines;
END $$;

-- Prepares the statement that counts some rows, from a page on, and adds up their hashes. It gives the next page too, unless that was all.
-- They are a twin's, or else those that its table has handed over: its own, without the changes that are still in the log.
CREATE FUNCTION sluice.sum_rows(twin name, of_twin boolean, first bigint, spelling text, session_path text, token bytea) RETURNS text LANGUAGE plpgsql :PRIVILEGED :EXACT AS $$
DECLARE
  piece CONSTANT integer := 2048;
  target regclass;
  summed regclass;
  beyond bigint;
  bounds text;
  query text;
BEGIN
  PERFORM sluice.authorize(token);
  target := (pg_sluice.hold_twin(twin, NOT of_twin)).relation;
  summed := CASE WHEN of_twin THEN format('sluice.%I', twin)::regclass ELSE target END;
  -- Large values count toward the piece's pages.
  SELECT CASE WHEN next * current_setting('block_size')::bigint < size THEN next END INTO beyond
    FROM pg_relation_size(summed) size, greatest(first + 1, first + piece * size / greatest(pg_table_size(summed), 1)) next;
  bounds := format('BETWEEN ''(%s,0)'' AND %L', first, coalesce('(' || beyond || ',0)', pg_sluice.last_place()::text));
  query := format('SELECT 1 AS "sluice sign", * FROM ONLY %s WHERE ctid %s', summed, bounds);
  IF NOT of_twin THEN
    query := query || format(' UNION ALL SELECT sign, (version).* FROM (SELECT CASE WHEN added THEN -1 ELSE 1 END, pg_sluice.imaged_row(image, NULL::%s)
      FROM sluice.twin_changes WHERE twin = %L AND place %s OFFSET 0) AS logged (sign, version)', (SELECT reltype::regtype FROM pg_class WHERE oid = target), twin, bounds);
  END IF;
  RETURN pg_sluice.under_code_path(format('SELECT ARRAY[coalesce(sum("sluice sign"), 0), coalesce(sum("sluice sign" * (hashtextextended(%s COLLATE "C", 0) / 2)), 0), %L]::text[] FROM %s stored',
    spelling, beyond, pg_sluice.open_window(twin, query)), target, session_path);
END $$;

CREATE FUNCTION sluice.end_sum(twin name, sums text[], token bytea) RETURNS SETOF text LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token), pg_sluice.close_window(twin);
  RETURN QUERY SELECT unnest(sums);
END $$;
