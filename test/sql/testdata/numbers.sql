-- No shard but 0 takes a number for the id of a user's object, however it gets there.
CREATE TABLE t (k int, n int, digits text, id oid, source regclass, sources regclass[], kind regtype)
sluice: SELECT create_distributed_table('t', 'k')
INSERT INTO t SELECT g, 17000, '17000', 17000, 't', '{t}', 'int' FROM generate_series(1, 12) g
CREATE FUNCTION number() RETURNS int LANGUAGE sql IMMUTABLE RETURN 17000
CREATE FUNCTION id() RETURNS oid LANGUAGE sql IMMUTABLE RETURN 17000
CREATE FUNCTION name_of(regclass) RETURNS text LANGUAGE sql STABLE RETURN $1::text
CREATE FUNCTION kind_of(digits text) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE t regtype; BEGIN t := digits; RETURN t; EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$
refused: SELECT number()::regclass FROM t
refused: SELECT (SELECT max(g) + 17000 FROM generate_series(1, k) g)::regclass FROM t
refused: SELECT name_of(n) FROM t
refused: SELECT digits::regtype FROM t
refused: SELECT ('{' || digits || '}')::regclass[] FROM t
refused: SELECT kind_of(digits) FROM t
refused: SELECT r.source FROM t, json_to_record(json_build_object('source', n)) AS r (source regclass)
refused: UPDATE t SET source = number()
refused: SELECT (sources[1])::bigint FROM t
SELECT name_of(source), kind_of('23'), kind_of('t'), sources FROM t
error: SELECT 'nowhere'::regclass FROM t WHERE k = 3
error: SELECT (left(digits, 0) || 'nowhere')::regtype FROM t
-- The type oid holds a client's ids and a shard's own alike.
refused: SELECT id()::regclass FROM t
refused: SELECT name_of(id) FROM t
refused: SELECT (SELECT id)::regclass FROM t
refused: UPDATE t SET source = (SELECT id())
refused: SELECT count(*) FROM t WHERE source = number()
refused: SELECT count(*) FROM t WHERE source IN (SELECT number())
refused: SELECT count(*) FROM t WHERE tableoid = (SELECT number())
SELECT tableoid::regclass, id, id() FROM t
SELECT count(*) FROM t WHERE source IN (SELECT 't'::regclass) AND source = ANY (sources) AND source = (SELECT tableoid) AND source <> 1259
CREATE FUNCTION by_id(key int, object oid) RETURNS text LANGUAGE sql AS 'SELECT object::regclass::text FROM t WHERE k = key'
CREATE FUNCTION by_column(key int) RETURNS text LANGUAGE sql AS 'SELECT id::regclass::text FROM t WHERE k = key'
CREATE FUNCTION by_number(key int) RETURNS boolean LANGUAGE sql AS 'SELECT source = n FROM t WHERE k = key'
CREATE FUNCTION by_name(key int) RETURNS boolean LANGUAGE sql AS $$ SELECT source = 't'::regclass FROM t WHERE k = key $$
CREATE FUNCTION by_call(key int) RETURNS boolean LANGUAGE sql AS 'SELECT source = (SELECT number() + 0) FROM t WHERE k = key'
CREATE FUNCTION shown(key int) RETURNS oid LANGUAGE sql AS $$ SELECT 't'::regclass::oid FROM t WHERE k = key $$
refused: SELECT by_call(1)
refused: SELECT shown(1)
refused: SELECT by_id(1, 17000)
refused: SELECT by_column(1)
refused: SELECT by_number(1)
SELECT by_name(1), by_name(1)
CREATE FUNCTION own_name() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.source := TG_RELID; NEW.digits := TG_RELID::regclass::text; RETURN NEW; END $$
CREATE TRIGGER own_name BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION own_name()
UPDATE t SET source = NULL RETURNING source, digits
