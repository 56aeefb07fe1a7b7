-- Calls that a statement does not spell out, and bodies that only a parser reads right.
CREATE TABLE un_t (k int PRIMARY KEY, v int, comment text, cluster text, at timestamptz, note text)
CREATE TABLE un_r (id int PRIMARY KEY, v float8)
CREATE TABLE un_p (id int, tx bigint)
INSERT INTO un_r SELECT g, 0 FROM generate_series(1, 6) g
UPDATE un_r SET v = 1 WHERE id < 3
sluice: SELECT create_distributed_table('un_t', 'k'), create_reference_table('un_r')
INSERT INTO un_t SELECT g, 10 * g, 'late', 'a', '2001-01-01', 'now' FROM generate_series(1, 12) g
CREATE VIEW un_copies AS SELECT count(DISTINCT rows) FROM (SELECT string_agg(un_r::text, '' ORDER BY id) AS rows FROM un_t, un_r GROUP BY k) s

-- Bodies.
CREATE FUNCTION un_then() RETURNS bigint LANGUAGE sql STABLE AS $$ SELECT count(*) FILTER (WHERE CASE WHEN k > 0 THEN comment LIKE '%late%' END) FROM un_t $$
CREATE FUNCTION un_else(key int) RETURNS bigint LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN count(*) FILTER (WHERE CASE WHEN k < 0 THEN true ELSE cluster IN ('a') END) FROM un_t WHERE k = key; END $$
CREATE FUNCTION un_record() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE r record := ROW((SELECT count(*) FROM un_t)); BEGIN RETURN r.f1; END $$
CREATE FUNCTION un_escaped() RETURNS bigint LANGUAGE sql AS $$ SELECT count(*) FROM U&"un\005ft" $$
CREATE FUNCTION un_row(int, OUT total int, OUT other text) LANGUAGE plpgsql AS $$ #variable_conflict use_column
 DECLARE key ALIAS FOR $1; t un_t; rec un_t%ROWTYPE; BEGIN SELECT v, comment INTO t.v, rec.comment FROM un_t WHERE k = key; t.v := t.v + 1; total := t.v; other = rec.comment; END; $$
