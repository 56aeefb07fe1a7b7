-- This changes one shard's indexes and nothing that gateways know of, so Sluice's event triggers stay out.
SET session_replication_role = replica;
SET constraint_exclusion = off;
DO $$
DECLARE
    changed oid[] = ARRAY(SELECT oid FROM pg_collation WHERE collversion <> pg_collation_actual_version(oid));
    -- This finds them in stored expressions.
    mention text = ':(inputcollid|collOid) (' || array_to_string(changed, '|') || ') ';
    -- Rows and ranges are compared under collations that an index does not name.
    nested boolean = EXISTS (SELECT FROM pg_attribute WHERE attcollation = ANY (changed))
        OR EXISTS (SELECT FROM pg_range WHERE rngcollation = ANY (changed));
    name text;
    bounds text;
    misplaced boolean;
BEGIN
    FOR name, bounds IN
        SELECT relid::regclass, pg_get_partition_constraintdef(relid)
        FROM pg_partitioned_table, pg_partition_tree(partrelid)
        WHERE partstrat = 'r' AND partcollation::oid[] && changed AND isleaf
    LOOP
        EXECUTE format('SELECT EXISTS (SELECT FROM %s WHERE NOT (%s))', name, coalesce(bounds, 'true')) INTO misplaced;
        IF misplaced THEN
            RAISE 'here, rows of % would belong to another partition', name;
        END IF;
    END LOOP;

    FOR name IN
        SELECT indexrelid::regclass
        FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid
        WHERE relkind = 'i' AND relpersistence <> 't' AND indisvalid AND (
            indcollation::oid[] && changed
            OR concat(indexprs, indpred) ~ mention
            OR nested AND EXISTS (
                SELECT FROM pg_opclass WHERE pg_opclass.oid = ANY (indclass)
                AND opcintype = ANY ('{record, anyrange, anymultirange, anyarray}'::regtype[])))
    LOOP
        EXECUTE 'REINDEX INDEX ' || name;
    END LOOP;

    UPDATE pg_collation SET collversion = pg_collation_actual_version(oid) WHERE oid = ANY (changed);
END $$;
