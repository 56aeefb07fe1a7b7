-- A session keeps its default text search configuration even if that is dropped, and then only what uses it fails.
-- A backend cannot be given a name that is gone, so it gets a configuration whose parser fails.

CREATE FUNCTION sluice.text_search_config(name text) RETURNS text LANGUAGE sql STABLE STRICT
  RETURN CASE WHEN EXISTS (SELECT FROM pg_ts_config WHERE format('%s.%I', cfgnamespace::regnamespace, cfgname) = name)
    THEN name ELSE 'sluice.dropped' END;

CREATE FUNCTION sluice.parse_with_dropped() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE undefined_object USING MESSAGE = 'the default text search configuration does not exist', HINT = 'RESET default_text_search_config.';
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_ts_parser WHERE prsnamespace = 'sluice'::regnamespace) THEN
    CREATE TEXT SEARCH PARSER sluice.dropped (START = prsd_start, GETTOKEN = prsd_nexttoken, END = prsd_end, LEXTYPES = prsd_lextype, HEADLINE = prsd_headline);
    CREATE TEXT SEARCH CONFIGURATION sluice.dropped (PARSER = sluice.dropped);
    -- CREATE takes only a function written in C.
    UPDATE pg_ts_parser SET prsstart = 'sluice.parse_with_dropped'::regproc WHERE prsnamespace = 'sluice'::regnamespace;
  END IF;
END $$;
