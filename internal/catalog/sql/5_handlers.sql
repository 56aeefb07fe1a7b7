-- A handler must not catch a fault of one member's disk; see routine/handlers.go. This gives the same check to the blocks that other code runs.

CREATE FUNCTION sluice.is_disk_fault(code text, message text) RETURNS boolean LANGUAGE sql IMMUTABLE
  RETURN (code || message) COLLATE "C" ~ '^(58...|XX...|42501|42809)could not (access status of|[^"]+"(base|global)/)';

-- Returns a command with that check in its DO blocks.
CREATE FUNCTION sluice.passing_faults(command text) RETURNS text LANGUAGE plpgsql STRICT
  SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
  block CONSTANT text := '(?<=^|;|\mbegin|\mthen|\melse|\mloop)\s*\mdo\s*(?:language\s+(?:plpgsql|"{9})\s*)?(e?"+)(?=\s*(?:language\s+(?:plpgsql|"{9})\s*)?(?:;|$))';
  masked text COLLATE "C";
  first integer;
  beyond integer;
  body text;
BEGIN
  IF command COLLATE "C" !~* '\m(exception|execute)\M' THEN
    RETURN command;
  END IF;
  masked := sluice.masked(command);
  FOR n IN REVERSE regexp_count(masked, block, 1, 'i') .. 1 LOOP
    first := regexp_instr(masked, block, 1, n, 0, 'i', 1);
    beyond := regexp_instr(masked, block, 1, n, 1, 'i', 1);
    EXECUTE 'SELECT ' || substr(command, first, beyond - first) INTO body;
    command := overlay(command PLACING ' ' || quote_literal(sluice.passing_faults(sluice.body_passing_faults(body))) FROM first FOR beyond - first);
  END LOOP;
  RETURN command;
END $$;

-- The body's own EXECUTEs are passed through sluice.passing_faults in turn. A later handler looks like a branch of CASE, but for its conditions.
CREATE FUNCTION sluice.body_passing_faults(body text) RETURNS text LANGUAGE plpgsql STRICT
  SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
  site CONSTANT text := '(?:(?<=\mexception|;|\mthen)\s*\mwhen\s+(?:\w+\s+or\s+)*(?:sqlstate\s*"+|others|system_error|io_error|undefined_file|internal_error|data_corrupted|'
    'syntax_error_or_access_rule_violation|insufficient_privilege|wrong_object_type)(?:\s+or\s+(?:sqlstate\s*"+|\w+))*\s*\mthen\M'
    '|(?<=;|\mbegin|\mthen|\melse|\mloop)\s*\mexecute\M(?!\s*[:=.[]))';
  masked CONSTANT text COLLATE "C" := sluice.masked(body);
  beyond integer;
  operand text COLLATE "C";
BEGIN
  FOR n IN REVERSE regexp_count(masked, site, 1, 'i') .. 1 LOOP
    beyond := regexp_instr(masked, site, 1, n, 1, 'i');
    IF lower(substr(masked, beyond - 4, 4)) = 'then' THEN
      body := overlay(body PLACING ' IF sluice.is_disk_fault(SQLSTATE, SQLERRM) THEN RAISE; END IF;' FROM beyond FOR 0);
      CONTINUE;
    END IF;
    -- It ends at the first of these that is in no parentheses.
    FOR i IN 1 .. regexp_count(masked, '\m(into|using)\M|;', beyond, 'i') LOOP
      operand := substr(masked, beyond, regexp_instr(masked, '\m(into|using)\M|;', beyond, i, 0, 'i') - beyond);
      EXIT WHEN regexp_count(operand, '[(]') = regexp_count(operand, '[)]');
    END LOOP;
    CONTINUE WHEN operand IS NULL;
    body := overlay(body PLACING format(' sluice.passing_faults((SELECT %s)::pg_catalog.text) ', substr(body, beyond, length(operand))) FROM beyond FOR length(operand));
  END LOOP;
  RETURN body;
END $$;
