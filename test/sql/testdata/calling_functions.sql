-- Functions and blocks whose statements use any shard.
CREATE TABLE account (id int PRIMARY KEY, owner text UNIQUE, balance numeric(10, 2) CONSTRAINT solvent CHECK (balance >= 0), opened timestamptz DEFAULT '2020-01-02 03:04:05+00')
CREATE TABLE journal (n serial PRIMARY KEY, note text)
CREATE TABLE rate (name text PRIMARY KEY, value int)
CREATE TYPE mood AS ENUM ('sad', 'glad')
sluice: SELECT create_distributed_table('account', 'id'), create_reference_table('rate')
INSERT INTO account SELECT g, 'o' || g, 100 FROM generate_series(1, 12) g
INSERT INTO rate VALUES ('fee', 1)
CREATE FUNCTION pay(source int, target int, amount numeric) RETURNS numeric LANGUAGE plpgsql AS $$ DECLARE rest numeric; BEGIN
  UPDATE account SET balance = balance - amount WHERE id = source RETURNING balance INTO rest;
  IF NOT FOUND THEN RAISE 'no account %', source; END IF;
  UPDATE account SET balance = balance + $3 WHERE id = pay.target;
  INSERT INTO journal (note) VALUES (format('%s to %s', source, target));
  RETURN rest; END $$
SELECT pay(1, 2, 10)
SELECT pay($1, $2, $3) with 3|4|0.5
error: SELECT pay(99, 2, 10)
error: SELECT pay(1, 2, 1000)
SELECT g, pay(g, g + 1, g) FROM generate_series(1, 8) g
SELECT count(pay(id, 12, 1)) FROM account WHERE id < 6
TABLE account
SELECT note FROM journal
SELECT prosrc, pg_get_functiondef(oid) FROM pg_proc WHERE oid = 'pay'::regproc
SELECT routine_definition::text FROM information_schema.routines WHERE routine_name = 'pay' AND routine_schema = current_schema

-- Every place for an expression.
CREATE FUNCTION places(k int) RETURNS SETOF text LANGUAGE plpgsql AS $$ <<top>> DECLARE
  n int := (SELECT count(*) FROM account); twice int := 2 * n; r record; a account; ids int[]; i int; c refcursor; BEGIN
  RETURN NEXT twice;
  IF (SELECT balance FROM account WHERE id = k) < 0 THEN RETURN NEXT 'no'; ELSIF EXISTS (SELECT FROM account WHERE id = k + 1) THEN RETURN NEXT 'yes'; END IF;
  CASE (SELECT max(id) FROM account) WHEN 11, 12 THEN RETURN NEXT (SELECT min(owner) FROM account); ELSE NULL; END CASE;
  CASE WHEN k IN (SELECT id FROM account) THEN RETURN NEXT 'in'; END CASE;
  <<counting>> FOR j IN REVERSE (SELECT max(id) FROM account) .. (SELECT min(id) FROM account) BY 5 LOOP
    CONTINUE counting WHEN NOT EXISTS (SELECT FROM account WHERE id = j + top.n - 7);
    RETURN NEXT j;
  END LOOP counting;
  FOR r IN SELECT id, k, owner FROM account WHERE id > 9 ORDER BY id LOOP RETURN NEXT r.owner || r.k || (SELECT owner FROM account WHERE id = r.id - 5); END LOOP;
  RETURN NEXT found;
  FOREACH i IN ARRAY ARRAY(SELECT id FROM account WHERE id < 3 ORDER BY id) LOOP ids[i] := (SELECT sum(id) FROM account WHERE id > i); END LOOP;
  WHILE n > (SELECT min(id) + 9 FROM account) LOOP n := n - 1; END LOOP;
  SELECT * INTO a FROM account WHERE owner = 'o' || ids[2] % 10;
  RETURN NEXT a::text;
  SELECT * INTO a FROM account WHERE owner = 'nobody';
  RETURN NEXT a::text || found;
  a := (SELECT x FROM account x ORDER BY id DESC LIMIT 1);
  RETURN NEXT (SELECT to_jsonb(a) - 'opened' FROM account LIMIT 1);
  PERFORM FROM account WHERE id > n;
  GET DIAGNOSTICS i = ROW_COUNT;
  RETURN NEXT i;
  ASSERT (SELECT count(*) FROM account) > 1, 'few';
  OPEN c FOR SELECT owner FROM account ORDER BY 1;
  FETCH c INTO r; CLOSE c;
  RETURN NEXT r.owner;
  RETURN QUERY SELECT owner AS n FROM account WHERE id % 4 = k ORDER BY n;
  n := max(id) FROM account;
  IF k = 2 THEN RAISE 'sum is %', (SELECT sum(id) FROM account) USING HINT = (SELECT max(owner) FROM account); END IF;
  RETURN NEXT n; END $$
