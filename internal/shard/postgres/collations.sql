-- This changes one shard's indexes and nothing that gateways know of, so Sluice's event triggers stay out.
SET session_replication_role = replica;
SET constraint_exclusion = off;
DO $$
DECLARE
    first_added CONSTANT oid = 16384; -- what initdb did not make
    remark text = format('database''s default collation (letters %s)', current_setting('sluice.letters'));
    other_letters boolean = obj_description(100, 'pg_collation') IS DISTINCT FROM remark;
    other_version oid[] = ARRAY(SELECT oid FROM pg_collation WHERE collversion <> pg_collation_actual_version(oid));
    -- C.UTF-8 has no version, though its order has changed.
    changed oid[] = other_version || ARRAY(SELECT oid FROM pg_collation WHERE other_letters AND collcollate ILIKE 'C.%');
    -- Rows, ranges and arrays are compared under collations and classes that an index does not name.
    nested boolean = other_letters
        OR EXISTS (SELECT FROM pg_attribute WHERE attcollation = ANY (changed))
        OR EXISTS (SELECT FROM pg_range WHERE rngcollation = ANY (changed));
    -- An extension's classes, such as those of citext and pg_trgm, may fold case.
    classes oid[] = ARRAY(SELECT oid FROM pg_opclass WHERE other_letters AND oid >= first_added
        OR nested AND opcintype = ANY ('{record, anyrange, anymultirange, anyarray}'::regtype[]));
    comparisons oid[] = ARRAY(SELECT oprcode FROM pg_operator JOIN pg_amop ON amopopr = pg_operator.oid
        WHERE pg_operator.oid < first_added AND amopmethod = (SELECT oid FROM pg_am WHERE amname = 'btree'));
    relation regclass;
    is_index boolean;
    name text;
    bounds text;
    misplaced boolean;
BEGIN
    FOR relation, is_index IN
        SELECT keys.relation, keys.is_index
        FROM (
            SELECT partrelid, false, CASE WHEN partstrat = 'r' THEN partcollation END, partclass, partexprs::text FROM pg_partitioned_table
            UNION ALL
            SELECT indexrelid, true, indcollation, indclass, concat(indexprs, indpred)
            FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid
            WHERE relkind = 'i' AND relpersistence <> 't' AND indisvalid AND indexrelid >= first_added
        ) AS keys (relation, is_index, collations, own_classes, expressions)
        WHERE collations::oid[] && changed OR own_classes::oid[] && classes OR EXISTS (
            SELECT FROM regexp_matches(expressions, ':(inputcollid|collOid|funcid|opfuncid) (\d+)', 'g') AS field
            WHERE CASE
                WHEN field[1] IN ('inputcollid', 'collOid') THEN field[2]::oid = ANY (changed)
                -- A function's body may name any collation.
                WHEN field[2]::oid >= first_added THEN true
                ELSE other_letters AND field[2]::oid <> ALL (comparisons)
            END)
        ORDER BY keys.is_index
    LOOP
        IF is_index THEN
            EXECUTE 'REINDEX INDEX ' || relation;
            CONTINUE;
        END IF;
        FOR name, bounds IN SELECT relid::regclass, pg_get_partition_constraintdef(relid) FROM pg_partition_tree(relation) WHERE isleaf LOOP
            EXECUTE format('SELECT EXISTS (SELECT FROM %s WHERE NOT (%s))', name, coalesce(bounds, 'true')) INTO misplaced;
            IF misplaced THEN
                RAISE 'here, rows of % would belong to another partition', name;
            END IF;
        END LOOP;
    END LOOP;

    UPDATE pg_collation SET collversion = pg_collation_actual_version(oid) WHERE oid = ANY (other_version);
    EXECUTE format('COMMENT ON COLLATION pg_catalog."default" IS %L', remark);
END $$;
