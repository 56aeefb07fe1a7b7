-- What a shard needs to put a gathered value together from its parts. Reading it whole would check its domains again,
-- and so run their owners' code as the reader.

-- A value of this type proves that the statement has the node's token. No role may give the type to a field, which would skip the check.
DO $$
BEGIN
  IF to_regtype('sluice.pass') IS NULL THEN
    CREATE DOMAIN sluice.pass AS bytea CONSTRAINT has_token CHECK (sluice.authorize(VALUE) IS NOT NULL);
    REVOKE USAGE ON TYPE sluice.pass FROM PUBLIC;
  END IF;
END $$;

-- Before version 18, PostgreSQL asks for no right on a range's subtype. This cannot wait for the statement's end, since a block could use the type and drop it.
CREATE FUNCTION pg_sluice.guard_subtype() RETURNS event_trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  barred regtype;
BEGIN
  FOR barred IN SELECT t.oid FROM pg_event_trigger_ddl_commands() JOIN pg_range ON rngtypid = objid JOIN pg_type t ON t.oid = rngsubtype
    WHERE typnamespace = 'sluice'::regnamespace AND NOT has_type_privilege(t.oid, 'USAGE')
  LOOP
    RAISE insufficient_privilege USING MESSAGE = format('permission denied for type %s', barred);
  END LOOP;
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'sluice_guard_subtype') THEN
    CREATE EVENT TRIGGER sluice_guard_subtype ON ddl_command_end WHEN TAG IN ('CREATE TYPE') EXECUTE FUNCTION pg_sluice.guard_subtype();
    ALTER EXTENSION plpgsql ADD EVENT TRIGGER sluice_guard_subtype;
  END IF;
END $$;

-- Gives a value the type of the array's elements, unchecked: int8up returns its argument as it is. It must stay
-- STRICT, since anybody can make a pass that is NULL. It is no definer's function, so that no check could ever run as one.
CREATE FUNCTION sluice.relabel(anycompatible, anyarray, sluice.pass) RETURNS anyelement LANGUAGE internal STABLE STRICT AS 'int8up';

-- Returns the value. PostgreSQL takes the call only if both arguments have one type.
CREATE FUNCTION sluice.alike(value anyelement, sample anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE AS 'SELECT $1';

-- The fields in the text of a row, or the bounds in that of a range, as PostgreSQL writes them.
CREATE FUNCTION sluice.fields(written text) RETURNS text[] LANGUAGE sql IMMUTABLE STRICT
  RETURN ARRAY(SELECT CASE WHEN starts_with(m[1], '"') THEN replace(replace(substr(m[1], 2, length(m[1]) - 2), '""', '"'), E'\\\\', E'\\') ELSE nullif(m[1], '') END
    FROM regexp_matches(substr(written, 2, length(written) - 2) || ',' COLLATE "C", '((?:"[^"]*")+|[^,"]*),', 'g') m);

-- The ranges in the text of a multirange.
CREATE FUNCTION sluice.ranges(written text) RETURNS SETOF text LANGUAGE sql IMMUTABLE STRICT BEGIN ATOMIC
  SELECT m[1] FROM regexp_matches(written COLLATE "C", '[[(](?:"[^"]*"|[^])"])*[])]', 'g') m;
END;

-- The constructor of the sample's range type, whose own may have any name.
CREATE FUNCTION sluice.make_range(anyelement, anyelement, brackets text, sample anyrange) RETURNS anyrange LANGUAGE internal IMMUTABLE AS 'range_constructor3';

-- Gives a list of elements the bounds of another array.
CREATE FUNCTION sluice.reshape(elements anyarray, model text[]) RETURNS anyarray LANGUAGE plpgsql IMMUTABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  shaped ALIAS FOR $0;
  l int[];
  u int[];
BEGIN
  IF cardinality(model) = 0 THEN RETURN elements; END IF;
  FOR i IN 1..array_ndims(model) LOOP
    l[i] := array_lower(model, i);
    u[i] := array_upper(model, i);
  END LOOP;
  CASE array_ndims(model)
    WHEN 1 THEN shaped[l[1]:u[1]] := elements;
    WHEN 2 THEN shaped[l[1]:u[1]][l[2]:u[2]] := elements;
    WHEN 3 THEN shaped[l[1]:u[1]][l[2]:u[2]][l[3]:u[3]] := elements;
    WHEN 4 THEN shaped[l[1]:u[1]][l[2]:u[2]][l[3]:u[3]][l[4]:u[4]] := elements;
    WHEN 5 THEN shaped[l[1]:u[1]][l[2]:u[2]][l[3]:u[3]][l[4]:u[4]][l[5]:u[5]] := elements;
    WHEN 6 THEN shaped[l[1]:u[1]][l[2]:u[2]][l[3]:u[3]][l[4]:u[4]][l[5]:u[5]][l[6]:u[6]] := elements;
  END CASE;
  RETURN shaped;
END $$;
