-- These run under the caller's search_path, so they qualify every name.
CREATE FUNCTION sluice.authorize(token bytea) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF (pg_catalog.sha256(token) OPERATOR(pg_catalog.=) '\x:TOKEN_HASH') IS NOT TRUE THEN
        RAISE insufficient_privilege USING MESSAGE = 'only Sluice itself may call this function';
    END IF;
END $$;

-- Every commit inserts its outcome row here, as the session's role. A rule has its owner's rights and is planned
-- with the statement, which costs far less than calling a function. Without the token the row has no key, and is refused.
CREATE VIEW sluice.commits AS SELECT NULL::bytea AS token, session, seq, tick, counter, issued, attempt, result FROM sluice.outcomes WHERE false;
CREATE RULE record AS ON INSERT TO sluice.commits DO INSTEAD INSERT INTO sluice.outcomes VALUES (
    CASE WHEN pg_catalog.sha256(NEW.token) OPERATOR(pg_catalog.=) '\x:TOKEN_HASH' THEN NEW.session END,
    NEW.seq, NEW.tick, NEW.counter, NEW.issued, NEW.attempt, NEW.result);
GRANT INSERT ON sluice.commits TO PUBLIC;

-- pg_backend_pid() gives the session's pid.
CREATE FUNCTION sluice.backend_pid() RETURNS integer LANGUAGE internal STABLE STRICT PARALLEL RESTRICTED AS 'pg_backend_pid';

-- Whoever knows the name of a prepared statement can replace it.
REVOKE EXECUTE ON FUNCTION pg_prepared_statement() FROM PUBLIC;
REVOKE ALL ON pg_prepared_statements FROM PUBLIC;
