-- A variable that is no time keeps its value, though another variable or a column of its name is one.
CREATE TABLE t (k int PRIMARY KEY, note text, due text, n numeric, at timestamptz)
CREATE TABLE other (due date, n date)
sluice: SELECT create_distributed_table('t', 'k')
INSERT INTO t SELECT g, 'now or tomorrow', 'today', 1.5, '2020-01-02' FROM generate_series(1, 8) g
CREATE FUNCTION outer_text(w text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE v text := w; BEGIN DECLARE v date; BEGIN v := '2020-01-01'; END; RETURN v; END $$
CREATE FUNCTION like_column(w text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE v t.due%TYPE := w; BEGIN RETURN v; END $$
CREATE FUNCTION rounded(key int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE v int; r t; BEGIN
 DECLARE v date; BEGIN IF true THEN NULL; END IF; END;
 SELECT x, x INTO v, r.k FROM (SELECT n AS x FROM t WHERE k = key) s; RETURN v + r.k; END $$
CREATE FUNCTION inner_time(w text) RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE v text; BEGIN <<b>> DECLARE v timestamptz; BEGIN
 LOOP EXIT; END LOOP; CASE WHEN true THEN BEGIN NULL; END; END CASE; SELECT lower(w) INTO v; RETURN v = now(); END b; END $$
SELECT outer_text(note), like_column(due), rounded(k), inner_time(left(note, 3)) FROM t

-- An array of rows may have NULLs.
CREATE FUNCTION each_note(rows t[]) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r t; notes text := ''; BEGIN
 FOREACH r IN ARRAY rows LOOP notes := notes || coalesce(r.note, '-'); END LOOP; RETURN notes; END $$
SELECT each_note(ARRAY[t, NULL, t]) FROM t

-- Prose is no time, even under the name of one. A time is found behind an escape, and deep in an array.
SELECT r.due FROM t, jsonb_populate_record(NULL::t, jsonb_build_object('due', 'not before ' || due)) r
refused: SELECT r.a FROM t, jsonb_to_record(jsonb_build_object('a', chr(9) || due)) r (a date)
refused: SELECT r.a FROM t, jsonb_to_record(jsonb_build_object('a', ARRAY[['2020-01-01'], [due]])) r (a date[])
refused: SELECT r.b FROM t, jsonb_to_record(jsonb_build_object('a', ARRAY['x'], 'b', due)) r (a text[], b date)

-- A trigger may ask which table it is on.
CREATE FUNCTION which() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.note := (TG_RELID = 't'::regclass::oid) AND ('other'::regclass::oid <> TG_RELID); RETURN NEW; END $$
CREATE TRIGGER which BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION which()
UPDATE t SET n = 2 RETURNING note

-- A function may have such a word where it is surely text.
CREATE FUNCTION periods() RETURNS TABLE (label text, days int) LANGUAGE sql AS $$ SELECT 'today', 1 UNION ALL SELECT 'yesterday', 2 UNION ALL SELECT 'week', 7 $$
CREATE FUNCTION recent(period text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
 RETURN lower(period) = 'today' OR period = ANY (ARRAY['now', 'yesterday']) OR coalesce(period, 'tomorrow') = 'x'; END $$
SELECT label, recent(upper(label)) FROM periods()
CREATE FUNCTION starts(during daterange) RETURNS boolean LANGUAGE sql AS $$ SELECT lower(during) = 'today' $$
CREATE FUNCTION either(day date) RETURNS date LANGUAGE sql AS $$ SELECT coalesce(day, 'today') $$
CREATE FUNCTION mixed(day date) RETURNS TABLE (n int, d date) LANGUAGE sql AS $$ SELECT 1, 'today' UNION ALL SELECT 2, day $$
refused: SELECT starts('[2020-01-01,)')
refused: SELECT either(NULL)
refused: SELECT * FROM mixed(NULL)
