-- A backend compiles a PL/pgSQL function once, and keeps the types that its declarations named under that moment's search path.
-- That matters only if a declaration holds a collation, or the name of a type or table that several schemas have.
CREATE FUNCTION sluice.compiles_alike() RETURNS boolean LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT NOT EXISTS (
    SELECT FROM pg_proc p,
      regexp_matches(prosrc, '\mdeclare\M(.*)\mbegin\M', 'i') AS declarations,
      regexp_matches(declarations[1], '"([^"]+)"|([\w$]+)', 'g') AS word
    WHERE p.oid >= 16384 AND pronamespace <> 'sluice'::regnamespace
      AND prolang = (SELECT oid FROM pg_language WHERE lanname = 'plpgsql')
      AND NOT EXISTS (SELECT FROM unnest(proconfig) AS setting WHERE setting LIKE 'search_path=%' AND setting NOT LIKE '%$user%')
      AND (lower(word[2]) = 'collate' OR EXISTS (SELECT FROM pg_type WHERE typname = coalesce(word[1], lower(word[2]))::name OFFSET 1)))
$$;

-- The node calls this before a transaction runs code under another path than the one for which it got its backend.
CREATE FUNCTION sluice.check_compiled() RETURNS void LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT sluice.compiles_alike() THEN
    RAISE serialization_failure USING MESSAGE = 'the transaction has changed its search path, and needs another backend';
  END IF;
END $$;
