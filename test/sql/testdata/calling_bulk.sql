-- Code that calls for many rows.
CREATE TYPE mood AS ENUM ('sad', 'glad')
CREATE TABLE t (k int PRIMARY KEY, v int, m mood DEFAULT 'sad')
CREATE TABLE audit (id bigserial PRIMARY KEY, op text, k int, m mood, doc jsonb, CONSTRAINT wanted CHECK (doc ->> 'v' <> '-50'))
CREATE TABLE item (k int, id int PRIMARY KEY, parent int REFERENCES t ON DELETE CASCADE)
CREATE TABLE chain (k int PRIMARY KEY, next int REFERENCES chain)
CREATE TABLE plain (n bigint)
sluice: SELECT create_distributed_table('t', 'k'), create_distributed_table('audit', 'id'), create_distributed_table('item', 'k'), create_distributed_table('chain', 'k')
CREATE FUNCTION audited() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO audit (op, k, m, doc) VALUES (TG_TABLE_NAME || ' (' || TG_OP, NEW.k % 1000, NEW.m, to_jsonb(NEW)); ASSERT found; RETURN NULL; END $$
CREATE TRIGGER audited AFTER INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION audited()
INSERT INTO t SELECT g, g FROM generate_series(1, 60) g
TABLE audit
UPDATE t SET v = v + 1, m = 'glad'
error: UPDATE t SET v = -k
BEGIN ISOLATION LEVEL READ COMMITTED
UPDATE t SET v = v + 1
SAVEPOINT s
UPDATE t SET v = 0
ROLLBACK TO s
COMMIT
DO $$ BEGIN UPDATE t SET v = -k; EXCEPTION WHEN check_violation THEN UPDATE t SET v = 7; END $$
SELECT op, k, m, doc FROM audit

-- Later calls see the inserts.
DO $$ BEGIN FOR n IN 1..1200 LOOP
  INSERT INTO item VALUES (n, n, 1 + n % 60);
  IF n % 700 = 0 THEN INSERT INTO plain SELECT count(*) FROM item; END IF; END LOOP; END $$
SELECT count(*), sum(id * parent) FROM item
error: DO $$ BEGIN FOR n IN REVERSE 1250..1200 LOOP INSERT INTO item VALUES (-n, n, 1); END LOOP; END $$
error: DO $$ BEGIN FOR n IN 1..61 LOOP INSERT INTO item VALUES (n, -n, n); END LOOP; END $$
error: DO $$ BEGIN FOR n IN 1..40 LOOP INSERT INTO chain VALUES (n, CASE n WHEN 30 THEN 31 END); END LOOP; END $$
DO $$ BEGIN FOR n IN 1..40 LOOP EXECUTE 'INSERT INTO item VALUES ($1, $2, (1)); -- )' USING n, -n; END LOOP; END $$

-- A handler catches its own insert's error, and undoes no earlier one.
CREATE FUNCTION fail() RETURNS void LANGUAGE plpgsql AS $$ BEGIN DELETE FROM item WHERE k < 0; RAISE 'no'; EXCEPTION WHEN OTHERS THEN NULL; END $$
DO $$ BEGIN FOR n IN 1..40 LOOP INSERT INTO item VALUES (n, 2000 + n, 1); END LOOP; PERFORM fail(); END $$
DO $$ BEGIN FOR n IN 1..30 LOOP BEGIN INSERT INTO item VALUES (n, 3000 + n % 25, 1); EXCEPTION WHEN unique_violation THEN NULL; END; END LOOP; END $$
SELECT count(*), sum(id * parent) FROM item

-- Code that reads the table on its own shard.
CREATE FUNCTION counted() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO item VALUES (NEW.k + 1, NEW.k); NEW.v := (SELECT count(*) FROM item WHERE k = NEW.k); RETURN NEW; END $$
CREATE TABLE u (k int, v int)
sluice: SELECT create_distributed_table('u', 'k')
CREATE TRIGGER counted BEFORE INSERT ON u FOR EACH ROW EXECUTE FUNCTION counted()
INSERT INTO u SELECT generate_series(5001, 5030) RETURNING *

-- An answer lasts only until something writes its tables, be it by a cascade or a trigger.
CREATE FUNCTION sizes() RETURNS SETOF bigint LANGUAGE plpgsql AS $$ BEGIN FOR n IN 1..5 LOOP
  RETURN NEXT (SELECT count(*) FROM item); RETURN NEXT (SELECT count(*) FROM audit); RETURN NEXT (SELECT count(*) FROM u WHERE k > 5010 + n / 2);
  IF n = 2 THEN DELETE FROM t WHERE k = n; ELSIF n = 4 THEN UPDATE t SET v = 1 WHERE k = n; END IF; END LOOP; END $$
ordered: SELECT * FROM sizes()
CREATE FUNCTION chances() RETURNS SETOF float8 LANGUAGE plpgsql AS $$ BEGIN FOR n IN 1..3 LOOP
  RETURN NEXT (SELECT sum(random()) FROM u); RETURN NEXT (SELECT max(extract(epoch FROM clock_timestamp())) FROM u); END LOOP; END $$
SELECT count(DISTINCT c) FROM chances() c
TABLE plain

-- A row's fields in VALUES.
DROP TRIGGER counted ON u
INSERT INTO u VALUES ((ROW(1, 2)::u).*) RETURNING *
INSERT INTO u (v, k) VALUES (('(3,4)'::u).*), ('5', '6'), (DEFAULT, 7) RETURNING *
INSERT INTO t VALUES (($1::u).*, 'glad') RETURNING * with (70,8)
INSERT INTO t VALUES ((json_populate_record(NULL::u, '{"k": 71}')).*) RETURNING *
DROP SCHEMA calling_bulk CASCADE
