-- Values keep what their output leaves out, also as the bounds of ranges and as a new column's value.
CREATE TYPE wishes AS RANGE (subtype = tsquery)
CREATE TABLE t (k int, r wishes, m wishes_multirange)
INSERT INTO t SELECT k, r, wishes_multirange(r) FROM generate_series(1, 4) k, (VALUES (wishes('a & (b & c)', NULL)), (wishes(NULL, $$'"\\]' | (b | c)$$, '(]')), ('empty'), (NULL)) v (r)
CREATE TABLE kept AS SELECT DISTINCT r, m FROM t
sluice: SELECT create_distributed_table('t', 'k')
UPDATE t SET k = k + 100
INSERT INTO t SELECT k + 1, r, m FROM t
SELECT count(*), count(DISTINCT t.r), count(DISTINCT t.m) FROM t JOIN kept ON t.r BETWEEN kept.r AND kept.r AND t.m BETWEEN kept.m AND kept.m
CREATE FUNCTION wish() RETURNS tsquery LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN 'a'::tsquery && 'b & c'; END $$
ALTER TABLE t ADD q tsquery DEFAULT CASE WHEN now() > '2000-01-01' THEN wish() END
SELECT count(*) FROM t WHERE q = wish()
-- A type that is not known to be exact is read back, which runs no check of a domain.
CREATE EXTENSION isn
CREATE DOMAIN book AS isbn13
CREATE TABLE books (k int, b book, codes ean13[])
INSERT INTO books SELECT k, '978-0-393-04002-9', ARRAY['0-393-04002-X'::isbn::ean13, NULL] FROM generate_series(1, 6) k
INSERT INTO books VALUES (7, NULL, '{}'), (8, NULL, NULL)
sluice: SELECT create_distributed_table('books', 'k')
UPDATE books SET k = k + 100
ALTER DOMAIN book ADD CHECK (false) NOT VALID
SELECT a.k, b.b, b.codes FROM books a JOIN books b ON a.k = b.k + 1 ORDER BY 1
DROP SCHEMA exact_parts CASCADE
