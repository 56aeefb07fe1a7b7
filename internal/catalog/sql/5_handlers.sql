-- A handler must not catch a fault of one member's disk; see routine/handlers.go. This gives the same check to the blocks that other code runs.

CREATE FUNCTION sluice.is_disk_fault(code text, message text) RETURNS boolean LANGUAGE sql IMMUTABLE
  RETURN (code || message) COLLATE "C" ~ '^(58...|XX...|42501|42809)could not (access status of|[^"]+"(base|global)/)';

-- Returns a command with that check in its DO blocks. In such a block's body, each EXECUTE is passed through this function in turn.
CREATE FUNCTION sluice.passing_faults(source text, is_body boolean DEFAULT false) RETURNS text LANGUAGE plpgsql STRICT
  SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
  covering CONSTANT text[] := '{sqlstate, others, system_error, io_error, undefined_file, internal_error, data_corrupted,
    syntax_error_or_access_rule_violation, insufficient_privilege, wrong_object_type}';
  word text COLLATE "C";
  before text := ';';
  -- The word that began the clause which is being read, if any. It is wanted if it is to change.
  clause text;
  is_wanted boolean;
  depth integer;
  -- These are places: the word's, that of the clause's operand and of its end, and that of all that is not in the result yet.
  place integer;
  beyond integer := 1;
  first integer;
  last integer;
  done integer := 1;
  result text[];
  replacement text;
BEGIN
  IF source COLLATE "C" !~* '\m(exception|execute)\M' THEN
    RETURN source;
  END IF;
  FOR word IN SELECT lower(token[1]) FROM regexp_matches(sluice.masked(source) || ';' COLLATE "C", '[eE]?"+|\w+|\s+|.', 'g') token LOOP
    place := beyond;
    beyond := place + length(word);
    CONTINUE WHEN word ~ '^\s';
    IF clause IS NULL THEN
      IF word = 'when' AND before IN ('exception', ';', 'then')
        OR (word = 'do' OR word = 'execute' AND is_body) AND before IN (';', 'begin', 'then', 'else', 'loop')
      THEN
        clause := word; is_wanted := false; depth := 0; first := beyond;
      END IF;
    ELSIF clause = 'when' THEN -- a later handler looks like a branch of CASE, but for its conditions
      is_wanted := is_wanted OR word = ANY (covering) AND before IN ('when', 'or');
      IF word = 'then' AND is_wanted THEN
        first := beyond; last := beyond;
        replacement := ' IF sluice.is_disk_fault(SQLSTATE, SQLERRM) THEN RAISE; END IF;';
      END IF;
      clause := CASE WHEN word <> 'then' AND word ~ '^[\w"]' THEN clause END;
    ELSIF clause = 'execute' THEN
      depth := depth + CASE word WHEN '(' THEN 1 WHEN ')' THEN -1 ELSE 0 END;
      IF NOT is_wanted AND word IN (':', '=', '.', '[') THEN -- it is a variable
        clause := NULL;
      ELSIF depth = 0 AND word IN ('into', 'using', ';') THEN
        clause := NULL; last := place;
        replacement := format(' sluice.passing_faults((SELECT %s)::pg_catalog.text) ', substr(source, first, last - first));
      END IF;
      is_wanted := true;
    ELSIF word = ';' AND is_wanted THEN
      clause := NULL;
      EXECUTE 'SELECT ' || substr(source, first, last - first) INTO replacement;
      replacement := ' ' || quote_literal(sluice.passing_faults(replacement, true));
    ELSIF before = 'language' THEN
      clause := CASE WHEN lower(substr(source, place, beyond - place)) ~ '^["'']?plpgsql["'']?$' THEN clause END;
    ELSIF word ~ '"$' AND NOT is_wanted THEN
      is_wanted := true; first := place; last := beyond;
    ELSIF word <> 'language' THEN
      clause := NULL;
    END IF;
    IF replacement IS NOT NULL THEN
      result := result || substr(source, done, first - done) || replacement;
      done := last; replacement := NULL;
    END IF;
    before := word;
  END LOOP;
  RETURN array_to_string(result || substr(source, done), '');
END $$;
