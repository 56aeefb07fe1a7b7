-- What a shard needs to pass values on as text, where their types' own output or input would not do.

-- The output of a tsquery leaves out the parentheses of a & (b & c), and so reads back as another value. This has them.
CREATE FUNCTION sluice.spell_query(q tsquery) RETURNS text LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  sent bytea;
  at int := 4;
  size int;
  flags int;
  items text[];
  ranks int[]; -- how tightly each item binds, from 1 for OR to 5 for a word
  stack text[];
  stacked int[];
  top int := 0;
BEGIN
  IF numnode(q) < 5 OR q::text::tsquery = q THEN RETURN q::text; END IF;
  -- In the binary form each operator is followed by its right operand, and then by its left one.
  sent := tsquerysend(q);
  FOR i IN 1..numnode(q) LOOP
    flags := get_byte(sent, at + 1);
    IF get_byte(sent, at) = 1 THEN
      size := position(decode('00', 'hex') IN substr(sent, at + 4, 8192)) - 1;
      items[i] := concat('''', regexp_replace(convert_from(substr(sent, at + 4, size), pg_client_encoding()) COLLATE "C", E'[''\\\\]', E'\\&\\&', 'g'), '''',
        nullif(concat(':', repeat('*', get_byte(sent, at + 2)), repeat('A', flags >> 3 & 1), repeat('B', flags >> 2 & 1), repeat('C', flags >> 1 & 1), repeat('D', flags & 1)), ':'));
      ranks[i] := 5;
      at := at + 4 + size;
    ELSIF flags = 4 THEN
      items[i] := format('<%s>', get_byte(sent, at + 2) * 256 + get_byte(sent, at + 3));
      ranks[i] := 3;
      at := at + 4;
    ELSE
      items[i] := substr('!&|', flags, 1);
      ranks[i] := (ARRAY[4, 2, 1])[flags];
      at := at + 2;
    END IF;
  END LOOP;
  FOR i IN REVERSE numnode(q)..1 LOOP
    IF ranks[i] = 5 THEN
      top := top + 1;
      stack[top] := items[i];
    ELSIF ranks[i] = 4 THEN
      stack[top] := format(CASE WHEN stacked[top] < 4 THEN '!(%s)' ELSE '!%s' END, stack[top]);
    ELSE
      top := top - 1;
      stack[top] := concat_ws(' ', format(CASE WHEN stacked[top] < ranks[i] THEN '(%s)' ELSE '%s' END, stack[top]), items[i],
        format(CASE WHEN stacked[top + 1] <= ranks[i] THEN '(%s)' ELSE '%s' END, stack[top + 1]));
    END IF;
    stacked[top] := ranks[i];
  END LOOP;
  RETURN stack[1];
END $$;

-- Stands around a constant of a default or view that may have lost those parentheses on its way through the gateway.
CREATE FUNCTION sluice.refuse_regrouping(constant anyelement) RETURNS anyelement LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RAISE feature_not_supported USING MESSAGE = pg_catalog.format('across shards, the stored constant %s could be grouped in another way', $1),
    HINT = 'Build it with to_tsquery, or with the operators && and ||.';
END $$;

-- Reads a value of the sample's type with its input function, whatever casts there are from text. XML in it may be a fragment.
CREATE FUNCTION sluice.read_value(written text, sample anyelement) RETURNS anyelement LANGUAGE plpgsql STABLE PARALLEL SAFE SET xmloption = content AS $$
BEGIN
  sample := pg_catalog.textout(written);
  RETURN sample;
END $$;

-- Returns a text for a value, by default its output, unless that is read as another value. Few types have an equality
-- that tells all their values apart, so this compares their bytes.
CREATE FUNCTION sluice.read_back(value anyelement, spelled text DEFAULT '') RETURNS text LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE AS $$
DECLARE
  written CONSTANT pg_catalog.text := CASE WHEN pg_catalog.texteq(spelled, '') THEN pg_catalog.concat(value) ELSE spelled END;
  sent CONSTANT record := ROW(value);
BEGIN
  value := pg_catalog.textout(written);
  IF pg_catalog.record_image_eq(sent, ROW(value)) THEN
    RETURN written;
  END IF;
  RAISE feature_not_supported USING MESSAGE = pg_catalog.format('a value of type %s cannot pass between shards, since its text is read as another value', pg_catalog.pg_typeof(value)),
    HINT = 'Use another type, or cast the value to text and back if that changes nothing of use.';
END $$;

-- The text of a range, given those of its bounds.
CREATE FUNCTION sluice.spell_range(span anyrange, lower text, upper text) RETURNS text LANGUAGE sql IMMUTABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
  SELECT CASE WHEN isempty($1) THEN 'empty' ELSE concat(CASE WHEN lower_inc($1) THEN '[' ELSE '(' END,
    '"' || regexp_replace($2 COLLATE "C", E'["\\\\]', E'\\&\\&', 'g') || '"', ',', '"' || regexp_replace($3 COLLATE "C", E'["\\\\]', E'\\&\\&', 'g') || '"',
    CASE WHEN upper_inc($1) THEN ']' ELSE ')' END) END
$$;

-- The output of a seg, with all digits for each bound that it has rounded.
CREATE FUNCTION sluice.spell_segment(printed text, lower real, upper real) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE
  SET search_path = pg_catalog, pg_temp SET extra_float_digits = 3 AS $$
  SELECT string_agg(CASE WHEN nullif(btrim(part, ' <>~'), '')::real <> bound THEN concat(' ', substring(part FROM '[<>~]'), bound, ' ') ELSE part END, '..' ORDER BY n)
  FROM unnest(string_to_array($1 COLLATE "C", '..'), ARRAY[$2, $3]) WITH ORDINALITY AS bounds (part, bound, n)
$$;