ordered: SELECT * FROM places(1)
error: SELECT * FROM places(2)

CREATE FUNCTION cursors(k int) RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE
  each_one SCROLL CURSOR FOR SELECT owner FROM account WHERE id > k ORDER BY id; v text;
  some_only CURSOR (low int, high numeric(3, 0)) IS SELECT * FROM account WHERE id BETWEEN low AND high ORDER BY id; BEGIN
  OPEN each_one; FETCH LAST FROM each_one INTO v; RETURN NEXT v; CLOSE each_one;
  <<rows>> FOR r IN some_only (high := k + 1.6, low := (SELECT min(id) FROM account)) LOOP RETURN NEXT r.owner; END LOOP rows; END $$
ordered: SELECT * FROM cursors(2)
CREATE FUNCTION strictly(least_id int) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE v text; BEGIN
  SELECT owner INTO STRICT v FROM account WHERE id >= least_id; RETURN v; END $$
SELECT strictly(12)
error: SELECT strictly(11)
error: SELECT strictly(13)
SELECT id, strictly(12) FROM account
error: DO $$ DECLARE v int; BEGIN UPDATE account SET balance = 1 RETURNING id INTO v; END $$
error: DO $$ BEGIN SELECT 1 FROM account; END $$
error: DO $$ DECLARE id int := 1; BEGIN DELETE FROM account WHERE id = id; END $$
error: DO $$ DECLARE v int; BEGIN v := id FROM account; END $$
DO $$ #variable_conflict use_column
  DECLARE id int := 1; BEGIN UPDATE account SET balance = balance + 1 WHERE id > 10; END $$
DO $$ #variable_conflict use_variable
  DECLARE id int := 3; BEGIN UPDATE account SET balance = balance + 1 WHERE account.id < id; END $$

-- Values keep their types.
CREATE TABLE oddity (k int, m mood, f float8, b bytea, j jsonb, t text[], i interval, c char(3), a account)
sluice: SELECT create_distributed_table('oddity', 'k')
DO $$ DECLARE o oddity := (1, 'glad', 0.1::float8 + 0.2, '\x005c27', '{"a": "%s\\"}', '{"a,b",NULL,""}', '-1 day +2 hours', 'a', NULL); BEGIN
  FOR n IN 1..4 LOOP o.k := n; o.a := (SELECT x FROM account x WHERE id = n); INSERT INTO oddity VALUES (o.*); END LOOP;
  FOR o IN SELECT * FROM oddity LOOP INSERT INTO oddity SELECT o.k + 10, o.m, o.f, o.b, o.j, o.t, o.i, o.c, o.a; o.k := o.k + 20; INSERT INTO oddity SELECT o.*; END LOOP; END $$
SELECT o::text FROM oddity o

-- Handlers undo what other shards have done.
CREATE FUNCTION try_pay(source int, target int, amount numeric) RETURNS text LANGUAGE plpgsql AS $$ DECLARE broken text; BEGIN
  UPDATE account SET balance = balance + amount WHERE id = target;
  PERFORM pay(source, 12, amount);
  RETURN 'paid';
  EXCEPTION WHEN check_violation OR raise_exception THEN
  GET STACKED DIAGNOSTICS broken = CONSTRAINT_NAME;
  INSERT INTO journal (note) VALUES (SQLERRM);
  RETURN SQLSTATE || broken; END $$
SELECT g, try_pay(g, 13 - g, g * 15) FROM generate_series(1, 14) g
TABLE account
SELECT note FROM journal
DO $$ BEGIN FOR n IN 1..30 LOOP BEGIN
  INSERT INTO account VALUES (100 + n, 'new' || n % 7, n);
  BEGIN UPDATE account SET balance = balance + 1 WHERE id < 5; PERFORM 1 / (n % 2); EXCEPTION WHEN division_by_zero THEN UPDATE rate SET value = value + 1; END;
  EXCEPTION WHEN unique_violation THEN UPDATE account SET balance = balance + n WHERE owner = 'new' || n % 7; END; END LOOP; END $$
