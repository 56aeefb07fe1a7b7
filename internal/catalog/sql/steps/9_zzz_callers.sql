-- A domain proves nothing of a value, since ALTER TYPE gives a stored constant any type that the role may use.
-- Such constants may exist, and a user's view keeps a function from being dropped. So those that trusted a domain are disarmed.
UPDATE pg_proc SET proname = 'retired ' || oid, prosecdef = false, proacl = CASE WHEN proname = 'relabel' THEN ARRAY[makeaclitem(proowner, proowner, 'EXECUTE', false)] ELSE proacl END
WHERE pronamespace = 'sluice'::regnamespace AND proargtypes::oid[] && ARRAY[to_regtype('sluice.caller'), to_regtype('sluice.pass')]::oid[];

UPDATE pg_type SET typname = CASE typtype WHEN 'd' THEN 'retired ' ELSE '_retired ' END || oid
WHERE typnamespace = 'sluice'::regnamespace AND typname IN ('caller', '_caller', 'pass', '_pass');

REVOKE USAGE ON TYPE sluice.buffer, sluice.chars FROM PUBLIC;
