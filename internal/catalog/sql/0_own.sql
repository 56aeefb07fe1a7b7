-- Which rows this transaction has written. An xmin cannot tell alone: a frozen row keeps its own for good, so that
-- it seems to lie ahead after 2^31 transactions, and is given out again after 2^32. The row's header tells the rest.

CREATE FUNCTION sluice.raw_page(text, bigint) RETURNS bytea LANGUAGE c STRICT AS '$libdir/pageinspect', 'get_raw_page_1_9';

-- Whether there is a row in that place whose writer is the given one, and still running. Anyone may ask, since that shows no values.
CREATE FUNCTION sluice.is_uncommitted(relation oid, place tid, writer xid) RETURNS boolean LANGUAGE plpgsql STABLE STRICT COST 20 :PRIVILEGED AS $$
DECLARE
  own CONSTANT bigint := pg_current_xact_id_if_assigned()::text::bigint;
  number CONSTANT bigint := writer::text::bigint;
  address CONSTANT point := place::text::point;
  page CONSTANT bytea := sluice.raw_page(relation::regclass::text, address[0]::bigint);
  -- The offsets are those of PageHeaderData, ItemIdData and HeapTupleHeaderData, on a little-endian machine.
  pointer CONSTANT integer := 20 + 4 * address[1];
  header integer;
BEGIN
  IF own IS NULL OR pointer NOT BETWEEN 24 AND get_byte(page, 12) + 256 * get_byte(page, 13) - 4 THEN
    RETURN false;
  END IF;
  header := get_byte(page, pointer) + 256 * (get_byte(page, pointer + 1) & 127);
  -- A frozen row has HEAP_XMIN_COMMITTED. The id of one without is less than 2^31 from this transaction's.
  IF get_byte(page, header + 21) & 1 = 1 THEN
    RETURN false;
  END IF;
  RETURN CASE WHEN number = get_byte(page, header) + 256 * (get_byte(page, header + 1) + 256 * (get_byte(page, header + 2) + 256::bigint * get_byte(page, header + 3)))
    THEN pg_xact_status((own + (number - own)::bit(32)::integer)::text::xid8) = 'in progress' END IS TRUE;
END $$;

-- Takes tableoid, ctid and xmin of a row that the transaction can see. Its savepoints count too.
CREATE FUNCTION sluice.is_own(relation oid, place tid, writer xid) RETURNS boolean LANGUAGE sql STABLE
  RETURN CASE WHEN age(writer) <= 0 THEN sluice.is_uncommitted(relation, place, writer) ELSE false END;
