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
RESET ROLE

-- A materialized view's query has its owner's rights, whoever refreshes it.
CREATE TABLE salary (k int)
sluice: SELECT create_distributed_table('salary', 'k')
GRANT CREATE ON SCHEMA roles TO newcomer
SET ROLE newcomer
CREATE MATERIALIZED VIEW bait AS TABLE salary WITH NO DATA
RESET ROLE
error: REFRESH MATERIALIZED VIEW bait

-- Policies that read other tables, and views.
CREATE TABLE members (k int, who text)
sluice: SELECT create_distributed_table('members', 'k')
INSERT INTO members VALUES (1, 'newcomer'), (2, 'other'), (5, 'newcomer'), (8, 'newcomer'), (9, 'guest')
CREATE VIEW head_count AS SELECT count(*) FROM members
GRANT SELECT ON head_count TO newcomer
GRANT INSERT ON guarded TO newcomer
SET ROLE newcomer
TABLE head_count
RESET ROLE
GRANT SELECT ON members TO newcomer
CREATE VIEW private_count AS SELECT count(*) FROM members
CREATE VIEW private_pairs AS SELECT a.k FROM members a JOIN members b USING (who) UNION SELECT 1
CREATE VIEW tally AS SELECT who, count(*) AS n, max(k) AS "top $1" FROM members GROUP BY who
GRANT SELECT (who, "top $1") ON tally TO newcomer
SET ROLE newcomer
SELECT who, "top $1" FROM tally
SELECT count(*) FROM tally
SELECT a FROM tally t (a, b) JOIN members ON who = a
error: SELECT n FROM tally
error: TABLE tally
error: SELECT who FROM tally WHERE n > 1
error: SELECT who FROM tally ORDER BY n
error: SELECT to_jsonb(t) FROM tally t
error: SELECT a FROM tally t (a, k) JOIN members USING (k)
error: SELECT a.who FROM tally a JOIN tally b ON a."top $1" = b.n
error: INSERT INTO guarded SELECT n FROM tally
TABLE head_count
error: TABLE private_count
error: SELECT * FROM members JOIN private_pairs USING (k)
error: INSERT INTO guarded SELECT count FROM private_count
RESET ROLE
ALTER TABLE guarded ENABLE ROW LEVEL SECURITY
CREATE POLICY mine ON guarded USING (k IN (SELECT k FROM members WHERE who = current_user))
CREATE POLICY open ON guarded USING (k = 3 OR EXISTS (SELECT FROM members m WHERE m.k = guarded.k AND who = 'guest'))
refused: CREATE POLICY stray ON guarded USING (EXISTS (SELECT FROM members m WHERE m.k = guarded.k + 1))
refused: CREATE POLICY stray ON guarded USING (k IN (SELECT k FROM members LIMIT 1))
SET ROLE newcomer
TABLE guarded
INSERT INTO guarded VALUES (1), (8)
error: INSERT INTO guarded VALUES (1), (2)
