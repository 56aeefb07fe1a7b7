-- A backend compiles a PL/pgSQL function once, and keeps the types that its declarations named under that moment's search path.
-- The node calls this before a transaction runs code under another path than the one for which it got its backend.
-- It looks for a declaration that holds the name of a type or table which several schemas have.
CREATE FUNCTION sluice.check_compiled() RETURNS void LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF EXISTS (
    SELECT FROM pg_proc p,
      regexp_matches(prosrc, '\mdeclare\M(.*?)\mbegin\M', 'gi') AS declarations,
      regexp_matches(declarations[1], '"([^"]+)"|([\w$]+)', 'g') AS word
    WHERE p.oid >= 16384 AND pronamespace <> 'sluice'::regnamespace
      AND prolang = (SELECT oid FROM pg_language WHERE lanname = 'plpgsql')
      AND NOT EXISTS (SELECT FROM unnest(proconfig) AS setting WHERE setting LIKE 'search_path=%')
      AND EXISTS (SELECT FROM pg_type WHERE typname = coalesce(word[1], lower(word[2]))::name OFFSET 1))
  THEN
    RAISE serialization_failure USING MESSAGE = 'the transaction has changed its search path, and needs another backend';
  END IF;
END $$;
