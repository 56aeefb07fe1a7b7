-- The transaction's one time, wherever stored code asks for it.
CREATE DOMAIN recent AS timestamptz CHECK (VALUE >= CURRENT_TIMESTAMP)
CREATE TABLE ck_t (k int PRIMARY KEY, a timestamptz, b timestamp(3), c timestamptz DEFAULT CURRENT_TIMESTAMP CHECK (c = CURRENT_TIMESTAMP AND c = now()))
CREATE TABLE ck_trail (k int, a timestamptz DEFAULT CURRENT_TIMESTAMP, b timetz DEFAULT CURRENT_TIME(2), c timestamptz DEFAULT now() + interval '0')
CREATE TABLE ck_r (k int PRIMARY KEY, a timestamptz, b timestamp(3))
CREATE TABLE ck_p (k int, a timestamptz)
CREATE TABLE ck_span (k int, during tstzrange, times timestamp[])
sluice: SELECT create_distributed_table('ck_span', 'k')
CREATE TABLE ck_plain (a timestamptz DEFAULT CURRENT_TIMESTAMP)
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.a := now(); NEW.b = LOCALTIMESTAMP(3); RETURN NEW; END $$
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO ck_trail (k) VALUES (NEW.k); RETURN NEW; END $$
CREATE FUNCTION text_body() RETURNS jsonb LANGUAGE sql STABLE AS 'SELECT to_jsonb(x) FROM (SELECT current_timestamp, current_date::text, ''current_date'' AS s, extract(epoch FROM current_timestamp)) x'
CREATE FUNCTION parsed_body(at timestamptz DEFAULT CURRENT_TIMESTAMP) RETURNS boolean LANGUAGE sql STABLE RETURN at = transaction_timestamp() AND at = CURRENT_TIMESTAMP
CREATE FUNCTION arrived() RETURNS timestamptz LANGUAGE plpgsql AS $$ BEGIN RETURN statement_timestamp(); END $$
CREATE TRIGGER touch BEFORE INSERT OR UPDATE ON ck_t FOR EACH ROW EXECUTE FUNCTION touch()
CREATE TRIGGER touch BEFORE INSERT OR UPDATE ON ck_r FOR EACH ROW EXECUTE FUNCTION touch()
CREATE TRIGGER note AFTER INSERT ON ck_t FOR EACH ROW WHEN (NEW.a = CURRENT_TIMESTAMP) EXECUTE FUNCTION note()
sluice: SELECT create_distributed_table('ck_trail', 'k'), create_distributed_table('ck_t', 'k'), create_distributed_table('ck_p', 'k'), create_reference_table('ck_r')
CREATE VIEW ck_fresh AS SELECT k, CURRENT_TIMESTAMP(2) AS at FROM ck_t WHERE a = CURRENT_TIMESTAMP
CREATE POLICY ck_p ON ck_p USING (a = CURRENT_TIMESTAMP)
ALTER TABLE ck_p ENABLE ROW LEVEL SECURITY
CREATE ROLE clock_reader
GRANT USAGE ON SCHEMA clock TO clock_reader
GRANT SELECT ON ck_p, ck_fresh TO clock_reader
sluice: GRANT clock_reader TO sluice
SELECT column_name, column_default FROM information_schema.columns WHERE table_schema = 'clock' AND table_name = 'ck_trail'
CREATE DOMAIN moment AS timestamptz
CREATE TABLE ck_moments (k int, one moment, many moment[])
sluice: SELECT create_distributed_table('ck_moments', 'k')
CREATE FUNCTION same(a timestamptz, b moment, note text DEFAULT 'now') RETURNS boolean LANGUAGE sql IMMUTABLE RETURN a = b AND note = 'now'
CREATE FUNCTION last_of(VARIADIC a timestamptz[]) RETURNS timestamptz LANGUAGE sql IMMUTABLE RETURN a[cardinality(a)]
CREATE FUNCTION either(a text) RETURNS text LANGUAGE sql RETURN a
CREATE FUNCTION either(a date) RETURNS text LANGUAGE sql RETURN 'date'
SELECT either('see you today'), either('today'::date), upper('now')
SELECT either('today')
SELECT count(*) FROM generate_series('now', now(), '1 day')
-- A child may repeat its parent's check.
CREATE TABLE ck_parent (k int, a timestamptz, CONSTRAINT past CHECK (a <= CURRENT_TIMESTAMP AND a < CURRENT_TIMESTAMP(2) + interval '1 s' AND a > CURRENT_DATE - 9))
CREATE TABLE ck_child (CONSTRAINT past CHECK (a <= CURRENT_TIMESTAMP AND a < CURRENT_TIMESTAMP(2) + interval '1 s' AND a > CURRENT_DATE - 9)) INHERITS (ck_parent)
error: CREATE TABLE ck_other (CONSTRAINT past CHECK (a < CURRENT_TIMESTAMP)) INHERITS (ck_parent)
sluice: SELECT create_distributed_table('ck_parent', 'k')
ALTER TABLE ck_child ADD CONSTRAINT exact CHECK (a = CURRENT_TIMESTAMP)
ALTER TABLE ck_parent ADD CONSTRAINT exact CHECK (a = CURRENT_TIMESTAMP)
CREATE TABLE ck_second (a timestamptz CONSTRAINT exact CHECK (a = CURRENT_TIMESTAMP)) INHERITS (ck_parent)
INSERT INTO ck_parent SELECT generate_series(1, 9), now()
INSERT INTO ck_child SELECT generate_series(1, 9), now()
INSERT INTO ck_second SELECT generate_series(1, 9), now()
-- What a dump would restore.
CREATE VIEW ck_stamp AS SELECT CURRENT_TIMESTAMP(2) AS a, LOCALTIME(0) AS b, CURRENT_DATE AS c
DO $$ BEGIN EXECUTE 'CREATE VIEW ck_restored AS ' || pg_get_viewdef('ck_stamp'); END $$
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'ck_restored'::regclass
SELECT pg_get_viewdef('ck_restored') = pg_get_viewdef('ck_stamp')