DO $$ BEGIN DELETE FROM account; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN NULL; END $$
TABLE account
TABLE rate
BEGIN
SELECT pay(12, 1, 1)
SAVEPOINT s
error: SELECT pay(12, 2, 1), pay(1, 3, 5000)
ROLLBACK TO s
error: DO $$ BEGIN PERFORM pay(12, 4, 1); PERFORM 1 / (id - 7) FROM account; END $$
ROLLBACK TO s
SELECT try_pay(12, 5, 1), try_pay(5, 6, 5000)
COMMIT
BEGIN ISOLATION LEVEL READ COMMITTED
SELECT try_pay(12, 5, 1), try_pay(5, 6, 5000)
SELECT id, strictly(107) FROM account
ordered: SELECT * FROM places(3)
COMMIT
TABLE account
BEGIN READ ONLY
SELECT strictly(107)
error: SELECT pay(12, 1, 1)
ROLLBACK

-- Dynamic SQL, recursion and procedures.
CREATE FUNCTION size_of(t regclass, least_id int) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE n bigint; BEGIN
  EXECUTE format('SELECT count(*) FROM %s WHERE id >= $1', t) INTO n USING least_id; RETURN n; END $$
SELECT size_of('account', 5)
CREATE FUNCTION chain(k int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
  RETURN coalesce((SELECT owner || chain(k + 1) FROM account WHERE id = k + 1), '.'); END $$
SELECT chain(3)
CREATE PROCEDURE levy(part numeric, INOUT total numeric) LANGUAGE plpgsql AS $$ BEGIN
  WITH taken AS (UPDATE account SET balance = balance * (1 - part) RETURNING balance) SELECT sum(balance) INTO total FROM taken; END $$
CALL levy(0.1, NULL)
DO $$ BEGIN INSERT INTO account VALUES (200, 'o3', 1) ON CONFLICT (owner) DO UPDATE SET balance = 77; END $$

-- Functions in SQL.
CREATE FUNCTION total() RETURNS int LANGUAGE sql STABLE AS 'SELECT sum(balance) FROM account'
CREATE FUNCTION richest(n int) RETURNS SETOF account LANGUAGE sql STABLE AS 'SELECT * FROM account ORDER BY balance DESC, id LIMIT n;'
CREATE FUNCTION named(owner text) RETURNS account LANGUAGE sql AS 'SELECT a FROM account a WHERE owner = named.owner'
CREATE FUNCTION swap(int, int) RETURNS TABLE (id bigint, who text) LANGUAGE sql AS $$
  INSERT INTO journal (note) VALUES ('swap'); UPDATE account SET balance = 5 WHERE id IN ($1, $2) RETURNING id, owner $$
SELECT total(), named('o4'), named('none') IS NULL
ordered: SELECT * FROM richest(3)
SELECT * FROM swap(1, 2)
SELECT id FROM account WHERE balance * 12 > total()
SELECT r.id, a.owner FROM richest(2) r JOIN account a ON a.id = r.id - 1

refused: UPDATE account SET balance = total()
refused: DO $$ DECLARE r record; BEGIN SELECT 1 AS x INTO r; UPDATE account SET owner = r::text WHERE id > 500; END $$
refused: DO $$ BEGIN EXECUTE 'SET work_mem = 100'; EXCEPTION WHEN OTHERS THEN NULL; END $$
refused: ALTER TABLE journal ADD CHECK (total() > 0)
refused: SELECT sluice.call('SELECT 1', 'rows', false, sluice.pack(ROW()), '{}')
CREATE FUNCTION raise_all() RETURNS int LANGUAGE plpgsql AS $$ BEGIN UPDATE account SET balance = balance + 1; RETURN 1; END $$
WITH x AS (SELECT raise_all()) SELECT sum(balance) FROM x, account
DO $$ DECLARE c CURSOR FOR SELECT raise_all() FROM account; BEGIN OPEN c; CLOSE c; END $$
WITH x AS (SELECT raise_all()) SELECT * FROM x
TABLE account
DROP SCHEMA calling_functions CASCADE
