-- XMLTABLE gives the transaction's time for a word of the clock, however its paths come by that word.
CREATE TABLE docs (k int PRIMARY KEY, x xml, path text)
sluice: SELECT create_distributed_table('docs', 'k')
INSERT INTO docs SELECT g, '<r xmlns:p="urn:p"><a><b>n</b><c>ow</c></a><a><b>2020-01-02</b><c> 03:04:05.678</c></a><p:a><p:at><b>n</b><c>ow</c></p:at></p:a></r>', 'concat(b, c)' FROM generate_series(1, 12) g
CREATE DOMAIN past AS timestamptz CHECK (VALUE > '2000-01-01')
CREATE TYPE visit AS (note text, at timestamptz)
CREATE FUNCTION joined(x xml, path text) RETURNS SETOF timestamptz LANGUAGE sql STABLE AS $$ SELECT xmltable.at FROM XMLTABLE('/r/a' PASSING x COLUMNS at timestamptz PATH path) $$
CREATE FUNCTION looped(x xml) RETURNS int LANGUAGE plpgsql STABLE AS $$ DECLARE r record; n int := 0; at text := 'c'; BEGIN FOR r IN SELECT * FROM (SELECT x AS d) s, LATERAL XMLTABLE('/r/a' PASSING BY REF s.d COLUMNS i FOR ORDINALITY, "At" past NOT NULL PATH 'concat(b, ' || at || ')', t timestamp(1) with time zone DEFAULT CASE WHEN at IS NOT NULL THEN now() END PATH 'z', w text PATH '.', at date) LOOP n := n + (r."At" = now() AND r.t = now() AND length(r.w) = 3 AND r.i = 1 AND r.at IS NULL)::int; END LOOP; RETURN n; END $$
CREATE FUNCTION twice(x xml) RETURNS bigint LANGUAGE plpgsql STABLE AS $$ DECLARE v timestamptz; BEGIN v := u.t FROM XMLTABLE('/r/a[1]' PASSING x COLUMNS at timestamptz PATH '.') AS u (t); RETURN count(*) FROM XMLTABLE('/r/a' PASSING x COLUMNS at timestamptz PATH '.') one LEFT JOIN XMLTABLE(XMLNAMESPACES('urn:p' AS p), '/r/p:a' PASSING x COLUMNS "p:at" timestamptz) ON at = "p:at" WHERE "p:at" = v AND v = now(); END $$
CREATE FUNCTION atomic(x xml, path text) RETURNS timestamptz LANGUAGE sql STABLE RETURN (SELECT max(at) FROM XMLTABLE('/r/a' PASSING x COLUMNS at timestamptz PATH path))
CREATE VIEW whole AS SELECT k, t.* FROM docs, XMLTABLE('/r/a' PASSING x COLUMNS n FOR ORDINALITY, at timestamptz PATH path) t
CREATE VIEW spaced AS SELECT k, t.* FROM docs, XMLTABLE(XMLNAMESPACES('urn:q' AS q, 'urn:p' AS p), '/r/p:a' PASSING x COLUMNS "p:at" timestamptz) t
CREATE VIEW prose AS SELECT k, t.* FROM docs, XMLTABLE('/r/a' PASSING x COLUMNS word text PATH '.', "a b" date PATH 'b[. != "n"]', z date) t
SELECT replace(concat(pg_get_viewdef('whole'), pg_get_viewdef('spaced'), pg_get_viewdef('prose')), '(docs.x)::xml', 'docs.x')

BEGIN
SELECT pg_sleep(0.01)
SELECT at = now() FROM XMLTABLE('/a' PASSING '<a><b>n</b><c>ow</c></a>' COLUMNS at timestamptz PATH 'concat(b, c)')
SELECT xmltable.at = now() FROM XMLTABLE('/a' PASSING '<a>won</a>' COLUMNS at timestamptz PATH 'translate(., "wn", "nw")')
SELECT at = now() FROM XMLTABLE('/a' PASSING '<a/>' COLUMNS at timestamptz PATH '"now"')
SELECT k, n, w, t = now(), t = '2020-01-02 03:04:05.678' FROM docs, XMLTABLE('/r/a' PASSING x COLUMNS n FOR ORDINALITY, w text PATH '.', at timestamptz PATH path) AS u (n, w, t) ORDER BY 1, 2
SELECT count(*) FROM docs LEFT JOIN XMLTABLE(XMLNAMESPACES('urn:p' AS p), '/r/p:a' PASSING x COLUMNS "p:at" past NOT NULL) ON true WHERE "p:at" = now()
SELECT count(*) FROM docs, XMLTABLE('/r/a' PASSING x COLUMNS a time(2) PATH '.', b timestamptz[] PATH 'concat("{", ., "}")', c tstzrange PATH 'concat("[", ., ",)")', d timestamptz PATH 'z' DEFAULT now()) WHERE a = localtime(2) AND b[1] = now() AND lower(c) = now() AND d = now()
SELECT count(*) FROM docs, joined(x, path) j WHERE j = now()
SELECT sum(looped(x)), sum(twice(x)) FROM docs
DO $$ BEGIN ASSERT (SELECT at = now() FROM XMLTABLE('/a' PASSING '<a><b>n</b><c>ow</c></a>' COLUMNS at timestamptz PATH '.')); END $$
COMMIT
refused: SELECT * FROM whole
refused: SELECT * FROM spaced
refused: SELECT atomic(x, path) FROM docs
refused: SELECT v FROM docs, XMLTABLE('/r/a[1]' PASSING x COLUMNS v visit PATH 'concat("(x,", ., ")")')

-- Other values, types and errors are as ever.
SELECT * FROM prose ORDER BY k, word
SELECT atomic(x, 'b[. != "n"]') FROM docs
SELECT u.*, pg_typeof(p), u FROM docs, XMLTABLE('/r/a[2]' PASSING x COLUMNS at timestamp(1) PATH '.', p past PATH '.', z date DEFAULT '2001-01-01', x xml PATH 'b') u
error: SELECT count(*) FROM docs, XMLTABLE('/r/a' PASSING x COLUMNS at date PATH 'c')
error: SELECT count(*) FROM docs, XMLTABLE('/r/a' PASSING x COLUMNS at date NOT NULL)
error: SELECT count(*) FROM docs, XMLTABLE('/r' PASSING x COLUMNS a date)
UPDATE docs SET path = 'b[. != "n"]'
CREATE TABLE other (a int)
SELECT * FROM whole ORDER BY k, n
