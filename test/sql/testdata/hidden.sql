-- What a shard has of its own, or is handed by the gateway, must not show.
CREATE TABLE t (k int PRIMARY KEY, g int, word text, words text[], doc jsonb, source regclass)
sluice: SELECT create_distributed_table('t', 'k')
INSERT INTO t SELECT g, g % 3, 'now', '{now}', '{"at": "now", "note": "today"}' FROM generate_series(1, 12) g

-- Its clock, when text from a row becomes a time.
CREATE VIEW timed AS SELECT k, word::timestamptz AS at, (doc ->> 'at')::timestamp AS local FROM t
SELECT count(*) FROM timed WHERE at = now() AND local = localtimestamp
CREATE VIEW late AS SELECT k FROM t WHERE word::timestamptz > now()
TABLE late
CREATE FUNCTION parse(text) RETURNS timestamptz LANGUAGE sql STABLE AS 'SELECT $1::timestamptz'
CREATE FUNCTION parse_too(x varchar) RETURNS time LANGUAGE plpgsql STABLE AS 'BEGIN RETURN CAST(x AS time); END'
SELECT count(*) FROM t WHERE parse(word) = now() AND parse_too(word) = localtime
SELECT parse('now') = now(), parse(NULL), parse('2020-01-02 03:04+05')
error: SELECT parse('never')
SELECT count(*) FROM t WHERE (words::timestamptz[])[1] = now()
SELECT count(*) FROM t WHERE words[1]::timestamptz = now()
SELECT count(*) FROM t, unnest(words) w WHERE timestamptz(w) = now()
SELECT count(*) FROM t WHERE date(word) = current_date AND initcap(word)::timetz(2) = current_time(2)
SELECT date($1) with 2020-01-02T23:30-05
CREATE TABLE stamps (at timestamptz, note text)
refused: SELECT r.at FROM t, jsonb_to_record(doc) AS r (at timestamptz)
refused: SELECT (jsonb_populate_record(NULL::stamps, doc)).at FROM t
refused: INSERT INTO stamps SELECT * FROM json_populate_recordset(NULL::stamps, $1) with [{"at":"now"}]
INSERT INTO stamps SELECT * FROM json_populate_recordset(NULL::stamps, $1) RETURNING * with [{"at":"2020-01-01","note":"now"}]
SELECT r.* FROM t, jsonb_to_record(doc) AS r (other date, note text)
CREATE FUNCTION day_or_today(d date) RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN coalesce(d, 'today') IS NULL; END$$
refused: SELECT day_or_today(NULL)
CREATE FUNCTION caption(d date) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN CASE WHEN d = current_date THEN 'today' ELSE to_char(d, 'YYYY') END; END$$
SELECT caption(current_date), caption('2020-01-01')
CREATE FUNCTION assigned(x text, doc jsonb) RETURNS bool LANGUAGE plpgsql STABLE AS $$DECLARE a timestamp with time zone := x; b timestamp(6); c time; copy text;
 BEGIN b := doc ->> 'at'; copy := x; IF true THEN c = coalesce(copy, ''); END IF; RETURN a = now() AND b = localtimestamp AND c = localtime AND copy = x; END$$
CREATE FUNCTION returned(text) RETURNS timestamptz LANGUAGE plpgsql STABLE AS 'BEGIN RETURN $1; END'
SELECT count(*) FROM t WHERE assigned(word, doc)
SELECT count(*) FROM t WHERE returned(word) = now()
SELECT returned('now') = now(), returned(NULL), returned('2020-01-02 03:04+05')
error: SELECT returned('never')
DO $$DECLARE x text := 'now'; at timestamptz; BEGIN at := x; ASSERT at = now(); END$$
CREATE VIEW spans AS SELECT k, ('[' || word || ',)')::tstzrange AS during FROM t
SELECT count(*) FROM spans WHERE lower(during) = now()
CREATE FUNCTION span(varchar) RETURNS tsrange LANGUAGE sql STABLE AS 'SELECT $1::tsrange'
SELECT count(*) FROM t WHERE upper(span('(,' || word || ']')) = localtimestamp
SELECT span('empty'), span(NULL), daterange('[2020-01-01,2020-01-03]'), daterange('[2020-01-01,2020-01-03]'::text)
error: SELECT span('never')
CREATE TYPE remark AS (at timestamptz, note text)
CREATE FUNCTION row_now() RETURNS timestamptz LANGUAGE plpgsql AS $$BEGIN RETURN ('(now,a)'::remark).at; END$$
refused: SELECT row_now()
CREATE FUNCTION row_note() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN ('(epoch,now)'::remark).note; END$$
SELECT row_note()
CREATE FUNCTION json_now() RETURNS timestamptz LANGUAGE sql AS $$SELECT at FROM json_to_record('{"at": "now"}') AS r (at timestamptz)$$
refused: SELECT json_now()
CREATE FUNCTION json_note() RETURNS text LANGUAGE sql AS $$SELECT note FROM json_to_record('{"note": "now"}') AS r (note text)$$
SELECT json_note()