CREATE FUNCTION un_rows(key int) RETURNS TABLE (n int) LANGUAGE plpgsql AS $$ DECLARE c CURSOR (a int) FOR SELECT v FROM un_t WHERE k = a; BEGIN FOR x IN c(key) LOOP n := x.v; RETURN NEXT; END LOOP; END $$
CREATE FUNCTION un_atomic(key int) RETURNS int BEGIN ATOMIC SELECT 1; SELECT v FROM un_t WHERE k = key; END
CREATE FUNCTION un_message(key text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE '%', 3; EXCEPTION WHEN OTHERS THEN RETURN (SELECT v FROM un_t WHERE k = SQLERRM::int); END $$
CREATE FUNCTION un_rewrite() RETURNS tsquery LANGUAGE sql AS $$ SELECT ts_rewrite('a', 'SELECT cluster::tsquery, k::text::tsquery FROM un_t') $$
CREATE VIEW un_hides AS SELECT query_to_xml('TABLE un_t', true, true, '') AS x
CREATE FUNCTION un_through() RETURNS xml LANGUAGE sql AS 'SELECT x FROM un_hides'
undone: SELECT un_then()
SELECT un_else(2), un_else(2) + 1
SELECT un_else(7)
refused: SELECT un_record()
undone: SELECT un_escaped()
SELECT * FROM un_row(7)
SELECT * FROM un_rows(8)
SELECT un_atomic(9)
undone: SELECT un_message('x')
refused: SELECT un_rewrite()
refused: SELECT un_through()
SELECT ts_rewrite('a & b'::tsquery, 'a', k::text::tsquery) FROM un_t
refused: DO $$ BEGIN CREATE TABLE un_copy AS SELECT * FROM un_t; END $$
refused: DO $$ BEGIN EXECUTE 'CREATE TABLE un_copy AS SELECT * FROM un_t'; END $$
CREATE FUNCTION un_fills() RETURNS void LANGUAGE plpgsql AS $$ BEGIN CREATE TABLE un_copy AS SELECT * FROM un_t; END $$
refused: SELECT un_fills()
error: DO $$ BEGIN PERFORM un_missing(); END $$
error: SELECT un_missing(k) FROM un_t

-- Calls written as fields.
SELECT (v).max FROM un_t
SELECT json_array_length(t.json_agg) FROM un_t t
SELECT t.count FROM un_t t WHERE k > 3
SELECT count(*) FROM (SELECT (k::bigint).sum FROM un_t) s
refused: SELECT (v + 1).max FROM un_t
refused: SELECT (v).abs.max FROM un_t
refused: SELECT g.max FROM un_t, generate_series(1, k) g
SELECT (42::bigint).pg_try_advisory_lock, (42::bigint).pg_advisory_unlock
refused: SELECT (0.5 + 0::float8).setseed
CREATE FUNCTION un_all(int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM un_t'
CREATE FUNCTION un_selects(x int) RETURNS bigint LANGUAGE sql AS 'SELECT (x).un_all'
CREATE FUNCTION un_qualifies(x int) RETURNS bigint LANGUAGE sql AS 'SELECT g.un_atomic FROM generate_series(1, x) g'
refused: SELECT (k + 1).un_all FROM un_t WHERE k = 1
refused: SELECT g.un_all FROM generate_series(1, 1) g
undone: SELECT un_selects(1)
refused: SELECT un_qualifies(9)
SELECT r.un_all, r.nextval FROM json_to_record('{"un_all": 1}') AS r (un_all int, nextval int)
CREATE TYPE un_tally AS (count int, max int)
SELECT (ROW(k, v)::un_tally).count, (ROW(k, v)::un_tally).max FROM un_t
SELECT r.count FROM un_t, json_to_record(json_build_object('count', v)) AS r (count int)
SELECT r.count, max(k) FROM un_t, json_to_record(json_build_object('count', v % 20)) AS r (count int) GROUP BY r.count

-- Samples.
CREATE EXTENSION tsm_system_rows
refused: SELECT count(*) FROM un_t TABLESAMPLE system_rows(3)
SELECT count(*) FROM un_r TABLESAMPLE system_rows(3)
SELECT count(*) FROM un_t TABLESAMPLE bernoulli(100)

-- Aggregates, operators and casts.
CREATE AGGREGATE un_sets(text, boolean) (SFUNC = set_config, STYPE = text, INITCOND = 'un.mode')
refused: SELECT un_sets('closed', false)
CREATE AGGREGATE un_sum(int) (SFUNC = int4pl, STYPE = int)
SELECT un_sum(v) FROM un_t
CREATE FUNCTION un_jitter(x int) RETURNS float8 LANGUAGE sql AS 'SELECT x + random()'
CREATE OPERATOR ~~~ (RIGHTARG = int, FUNCTION = un_jitter)
CREATE OPERATOR !!! (RIGHTARG = bigint, FUNCTION = pg_advisory_lock)
CREATE SEQUENCE un_s
CREATE OPERATOR #+# (RIGHTARG = regclass, FUNCTION = nextval)
CREATE TYPE un_die AS ENUM ('six')
CREATE FUNCTION un_roll(un_die) RETURNS float8 LANGUAGE sql AS 'SELECT random()'
CREATE CAST (un_die AS float8) WITH FUNCTION un_roll AS ASSIGNMENT
UPDATE un_r SET v = ~~~ id
TABLE un_copies
refused: UPDATE un_r SET v = 'six'::un_die WHERE id = 1 RETURNING (SELECT 1)
refused: SELECT !!! 5::bigint
SELECT count(DISTINCT #+# 'un_s'::regclass) FROM un_t
CREATE FUNCTION un_shake() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.v := ~~~ 1; RETURN NEW; END $$
CREATE FUNCTION un_keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.v := 0; RETURN NEW; END $$
CREATE FUNCTION un_age() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.v := OLD.xmin::text::float8; RETURN NEW; END $$
refused: CREATE TRIGGER un_shake BEFORE UPDATE ON un_r FOR EACH ROW EXECUTE FUNCTION un_shake()
refused: CREATE TRIGGER un_age BEFORE UPDATE ON un_r FOR EACH ROW EXECUTE FUNCTION un_age()
refused: CREATE TRIGGER un_keep BEFORE UPDATE ON un_r FOR EACH ROW WHEN (random() < 0.5) EXECUTE FUNCTION un_keep()
refused: UPDATE pg_settings SET setting = '9MB' WHERE name = 'work_mem'
refused: CREATE POLICY un_luck ON un_r USING (random() < 0.5)
refused: ALTER TABLE un_t ADD CHECK (nextval('un_s') > 0)
refused: CREATE DOMAIN un_counted AS int CHECK (nextval('un_s') > 0)
DROP CAST (un_die AS float8)

-- System columns of a reference table are one copy's.
DELETE FROM un_r WHERE ctid = (SELECT ctid FROM un_r WHERE id = 3)
UPDATE un_r SET v = 2 WHERE id = 6 AND xmin::text = (SELECT xmin::text FROM un_r WHERE id = 6)
DELETE FROM un_r a USING un_r b WHERE a.ctid < b.ctid AND a.id = 4 AND b.id = 6
sluice: UPDATE un_r SET v = xmin::text::float8 WHERE id = 5
TABLE un_copies
SELECT id FROM un_r
SELECT count(DISTINCT (r.id, r.xmin::text)) FROM un_t, un_r r
INSERT INTO un_r VALUES (6, 7) ON CONFLICT (id) DO UPDATE SET v = 7 RETURNING xmax <> 0

-- A transaction has one id. What would tell of one shard's transactions is refused.
BEGIN
INSERT INTO un_p VALUES (1, txid_current())
SELECT pg_current_xact_id()::text::bigint = tx FROM un_p
COMMIT
CREATE FUNCTION un_horizon() RETURNS xid8 LANGUAGE sql AS 'SELECT pg_snapshot_xmin(pg_current_snapshot())'
refused: SELECT txid_status(txid_current())
refused: SELECT pg_current_xact_id_if_assigned()
refused: SELECT k FROM un_t WHERE v::text::xid8 < pg_snapshot_xmin(pg_current_snapshot())
refused: SELECT un_horizon()
refused: SELECT k FROM un_t WHERE k = 7 AND xmin::text = txid_current()::text

-- Text that reads the clock.
CREATE TYPE un_event AS (name text, at timestamptz)
CREATE FUNCTION un_cast() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN 'now'::timestamptz = now() AND date 'today' = current_date AND CAST('yesterday' AS date) = 'now'::text::date - 1; END $$
CREATE FUNCTION un_case(a timestamptz) RETURNS timestamptz LANGUAGE sql AS $$ SELECT CASE WHEN true THEN 'now' ELSE a END $$
CREATE FUNCTION un_period(period text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN IF period IN ('now', 'today') THEN RETURN 'today'; END IF; RETURN 'not ' || 'now'; END $$
CREATE FUNCTION un_label(a timestamptz, p text) RETURNS text LANGUAGE sql AS $$ SELECT CASE $2 WHEN 'now' THEN 'now' ELSE 'later' END $$
CREATE TABLE un_old (k int, at timestamptz DEFAULT ('now'::text)::timestamptz)
sluice: SELECT create_distributed_table('un_old', 'k')
CREATE VIEW un_old_view AS SELECT k FROM un_old WHERE at = ('now'::text)::timestamptz
BEGIN
SELECT pg_sleep(0.01)
INSERT INTO un_old (k) SELECT k FROM un_t
SELECT count(*) FROM un_old_view JOIN un_old USING (k) WHERE at = now()
SELECT count(*) FROM (SELECT note || '' AS n, note FROM un_t) s WHERE n::timestamptz = now() AND timestamptz(note) = now() AND un_label(now(), n) = 'now'
SELECT count(*) FROM un_t WHERE CASE WHEN k > 0 THEN 'now' ELSE at END = now()
SELECT count(*) FROM un_t WHERE k = 7 AND CASE WHEN k > 0 THEN 'now' ELSE at END = now()
SELECT count(*) FROM un_t WHERE now() = ANY (ARRAY[at, 'now'])
SELECT count(*) FROM (SELECT at FROM un_t UNION SELECT 'now') u WHERE at = now()
SELECT count(*) FROM un_t WHERE array_append(ARRAY[at], 'now') @> ARRAY[now()] AND at + (now() - at) = 'now' AND nullif(now(), 'now') IS NULL
SELECT count(*) FROM un_t, (VALUES (now()), ('now')) v (t) WHERE t = now() AND (t, 1) = ('now', 1)
SELECT 'now', concat('now', k), json_build_object('today', k)::text, CASE WHEN k > 3 THEN 'now' ELSE at END = now() FROM un_t
SELECT CASE WHEN k > 3 THEN 'today' ELSE comment END, count(*) FROM un_t GROUP BY CASE WHEN k > 3 THEN 'today' ELSE comment END
SELECT count(*) FROM un_t WHERE CASE WHEN k > 0 THEN 'now' ELSE at END = now() AND k > $1 with 2
UPDATE un_t SET at = CASE WHEN k > 6 THEN 'now' ELSE at END, comment = 'now'
SELECT count(*) FILTER (WHERE at = now()), min(comment) FROM un_t
SELECT count(*) FROM un_t WHERE un_cast()
SELECT count(*) FROM un_t WHERE '(now,"no"w)'::un_event = ROW('now', now())::un_event AND (coalesce(NULL::un_event, '("a""\,",now)')).at = now()
SELECT count(*) FROM un_t WHERE $1::un_event = ROW('now', now())::un_event with (now,now)
SELECT count(*) FROM un_t WHERE note::timestamptz = now() AND (jsonb_build_object('a', note) ->> 'a')::timestamp = localtimestamp AND lower(note)::timestamptz = now()
SELECT at::date > '2001-01-01', count(*) FROM un_t GROUP BY at::date
COMMIT
SELECT un_period('now'), un_period('never')
refused: SELECT un_case(at) FROM un_t
refused: SELECT '{"(launch,now)"}'::un_event[] FROM un_t
