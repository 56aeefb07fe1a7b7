-- These run under the caller's search_path, so they qualify every name.
CREATE FUNCTION sluice.authorize(token bytea) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF (pg_catalog.sha256(token) OPERATOR(pg_catalog.=) '\x:TOKEN_HASH') IS NOT TRUE THEN
        RAISE insufficient_privilege USING MESSAGE = 'only Sluice itself may call this function';
    END IF;
END $$;

CREATE FUNCTION sluice.record_commit(bytea, bigint, bigint, bigint, bigint, integer, integer, bytea)
RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    IF (pg_catalog.sha256($1) OPERATOR(pg_catalog.=) '\x:TOKEN_HASH') IS NOT TRUE THEN
        PERFORM sluice.authorize($1);
    END IF;
    INSERT INTO sluice.outcomes VALUES ($2, $3, $4, $5, $6, $7, $8);
END $$;

-- A signal would make a commit visible before it is replicated.
REVOKE EXECUTE ON FUNCTION pg_cancel_backend(integer), pg_terminate_backend(integer, bigint) FROM PUBLIC;
-- Whoever knows the name of a prepared statement can replace it.
REVOKE EXECUTE ON FUNCTION pg_prepared_statement() FROM PUBLIC;
REVOKE ALL ON pg_prepared_statements FROM PUBLIC;
