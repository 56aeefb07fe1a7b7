-- Reads part of a file that a gateway has put on this shard (package stash). Its name is a secret of the statement that needs it.
-- The file is missing if the shard has another primary by now, or the link has broken, and the gateway then retries.
-- It is also missing once the statement has failed on another shard, which must not cost the transaction its savepoints.
CREATE FUNCTION sluice.read_stash(high bigint, low bigint, start bigint, size bigint) RETURNS text
  LANGUAGE plpgsql STABLE SECURITY DEFINER PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  part CONSTANT text := pg_read_file(format('base/pgsql_tmp/pgsql_tmp.rows.%s.%s', to_hex(high), to_hex(low)), start, size, true);
BEGIN
  IF octet_length(part) = size THEN
    RETURN part;
  END IF;
  RAISE object_not_in_prerequisite_state USING SCHEMA = 'sluice', TABLE = 'stash', MESSAGE = 'a shard has lost the rows that were gathered for it';
END $$;
