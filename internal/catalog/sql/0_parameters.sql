CREATE FUNCTION sluice.quote_no_parameters() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN pg_catalog.set_config('log_parameter_max_length_on_error', '0', true) IS NOT NULL;
END $$;

-- The type of a statement's last parameter, if the others must stay out of contexts. PostgreSQL looks at that setting
-- right after it has read and checked this parameter, so no code can change it in between.
DO $$
BEGIN
  IF to_regtype('sluice.hush') IS NULL THEN
    CREATE DOMAIN sluice.hush AS boolean CHECK (sluice.quote_no_parameters());
  END IF;
END $$;
