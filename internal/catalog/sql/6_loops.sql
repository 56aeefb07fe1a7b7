-- Loops that do their own fetching; see routine.PaceLoops. Those functions that run a loop's query keep the caller's search path.

-- Whether the caller's loops would in PostgreSQL. They do not if only CALL and DO lead to it, from outside a transaction block.
CREATE FUNCTION sluice.fetches_ahead() RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  stack text;
BEGIN
  GET DIAGNOSTICS stack = PG_CONTEXT;
  RETURN sluice.session_value('lone') IS NULL OR EXISTS (
    SELECT FROM unnest((sluice.within_statement(stack))[3:]) line
    WHERE line ~ '^(PL/pgSQL|SQL) function ' AND line !~ ' at (CALL|DO)$');
END $$;

-- A second cursor holds the rows that have been fetched.
CREATE FUNCTION sluice.loop_batch(rows refcursor) RETURNS text LANGUAGE sql STABLE RETURN rows::text || ' batch';

-- Goes to the next row, and reports whether there is one.
CREATE FUNCTION sluice.advance_loop(rows refcursor, began boolean, ahead boolean) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  batch pg_catalog.refcursor := sluice.loop_batch(rows);
BEGIN
  IF began THEN
    MOVE batch;
    IF FOUND THEN
      RETURN true;
    END IF;
    CLOSE batch;
  END IF;
  OPEN batch SCROLL FOR EXECUTE pg_catalog.format('FETCH %s FROM %I', CASE WHEN NOT ahead THEN 1 WHEN began THEN 50 ELSE 10 END, rows);
  MOVE batch;
  RETURN FOUND;
END $$;

-- The statement that gives that row. EXECUTE leaves FOUND alone, which FETCH would set.
CREATE FUNCTION sluice.loop_row(rows refcursor) RETURNS text LANGUAGE sql STABLE RETURN format('FETCH RELATIVE 0 FROM %I', sluice.loop_batch(rows));

CREATE FUNCTION sluice.close_loop(rows refcursor) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  batch pg_catalog.refcursor := sluice.loop_batch(rows);
BEGIN
  CLOSE batch;
  CLOSE rows;
  RETURN true;
END $$;
