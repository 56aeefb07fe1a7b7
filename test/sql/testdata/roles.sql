-- Settings that name what the transaction itself has made.
CREATE TABLE guarded (k int)
sluice: SELECT create_distributed_table('guarded', 'k')
INSERT INTO guarded SELECT generate_series(1, 9)
BEGIN
CREATE ROLE newcomer
GRANT newcomer TO CURRENT_USER
GRANT USAGE ON SCHEMA roles TO newcomer
GRANT SELECT ON guarded TO newcomer
SET ROLE newcomer
SET work_mem = '3MB'
RESET lock_timeout
SHOW geqo
SELECT DISTINCT current_user, current_setting('work_mem') FROM guarded
SAVEPOINT s
error: DELETE FROM guarded
ROLLBACK TO s
RESET ROLE
RESET work_mem
SELECT DISTINCT current_user = session_user, current_setting('work_mem') = '3MB' FROM guarded
ROLLBACK
error: SET ROLE newcomer
BEGIN ISOLATION LEVEL READ COMMITTED
CREATE ROLE newcomer
GRANT newcomer TO CURRENT_USER
GRANT USAGE ON SCHEMA roles TO newcomer
GRANT SELECT ON guarded TO newcomer
SET ROLE newcomer
SELECT current_user, count(*) FROM guarded
COMMIT
SELECT current_user, count(*) FROM guarded
