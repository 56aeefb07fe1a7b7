-- ON CONFLICT on keys that leave out the shard key, and lookups by them.
CREATE EXTENSION IF NOT EXISTS citext SCHEMA public
SET search_path = global_key_upserts, public
CREATE TYPE fan_state AS ENUM ('new', 'old ', 'gone')
CREATE TABLE fan (id bigserial PRIMARY KEY, club int, email citext, card varchar(8) UNIQUE, visits int DEFAULT 0 CHECK (visits < 100), left_at date, UNIQUE (club, visits, card))
CREATE UNIQUE INDEX fan_email ON fan (email) WHERE left_at IS NULL
sluice: SELECT create_distributed_table('fan', 'club')
INSERT INTO fan (club, email, card) SELECT g, 'F' || g, 'c' || g FROM generate_series(1, 12) g
INSERT INTO fan (club, card) VALUES (1, 'c5') ON CONFLICT (card) DO NOTHING RETURNING *
INSERT INTO fan (club, card) SELECT g, 'c' || 13 - g FROM generate_series(1, 12) g ON CONFLICT (card) DO UPDATE SET visits = fan.visits + excluded.club RETURNING *
INSERT INTO fan (club, card) VALUES ($1, $2) ON CONFLICT ON CONSTRAINT fan_card_key DO UPDATE SET visits = 50 WHERE fan.visits > 5 RETURNING club with 7|c2
INSERT INTO fan (club, email) VALUES (2, 'f9'), (3, 'f10'), (4, 'fresh') ON CONFLICT (email) WHERE left_at IS NULL DO UPDATE SET email = excluded.email RETURNING *
INSERT INTO fan (club, email, left_at) VALUES (2, 'f8', '2020-01-01') ON CONFLICT (email) WHERE left_at IS NULL DO NOTHING RETURNING *
error: INSERT INTO fan (club, email) VALUES (2, 'f9') ON CONFLICT (email) DO NOTHING
error: INSERT INTO fan (club, email) VALUES (2, 'f9') ON CONFLICT (card) DO NOTHING
error: INSERT INTO fan (club, card, visits) VALUES (2, 'c9', 100) ON CONFLICT (card) DO NOTHING
error: INSERT INTO fan (club, card) VALUES (2, 'far too long') ON CONFLICT (card) DO NOTHING
error: INSERT INTO fan VALUES (50, 2, NULL, 'c9') ON CONFLICT (card) DO UPDATE SET card = 'c8'
error: INSERT INTO fan (id, club, card) SELECT 100 + g, g, 'twice' FROM generate_series(1, 6) g ON CONFLICT (card) DO UPDATE SET visits = 1
SELECT setval('fan_id_seq', 200)
INSERT INTO fan (club, card) SELECT g, 'd' || g % 3 FROM generate_series(1, 9) g ON CONFLICT (card) DO NOTHING RETURNING *
INSERT INTO fan (club, card) VALUES (1, NULL), (2, NULL), (3, ''), (4, 'NULL'), (5, 'a"b\'), (6, 'c1 '), (NULL, '{,}') ON CONFLICT (card) DO NOTHING RETURNING *
INSERT INTO fan (club, card) VALUES (7, ''), (8, 'NULL'), (9, 'a"b\'), (10, 'c1 '), (11, '{,}') ON CONFLICT (card) DO UPDATE SET visits = 9 RETURNING *
INSERT INTO fan VALUES (3, 9, 'e1', 'e1'), (300, 8, 'F4', 'e2'), (301, 7, 'e3', 'c5'), (302, 6, 'e1', 'e2') ON CONFLICT DO NOTHING RETURNING *
SELECT setval('fan_id_seq', 1)
INSERT INTO fan (club) VALUES (11) ON CONFLICT DO NOTHING
SELECT setval('fan_id_seq', 400)
INSERT INTO fan VALUES (4, 4, 'all', 'set') ON CONFLICT (id) DO UPDATE SET club = excluded.club, email = excluded.email, card = excluded.card RETURNING *
INSERT INTO fan SELECT g, 13 - g FROM generate_series(1, 12) g ON CONFLICT (id) DO UPDATE SET club = excluded.club
WITH made AS (INSERT INTO fan (club, card) VALUES (5, 'c6'), (6, 'made') ON CONFLICT (card) DO NOTHING RETURNING id) SELECT id FROM made UNION SELECT id FROM fan WHERE card = 'c6'
INSERT INTO fan (id, club, card) SELECT id + 1000, club + 1, card FROM fan WHERE card IS NOT NULL ON CONFLICT (card) DO UPDATE SET visits = fan.visits + 1
BEGIN ISOLATION LEVEL READ COMMITTED
INSERT INTO fan (club, card) VALUES (1, 'own') ON CONFLICT (card) DO UPDATE SET visits = fan.visits + 1 RETURNING *
SAVEPOINT s
INSERT INTO fan (club, card) VALUES (2, 'own'), (3, 'undone') ON CONFLICT (card) DO UPDATE SET visits = fan.visits + 1 RETURNING *
ROLLBACK TO s
INSERT INTO fan (club, card) VALUES (3, 'own'), (4, 'undone') ON CONFLICT (card) DO UPDATE SET visits = fan.visits + 1 RETURNING *
SELECT * FROM fan WHERE card = 'own'
SELECT count(*) FROM fan WHERE card = 'undone'
SELECT * FROM fan WHERE card = 'undone' FOR UPDATE
UPDATE fan SET card = 'given' WHERE card = 'own' RETURNING *
UPDATE fan SET visits = 3 WHERE card = 'own'
UPDATE fan SET visits = 3 WHERE card = 'given' AND visits > 50
DELETE FROM fan WHERE card = 'given'
COMMIT
CREATE UNIQUE INDEX fan_lower ON fan (lower(card), (visits / 100)) NULLS NOT DISTINCT WHERE id < 13
INSERT INTO fan VALUES (0, 1, NULL, 'C7') ON CONFLICT (lower(card), (visits / 100)) WHERE id < 13 DO UPDATE SET visits = 77 RETURNING *
TABLE fan

-- Lookups
SELECT * FROM fan WHERE id = 5
SELECT * FROM fan WHERE id = 5.0
COPY (SELECT * FROM fan WHERE id = 5) TO STDOUT (FORMAT csv, HEADER)
COPY (SELECT * FROM fan WHERE id = -5) TO STDOUT
SELECT * FROM fan WHERE id = 5.4
SELECT * FROM fan WHERE id = $1 with 6
SELECT * FROM fan WHERE id = NULL
SELECT count(*), max(club) FROM fan WHERE id = -1
SELECT * FROM fan WHERE email = 'f7' AND left_at IS NULL
SELECT * FROM fan WHERE email = 'f8'
SELECT * FROM fan WHERE card = 'c1 '
SELECT * FROM fan WHERE card = 'c1'::bpchar
SELECT * FROM fan WHERE card = ''
SELECT * FROM fan WHERE card = 'NULL'
SELECT * FROM fan WHERE card = 'a"b\'
SELECT * FROM fan WHERE card = '{,}'
SELECT * FROM fan a JOIN fan b USING (club) WHERE a.id = 2
SELECT * FROM fan a LEFT JOIN fan b ON a.club = b.club AND b.id = 2
SELECT * FROM fan a, fan b WHERE a.id = 2 AND b.id = 3
UPDATE fan SET visits = 1, club = 7 WHERE id = 7 RETURNING *
UPDATE fan SET club = 1 WHERE id = 8 RETURNING *
UPDATE fan SET club = 2 WHERE id = 8 RETURNING *
DELETE FROM fan WHERE id = 8 RETURNING *
CREATE TABLE odd_key (k int, s fan_state, c char(4), n numeric, u uuid, t timestamptz, d date, b bytea, f bool, UNIQUE (s, c, n, u, t, d, b, f))
sluice: SELECT create_distributed_table('odd_key', 'k')
INSERT INTO odd_key SELECT g, 'old ', 'a', g + 0.50, 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '2020-01-01 10:00+02', '2020-01-01', '\x00ff', true FROM generate_series(1, 4) g
SELECT k FROM odd_key WHERE (s, c, n, u, t, d, b, f) = ('old ', 'a  ', 1.5, 'A0EEBC999c0b4ef8bb6d6bb9bd380a11', '2020-01-01 08:00+00', '2020-01-01', '\x00FF', 't')
SELECT k FROM odd_key WHERE (s, c, n, u, t, d, b, f) = ('old ', 'a', 2.500, 'A0EEBC999c0b4ef8bb6d6bb9bd380a11', '2020-01-01 08:00+00', '2020-01-01', '\x00FF', true)
INSERT INTO odd_key SELECT 5 - k, s, c, n, u, t, d, b, f FROM odd_key ON CONFLICT DO NOTHING
DROP SCHEMA global_key_upserts CASCADE
