-- The output of a tsquery leaves out some parentheses, which a value must keep on its way between shards.
CREATE DOMAIN wish AS tsquery
CREATE TYPE alert AS (q wish, more tsquery[], since timestamptz)
CREATE TABLE words (w tsquery)
INSERT INTO words VALUES ('a'), ($$'it''s \\ & ä':*AC$$), ('!b:BD'), ('c | d:*'), ('e & !!f'), ('g <300> h'), ('!(i & (j & k))')
CREATE TABLE source AS SELECT row_number() OVER (ORDER BY a.w, b.w, c.w, q)::int AS n, q, ARRAY[[q], [NULL::tsquery]] AS qs, ROW(q, ARRAY[q], '2020-01-01 00:00+00')::alert AS one
 FROM words a, words b, words c, LATERAL (VALUES (a.w && (b.w && c.w)), (a.w || (b.w || !!c.w)), (a.w <-> (b.w <-> (c.w || (a.w || b.w))))) v (q)
INSERT INTO source (n) VALUES (0)
CREATE TABLE t (k serial, LIKE source)
INSERT INTO t (n, q, qs, one) SELECT * FROM source ORDER BY n
sluice: SELECT create_distributed_table('t', 'k')
CREATE VIEW shown AS SELECT count(*), md5(string_agg(concat(tsquerysend(q), array_send(qs), tsquerysend((one).q), array_send((one).more), extract(epoch FROM (one).since)), '' ORDER BY n)) FROM t
TABLE shown
SELECT count(DISTINCT q), count(DISTINCT qs), count(DISTINCT one) FROM t
SELECT count(*) FROM t JOIN source USING (q, qs, one)
INSERT INTO t (n, q, qs, one) SELECT * FROM source ORDER BY n
UPDATE t SET k = k + 10000
TABLE shown
SET DateStyle = 'SQL, DMY'
SET TimeZone = 'Asia/Kolkata'
INSERT INTO t (n, one) VALUES (-1, ROW('a & (b & c)', NULL, '2020-01-01 00:00+00'))
RESET DateStyle
TABLE shown
DROP SCHEMA text_search_queries CASCADE