-- Its clock and its dice, when DDL fixes a value.
refused: CREATE VIEW frozen AS SELECT k, 'now'::timestamptz FROM t
refused: CREATE FUNCTION frozen(at timestamp DEFAULT 'now') RETURNS timestamp RETURN at
refused: ALTER TABLE stamps ADD CHECK (at < 'now')
CREATE VIEW worded AS SELECT k, 'now' AS word, 'now'::text::timestamptz = now() AS same FROM t
TABLE worded
CREATE TABLE parted (k int, at timestamptz) PARTITION BY RANGE (at)
sluice: SELECT create_distributed_table('parted', 'k')
refused: CREATE TABLE part PARTITION OF parted FOR VALUES FROM ('now') TO (MAXVALUE)
refused: CREATE TABLE part PARTITION OF parted FOR VALUES FROM (to_timestamp(random())) TO (MAXVALUE)
BEGIN
CREATE TABLE part PARTITION OF parted FOR VALUES FROM (CURRENT_TIMESTAMP) TO (now() + interval '1 us')
INSERT INTO parted SELECT k, now() FROM t
COMMIT

-- A user's now() that the search path puts first.
CREATE SCHEMA mocked
CREATE FUNCTION mocked.now() RETURNS timestamptz LANGUAGE sql RETURN timestamptz '2001-01-01'
SET search_path = mocked, pg_catalog, hidden
SELECT k, now(), pg_catalog.now() > now() FROM t
SET search_path = hidden
DROP SCHEMA mocked CASCADE

-- Its port, and its ids for enum values.
CREATE TYPE mood AS ENUM ('sad', 'glad')
CREATE TABLE copied (id int PRIMARY KEY, v text)
sluice: SELECT create_reference_table('copied')
INSERT INTO copied VALUES (1, current_setting('port')), (2, hashenum('sad'::mood))
UPDATE copied SET v = v || array_send(ARRAY['sad'::mood])
SELECT count(DISTINCT v || k * 0) FROM t, copied
PREPARE echo (bigint) AS SELECT $1
refused: EXECUTE echo ((SELECT 1))

-- Its object ids.
UPDATE t SET source = 'stamps'
UPDATE t SET source = $1 WHERE k = 2 with timed
SELECT source::text, count(*) FROM t WHERE source IN ('stamps'::regclass, $1::regclass) GROUP BY 1 with timed
SELECT tableoid::regclass, count(*) FROM t WHERE tableoid = 't'::regclass GROUP BY 1
refused: UPDATE t SET source = 17000 WHERE k = 2
refused: UPDATE t SET source = $1 WHERE k = 2 with 17000
refused: INSERT INTO t (k, source) VALUES (20, '17000')
refused: SELECT source::oid FROM t WHERE k = 2
refused: SELECT k FROM t WHERE source = 17000
refused: SELECT (g + 17000)::oid::regclass FROM t
refused: SELECT 't'::regclass::oid FROM t WHERE k = 2
refused: UPDATE t SET source = g + 17000
refused: SELECT (16000 + 1000)::regclass FROM t
refused: SELECT k FROM t WHERE source = coalesce(NULL, abs(g))
refused: UPDATE t SET source = CASE WHEN g = 1 THEN 17000 END
SELECT coalesce(source, 'stamps')::regclass::text FROM t WHERE source = CASE WHEN g = 1 THEN 'stamps'::regclass ELSE source END
CREATE FUNCTION name_of(id bigint) RETURNS text LANGUAGE sql STABLE AS 'SELECT id::regclass::text'
CREATE TABLE ids AS SELECT oid::bigint AS id FROM pg_class WHERE relname = 'spans'
SELECT name_of(id + g * 0) FROM t, ids
CREATE FUNCTION mark(key int) RETURNS void LANGUAGE sql AS 'UPDATE t SET source = 17000::regclass WHERE k = key'
refused: SELECT mark(2)

-- The parameters of a step.
refused: SET log_parameter_max_length_on_error = -1
refused: SET debug_print_plan = on
CREATE FUNCTION quoting() RETURNS text LANGUAGE sql AS $$SELECT set_config('log_parameter_max_length_on_error', '-1', true)$$
refused: SELECT quoting()
SET log_parameter_max_length_on_error = 0

