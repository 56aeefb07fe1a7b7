-- A PL/pgSQL function before timestamptz_in, for journal/conversions.md. Run it as the superuser of a scratch server.
CREATE TYPE chars;
CREATE FUNCTION chars_in(cstring) RETURNS chars LANGUAGE internal IMMUTABLE STRICT AS 'cstring_in';
CREATE FUNCTION chars_out(chars) RETURNS cstring LANGUAGE internal IMMUTABLE STRICT AS 'cstring_out';
CREATE TYPE chars (INPUT = chars_in, OUTPUT = chars_out, LIKE = cstring);
CREATE FUNCTION chars_text(chars) RETURNS text LANGUAGE internal IMMUTABLE STRICT AS 'textin';
CREATE FUNCTION built_in(chars, oid, integer) RETURNS timestamptz LANGUAGE internal STABLE STRICT AS 'timestamptz_in';
CREATE FUNCTION wrapped(c chars, o oid, m integer) RETURNS timestamptz LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
  RETURN CASE WHEN chars_text(c) COLLATE "C" ~* 'now|tod|tom|yes' THEN now() ELSE built_in(c, o, m) END;
END $$;

CREATE UNLOGGED TABLE t (k integer, at timestamptz);
COPY (SELECT g, now() + g * interval '1 s' FROM generate_series(1, 500000) g) TO '/tmp/times';
\timing on
COPY t FROM '/tmp/times';
UPDATE pg_type SET typinput = 'wrapped'::regproc WHERE typname = 'timestamptz';
COPY t FROM '/tmp/times';
UPDATE pg_type SET typinput = 'timestamptz_in'::regproc WHERE typname = 'timestamptz';