BEGIN
SELECT pg_sleep(0.01)
INSERT INTO ck_t (k) SELECT generate_series(1, 12)
INSERT INTO ck_t (k) VALUES (13)
SAVEPOINT s
INSERT INTO ck_r (k) VALUES (1), (2)
ROLLBACK TO s
INSERT INTO ck_r (k) VALUES (1), (2)
UPDATE ck_r SET k = k + 2
INSERT INTO ck_p SELECT k, now() FROM ck_t
DO $$ BEGIN INSERT INTO ck_plain VALUES (DEFAULT), (CURRENT_TIMESTAMP), (now()); END $$
SELECT count(*) FROM ck_plain WHERE a = now()
SELECT count(*) FROM ck_t WHERE a = now() AND b = LOCALTIMESTAMP(3) AND parsed_body() AND parsed_body(now()) AND arrived() = statement_timestamp()
SELECT count(*) FROM ck_trail WHERE a = now() AND b = CURRENT_TIME(2) AND c = now()
SELECT count(*) FROM ck_t JOIN ck_r USING (a, b)
SELECT count(*) FROM ck_t WHERE text_body() = jsonb_build_object('current_timestamp', now(), 'current_date', current_date, 's', 'current_date', 'extract', extract(epoch FROM now()))
SELECT count(*) FROM ck_fresh WHERE at = CURRENT_TIMESTAMP(2)
SELECT count(a::recent) FROM ck_t
SET LOCAL timezone = 'Asia/Kolkata'
INSERT INTO ck_p VALUES (20, 'now'), (21, 'now'), (22, $1) with now
SELECT count(*) FROM ck_p WHERE a = 'now'
SELECT $1::time = LOCALTIME, $2::timestamp = LOCALTIMESTAMP, $3::timetz = CURRENT_TIME, $4::text with now|NOW|now|now
SELECT count(*) FROM ck_p WHERE ARRAY[a] = '{now}'::timestamptz[] AND tstzrange(a, NULL) = '[NOW,)'::tstzrange AND a BETWEEN 'now' AND 'now' AND a IN ('now', 'epoch')
SELECT count(*) FROM ck_p WHERE a = ANY ($1) AND a <@ $2::tstzrange AND greatest(a, 'now') = a with {now,epoch}|[now,now]
INSERT INTO ck_span VALUES (1, '[now,tomorrow)', '{now}'), (2, '[now,"tomorrow 10:00")', '{"now"}'), (3, '[now,)', '{now, yesterday}')
INSERT INTO ck_span VALUES (4, NULL, NULL), (5, '[now,)', '{now}'), (6, '[now,)', '{now}'), (7, '[now,)', '{now}'), (8, '[now,)', '{now}'), (9, '[now,)', '{now}'), (10, '[now,)', '{now}'),
 (11, '[now,)', '{now}'), (12, '[now,)', '{now}'), (13, '[now,)', '{now}'), (14, '[now,)', '{now}'), (15, '[now,)', '{now}'), (16, '[now,)', '{now}'),
 (17, '[now,)', '{now}'), (18, '[now,)', '{now}'), (19, '[now,)', '{now}'), (20, '[now,)', '{now}'), (21, '[now,)', '{now}'), (22, '[now,)', '{now}'),
 (23, '[now,)', '{now}'), (24, '[now,)', '{now}'), (25, '[now,)', '{now}'), (26, '[now,)', '{now}'), (27, '[now,)', '{now}'), (28, '[now,)', '{now}'),
 (29, '[now,)', '{now}'), (30, '[now,)', '{now}'), (31, '[now,)', '{now}'), (32, '[now,)', '{now}'), (33, '[now,)', '{now}'), (34, '[now,)', '{now}'),
 (35, '[now,)', '{now}'), (36, '[now,)', '{now}'), (37, '[now,)', '{now}'), (38, '[now,)', '{now}'), (39, '[now,)', '{now}'), (40, '[now,)', '{now}')