-- Its copy of a reference row, and its want of identities.
CREATE TABLE venue (id int PRIMARY KEY)
sluice: SELECT create_reference_table('venue')
CREATE TABLE event (k int, id int GENERATED ALWAYS AS IDENTITY, venue int REFERENCES venue)
sluice: SELECT create_distributed_table('event', 'k')
CREATE FUNCTION hold(int) RETURNS int LANGUAGE sql AS 'SELECT id FROM venue WHERE id = $1 FOR UPDATE'
undone: SELECT hold(1)
CREATE FUNCTION hold_all() RETURNS void LANGUAGE sql AS 'LOCK venue'
refused: SELECT hold_all()
undone: DO $$BEGIN PERFORM FROM venue FOR UPDATE; END$$
CREATE FUNCTION share(int) RETURNS int LANGUAGE sql AS 'SELECT id FROM venue WHERE id = $1 FOR SHARE'
SELECT share(1)
CREATE FUNCTION force(key int) RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO event VALUES (key, 7); END'
undone: SELECT force(2)
CREATE FUNCTION renumber(key int) RETURNS void LANGUAGE plpgsql AS 'BEGIN UPDATE event SET id = 7 WHERE k = key; END'
undone: SELECT renumber(2)
CREATE FUNCTION book(key int) RETURNS void LANGUAGE plpgsql AS
 'BEGIN INSERT INTO event VALUES (key, DEFAULT); INSERT INTO event OVERRIDING SYSTEM VALUE VALUES (key, 70); INSERT INTO event SELECT key; END'
SELECT book(2)
TABLE event

-- A sequence shows the CACHE that it was given, though it has none.
CREATE TABLE cached (id int GENERATED BY DEFAULT AS IDENTITY (CACHE 20))
CREATE TABLE twin (LIKE cached INCLUDING ALL)
SELECT sequencename, cache_size FROM pg_sequences WHERE schemaname = 'hidden'
ALTER TABLE twin ALTER id SET CACHE 1
SELECT seqrelid::regclass, s.seqcache FROM pg_catalog.pg_sequence s WHERE seqrelid IN ('cached_id_seq'::regclass, 'twin_id_seq'::regclass)
INSERT INTO cached DEFAULT VALUES RETURNING id
INSERT INTO cached DEFAULT VALUES RETURNING id

-- Other shards hold no materialized view that can be filled.
CREATE VIEW groups AS SELECT g, count(*) FROM t GROUP BY g
CREATE MATERIALIZED VIEW kept AS TABLE groups
BEGIN
SELECT g FROM t WHERE k = 2
REFRESH MATERIALIZED VIEW kept
COMMIT
TABLE kept
error: LOCK t
SELECT a.k, b.g FROM t a JOIN t b USING (k) WHERE a.k < 9 ORDER BY b.g DESC, 1 FOR UPDATE OF a
SELECT k FROM t WHERE EXISTS (SELECT FROM event WHERE event.k = t.k) OR g = 1 ORDER BY k DESC FOR UPDATE
DROP TABLE event

-- A WITH query that nothing uses must not send the last step to every shard.
SELECT id, (WITH unused AS (TABLE t) SELECT count(*) FROM t WHERE g = id) FROM copied

-- The defaults that the gateway spells out, to a role that may insert only into other columns.
CREATE TABLE noted (note text, at timestamptz DEFAULT now(), day date DEFAULT current_date)
sluice: SELECT create_reference_table('noted')
CREATE TABLE keyed (id uuid DEFAULT gen_random_uuid(), note text, secret text)
sluice: SELECT create_distributed_table('keyed', 'id')
CREATE ROLE hidden_clerk
GRANT hidden_clerk TO CURRENT_USER
GRANT USAGE ON SCHEMA hidden TO hidden_clerk
GRANT INSERT (note) ON noted, keyed TO hidden_clerk
BEGIN
SET LOCAL ROLE hidden_clerk
INSERT INTO noted (note) VALUES ('a'), ('b')
RESET ROLE
SELECT count(*) FROM t, noted WHERE at = now() AND day = current_date
COMMIT
INSERT INTO keyed (note) VALUES ('a'), ('b')
SET ROLE hidden_clerk
refused: INSERT INTO keyed (note) VALUES ('a')
error: INSERT INTO noted (at) VALUES (now())
RESET ROLE
GRANT INSERT (id) ON keyed TO hidden_clerk
SET ROLE hidden_clerk
INSERT INTO keyed (note) VALUES ('c'), ('d')
RESET ROLE
SELECT note FROM keyed

-- Nor does it need rights. A gathered view needs none to the columns that are not used, even beside a collation.
CREATE VIEW pairs AS SELECT k, g, note FROM t, noted
GRANT SELECT (k, g) ON pairs, t TO hidden_clerk
SET ROLE hidden_clerk
SELECT k, (WITH unused AS (TABLE keyed) SELECT count(*) FROM t b WHERE b.g = a.k) FROM t a
SELECT 'a' COLLATE "C", count(*) FROM t LEFT JOIN pairs p ON p.g = t.k
RESET ROLE

-- What its backend has drawn.
CREATE SEQUENCE tickets
BEGIN
SELECT nextval('tickets')
SELECT currval('tickets')
DISCARD SEQUENCES
refused: SELECT currval('tickets')
ROLLBACK

-- PostgreSQL does check them if its planner drops the subquery around them.
SET ROLE hidden_clerk
error: SELECT count(*) FROM (WITH unused AS (TABLE keyed) SELECT DISTINCT g FROM t) s WHERE false
error: SELECT a.k FROM t a LEFT JOIN (WITH unused AS (TABLE keyed) SELECT g FROM t GROUP BY g) s ON s.g = a.k
RESET ROLE
