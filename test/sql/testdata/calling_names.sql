-- A name means in code with calls what it means in the code as it was written.
CREATE TABLE t (k int PRIMARY KEY, owner int, note text)
CREATE TABLE log (k int, note text)
sluice: SELECT create_distributed_table('t', 'k'), create_distributed_table('log', 'k')
INSERT INTO t SELECT g, g % 3, 'n' || g FROM generate_series(1, 12) g

-- Variables with the names of FOUND, and of those that calls add.
CREATE FUNCTION has(x int) RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE found boolean; BEGIN SELECT EXISTS (SELECT FROM t WHERE owner = x) INTO found; RETURN found; END $$
SELECT has(1), has(7)
CREATE FUNCTION hidden(x int) RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE sluice_count int := x; sluice_row1 int := 5; n int; BEGIN
  RETURN NEXT (SELECT count(*) + sluice_row1 FROM t);
  DECLARE found text := 'own'; BEGIN UPDATE t SET note = note WHERE owner = sluice_count; GET DIAGNOSTICS n = ROW_COUNT; RETURN NEXT found || n; END;
  RETURN NEXT found;
  SELECT count(*) INTO sluice_count FROM t; RETURN NEXT sluice_count; END $$
ordered: SELECT * FROM hidden(1)
ordered: SELECT * FROM hidden(7)

-- A column is named for its variable.
CREATE FUNCTION named(since timestamp, list int[], word text, n int, item t) RETURNS SETOF jsonb LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
  RETURN QUERY SELECT to_jsonb(s) FROM (SELECT since::date, list[1], word COLLATE "C", (n), item.note::varchar(3), count(*) FROM t) s;
  RETURN QUERY SELECT to_jsonb(s) FROM (SELECT CAST(n AS text), CASE WHEN n IS DISTINCT FROM 1 THEN 'a' ELSE word END, (SELECT (list)[1:1]), (item).k, count(*), since::timestamp(0) without time zone FROM t) s;
  UPDATE t SET note = note WHERE note = 'n2' RETURNING n::text, (word)INTO r; RETURN NEXT to_jsonb(r);
  SELECT to_jsonb(r)::text, n + 1, count(*) INTO r FROM t; RETURN NEXT to_jsonb(r); END $$
ordered: SELECT * FROM named('2020-01-01', '{7}', 'w', 1, (1, 2, 'long'))
CREATE FUNCTION named_in_sql(n int) RETURNS jsonb LANGUAGE sql AS 'SELECT to_jsonb(s) FROM (SELECT n::text, $1::bigint, count(*) FROM t) s'
SELECT named_in_sql(3)

-- Only a cursor's query sees its parameters.
CREATE FUNCTION copied(who int, model int) RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE
  theirs CURSOR (who int) FOR SELECT who, note FROM t WHERE owner = who ORDER BY who, k;
  mine CURSOR FOR SELECT min(k) FROM t WHERE owner = who;
  logged CURSOR (owner int) FOR SELECT owner::text, count(*) FROM log WHERE k > owner; BEGIN
  FOR r IN theirs(model) LOOP INSERT INTO log VALUES (who, r.note); RETURN NEXT who || ' ' || r.who; END LOOP;
  FOR r IN theirs(who := model) LOOP FOR m IN mine LOOP RETURN NEXT m.min; END LOOP; END LOOP;
  FOR r IN logged(0) LOOP RETURN QUERY SELECT r.owner || count(*) FROM t WHERE owner = 1; END LOOP; END $$
ordered: SELECT * FROM copied(2, 1)
SELECT * FROM log