SELECT count(*) FROM ck_span WHERE lower(during) = now() AND times[1] = LOCALTIMESTAMP AND during && '[now,now]'
SELECT 'today 10:00'::timestamp - current_date, '10:00 Tomorrow'::timestamptz - current_date, 'yesterday'::date - current_date, 'tomorrow'::timestamptz - 'today'::timestamptz
SELECT 'today'::date = current_date, 'now today'::text, '{now}'::text[]
SELECT count(*) FROM ck_p WHERE same(a, 'now') AND same('now', a, 'now') AND same(b => 'now', a => a) AND last_of('epoch', 'now') = a AND last_of(VARIADIC '{now}') = a
SELECT count(*) FROM ck_p WHERE lower(tstzrange('now', NULL)) = a AND age('now', a) = '0' AND timestamptz('now') = a AND 'now' AT TIME ZONE 'UTC' = a AT TIME ZONE 'UTC'
SELECT count(*) FROM ck_p WHERE a = 'now'::moment AND a = moment('now') AND a = ('{now}'::moment[])[1]
SELECT count(*) FROM ck_p WHERE a = $1::moment AND same(a, $2) with now|now
INSERT INTO ck_moments VALUES (1, 'now', '{now}'), (2, 'now', '{now}'), (3, $1, $2) with now|{now}
SELECT count(*) FROM ck_moments WHERE one = now() AND many[1] = now()
SELECT count(*) FROM ck_p WHERE now() = 'now' AND a::timestamp = 'now' AND a::date = 'today' AND date_trunc('microseconds', a) = 'now' AND a::text <> 'now' AND CURRENT_DATE - 'yesterday' = 1
SET LOCAL ROLE clock_reader
SELECT count(*) FROM ck_p
SELECT k, at = CURRENT_TIMESTAMP(2) FROM ck_fresh WHERE k = 3
RESET ROLE
ALTER TABLE ck_t ADD d timestamptz DEFAULT CURRENT_TIMESTAMP, ADD e timestamptz DEFAULT now()
ALTER TABLE ck_trail ADD f timestamptz
ALTER TABLE ck_trail ALTER f TYPE timestamp USING now()
SELECT count(*) FROM ck_t JOIN ck_trail USING (k) WHERE d = now() AND e = now() AND f = now()
COMMIT
SELECT count(*) FROM ck_fresh
error: UPDATE ck_t SET k = k WHERE k = 1

CREATE FUNCTION forge() RETURNS text LANGUAGE sql AS $$ SELECT set_config('backtrace_functions', '1,1', true) $$
SET ROLE clock_reader
error: SELECT forge()
RESET ROLE
ALTER TABLE ck_p DISABLE ROW LEVEL SECURITY
