-- Text that holds 'now' gives the transaction's time or is refused, wherever it becomes a time.
CREATE TYPE event AS (note text, at timestamptz)
CREATE TYPE spans AS RANGE (subtype = time)
CREATE DOMAIN moment AS timestamptz
CREATE TABLE t (k int PRIMARY KEY, word text, padded char(9), doc jsonb, at timestamptz, day date, during tstzrange, times timestamptz[], stamp moment)
CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$
 BEGIN NEW.at := NEW.word; NEW.day = NEW.doc ->> 'at'; NEW.times[length('a*/b') - 3] := lower(NEW.word) /* a comment */;
 SELECT '[' || NEW.word || ',)', NEW.word INTO NEW.during, NEW.stamp; RETURN NEW; END $$
sluice: SELECT create_distributed_table('t', 'k')
CREATE TRIGGER fill BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION fill()
CREATE FUNCTION picked(key int) RETURNS timestamptz LANGUAGE plpgsql AS $$ DECLARE n int; v t.at%TYPE; BEGIN
 SELECT k, word INTO STRICT n, v FROM t WHERE k = key; GET DIAGNOSTICS n = ROW_COUNT; IF FOUND AND n = 1 THEN RETURN v; END IF; END $$
CREATE FUNCTION returned(w text) RETURNS timestamptz LANGUAGE plpgsql AS $$ BEGIN RETURN upper(w); END $$
CREATE FUNCTION listed(w text) RETURNS SETOF timestamptz LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT upper(w); RETURN NEXT x FROM lower(w) x; END $$
CREATE FUNCTION declared(w text, OUT a timestamptz, OUT b timestamptz, OUT c timestamptz) LANGUAGE plpgsql AS $$ <<top>> DECLARE
 x CONSTANT timestamptz NOT NULL := w; y moment DEFAULT trim(w); third ALIAS FOR c; BEGIN a := x; b := top.y; third := w; END $$
CREATE FUNCTION looped(w text, OUT a timestamptz, OUT b timestamptz, OUT gone timestamptz) LANGUAGE plpgsql AS $$ DECLARE i int; BEGIN
 <<rows>> FOR i, a IN SELECT 1, w LOOP FOREACH b IN ARRAY ARRAY[w] LOOP FOR j IN 1..2 LOOP EXIT rows; END LOOP; END LOOP; END LOOP rows;
 gone := now(); FOR gone IN SELECT w WHERE false LOOP END LOOP; END $$
CREATE FUNCTION fetched(w text) RETURNS timestamptz LANGUAGE plpgsql AS $$ DECLARE c refcursor; v timestamptz; BEGIN OPEN c FOR SELECT w; FETCH c INTO v; CLOSE c; RETURN v; END $$
CREATE FUNCTION shaped(w text, INOUT sample anyelement) LANGUAGE plpgsql AS $$ BEGIN sample := w; END $$
CREATE FUNCTION as_row(note text, w text) RETURNS event LANGUAGE plpgsql AS $$ DECLARE e event; BEGIN SELECT note, w INTO e; RETURN e; EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$
CREATE FUNCTION from_text(w text) RETURNS event LANGUAGE plpgsql AS $$ DECLARE e event; BEGIN e := w; RETURN e; END $$
CREATE FUNCTION from_json(doc jsonb) RETURNS timestamptz LANGUAGE sql STABLE AS 'SELECT at FROM jsonb_to_record(doc) AS r (note text, at timestamptz)'
CREATE FUNCTION populated(doc jsonb) RETURNS event LANGUAGE plpgsql STABLE AS $$ DECLARE e event; BEGIN e := jsonb_populate_record(e, doc); RETURN e; END $$
CREATE FUNCTION atomic_json(doc json) RETURNS timestamptz LANGUAGE sql STABLE RETURN (json_populate_record(NULL::event, doc)).at
CREATE FUNCTION from_xml(w text) RETURNS timestamptz LANGUAGE sql STABLE AS $$ SELECT at FROM XMLTABLE('/e' PASSING xmlelement(name e, w) COLUMNS at timestamptz PATH '.') $$
CREATE FUNCTION many(w text) RETURNS boolean LANGUAGE sql STABLE AS $$ SELECT lower(('{[' || w || ',)}')::tstzmultirange) = now() AND (('{' || w || '}')::timestamptz[])[1] = now() $$
CREATE FUNCTION blind(w text) RETURNS event LANGUAGE sql STABLE AS 'SELECT w::event'
CREATE VIEW records AS SELECT k, r.* FROM t, jsonb_to_record(doc) AS r (note text, at timestamptz)
CREATE VIEW counted AS SELECT count(DISTINCT r.at) FROM t, jsonb_to_recordset(jsonb_build_array(doc)) AS r (at timestamptz)
CREATE VIEW cast_rows AS SELECT k, ('(x,' || word || ')')::event AS e FROM t
CREATE VIEW cast_ranges AS SELECT k, ('[' || word || ',)')::spans AS s, date(word) AS day FROM t
CREATE VIEW marked AS SELECT k, x.at FROM t, XMLTABLE('/e' PASSING xmlelement(name e, word) COLUMNS at timestamptz PATH '.') x
SELECT pg_get_viewdef('cast_rows'), pg_get_viewdef('cast_ranges')

