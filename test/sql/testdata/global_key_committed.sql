-- At READ COMMITTED an upsert's values are reserved between its steps, which share one snapshot.
CREATE TABLE member (id int PRIMARY KEY, k int, email text UNIQUE, n int DEFAULT 0)
CREATE TABLE card (id int PRIMARY KEY, k int, member int)
CREATE TABLE listed (id int)
CREATE TABLE rate (n int)
sluice: SELECT create_distributed_table('member', 'k'), create_distributed_table('card', 'k'), create_reference_table('rate')
INSERT INTO member SELECT g, g, g FROM generate_series(1, 8) g
INSERT INTO listed VALUES (11), (12), (13)
INSERT INTO rate VALUES (3)
SET default_transaction_isolation = 'read committed'
INSERT INTO card SELECT 5, 17, id FROM member WHERE email = '1' ON CONFLICT DO NOTHING
INSERT INTO card SELECT 5, 17, id FROM member WHERE k = 2 ON CONFLICT (id) DO UPDATE SET member = excluded.member
INSERT INTO card SELECT id + 20, k, id FROM member ON CONFLICT (id) DO NOTHING
INSERT INTO card SELECT id, id, 1 FROM listed ON CONFLICT (id) DO NOTHING
INSERT INTO card VALUES (40, 1, (SELECT id FROM member WHERE email = '3')) ON CONFLICT (id) DO NOTHING
INSERT INTO card SELECT id + 22, k, id FROM member ON CONFLICT (id) DO UPDATE SET member = (SELECT n FROM rate)
WITH new AS (INSERT INTO member VALUES (61, 1, 'y') ON CONFLICT (email) DO NOTHING RETURNING id) SELECT id FROM new UNION ALL SELECT id FROM member WHERE email = 'y'
WITH new AS (INSERT INTO member VALUES (62, 2, 'y') ON CONFLICT (email) DO NOTHING RETURNING id) SELECT id FROM new UNION ALL SELECT id FROM member WHERE email = 'y'
WITH new AS (INSERT INTO member VALUES (63, 3, 'y') ON CONFLICT (email) DO UPDATE SET n = 1 RETURNING id) INSERT INTO card SELECT id, 2, id FROM new
BEGIN
UPDATE member SET n = n + 1
INSERT INTO member SELECT id + 100, k + 1, email FROM member ON CONFLICT (email) DO UPDATE SET n = member.n + (SELECT n FROM rate)
WITH new AS (INSERT INTO member VALUES (64, 4, 'z') ON CONFLICT (email) DO NOTHING RETURNING id) SELECT id FROM new UNION ALL SELECT id FROM member WHERE email = 'z'
COMMIT
SELECT * FROM member ORDER BY id
SELECT * FROM card ORDER BY id
