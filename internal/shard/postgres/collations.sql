-- The partitions, and then the indexes, that depend on a library which has changed. $1 says whether the C library's letters have.
-- 16384 is the first OID that initdb does not use.
WITH changes AS (
    -- C.UTF-8 has no version, though its order has changed.
    SELECT ARRAY(SELECT oid FROM pg_collation WHERE collversion <> pg_collation_actual_version(oid) OR $1 AND collcollate ILIKE 'C.%') AS changed
), nesting AS (
    -- Rows, ranges and arrays are compared under collations and classes that an index does not name.
    SELECT changed, $1 OR EXISTS (SELECT FROM pg_attribute WHERE attcollation = ANY (changed))
        OR EXISTS (SELECT FROM pg_range WHERE rngcollation = ANY (changed)) AS nested
    FROM changes
), doubts AS MATERIALIZED (
    -- An extension's classes, such as those of citext and pg_trgm, may fold case.
    SELECT changed, ARRAY(SELECT oid FROM pg_opclass WHERE $1 AND oid >= 16384
            OR nested AND opcintype = ANY ('{record, anyrange, anymultirange, anyarray}'::regtype[])) AS classes,
        ARRAY(SELECT oprcode::oid FROM pg_operator JOIN pg_amop ON amopopr = pg_operator.oid
            WHERE pg_operator.oid < 16384 AND amopmethod = (SELECT oid FROM pg_am WHERE amname = 'btree')) AS comparisons
    FROM nesting
), suspects AS (
    SELECT relation, is_index
    FROM doubts, (
        SELECT partrelid, false, CASE WHEN partstrat = 'r' THEN partcollation END, partclass, partexprs::text FROM pg_partitioned_table
        UNION ALL
        SELECT indexrelid, true, indcollation, indclass, concat(indexprs, indpred)
        FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid
        WHERE relkind = 'i' AND relpersistence <> 't' AND indexrelid >= 16384 AND indexrelid <> 'sluice.restricted_work'::regclass
            AND (indisvalid OR indexrelid IN (SELECT index FROM sluice.unrebuilt WHERE mirrored))
    ) AS keys (relation, is_index, collations, own_classes, expressions)
    WHERE collations::oid[] && changed OR own_classes::oid[] && classes OR EXISTS (
        SELECT FROM regexp_matches(expressions, ':(inputcollid|collOid|funcid|opfuncid) (\d+)', 'g') AS field
        WHERE CASE
            WHEN field[1] IN ('inputcollid', 'collOid') THEN field[2]::oid = ANY (changed)
            -- A function's body may name any collation.
            WHEN field[2]::oid >= 16384 THEN true
            ELSE $1 AND field[2]::oid <> ALL (comparisons)
        END)
)
SELECT relation::regclass::text, is_index FROM suspects WHERE is_index
UNION SELECT relid::text, false FROM suspects, pg_partition_tree(relation) WHERE NOT is_index AND isleaf
ORDER BY 2, 1