BEGIN
SELECT pg_sleep(0.01)
INSERT INTO t (k, word, padded, doc) SELECT g, 'now', 'now', '{"at": "now", "note": "today"}' FROM generate_series(1, 12) g
SELECT count(*) FROM t WHERE at = now() AND day = current_date AND times[1] = now() AND lower(during) = now() AND stamp = now()
SELECT count(*) FROM t WHERE picked(k) = now() AND returned(word) = now() AND fetched(word) = now() AND shaped(word, at) = now() AND shaped(word, word) = 'now'
SELECT count(*) FROM t, listed(word) l WHERE l = now()
SELECT count(*) FROM t, declared(word) WHERE a = now() AND b = now() AND c = now()
SELECT count(*) FROM t, looped(word) WHERE a = now() AND b = now() AND gone IS NULL
SELECT count(*) FROM t WHERE many(word) AND padded::timestamptz = now() AND word::name::timestamptz = now() AND date(word) = current_date
SELECT count(*) FROM t WHERE lower(('{[' || word || ',)}')::tstzmultirange) = now() AND (('{' || word || '}')::moment[])[1] = now()
SELECT count(*) FROM cast_ranges WHERE lower(s) = localtime AND day = current_date
SELECT count(*) FROM t, XMLTABLE('/e' PASSING xmlelement(name e, word) COLUMNS at timestamptz PATH '.') x WHERE x.at = now() AND from_xml(word) = now()
DO $$ DECLARE v timestamptz; BEGIN SELECT chr(110) || 'ow' INTO v; ASSERT v = now(); END $$
COMMIT
refused: SELECT as_row('x', word) FROM t
refused: SELECT from_text('(x,' || word || ')') FROM t
refused: SELECT from_json(doc) FROM t
refused: SELECT populated(doc) FROM t
refused: SELECT atomic_json(doc::json) FROM t
refused: SELECT blind(word) FROM t
refused: SELECT * FROM records
refused: SELECT * FROM counted
refused: SELECT * FROM cast_rows
refused: SELECT * FROM marked
refused: SELECT ('(x,' || word || ')')::event FROM t
refused: SELECT (jsonb_populate_record(t, doc)).at FROM t

-- Other text passes as before.
DELETE FROM t
INSERT INTO t (k, word, doc) SELECT g, '2020-01-02 03:04+05', '{"at": "2020-01-02", "note": "now"}' FROM generate_series(1, 12) g
SELECT *, picked(k), returned(word), as_row('now', word), from_text('(x,' || word || ')'), from_json(doc), populated(doc), atomic_json(doc::json), from_xml(word) FROM t
SELECT * FROM records JOIN cast_rows USING (k) JOIN marked USING (k), counted
SELECT w::event, ROW(w, at)::event FROM (SELECT '(x,' || word || ')' AS w, at FROM t) s
error: SELECT returned('never')
error: SELECT picked(99)
SELECT date($1) with 2020-01-02
-- A guard goes by its target's type, and code that needs none keeps its text.
CREATE TABLE words (word text, doc jsonb, at text, day text, during text, times text[], stamp text)
CREATE TRIGGER fill BEFORE INSERT ON words FOR EACH ROW EXECUTE FUNCTION fill()
INSERT INTO words (word, doc) VALUES ('now', '{"at": "today"}') RETURNING *
DROP TABLE words
CREATE FUNCTION plain(key int, since timestamptz) RETURNS timestamptz LANGUAGE plpgsql AS $$ DECLARE r t; v timestamptz := since + interval '1 day'; BEGIN
 SELECT * INTO r FROM t WHERE k = key; SELECT max(stamp) INTO v FROM t WHERE k = key; r.stamp := coalesce(v, now()); RETURN date_trunc('day', r.stamp); END $$
SELECT prosrc FROM pg_proc WHERE oid = 'plain'::regproc
-- So does a handler, as far as clients can see.
CREATE FUNCTION careful(code text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN CASE code WHEN '1' THEN RETURN 1 / 0; WHEN '42000' THEN RETURN 'a branch'; END CASE;
 EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END $$
SELECT careful('1'), careful('42000'), prosrc, pg_get_functiondef(oid) FROM pg_proc WHERE oid = 'careful'::regproc
-- A check with a guard still merges with its parent's.
CREATE TABLE parent (w text CONSTRAINT timed CHECK ((w::event).at IS NOT NULL))
CREATE TABLE child (CONSTRAINT timed CHECK ((w::event).at IS NOT NULL)) INHERITS (parent)
refused: INSERT INTO child VALUES ('(x,' || chr(110) || 'ow)')

-- hstore fills rows too.
CREATE EXTENSION hstore
CREATE TABLE stamped (k int, word text, at timestamptz)
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW := NEW #= hstore(TG_ARGV[0], NEW.word) #= 'k=>1'::conversions.hstore; RETURN NEW; END $$
CREATE TRIGGER stamp BEFORE INSERT ON stamped FOR EACH ROW EXECUTE FUNCTION stamp('at')
CREATE VIEW restamped AS SELECT (s #= hstore('at', word)).at, (populate_record(s, hstore('word', word))).word FROM stamped s
INSERT INTO stamped VALUES (1, '2020-01-02') RETURNING *
SELECT *, (NULL::event #= 'note=>now, at=>2020-01-02').*, populate_record(NULL::event, $1) FROM restamped with note=>now
refused: INSERT INTO stamped VALUES (1, 'now')
UPDATE stamped SET word = 'now'
refused: SELECT * FROM restamped
SELECT (populate_record(s, hstore('word', word))).word FROM stamped s
refused: SELECT populate_record(s, hstore('at', word)) FROM stamped s
refused: SELECT NULL::event #= 'at=>now'
DROP EXTENSION hstore CASCADE
