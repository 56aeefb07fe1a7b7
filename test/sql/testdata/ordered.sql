-- Rows are numbered in their order, however the sequence is reached.
CREATE SEQUENCE s
CREATE DOMAIN number AS bigint DEFAULT nextval('s')
CREATE TABLE d (k int, id number)
CREATE TABLE two (a bigint DEFAULT nextval('s'), k int, b bigint, c bigint)
CREATE TABLE t (id serial, k int, v text, a int[], at timestamptz, day date, ats timestamp[], UNIQUE (k, v))
CREATE TABLE days (id serial, day date)
sluice: SELECT create_distributed_table('d', 'k'), create_distributed_table('two', 'k'), create_distributed_table('t', 'k'), create_distributed_table('days', 'day')
INSERT INTO d (k) VALUES (1), (2), (3), (4), (5), (6), (7), (8), (9), (10), (11), (12) RETURNING *
INSERT INTO d SELECT generate_series(20, 40) RETURNING *
INSERT INTO two (c, k, b) VALUES (nextval('s'), 1, nextval('s')) RETURNING *
INSERT INTO two (c, k, b) VALUES (nextval('s'), 2, nextval('s')) RETURNING *
INSERT INTO two (c, k, b) VALUES (nextval('s'), (SELECT max(k) FROM d), nextval('s')) RETURNING *
INSERT INTO two (c, k, b) VALUES (nextval('s'), 1, nextval('s')), (nextval('s'), 2, nextval('s')), (nextval('s'), 3, 0) RETURNING *
INSERT INTO two (c, k, a) VALUES (nextval('s'), 1, DEFAULT), (nextval('s'), 2, DEFAULT), (nextval('s'), 3, DEFAULT) RETURNING *
INSERT INTO t (k, a[3]) VALUES (1, 1), (1, 2) RETURNING *
refused: INSERT INTO t (k, a[3]) VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 5)

-- Their times need not be printed in a style that reads back.
SET TimeZone = 'Asia/Kolkata'
SET DateStyle = 'German, MDY'
INSERT INTO t (k, at, day, ats) VALUES (1, '2020-01-02 03:04', '2020-01-02', '{2020-01-02}'), (2, 'infinity', NULL, NULL), (3, $1, '0044-03-02 BC', '{}'), (4, NULL, NULL, NULL) RETURNING * with 2021-03-04
INSERT INTO t (k, at) SELECT 50 - k, timestamptz '2020-01-02' + k * interval '1 day' FROM generate_series(1, 9) k ORDER BY k DESC RETURNING *
INSERT INTO days (day) VALUES ('2020-01-02'), ('2020-01-03'), ('2020-01-04'), ('2020-01-05'), ('2020-01-06') RETURNING *
SET DateStyle = 'ISO, MDY'
SELECT * FROM t
SELECT * FROM days WHERE day = '2020-01-02'
SELECT * FROM days WHERE day = '2020-01-05'

-- A role that may not name the column gets the same numbers.
CREATE ROLE ordered_writer
GRANT ordered_writer TO CURRENT_USER
GRANT USAGE ON SCHEMA ordered TO ordered_writer
GRANT SELECT, UPDATE, INSERT (k, v, at) ON t TO ordered_writer
GRANT USAGE ON SEQUENCE t_id_seq TO ordered_writer
SET ROLE ordered_writer
ordered: INSERT INTO t (k, v) VALUES (1, 'a'), (2, ''), (3, NULL), (1, 'd'), (1, 'e'), (5, 'f'), (6, 'g'), (2, 'h'), (7, 'i') RETURNING *
ordered: INSERT INTO t (k, v) VALUES (8, 'a'), (2, ''), (3, 'x'), (1, 'd'), (4, 'e'), (5, 'y') ON CONFLICT DO NOTHING RETURNING id, k
INSERT INTO t (k, v) SELECT g, 'series' FROM generate_series(1, 12) g
INSERT INTO t (k, v) SELECT k, 'again' FROM t WHERE v = 'series' ORDER BY id DESC
INSERT INTO t (k, v) SELECT g, 'none' FROM generate_series(1, 0) g
SET DateStyle = SQL
INSERT INTO t (k, at) VALUES (1, '2020-01-02'), (2, '2020-01-03'), (3, '2020-01-04'), (4, NULL) RETURNING *
SET DateStyle = ISO
INSERT INTO t (k, v) VALUES (1, 'a'), (1, 'z') ON CONFLICT (k, v) DO UPDATE SET v = 'b' RETURNING *
refused: INSERT INTO t (k, v) VALUES (1, 'p'), (2, 'q'), (3, 'r'), (4, 's') ON CONFLICT (k, v) DO UPDATE SET v = 'b'
error: INSERT INTO t (k, v) VALUES (2, 'lost'), (3, 'lost'), (4, 'lost'), (5, 'lost'), (1, 'd')
SELECT * FROM t
RESET ROLE
-- While these exist, lastval() is refused in other scripts too.
DROP TABLE d, two, t, days
