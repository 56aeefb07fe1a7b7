-- Clients know objects by shard 0's ids, and every other shard has its own. So there no number becomes regclass or one of
-- its kin, and none of those becomes a number: not as text, in binary or by a cast, wherever that happens. The type oid is
-- left to the gateway, since a shard's own ids, as in tableoid and TG_RELID, have it too.

-- The nodes' own role knows the shard's ids. The error is one that no function can catch.
CREATE FUNCTION sluice.common_id(id oid) RETURNS oid LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS $$
BEGIN
  IF id OPERATOR(pg_catalog.>=) 16384::pg_catalog.oid AND current_user OPERATOR(pg_catalog.<>) 'postgres' THEN
    RAISE assert_failure USING SCHEMA = 'sluice', MESSAGE = 'object ids differ between shards, so none can be given or read as a number here',
      HINT = 'Use the object''s name, as in ''orders''::regclass or tableoid::regclass::text.';
  END IF;
  RETURN id;
END $$;

CREATE FUNCTION sluice.id_from_smallint(smallint) RETURNS oid LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS 'BEGIN RETURN sluice.common_id($1); END';
CREATE FUNCTION sluice.id_from_integer(integer) RETURNS oid LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS 'BEGIN RETURN sluice.common_id($1); END';
CREATE FUNCTION sluice.id_from_bigint(bigint) RETURNS oid LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS 'BEGIN RETURN sluice.common_id($1); END';
CREATE FUNCTION sluice.id_to_integer(oid) RETURNS integer LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS 'BEGIN RETURN sluice.common_id($1); END';
CREATE FUNCTION sluice.id_to_bigint(oid) RETURNS bigint LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS 'BEGIN RETURN sluice.common_id($1); END';

CREATE FUNCTION sluice.backend_receive_id(sluice.buffer) RETURNS oid LANGUAGE internal IMMUTABLE STRICT PARALLEL SAFE AS 'oidrecv';
CREATE FUNCTION sluice.receive_id(sluice.buffer) RETURNS oid LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE
  AS 'BEGIN RETURN sluice.common_id(sluice.backend_receive_id($1)); END';
CREATE FUNCTION sluice.send_id(oid) RETURNS bytea LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE
  AS 'BEGIN RETURN pg_catalog.oidsend(sluice.common_id($1)); END';

CREATE FUNCTION sluice.chars_text(sluice.chars) RETURNS text LANGUAGE internal IMMUTABLE STRICT PARALLEL SAFE AS 'textin';
CREATE FUNCTION sluice.is_digits(sluice.chars) RETURNS boolean LANGUAGE sql IMMUTABLE STRICT PARALLEL SAFE
  RETURN ltrim(sluice.chars_text($1), '0123456789') = '';

DO $$
DECLARE
  type regtype;
BEGIN
  FOR type IN SELECT oid FROM pg_type WHERE oid < 16384 AND typname LIKE 'reg%' LOOP
    EXECUTE format('CREATE OR REPLACE FUNCTION sluice.backend_%s_in(sluice.chars) RETURNS oid LANGUAGE internal STABLE STRICT PARALLEL SAFE AS ''%1$sin''', type);
    EXECUTE format($f$CREATE OR REPLACE FUNCTION sluice.%s_in(sluice.chars) RETURNS oid LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE AS
      'BEGIN RETURN CASE WHEN sluice.is_digits($1) THEN sluice.common_id(sluice.backend_%1$s_in($1)) ELSE sluice.backend_%1$s_in($1) END; END'$f$, type);
  END LOOP;
END $$;

-- Puts those functions in place.
CREATE FUNCTION sluice.guard_object_ids() RETURNS void LANGUAGE sql AS $$
  UPDATE pg_type SET typinput = format('sluice.%s_in', typname)::regproc, typreceive = 'sluice.receive_id'::regproc, typsend = 'sluice.send_id'::regproc
    WHERE oid < 16384 AND typname LIKE 'reg%';
  UPDATE pg_cast SET castmethod = 'f', castfunc = format('sluice.id_from_%s', castsource::regtype)::regproc
    WHERE casttarget < 16384 AND casttarget::regtype::text LIKE 'reg%' AND castsource = ANY ('{smallint, integer, bigint}'::regtype[]);
  UPDATE pg_cast SET castmethod = 'f', castfunc = format('sluice.id_to_%s', casttarget::regtype)::regproc
    WHERE castsource < 16384 AND castsource::regtype::text LIKE 'reg%' AND casttarget = ANY ('{integer, bigint}'::regtype[]);
$$;
REVOKE EXECUTE ON FUNCTION sluice.guard_object_ids FROM PUBLIC;
SELECT sluice.guard_object_ids() WHERE sluice.own_shard() <> 0;
