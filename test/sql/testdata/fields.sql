-- An interval column's fields say how a literal for it is read, also where rows are computed before they are sent.
CREATE DOMAIN months AS interval month
CREATE TABLE t (k int PRIMARY KEY, id serial, d interval day, h interval hour to minute, s interval minute to second (1), p interval(1), m months)
CREATE TABLE r (id int PRIMARY KEY, n serial, d interval day, luck float8)
sluice: SELECT create_distributed_table('t', 'k'), create_reference_table('r')
INSERT INTO t (k, d, h, s, p, m) VALUES (1, '3', '2', '1:02.26', '1.26', '4'), (2, '3', '2', '1:02', '1', '4'), (3, '1 day 2 hours', NULL, '5', '5', '5') RETURNING *
INSERT INTO t (k, d) VALUES (4 + 0, '3') RETURNING *
INSERT INTO t (k, d) VALUES (5 + 0, $1) RETURNING * with 3
INSERT INTO t (k, d) SELECT g, '3' FROM generate_series(6, 9) g RETURNING *
UPDATE t SET k = k + 100, d = '4' RETURNING *
INSERT INTO r (id, d) VALUES (1, '3'), (2, '3') RETURNING *
UPDATE r SET d = '5', luck = random() RETURNING d

-- No function shows a shard's own id for an object.
refused: UPDATE r SET luck = hashoid('t'::regclass)
refused: SELECT oidsend(pg_typeof(t)) FROM t
refused: SELECT oid(pg_typeof(m)) FROM t
refused: SELECT kind::oid FROM t, pg_typeof(m) kind
refused: SELECT ARRAY[pg_typeof(m)]::oid[] FROM t
refused: SELECT (ARRAY[pg_typeof(m)])[1]::int FROM t
refused: SELECT kind::oid FROM (SELECT coalesce(pg_typeof(m)) AS kind FROM t) kinds
refused: SELECT (SELECT pg_typeof(m))::oid FROM t
refused: SELECT to_regtype('months')::oid FROM t
SELECT kind::text, count(pg_typeof(m))::int, g::int, to_regtype('months') = kind FROM t, pg_typeof(m) kind, abs(k) g GROUP BY kind, g
refused: UPDATE r SET luck = coalesce(NULL::oid, 't'::regclass)::bigint

-- A user's string type has no cast to a time.
CREATE EXTENSION IF NOT EXISTS citext SCHEMA public
CREATE TABLE words (k int, word public.citext)
sluice: SELECT create_distributed_table('words', 'k')
INSERT INTO words SELECT g, 'Now' FROM generate_series(1, 8) g
SELECT count(*) FROM words WHERE word::timestamptz = now() AND lower(word::text)::public.citext::timestamp = localtimestamp

-- A string that is too long for a row's field is an error.
CREATE TYPE label AS (n int, word varchar(3), at timestamptz)
ALTER TABLE t ADD l label
error: INSERT INTO t (k, l) VALUES (20 + 1, ROW(1, 'abcd', NULL))
error: INSERT INTO t (k, l) VALUES (21, ROW(1, upper('abcd'), NULL)), (22, NULL), (23, NULL)
INSERT INTO t (k, l) VALUES (21, ROW(1.5, 'a"(', 'now')), (22, (NULL, '', '2020-01-02')), (23, ROW($1, 12, now())) RETURNING (l).n, (l).word, (l).at = now() with 7
DROP TABLE t
