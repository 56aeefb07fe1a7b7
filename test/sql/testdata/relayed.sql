-- Times that pass through text keep their values, and the clock's words are found however they are written.
CREATE TYPE event AS (note text, at timestamptz)
CREATE TABLE t (k int PRIMARY KEY, word text)
sluice: SELECT create_distributed_table('t', 'k')
INSERT INTO t SELECT g, 'now' FROM generate_series(1, 8) g

-- A constant that is a whole column of a query is text.
CREATE FUNCTION labels() RETURNS TABLE (label text, day date) LANGUAGE plpgsql AS $$ BEGIN
 RETURN QUERY SELECT 'Today', date '2020-01-02'; RETURN QUERY SELECT 'Yesterday' AS day, date '2020-01-01'; END $$
CREATE FUNCTION label() RETURNS TABLE (label text, n int) LANGUAGE sql AS $$ SELECT 'Today', 1 $$
CREATE FUNCTION mislabelled() RETURNS TABLE (day date) LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT 'today'; END $$
SELECT * FROM t, labels() a, label() b
error: SELECT * FROM mislabelled()
error: CREATE FUNCTION day() RETURNS date LANGUAGE sql AS $$ SELECT 'today' $$

CREATE FUNCTION raised(w text, OUT state text, OUT at timestamptz) LANGUAGE plpgsql AS $$ BEGIN RAISE '%', w;
 EXCEPTION WHEN OTHERS THEN GET STACKED DIAGNOSTICS state = RETURNED_SQLSTATE, at := MESSAGE_TEXT; END $$
CREATE FUNCTION assigned(w text) RETURNS timestamptz[] LANGUAGE plpgsql AS $$ DECLARE v timestamptz[]; BEGIN v := w; RETURN v; END $$
CREATE FUNCTION since(w text, OUT a timestamptz, OUT b timestamptz, OUT c text, OUT d date) LANGUAGE plpgsql AS $$ DECLARE r record; x record;
 given CURSOR (note text, at timestamptz) FOR SELECT note, at; BEGIN
 SELECT w AS said, date '2020-01-02' AS first INTO r;
 OPEN given(w, r.said); FETCH given INTO c, a; CLOSE given;
 FOR x IN given(at := upper(w), note := w) LOOP b := x.at; END LOOP;
 FOR x IN given(NULL, r.first) LOOP d := x.at; END LOOP; END $$
CREATE FUNCTION labelled(w text) RETURNS void LANGUAGE plpgsql AS $$ <<top>> DECLARE given CURSOR (at timestamptz) FOR SELECT at; BEGIN OPEN top.given(w); END $$
refused: SELECT labelled(word) FROM t
BEGIN
SELECT pg_sleep(0.01)
SELECT state, at = now() FROM t, raised(word)
SELECT a = now(), b = now(), c, d FROM t, since(word)
SELECT ('{' || replace(word, 'o', '\o') || '}')::timestamptz[] = ARRAY[now()], assigned('{"' || replace(word, 'o', '\o') || '"}') = ARRAY[now()] FROM t
SELECT lower(('[' || replace(word, 'o', '"o"') || ',)')::tstzrange) = now(), lower(('["' || replace(word, 'o', 'o"') || ',)')::tstzrange) = now() FROM t
SELECT '{n\ow}'::timestamptz[] = ARRAY[now()], '{to\d\ay}'::date[] = ARRAY[current_date] FROM t
COMMIT
error: SELECT replace(word, 'o', '\o')::timestamptz FROM t
refused: SELECT timestamptz_in(word::cstring, 0, -1) FROM t
refused: SELECT date_in('today')
refused: SELECT array_in('{now}', 1184, -1)::text
refused: SELECT ('(x,' || replace(word, 'o', '"o"') || ')')::event FROM t
refused: SELECT json_populate_record(NULL::event, ('{"at": "' || replace(word, 'o', '\u006f') || '"}')::json) FROM t
refused: SELECT r.* FROM t, json_to_record(('{"\u0061t": "' || word || '"}')::json) AS r (at timestamptz)
refused: SELECT jsonb_populate_record(NULL::event, jsonb_build_object('at', replace(word, 'now', 'Monday today'))) FROM t
refused: SELECT jsonb_populate_record(NULL::event, jsonb_build_object('at', replace(word, 'now', 'Asia/Tokyo 10:00 today'))) FROM t
SELECT json_populate_record(NULL::event, ('{"at": "2020-01-02", "note": "' || replace(word, 'o', '\u006f') || '"}')::json) FROM t
SELECT ('("call ' || word || '",2020-01-02)')::event, ('{2020-J\an-0' || k || '}')::date[] FROM t

-- INTO from a cursor goes by way of text.
CREATE FUNCTION fetched(moment timestamptz) RETURNS timestamptz LANGUAGE plpgsql AS $$ DECLARE c refcursor; v timestamptz; BEGIN
 OPEN c FOR SELECT moment; FETCH c INTO v; CLOSE c; RETURN v; END $$
CREATE FUNCTION of_day(span interval) RETURNS time LANGUAGE plpgsql AS $$ DECLARE c refcursor; v time; BEGIN
 OPEN c FOR SELECT span; FETCH c INTO v; CLOSE c; RETURN v; END $$
SELECT of_day('2 hours')
refused: SELECT of_day('1 day 2 hours')
refused: SELECT of_day('24:30')
refused: SELECT of_day('-2 hours')
SET DateStyle = German
SET TimeZone = 'Europe/Berlin'
SELECT fetched('2020-01-02 03:04:05.6+00'), fetched('2020-10-25 00:30+00'), fetched('2020-10-25 01:30+00')
SET DateStyle = 'German, MDY'
refused: SELECT fetched('2020-01-02 03:04+00')
SET DateStyle = 'Postgres, DMY'
SELECT fetched('2020-01-02 03:04+00')
SET DateStyle = 'SQL, MDY'
SELECT fetched('2020-01-02 03:04+00')
SET TimeZone = 'Asia/Kolkata'
refused: SELECT fetched('2020-01-02 03:04+00')
SET TimeZone = 'Europe/Moscow'
refused: SELECT fetched('2014-10-25 21:30+00')
