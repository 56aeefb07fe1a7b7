-- PL/pgSQL takes no cstring and no internal. These types are stored alike, so that it can stand before an input or receive function.
CREATE TYPE sluice.chars;
CREATE FUNCTION sluice.chars_in(cstring) RETURNS sluice.chars LANGUAGE internal IMMUTABLE STRICT PARALLEL SAFE AS 'cstring_in';
CREATE FUNCTION sluice.chars_out(sluice.chars) RETURNS cstring LANGUAGE internal IMMUTABLE STRICT PARALLEL SAFE AS 'cstring_out';
CREATE TYPE sluice.chars (INPUT = sluice.chars_in, OUTPUT = sluice.chars_out, LIKE = cstring, CATEGORY = 'S');

-- Its input function only fails, so nobody can make one up.
CREATE TYPE sluice.buffer;
CREATE FUNCTION sluice.buffer_in(cstring) RETURNS sluice.buffer LANGUAGE internal IMMUTABLE STRICT AS 'internal_in';
CREATE FUNCTION sluice.buffer_out(sluice.buffer) RETURNS cstring LANGUAGE internal IMMUTABLE STRICT AS 'internal_out';
CREATE TYPE sluice.buffer (INPUT = sluice.buffer_in, OUTPUT = sluice.buffer_out, LIKE = internal);

-- The argument of date(text). As one of the times, it does not draw an untyped parameter away from date(timestamptz).
CREATE DOMAIN sluice.date_text AS text;
UPDATE pg_type SET typcategory = 'D', typispreferred = false WHERE oid = 'sluice.date_text'::regtype;

-- The second argument of a call that is put into a stored expression, by which the call can be found again.
CREATE DOMAIN sluice.note AS text;
