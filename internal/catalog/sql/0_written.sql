-- Whether this transaction may have changed any of some catalogs. What follows each DDL statement asks this before it searches them.
-- The counts may still hold earlier transactions'. An upgrade, which writes sluice.release, has everything searched.
CREATE FUNCTION sluice.wrote(catalogs regclass[]) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  catalog oid;
BEGIN
  FOREACH catalog IN ARRAY catalogs || 'sluice.release'::regclass LOOP
    IF pg_stat_get_xact_tuples_inserted(catalog) + pg_stat_get_xact_tuples_updated(catalog) + pg_stat_get_xact_tuples_deleted(catalog) > 0 THEN
      RETURN true;
    END IF;
  END LOOP;
  RETURN current_setting('track_counts') <> 'on';
END $$;
